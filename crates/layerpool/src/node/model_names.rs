//! Which model a name selects. The API and the first stage both apply these rules, each to its own node's view.

use layerpool_control::{AddedModelView, ControlView, Workload};
use layerpool_types::{DeploymentId, ModelBinding, ModelKey, ModelNameHash, ModelUse};

pub fn get_workload_key(workload: &Workload) -> ModelKey {
    ModelKey { hash: workload.model, context_tokens: workload.context_tokens }
}

/// What new requests for the default model are validated for.
pub fn get_default_key(view: &ControlView) -> Option<ModelKey> {
    view.workload.as_ref().map(|workload| view.limit_context(get_workload_key(workload)))
}

pub fn is_default_name(view: &ControlView, name: ModelNameHash) -> bool {
    view.workload.as_ref().is_some_and(|workload| ModelNameHash::new(&workload.profile.name) == name)
}

/// Present if a merge has given the default model and another chat model one name. That name then selects neither, since
/// the clients of each would otherwise get the other's answers.
pub fn describe_name_conflict(view: &ControlView) -> Option<String> {
    let default = view.workload.as_ref()?;
    let AddedModelView { name, workload, .. } = view.find_added_model(&default.profile.name)?;
    (workload.model != default.model && !workload.profile.layers.is_empty()).then(|| {
        format!(
            "the default model and an added one both have the name {name}, so requests for it are refused: run \
             `layerpool model remove {name}`, and add that model with another --name"
        )
    })
}

/// Why `name` selects no model for `use_case`, although the default model has it.
pub fn find_name_conflict(view: &ControlView, name: ModelNameHash, use_case: ModelUse) -> Option<String> {
    describe_name_conflict(view).filter(|_| use_case == ModelUse::Generation && is_default_name(view, name))
}

/// The added model `name`, or else the first encoder for `use_case`.
pub fn select_added_model(view: &ControlView, name: ModelNameHash, use_case: ModelUse) -> Option<&AddedModelView> {
    let named_model = view.added_models.iter().find(|model| ModelNameHash::new(&model.name) == name);
    match use_case {
        ModelUse::Generation => named_model.filter(|_| !is_default_name(view, name)),
        ModelUse::Embedding | ModelUse::Reranking => {
            named_model.or_else(|| view.added_models.iter().find(|model| model.workload.profile.get_use() == use_case))
        }
    }
}

pub fn resolve_name(view: &ControlView, name: ModelNameHash, use_case: ModelUse) -> Option<ModelBinding> {
    if find_name_conflict(view, name, use_case).is_some() {
        return None;
    }
    match select_added_model(view, name, use_case) {
        Some(model) => Some(ModelBinding {
            key: get_workload_key(&model.workload),
            deployment: DeploymentId::Added(ModelNameHash::new(&model.name)),
        }),
        None if use_case != ModelUse::Generation => None,
        None => Some(ModelBinding { key: get_default_key(view)?, deployment: DeploymentId::Default }),
    }
}
