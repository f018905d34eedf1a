//! Requests that share a prefix, and users who share the slots.

use super::{Experiment, start_streams};
use anyhow::Result;
use futures::future::try_join_all;

const QUESTION_BYTES: usize = 40;
const QUESTION_COUNT: usize = 5;

impl Experiment<'_> {
    pub(super) async fn time_shared_prefix(&mut self) -> Result<()> {
        let [single, shared] = [(); 2].map(|()| self.create_request(self.sizes.prompt_tokens, 2));
        let (single_seconds, client) = (self.time_request(single).await?, self.create_client());
        let send_question = |index| {
            let (mut request, document) =
                (shared.clone(), shared["messages"][0]["content"].as_str().unwrap_or_default());
            request["messages"][0]["content"] = format!("{document} {index}?").into();
            client.complete_request(request)
        };
        let records = try_join_all((0..self.cluster.options.session_count).map(send_question)).await?;
        let seconds: Vec<_> = records.iter().filter_map(|record| record.get_time_to_first_token()).collect();
        let computed_count: u64 = records
            .iter()
            .filter_map(|record| record.usage)
            .map(|usage| usage.prompt_tokens - usage.cached_tokens)
            .sum();
        println!("alone {single_seconds:.1} s; together {seconds:.1?} s, with {computed_count} tokens computed");
        self.records.extend(records);
        Ok(())
    }

    /// The long requests leave a slot free, then only half of the pages, and then nothing.
    pub(super) async fn time_preemption(&mut self) -> Result<()> {
        println!("idle chain: first token after {:.2?} s", self.time_questions().await?);
        let context_tokens = self.cluster.options.context_tokens as usize;
        let slot_count = self.cluster.options.session_count;
        for (stream_count, max_tokens) in
            [(slot_count - 1, context_tokens), (slot_count, context_tokens / 2), (slot_count, context_tokens)]
        {
            let seeds = self.draw_seeds(stream_count);
            let streams = start_streams(&self.cluster.nodes[0].endpoint, &seeds, max_tokens).await?;
            println!(
                "{stream_count} streams of max_tokens {max_tokens}: first token after {:.2?} s",
                self.time_questions().await?
            );
            for stream in streams {
                stream.client.cancellation.cancel();
                self.records.push(stream.record.await?);
            }
        }
        Ok(())
    }

    async fn time_questions(&mut self) -> Result<Vec<f64>> {
        let mut seconds = Vec::new();
        for _ in 0..QUESTION_COUNT {
            let mut request = self.create_request(QUESTION_BYTES, 8);
            request["user"] = format!("person-{}", self.last_seed).into();
            seconds.push(self.time_request(request).await?);
        }
        Ok(seconds)
    }
}
