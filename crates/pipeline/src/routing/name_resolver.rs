//! What model names select in the committed state of this node.

use crate::routing::request_server::{RouterMessage, StreamMessage, exchange_message};
use layerpool_transport::Connection;
use layerpool_types::{GenerationRequest, ModelBinding, ModelNameHash, ModelUse, ResolvedName};
use std::{
    io,
    sync::{Arc, OnceLock},
};

/// What one name selects for each `ModelUse`.
pub type NameBindings = [Option<ModelBinding>; ModelUse::ALL.len()];

type ResolveFunction = dyn Fn(ModelNameHash, ModelUse) -> Option<ModelBinding> + Send + Sync;

/// No name selects a model before `set_function`.
#[derive(Clone, Default)]
pub struct NameResolver(Arc<OnceLock<Box<ResolveFunction>>>);

impl NameResolver {
    /// Only the first call has an effect.
    pub fn set_function(&self, resolve_name: Box<ResolveFunction>) {
        self.0.get_or_init(|| resolve_name);
    }

    fn resolve_name(&self, name: ModelNameHash, use_case: ModelUse) -> Option<ModelBinding> {
        self.0.get()?(name, use_case)
    }

    pub fn list_bindings(&self, name: ModelNameHash) -> NameBindings {
        ModelUse::ALL.map(|use_case| self.resolve_name(name, use_case))
    }

    /// Whether the name of `request` now selects another model than the one that it was validated for.
    pub fn has_other_binding(&self, request: &GenerationRequest) -> bool {
        let differs = |ResolvedName { name, binding }| self.resolve_name(name, ModelUse::Generation) != Some(binding);
        request.resolved_name.is_some_and(differs)
    }

    /// Ignores the context length, on which no vector depends.
    pub fn has_same_encoder(&self, ResolvedName { name, binding }: ResolvedName) -> bool {
        let bindings = [ModelUse::Embedding, ModelUse::Reranking].map(|use_case| self.resolve_name(name, use_case));
        bindings.iter().flatten().any(|current| current.key.hash == binding.key.hash)
    }
}

/// Calls `NameResolver::list_bindings` on the peer of `connection`, whose service is `Service::Requests`.
pub async fn fetch_bindings(mut connection: Connection, name: ModelNameHash) -> io::Result<NameBindings> {
    match exchange_message(&mut connection, &RouterMessage::ResolveName(name)).await? {
        StreamMessage::Bindings(bindings) => Ok(bindings),
        _ => Err(io::Error::other("the answer to `ResolveName` is not `Bindings`")),
    }
}
