//! Tells every node's status that a model is being downloaded or hashed.

use super::ShardSupply;
use crate::node::names::DisplayNames;
use layerpool_api::PreparationStatus;
use layerpool_membership::{MemberMap, MemberState};
use layerpool_types::ModelPreparation;
use std::{sync::Arc, time::Duration};

const SAMPLE_INTERVAL: Duration = Duration::from_secs(1);
/// Every change of a fact reaches every member, so progress is published in this many steps.
const PUBLISHED_STEP_COUNT: u64 = 100;

impl ShardSupply {
    pub(super) async fn publish_model_preparation(self: Arc<Self>) {
        loop {
            let mut preparation = self.get_model_preparation();
            if let Some(ModelPreparation::Reading(progress)) = &mut preparation {
                progress.done_bytes -= progress.done_bytes % (progress.total_bytes / PUBLISHED_STEP_COUNT).max(1);
            }
            self.context.membership.update_facts(|facts| facts.model_preparation = preparation);
            self.context.transport.get_clock().sleep_until_tick(SAMPLE_INTERVAL).await;
        }
    }

    /// This node's own preparation, or else that of any running member.
    pub fn find_model_preparation(&self, members: &MemberMap, names: &DisplayNames) -> Option<PreparationStatus> {
        let mut others =
            members.iter().filter(|(id, member)| **id != self.context.get_id() && member.state != MemberState::Dead);
        let (id, preparation) = (self.get_model_preparation().map(|preparation| (self.context.get_id(), preparation)))
            .or_else(|| others.find_map(|(id, member)| Some((*id, member.facts.model_preparation.clone()?))))?;
        let progress = match preparation {
            ModelPreparation::WaitingForCapacity => None,
            ModelPreparation::Reading(progress) => Some(progress),
        };
        Some(PreparationStatus { node: names.get_name(&id), progress })
    }

    fn get_model_preparation(&self) -> Option<ModelPreparation> {
        let progress = self.source_progress.lock().clone();
        let is_waiting = self.download_shortfall.lock().is_some();
        progress.map(ModelPreparation::Reading).or(is_waiting.then_some(ModelPreparation::WaitingForCapacity))
    }
}
