//! The time to the first token of follow-up turns.

use super::{Conversation, Experiment, wait_until_copied};
use anyhow::{Context, Result};
use futures::{StreamExt, TryStreamExt, stream};
use layerpool_types::format_size;
use rand::{Rng, SeedableRng, distr::weighted::WeightedIndex};
use rand_chacha::ChaCha8Rng;
use tokio::sync::Mutex;

const MESSAGE_BYTES: usize = 90;
const ANSWER_TOKENS: usize = 8;
const PERSON_COUNT: usize = 40;

impl Experiment<'_> {
    pub(super) async fn time_follow_ups(&mut self) -> Result<()> {
        let (client, prompt_tokens) = (self.create_client(), self.sizes.prompt_tokens);
        let mut conversation = Conversation::new(self.draw_seed());
        self.time_turn("cold", &mut conversation, prompt_tokens).await?;
        self.time_turn("in memory", &mut conversation, MESSAGE_BYTES).await?;

        // Short prompts fill the memory with the least arithmetic.
        let context_tokens = self.cluster.options.context_tokens as usize;
        let filler_bytes = (context_tokens / 2).min(2048);
        for _ in 0..=self.cluster.options.session_count as usize * context_tokens / filler_bytes {
            Conversation::new(self.draw_seed()).send_message(&client, filler_bytes, 1).await?;
        }
        self.time_turn("after eviction", &mut conversation, MESSAGE_BYTES).await?;

        let stage = self.select_stage().await?;
        self.restart_nodes([stage]).await?;
        self.time_turn("after a restart of one stage", &mut conversation, MESSAGE_BYTES).await?;

        self.restart_nodes(0..self.cluster.nodes.len()).await?;
        self.time_turn("after a restart of all nodes", &mut conversation, MESSAGE_BYTES).await?;

        let stage = self.select_stage().await?;
        self.cluster.nodes[stage].run_cli(&["drain"])?;
        self.time_turn("after a drain", &mut conversation, MESSAGE_BYTES).await?;
        self.cluster.nodes[stage].run_cli(&["resume"])?;

        wait_until_copied(&self.cluster.list_endpoints()).await?;
        let stage = self.select_stage().await?;
        self.replace_stage(stage).await?;
        self.time_turn("after the loss of a stage", &mut conversation, MESSAGE_BYTES).await?;
        self.records.extend(conversation.turns);
        self.restart_nodes([]).await.map(drop)
    }

    async fn time_turn(&mut self, label: &str, conversation: &mut Conversation, byte_count: usize) -> Result<()> {
        self.wait_until_serving().await?;
        self.evict_page_files()?;
        conversation.send_message(&self.create_client(), byte_count, ANSWER_TOKENS).await?;
        println!("{label}: {}", conversation.describe_last_turn().context("the answer has no text")?);
        Ok(())
    }

    /// People take turns with Zipf's frequencies, as many at once as there are slots. A conversation starts with a
    /// document of a quarter to a half of the context, and a new one begins when it is nearly full.
    pub(super) async fn run_working_day(&mut self) -> Result<()> {
        let (client, context_tokens) = (self.create_client(), self.cluster.options.context_tokens as usize);
        let people: Vec<_> = (0..PERSON_COUNT).map(|_| Mutex::new(Vec::<Conversation>::new())).collect();
        let weights = WeightedIndex::new((1..=PERSON_COUNT).map(|rank| 1.0 / rank as f64))?;
        let seeds: Vec<_> = (0..self.sizes.turn_count).map(|_| self.draw_seed()).collect();
        let run_turn = async |seed: u32| {
            let mut random = ChaCha8Rng::seed_from_u64(seed.into());
            let mut conversations = people[random.sample(&weights)].lock().await;
            let [mut byte_count, max_tokens] =
                [(); 2].map(|()| random.random_range(context_tokens / 400..context_tokens / 100) + 1);
            if conversations.last().is_none_or(|last| last.count_tokens() as usize > context_tokens * 9 / 10) {
                conversations.push(Conversation::new(seed));
                byte_count = random.random_range(context_tokens / 4..context_tokens / 2);
            }
            conversations.last_mut().expect("one was added").send_message(&client, byte_count, max_tokens).await
        };
        let turns = stream::iter(seeds).map(run_turn).buffer_unordered(self.cluster.options.session_count as usize);
        turns.try_collect::<()>().await?;

        let conversations: Vec<_> = people.into_iter().flat_map(Mutex::into_inner).collect();
        let hits = conversations.iter().flat_map(Conversation::list_hits);
        let (cached_count, ideal_count) = hits.fold((0, 0), |sums, hit| (sums.0 + hit.0, sums.1 + hit.1));
        let follow_ups = conversations.iter().flat_map(|conversation| &conversation.turns[1..]);
        let mut seconds: Vec<_> = follow_ups.filter_map(|turn| turn.get_time_to_first_token()).collect();
        seconds.sort_by(f64::total_cmp);
        let get_percentile = |percent| seconds.get(seconds.len() * percent / 100).context("there was no follow-up");
        let mut written_bytes = 0;
        for endpoint in self.cluster.list_endpoints() {
            written_bytes += endpoint.fetch_status().await?.local.cache.written_bytes;
        }
        println!(
            "{} follow-ups: {:.1}% of the hits of an unlimited cache; first token p50 {:.2} s, p95 {:.2} s; {} written for {} tokens",
            seconds.len(),
            100.0 * cached_count as f64 / ideal_count as f64,
            get_percentile(50)?,
            get_percentile(95)?,
            format_size(written_bytes),
            conversations.iter().map(Conversation::count_tokens).sum::<u64>()
        );
        self.records.extend(conversations.into_iter().flat_map(|conversation| conversation.turns));
        Ok(())
    }
}
