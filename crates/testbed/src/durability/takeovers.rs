//! A standby continues long conversations from the pages that it has copied.

use super::{Experiment, OpenStream, STEP_TIMEOUT, complete_streams};
use crate::faults::list_page_files;
use crate::load::{RequestRecord, get_unix_time};
use crate::status::ClusterStatus;
use anyhow::{Context, Result, ensure};
use futures::future::try_join_all;
use layerpool_types::{PAGE_TOKENS, format_size};
use std::time::Duration;

/// For status to follow the pages on a spare.
const STATUS_TIMEOUT: Duration = Duration::from_secs(90);
/// Of each answer, before the loss.
const DELIVERED_CHUNK_COUNT: usize = 20;

impl Experiment<'_> {
    /// A stage loses power as soon as status calls its standby ready. If `fills_spare_disk`, the spare has no room
    /// until the prompts are computed.
    pub(super) async fn time_takeover(&mut self, fills_spare_disk: bool) -> Result<()> {
        let stage_index = self.select_stage().await?;
        let stage_name = self.cluster.nodes[stage_index].name.clone();
        let is_ready = |status: &ClusterStatus| {
            status.coverage.iter().any(|loss| loss.node == stage_name && loss.slot_count > 0 && loss.missing_bytes == 0)
        };
        let status = self.cluster.wait_for_status("the standby has its shards", STEP_TIMEOUT, is_ready).await?;
        let spare = status.members.iter().find(|member| member.assigned_bytes == 0).context("no node is spare")?;
        let spare_index = self.cluster.find_node(&spare.name)?;
        if fills_spare_disk {
            self.disks[spare_index].fill_space()?;
        }

        let (prompt_tokens, stream_count) = (self.sizes.prompt_tokens, self.cluster.options.session_count);
        let mut requests = Vec::from_iter((0..stream_count).map(|_| self.create_request(prompt_tokens, 1)));
        let (client, start_time) = (self.create_client(), get_unix_time());
        try_join_all(requests.iter().map(|request| client.complete_request(request.clone()))).await?;
        println!("the prompts took {:.0} s; {}", get_unix_time() - start_time, self.describe_stored_pages().await?);
        self.evict_page_files()?;
        if fills_spare_disk {
            let is_incomplete = |status: &ClusterStatus| !is_ready(status);
            self.cluster.wait_for_status("status reports the missing pages", STATUS_TIMEOUT, is_incomplete).await?;
            self.disks[spare_index].free_space()?;
        }
        self.cluster.wait_for_status("the standby has its pages", STATUS_TIMEOUT, is_ready).await?;

        requests.iter_mut().for_each(|request| request["max_tokens"] = self.sizes.answer_tokens.into());
        let mut streams = Vec::from_iter(requests.into_iter().map(|request| self.open_stream(request)));
        try_join_all(streams.iter_mut().map(|stream| stream.wait_for_chunks(DELIVERED_CHUNK_COUNT))).await?;
        println!("before the loss, {}", self.describe_stored_pages().await?);
        let records = self.lose_stage(stage_index, streams).await?;
        self.records.extend(records);
        self.restart_nodes([]).await.map(drop)
    }

    /// Fails unless `streams` complete on another chain, which computes less than two pages of each again.
    async fn lose_stage(&mut self, stage_index: usize, streams: Vec<OpenStream>) -> Result<Vec<RequestRecord>> {
        let testbed = self.cluster.testbed.clone();
        testbed.get_network()?.set_link_connected(stage_index, 0, false)?;
        self.cluster.nodes[stage_index].kill_process();
        let (loss_time, earlier_count) = (get_unix_time(), self.sum_computed_tokens().await?);
        let records = complete_streams(streams, loss_time).await?;
        let computed_count = self.sum_computed_tokens().await? - earlier_count;
        let gap_seconds = records.iter().flat_map(RequestRecord::list_gaps).fold(0.0, f64::max);
        println!("the streams continued after at most {gap_seconds:.1} s, and computed {computed_count} tokens again");
        ensure!(records.iter().all(|record| record.chains.len() > 1), "a stream did not change its chain");
        let max_count = 2 * u64::from(PAGE_TOKENS) * records.len() as u64;
        ensure!(computed_count < max_count, "{computed_count} tokens were computed again, expected under {max_count}");
        testbed.get_network()?.set_link_connected(stage_index, 0, true)?;
        Ok(records)
    }

    /// Makes the next read of each page come from the device, and not from the kernel's cache.
    pub(super) fn evict_page_files(&self) -> Result<()> {
        let paths = self.cluster.nodes.iter().flat_map(|node| list_page_files(&node.data_directory));
        for file in paths.flat_map(std::fs::File::open) {
            file.sync_data()?;
            nix::fcntl::posix_fadvise(&file, 0, 0, nix::fcntl::PosixFadviseAdvice::POSIX_FADV_DONTNEED)?;
        }
        Ok(())
    }

    async fn sum_computed_tokens(&self) -> Result<u64> {
        let statuses = self.fetch_statuses().await?;
        Ok(statuses.iter().map(|status| status.local.cache.hits.computed_tokens).sum())
    }

    async fn describe_stored_pages(&self) -> Result<String> {
        let statuses = self.fetch_statuses().await?.into_iter().map(|status| status.local);
        let sizes = statuses.map(|local| format!("{} on {}", format_size(local.cache.stored_bytes), local.name));
        Ok(format!("the pages have {}", Vec::from_iter(sizes).join(", ")))
    }

    async fn fetch_statuses(&self) -> Result<Vec<ClusterStatus>> {
        try_join_all(self.cluster.list_endpoints().iter().map(|endpoint| endpoint.fetch_status())).await
    }
}
