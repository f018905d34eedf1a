//! Records the retained models beside their shards, so that a state from an older backup evicts none of them.
//!
//! A sole voter confirms a restored state alone. The members that return later then select the model that it had lost.

use super::ShardSupply;
use anyhow::Context;
use layerpool_control::{ControlView, Revision};
use layerpool_membership::{MemberMap, MemberState};
use layerpool_transport::{read_state_file, write_state_file};
use layerpool_types::{ClusterId, ContentHash, ModelNameHash};
use serde::{Deserialize, Serialize};
use std::{path::Path, sync::Arc};

const FILE_NAME: &str = "retained-models";

#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub(super) struct PinRecord {
    cluster_id: ClusterId,
    default_revision: Revision,
    added_revisions: Vec<(ModelNameHash, Revision)>,
    models: Vec<ContentHash>,
}

impl PinRecord {
    /// `None` unless `store_directory` has an intact record of `cluster_id`.
    pub fn load_record(store_directory: &Path, cluster_id: ClusterId) -> Option<Self> {
        read_state_file(&store_directory.join(FILE_NAME)).ok()?.filter(|record: &Self| record.cluster_id == cluster_id)
    }

    fn from_view(view: &ControlView, cluster_id: ClusterId) -> Self {
        let models = view.list_retained_models().iter().map(|model| model.hash).collect();
        Self {
            cluster_id,
            default_revision: view.get_latest_revision(),
            added_revisions: view.added_revisions.clone(),
            models,
        }
    }

    fn find_latest_revision(&self) -> Revision {
        self.added_revisions.iter().map(|(_, revision)| *revision).fold(self.default_revision, Revision::max)
    }

    /// Whether `view` lacks a command of this record that a merge may restore. One that no member has is lost once a
    /// later command has run.
    fn is_ahead_of(&self, view: &ControlView, members: &MemberMap) -> bool {
        let current = Self::from_view(view, self.cluster_id);
        let is_missing = |(name, revision): &(ModelNameHash, Revision)| {
            !current.added_revisions.iter().any(|(other, other_revision)| other == name && other_revision >= revision)
        };
        let is_alive = |id| members.get(id).is_some_and(|member| member.state == MemberState::Alive);
        let has_all_members = || view.nodes.iter().all(|(id, record)| record.is_removed || is_alive(id));
        (self.default_revision > current.default_revision || self.added_revisions.iter().any(is_missing))
            && !(current.find_latest_revision() > self.find_latest_revision() && has_all_members())
    }
}

impl ShardSupply {
    /// The recorded models that this node has, while the record is ahead of `view`.
    pub(super) fn list_recorded_models(&self, view: &ControlView) -> Vec<ContentHash> {
        let record =
            self.pin_record.lock().clone().filter(|record| record.is_ahead_of(view, &self.context.get_members()));
        let models = record.into_iter().flat_map(|record| record.models);
        models.filter(|model| self.store.find_manifest(*model).is_some()).collect()
    }

    pub(super) async fn store_pin_records(self: Arc<Self>) {
        let select_record = |view: &ControlView| {
            let members = self.context.get_members();
            let is_outdated = self.pin_record.lock().as_ref().is_some_and(|record| record.is_ahead_of(view, &members));
            (view.is_confirmed && !is_outdated)
                .then(|| PinRecord::from_view(view, self.context.transport.get_cluster_id()))
        };
        let store_record = async |record: PinRecord| {
            if self.pin_record.lock().as_ref() == Some(&record) {
                return Ok(());
            }
            let (directory, copy) = (self.store.get_directory().to_owned(), record.clone());
            // A user may be about to move a missing directory back.
            let write_file =
                move || directory.metadata().and_then(|_| write_state_file(&directory.join(FILE_NAME), &copy));
            tokio::task::spawn_blocking(write_file).await?.context("cannot record the retained models")?;
            *self.pin_record.lock() = Some(record);
            Ok(())
        };
        self.context.follow_view(select_record, store_record).await;
    }
}
