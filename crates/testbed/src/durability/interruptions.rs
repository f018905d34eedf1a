//! What running requests lose when a stage fails.

use super::{Experiment, Scenario, complete_streams, describe_resumption, start_streams};
use crate::load::{Outcome, get_unix_time};
use anyhow::{Context, Result, ensure};
use std::time::Duration;
use tokio::time::sleep;

impl Experiment<'_> {
    pub(super) async fn time_outages(&mut self, scenario: Scenario) -> Result<()> {
        let status = self.wait_until_serving().await?;
        let stages = &status.list_serving_chains().next().context("no chain serves")?.stages;
        let first_index = self.cluster.find_node(&stages[0].node)?;
        for (stage_index, stage) in stages.iter().enumerate() {
            let description = self.time_outage(scenario, self.cluster.find_node(&stage.node)?, first_index).await?;
            println!("stage {stage_index}: {description}");
        }
        Ok(())
    }

    /// Node `first_index` runs the first stage.
    async fn time_outage(&mut self, scenario: Scenario, node_index: usize, first_index: usize) -> Result<String> {
        let first_endpoint = self.cluster.nodes[first_index].endpoint.clone();
        let fetch_computed_count =
            async || anyhow::Ok(first_endpoint.fetch_status().await?.local.cache.hits.computed_tokens);
        let (initial_count, seeds) =
            (fetch_computed_count().await?, self.draw_seeds(self.cluster.options.session_count));
        let client_node = self.cluster.nodes.get(usize::from(node_index == 0)).context("the fleet has one machine")?;
        let streams = start_streams(&client_node.endpoint, &seeds, self.sizes.answer_tokens).await?;
        let (node, duration) = (&mut self.cluster.nodes[node_index], Duration::from_secs(self.sizes.outage_seconds));
        if scenario == Scenario::Freeze {
            node.pause_process()?;
            sleep(duration).await;
            node.resume_process()?;
        } else {
            node.kill_process();
            sleep(duration).await;
            self.restart_nodes([]).await?;
        }
        let return_time = get_unix_time();
        let records = complete_streams(streams, return_time).await?;
        let prompt_tokens: u64 =
            records.iter().filter_map(|record| Some(record.usage?.prompt_tokens - record.usage?.cached_tokens)).sum();
        let is_counter_reset = scenario == Scenario::Restart && node_index == first_index;
        let row_count =
            fetch_computed_count().await? - if is_counter_reset { 0 } else { initial_count + prompt_tokens };
        let description = describe_resumption(&records, return_time);
        self.records.extend(records);
        Ok(format!("{description}; their next tokens took {row_count} rows"))
    }

    pub(super) async fn time_drain(&mut self) -> Result<()> {
        let stage = self.select_stage().await?;
        let request = self.create_request(100, self.sizes.answer_tokens);
        let mut stream = self.open_stream(request);
        stream.wait_for_chunks(1).await?;
        let start_time = get_unix_time();
        self.cluster.nodes[stage].run_cli(&["drain"])?;
        let drain_seconds = get_unix_time() - start_time;
        // The command returns when the machine may be switched off.
        self.cluster.nodes[stage].kill_process();
        let record = complete_streams(vec![stream], start_time).await?.remove(0);
        let epoch = self.wait_until_serving().await?.epoch;
        ensure!(Some(epoch) > record.get_epoch(), "epoch {epoch} still serves after the drain");
        println!(
            "the answer completed {:.1} s after the start of the drain, which took {drain_seconds:.1} s",
            record.end_time - start_time
        );
        self.records.push(record);
        self.restart_nodes([]).await.map(drop)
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
