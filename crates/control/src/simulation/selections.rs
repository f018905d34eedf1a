//! The users' model commands, and the invariant that nothing else changes the selection.

use super::world::World;
use crate::{ModelSelection, SelectedSource, SelectionChange, Workload, commands::Request, state::State};

/// Every selection that a user has submitted, in the order of the simulation's own clock.
#[derive(Default)]
pub struct SelectionRecord(Vec<ModelSelection>);

impl SelectionRecord {
    /// `ancestor` is an earlier state of the same history.
    pub fn check_state(&self, state: &State, ancestor: Option<&State>) -> Result<(), String> {
        for selection in state.get_model().iter().flat_map(|model| model.iter_selections()) {
            self.find_command_index(selection)?;
        }
        let find_confirmed_index = |state: Option<&State>| {
            state.and_then(State::get_model).map(|model| self.find_command_index(&model.confirmed)).transpose()
        };
        match (find_confirmed_index(ancestor)?, find_confirmed_index(Some(state))?) {
            (Some(previous), current) if current < Some(previous) => {
                Err(format!("model command {previous} was undone"))
            }
            _ => Ok(()),
        }
    }

    fn find_command_index(&self, selection: &ModelSelection) -> Result<usize, String> {
        let is_command = |command: &ModelSelection| {
            let workload =
                Workload { profile: command.workload.profile.clone(), ..Workload::clone(&selection.workload) };
            *command == ModelSelection { workload: workload.into(), ..selection.clone() }
        };
        self.0.iter().rposition(is_command).ok_or_else(|| "the selection changed without a command".into())
    }
}

impl World {
    /// Starts a user's command on machine `index`. Submitting the result commits it.
    pub fn start_model_command(&mut self, index: usize, workload: Workload, is_provisional: bool) -> Request {
        let (selection, request) = self.build_selection(index, workload, is_provisional);
        self.checker.selections.0.push(selection);
        request
    }

    pub fn build_selection(&self, index: usize, workload: Workload, is_provisional: bool) -> (ModelSelection, Request) {
        let machine = &self.machines[index];
        let replaced = machine.process.as_ref().map(|process| process.view.get_latest_revision()).unwrap_or_default();
        let revision = replaced.build_successor(self.unix_seconds * 1000 + self.now.as_millis() as u64, index as u64);
        let source =
            Some(SelectedSource { node: machine.id, location: workload.profile.name.clone(), start_request: None });
        let selection = ModelSelection { revision, workload: workload.into(), source, draft: None };
        (selection.clone(), Request::ChangeSelection(SelectionChange::Select { selection, replaced, is_provisional }))
    }

    /// Selects model 0 with `model`, whose files machine 0 has, as its draft model.
    #[cfg(test)]
    pub fn select_draft(&mut self, model: layerpool_types::DraftModel) {
        let shards = layerpool_planner::list_weight_shards(&model.profile).chain([layerpool_types::ShardKey::Metadata]);
        self.machines[0].shards.insert(model.hash, shards.collect());
        self.publish_facts(0);
        let request = self.start_draft_command(super::build_workload(0), model);
        self.run_request(0, request).unwrap();
    }

    /// Like `start_model_command` on machine 0, with `model` as the draft model.
    #[cfg(test)]
    pub fn start_draft_command(&mut self, workload: Workload, model: layerpool_types::DraftModel) -> Request {
        let (_, mut request) = self.build_selection(0, workload, false);
        if let Request::ChangeSelection(SelectionChange::Select { selection, .. }) = &mut request {
            selection.draft = Some(crate::DraftSelection { model, source: selection.source.clone().unwrap() }.into());
            self.checker.selections.0.push(selection.clone());
        }
        request
    }

    /// The request of a `model add` on machine 0, or without a `workload` that of a `model remove`.
    #[cfg(test)]
    pub fn build_addition(&self, name: &str, workload: Option<Workload>) -> Request {
        let revision = crate::Revision::default().build_successor(self.now.as_millis() as u64, 0);
        let source = SelectedSource { node: self.machines[0].id, location: name.into(), start_request: None };
        let selection = workload.map(|workload| (workload.into(), source));
        let model = crate::AddedModel {
            name: name.into(),
            revision,
            first_revision: revision,
            selection,
            known_revisions: [].into(),
        };
        Request::ChangeSelection(SelectionChange::SetAddedModel(model.into()))
    }

    /// Returns once the command is committed.
    #[cfg(test)]
    pub fn select_workload(&mut self, index: usize, workload: Workload) {
        let request = self.start_model_command(index, workload, false);
        self.run_request(index, request).unwrap();
    }
}
