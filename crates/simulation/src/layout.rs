//! The chain that the product's planner forms on a fleet.

use crate::cost::MachineCosts;
use anyhow::{Result, ensure};
use layerpool_fleet::Fleet;
use layerpool_hub::{ModelCache, ModelSource, read_header};
use layerpool_planner::{
    ForcedStage, Pool, Workload, build_node_id, get_node_index, plan_formation, predict_first_token_seconds,
    predict_tokens_per_second, scale_fleet,
};
use layerpool_testbed::bench::scale_to_model;
use layerpool_types::{Chain, ContentHash, LinkEstimate, ModelProfile, TrafficTotals};
use std::{collections::BTreeSet, path::PathBuf, sync::Arc};

#[derive(clap::Args)]
pub struct LayoutOptions {
    /// A GGUF file, a safetensors directory or synthetic:PRESET. Only its header is read
    #[arg(long, value_name = "SOURCE")]
    model: ModelSource,
    /// A fleet file, whose `cores` are compute threads
    #[arg(long, value_name = "FILE")]
    fleet: PathBuf,
    /// Scale the fleet's budgets from its model_size to the size of this model
    #[arg(long)]
    scale: bool,
    /// Scale the fleet's budgets, threads and links to this model, as `testbed chat` does
    #[arg(long = "one-machine", conflicts_with = "scale")]
    is_on_one_machine: bool,
    /// The chain, in place of the planner's choice
    #[arg(long, value_name = "NAME=LAYERS,...", value_delimiter = ',', value_parser = parse_stage)]
    stages: Option<Vec<ForcedStage>>,
    /// The requests in flight
    #[arg(long = "sessions", value_name = "N", default_value_t = 6, value_parser = clap::value_parser!(u32).range(1..))]
    session_count: u32,
    /// The tokens that each session may hold, at most the model's limit
    #[arg(long = "context", value_name = "TOKENS", default_value_t = 32_768)]
    context_tokens: u32,
    /// The rate at which one thread reads memory
    #[arg(long, value_name = "RATE", default_value_t = 27.0)]
    thread_gb_per_second: f64,
    /// Add a drafter that costs nothing, and predicts this share of the tokens
    #[arg(long, value_name = "PERCENT", value_parser = clap::value_parser!(u8).range(1..100))]
    draft_acceptance: Option<u8>,
}

fn parse_stage(text: &str) -> Result<ForcedStage> {
    let (name, layer_count) = text.split_once('=').ok_or(anyhow::anyhow!("expected NAME=LAYERS"))?;
    Ok(ForcedStage { node: name.to_owned(), layer_count: layer_count.parse()? })
}

pub struct StageHost {
    pub name: String,
    pub machine: MachineCosts,
    /// To the next stage of the ring. `None` in a chain of one stage.
    pub link: Option<LinkEstimate>,
}

pub struct Layout {
    pub profile: Arc<ModelProfile>,
    pub workspace_rows: Vec<u32>,
    pub chain: Chain,
    /// One for each of `chain.stages`.
    pub hosts: Vec<StageHost>,
    pub draft_acceptance: Option<f32>,
    workload: Workload,
    pool: Pool,
}

impl Layout {
    /// The planner's prediction once `traffic` has been repeated so often that its prior no longer counts.
    pub fn predict_tokens_per_second(&self, traffic: TrafficTotals) -> f64 {
        let mut pool = self.pool.clone();
        let repeated = traffic.combine_fields(traffic, |value, _| 1000 * value);
        pool.nodes.entry(build_node_id(0)).and_modify(|node| node.traffic = repeated);
        predict_tokens_per_second(&self.workload, &pool, &self.chain.stages, self.chain.slot_count)
    }

    pub fn predict_first_token_seconds(&self, prompt_tokens: usize) -> f64 {
        let Chain { stages, slot_count, .. } = &self.chain;
        predict_first_token_seconds(&self.workload, &self.pool, stages, *slot_count, prompt_tokens as u32)
            .expect("the planner formed this chain")
    }
}

impl LayoutOptions {
    pub fn plan_layout(&self) -> Result<Layout> {
        let header = read_header(&self.model, &ModelCache::new(std::env::temp_dir().join("simulate-chain")))?;
        let profile = Arc::new(layerpool_engine::build_profile(&header)?);
        let mut fleet: Fleet = std::fs::read_to_string(&self.fleet)?.parse()?;
        if self.scale {
            scale_fleet(&mut fleet, &profile);
        }
        let (model, context_tokens) =
            (ContentHash::hash_value(&profile), self.context_tokens.min(profile.context_limit));
        let (session_count, forced_placement) = (self.session_count, self.stages.clone());
        let workload = Workload { model, profile: profile.clone(), session_count, context_tokens, forced_placement };
        if self.is_on_one_machine {
            scale_to_model(&mut fleet, &profile, session_count, context_tokens);
        }
        let mut pool = Pool::from_fleet(&fleet);
        pool.set_source(build_node_id(0), &workload);
        let estimate_hop = |(from, to)| Some(fleet.estimate_path(get_node_index(from), get_node_index(to)));
        let mut layouts = plan_formation(&workload, &mut pool, estimate_hop)?.added;
        ensure!(layouts.len() == 1, "the plan has {} chains; select one with --stages", layouts.len());
        let layout = layouts.remove(0);
        let indexes: Vec<usize> = layout.stages.iter().map(|stage| get_node_index(stage.node)).collect();
        ensure!(BTreeSet::from_iter(&indexes).len() == indexes.len(), "a machine has two stages");
        let create_host = |(&index, &next_index): (&usize, &usize)| StageHost {
            name: fleet.machines[index].name.clone(),
            machine: MachineCosts::new(&fleet.machines[index], self.thread_gb_per_second * 1e9),
            link: (index != next_index).then(|| fleet.estimate_path(index, next_index)),
        };
        Ok(Layout {
            profile,
            workspace_rows: layerpool_engine::list_workspace_rows(&header)
                .into_iter()
                .map(|rows| rows as u32)
                .collect(),
            chain: Chain { epoch: 1, model, slot_count: layout.slot_count, context_tokens, stages: layout.stages },
            hosts: indexes.iter().zip(indexes.iter().cycle().skip(1)).map(create_host).collect(),
            draft_acceptance: self.draft_acceptance.map(|percent| f32::from(percent) / 100.0),
            workload,
            pool,
        })
    }
}
