//! The order that Ctrl-C and `leave` share: drain, refuse new requests, finish the open ones, and only then exit.

use super::{POLL_INTERVAL, PlanCommands};
use crate::node::{
    access::{SecondCopy, announce_departure, wait_for_second_copy},
    admin::{describe_shard_loss, format_id, format_loss_warning, remove_unless_needed},
    context::NodeContext,
    jobs::{JOB_LOSS_REMEDY, describe_job_loss, format_job_warning},
};
use anyhow::{Context, bail, ensure};
use futures::future::join_all;
use layerpool_api::AdmissionBlock;
use layerpool_control::ControlError;
use layerpool_types::{KeyKind, KeyRecord};
use std::convert::Infallible;
use tokio::time::sleep;

const CANCELLATION_MESSAGE: &str = "`layerpool resume` cancelled the drain";

/// Until it is dropped, this node's API refuses new requests, and its facts say that its chains do.
pub struct RequestRefusal {
    _block: AdmissionBlock,
    context: NodeContext,
}

impl Drop for RequestRefusal {
    fn drop(&mut self) {
        self.context.membership.update_facts(|facts| facts.is_exiting = false);
    }
}

impl PlanCommands {
    /// Handles Ctrl-C, and ends in `wait_for_departure`. Returns only if a resume cancels it.
    pub async fn stop_node(&self, print_line: impl Fn(&str)) -> anyhow::Result<Infallible> {
        let is_cancelled = self.owner.start_drain();
        if let Err(error) = self.wait_until_drained(&is_cancelled).await {
            print_line(&format!("{error:#}"));
        }
        ensure!(!is_cancelled(), CANCELLATION_MESSAGE);
        print_line("Refusing new requests, and exiting once the open ones have ended.");
        let block = self.finish_requests_unless_cancelled(&is_cancelled).await?;
        let _guard = self.leave_lock.lock().await;
        self.owner.run_departure(async { Ok(()) }).await?;
        _ = self.departure.set(block);
        std::future::pending().await
    }

    pub(in crate::node) async fn leave_cluster(&self) -> anyhow::Result<String> {
        ensure!(
            !self.context.is_only_member(),
            "this machine is the cluster's only member. To end the cluster, stop the node and delete {}",
            self.context.data_directory.get_path().display()
        );
        let is_cancelled = self.owner.start_drain();
        let _guard = self.leave_lock.lock().await;
        ensure!(!self.departure.initialized(), "this machine's node is exiting");
        let result = self.wait_until_drained(&is_cancelled).await;
        let page_warning =
            result.context("cannot leave without stopping service (to leave regardless, pause first)")?;
        // The removal ends this node's connections, so its requests finish first.
        let block = self.finish_requests_unless_cancelled(&is_cancelled).await?;
        let revoked_ids = Vec::from_iter(self.context.get_view().access.uncommitted_revocations.iter().copied());
        self.context.control.revoke_keys(revoked_ids).await.context(
            "this machine has not left, since it may be the only one that knows of a revocation; start the voters first",
        )?;
        self.check_revocation_copy().await?;
        let id = self.context.get_id();
        let job_loss = describe_job_loss(&self.context, id).await;
        if let Some(loss) = job_loss.as_ref().filter(|_| !self.owner.is_paused()) {
            bail!("this machine has not left, since {loss}. {JOB_LOSS_REMEDY} (to leave regardless, pause first)");
        }
        let loss = describe_shard_loss(&self.context, id);
        let was_removed = self.context.get_view().is_removed;
        let is_committed = self.owner.run_departure(self.commit_removal()).await?;
        // Another holder may have been removed meanwhile.
        let mut warning = format_loss_warning(loss.or_else(|| describe_shard_loss(&self.context, id))) + page_warning;
        warning += &format_job_warning(job_loss);
        let is_own_link = |record: &KeyRecord| matches!(record.kind, KeyKind::Link { node, .. } if node == id);
        let has_link =
            self.context.get_view().access.keys.values().any(|record| !record.is_revoked && is_own_link(record));
        let directory = &self.context.data_directory;
        if is_committed && has_link {
            warning += "\nWarning: this machine's share link takes no new requests. Run `layerpool share` on another.";
        }
        directory.apply_settings(|settings| settings.has_left = true);
        if let Err(error) = directory.store_settings().await {
            warning += &format!("\nWarning: the node may start again, since the departure is not stored: {error:#}");
        }
        let is_announced = !is_committed && announce_departure(&self.context).await;
        let has_single_copy =
            is_committed && !was_removed && self.context.control.wait_for_removal_copy().await.is_err();
        _ = self.departure.set(block);
        let path = directory.get_path().display();
        ensure!(
            !is_announced,
            "this machine has left, but no leader confirmed its removal. The running members have stored it, and commit \
             it once the voters return, or after `layerpool recover` if status then recommends that. Delete {path}{warning}"
        );
        ensure!(
            is_committed,
            "this machine has left, but no leader confirmed its removal, so the others may still admit it and its share \
             link. Run `layerpool remove {} --keep-keys` on one of them, and delete {path}{warning}",
            format_id(id)
        );
        ensure!(
            !has_single_copy,
            "this machine has left, but only one machine has stored that, and the loss of its disk would undo it. Run \
             `layerpool remove {} --keep-keys` once a second one runs, and delete {path}{warning}",
            format_id(id)
        );
        Ok(format!(
            "This machine has left the cluster. Delete {path} to free its disk space, or to join again.{warning}"
        ))
    }

    /// Fails if this node would leave without a commit, and may have the only disk with a committed revocation or removal.
    async fn check_revocation_copy(&self) -> anyhow::Result<()> {
        let view = self.context.get_view();
        let has_revocation = view.access.keys.values().any(|record| record.is_revoked)
            || view.nodes.values().any(|record| record.is_removed);
        let is_sole_voter = view.voters.iter().eq([&self.context.get_id()]);
        if has_revocation && is_sole_voter && !view.is_removed && self.owner.is_paused() {
            ensure!(
                wait_for_second_copy(&self.context).await.is_ok_and(|copy| copy != SecondCopy::MembersOff),
                "this machine has not left, since it is the only voter and the others may lack a revocation or a removal; \
                 start another member first. If all are gone for good, stop the node and delete {}",
                self.context.data_directory.get_path().display()
            );
        }
        Ok(())
    }

    /// Returns whether a leader has committed this node's removal. Only a paused node leaves without that, or with the
    /// last copy of a shard.
    async fn commit_removal(&self) -> anyhow::Result<bool> {
        if !self.owner.is_paused() {
            // A successor may have been lost or removed since the drain.
            return match remove_unless_needed(&self.context, &self.shards.exchange, self.context.get_id(), false)
                .await?
            {
                Some(loss) => bail!("this machine has not left, since {loss} (to leave regardless, pause first)"),
                None => Ok(true),
            };
        }
        match self.context.control.remove_node(self.context.get_id()).await {
            Ok(()) => Ok(true),
            Err(ControlError::Unavailable(_)) => Ok(false),
            Err(error) => Err(error.into()),
        }
    }

    /// Returns once Ctrl-C or `leave` has nothing left to wait for.
    pub async fn wait_for_departure(&self) {
        self.departure.wait().await;
    }

    async fn finish_requests_unless_cancelled(
        &self,
        is_cancelled: impl Fn() -> bool,
    ) -> anyhow::Result<RequestRefusal> {
        tokio::select! {
            biased;
            () = super::wait_for_cancellation(is_cancelled) => bail!(CANCELLATION_MESSAGE),
            block = self.finish_requests() => Ok(block),
        }
    }

    /// Refuses new requests, and returns once the responses of this node's API are written and its stages are idle.
    pub async fn finish_requests(&self) -> RequestRefusal {
        let block = self.requests.open_requests.block_admission();
        // The chains admit until then, since an open request may not have reached one yet.
        while self.requests.open_requests.count_unaborted_requests() > 0 {
            self.page_cache.router.promote_flex_requests();
            sleep(POLL_INTERVAL).await;
        }
        let refusal = RequestRefusal { _block: block, context: self.context.clone() };
        self.wait_for_idle_chains().await;
        refusal
    }

    /// Keeps the chains that have a stage on this node from admitting requests, until no stream has a lease on them.
    async fn wait_for_idle_chains(&self) {
        loop {
            sleep(POLL_INTERVAL).await;
            self.context.membership.update_facts(|facts| facts.is_exiting = true);
            let view = self.context.get_view();
            let chains = self.context.iter_own_chains(&view).map(|(_, chain)| chain);
            let chains = chains.filter(|chain| !chain.is_replaced && !self.owner.is_paused());
            if !join_all(Vec::from_iter(chains.map(|chain| self.host.suspend_admission(chain.id))))
                .await
                .contains(&false)
            {
                return;
            }
        }
    }
}
