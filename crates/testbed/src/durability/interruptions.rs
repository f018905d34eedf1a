//! What running requests lose when a stage fails.

use super::{Experiment, Scenario};
use crate::load::{Outcome, get_unix_time};
use anyhow::{Context, Result, ensure};
use std::time::Duration;
use tokio::time::sleep;

const FREEZE_DURATION: Duration = Duration::from_secs(30);

impl Experiment<'_> {
    pub(super) async fn time_outage(&mut self, scenario: Scenario) -> Result<()> {
        let stage = self.select_stage().await?;
        let mut streams = self.start_streams(self.cluster.options.session_count, self.sizes.answer_tokens).await?;
        streams[0].wait_for_chunks(self.sizes.answer_tokens / 4).await?;
        if scenario == Scenario::Freeze {
            self.cluster.nodes[stage].pause_process()?;
            sleep(FREEZE_DURATION).await;
            self.cluster.nodes[stage].resume_process()?;
        } else {
            self.restart_nodes([stage]).await?;
        }
        let (return_time, stream_count, mut delays) = (get_unix_time(), streams.len(), Vec::new());
        for stream in streams {
            let record = stream.record.await?;
            delays.extend(record.measure_resumption(return_time).filter(|_| !record.has_failed()));
            self.records.push(record);
        }
        println!("{} of {stream_count} streams continued, {delays:.2?} s after the stage was back", delays.len());
        Ok(())
    }

    pub(super) async fn time_interrupted_prefill(&mut self) -> Result<()> {
        let stage = self.select_stage().await?;
        let [first, second] = [(); 2].map(|()| self.create_request(self.sizes.prompt_tokens, 2));
        let cold_seconds = self.time_request(first).await?;
        let stream = self.open_stream(second);
        sleep(Duration::from_secs_f64(0.6 * cold_seconds)).await;
        let fault_time = get_unix_time();
        self.restart_nodes([stage]).await?;
        let outage_seconds = get_unix_time() - fault_time;
        let record = stream.record.await?;
        let (seconds, usage) = record
            .get_time_to_first_token()
            .zip(record.usage)
            .with_context(|| format!("the request ended with {:?}", record.outcome))?;
        println!(
            "a prefill of {cold_seconds:.1} s lost {:.1} s besides an outage of {outage_seconds:.1} s, and continued at token {} of {}",
            seconds - outage_seconds - cold_seconds,
            usage.cached_tokens,
            usage.prompt_tokens
        );
        self.records.push(record);
        Ok(())
    }

    pub(super) async fn time_retry(&mut self) -> Result<()> {
        let stage = self.select_stage().await?;
        let request = self.create_request(100, self.sizes.answer_tokens * 5 / 4);
        let mut stream = self.open_stream(request.clone());
        stream.wait_for_chunks(self.sizes.answer_tokens).await?;
        let decision_time = self.replace_stage(stage).await?;
        let failed = stream.record.await?;
        ensure!(matches!(failed.outcome, Outcome::ErrorEvent(_)), "the stream ended with {:?}", failed.outcome);
        let (retry, last_index) = (self.create_client().complete_request(request).await?, failed.chunk_times.len() - 1);
        let [first_seconds, retry_seconds] =
            [&failed, &retry].map(|record| record.chunk_times[last_index] - record.start_time);
        println!(
            "the error came {:+.2} s after status showed the repair; token {last_index} took {first_seconds:.2} s, and {retry_seconds:.2} s in the retry: {:.1}x",
            failed.end_time - decision_time,
            first_seconds / retry_seconds
        );
        self.records.extend([failed, retry]);
        self.restart_nodes([]).await.map(drop)
    }
}
