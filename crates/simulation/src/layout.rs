//! The chain that the product's planner forms on a fleet.

use crate::cost::{MachineCosts, SharingOptions};
use anyhow::{Context, Result, ensure};
use layerpool_fleet::Fleet;
use layerpool_hub::{ModelCache, ModelSource, read_header};
use layerpool_planner::{
    ForcedStage, Pool, Workload, build_node_id, get_node_index, plan_formation, predict_drafters,
    predict_first_token_seconds, predict_tokens_per_second, scale_fleet,
};
use layerpool_testbed::bench::scale_to_model;
use layerpool_types::{Chain, ContentHash, DraftModel, LinkEstimate, ModelProfile, Share, TrafficTotals};
use std::{
    collections::{BTreeMap, BTreeSet},
    path::PathBuf,
    sync::Arc,
    time::Duration,
};

/// Of the matrix rate, as nodes with AVX2 measure it.
const ATTENTION_RATE_FRACTION: f64 = 0.62;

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
    /// The chain, in place of the planner's choice. Machines joined by + form a group with equal shares
    #[arg(long, value_name = "NAME[+NAME...]=LAYERS,...", value_delimiter = ',', value_parser = parse_group)]
    stages: Option<Vec<ForcedGroup>>,
    /// The chain to simulate, if the plan has several. It gets as many sessions as it has slots
    #[arg(long = "chain", value_name = "INDEX", default_value_t = 0)]
    chain_index: usize,
    /// The requests in flight
    #[arg(long = "sessions", value_name = "N", default_value_t = 6, value_parser = clap::value_parser!(u32).range(1..))]
    session_count: u32,
    /// The tokens that each session may hold, at most the model's limit
    #[arg(long = "context", value_name = "TOKENS", default_value_t = 32_768)]
    context_tokens: u32,
    /// The rate at which one thread reads memory
    #[arg(long, value_name = "RATE", default_value_t = 27.0)]
    thread_gb_per_second: f64,
    /// The rate at which one thread multiplies. Each machine then has the rates of its threads, in place of the fleet's
    #[arg(long, value_name = "RATE")]
    thread_gop_per_second: Option<f64>,
    #[command(flatten)]
    sharing: SharingOptions,
    /// Machines read more slowly than planned, and have a third of their speed for this part of the time
    #[arg(long = "drift", value_name = "PERCENT", value_parser = clap::value_parser!(u8).range(..=100))]
    slow_percent: Option<u8>,
    /// A draft model, like --model. Its vocabulary does not matter
    #[arg(long, value_name = "SOURCE")]
    draft: Option<ModelSource>,
    /// The share of the tokens that it predicts
    #[arg(long, value_name = "PERCENT", requires = "draft", default_value_t = 75, value_parser = clap::value_parser!(u8).range(1..100))]
    draft_acceptance: u8,
}

#[derive(Clone)]
struct ForcedGroup(Vec<ForcedStage>);

fn parse_group(text: &str) -> Result<ForcedGroup> {
    let (names, layer_count) = text.split_once('=').context("expected NAME=LAYERS")?;
    let (shares, layer_count) = (Share::divide_whole(&vec![1.0; names.split('+').count()]), layer_count.parse()?);
    let create_member = |(name, share): (&str, _)| ForcedStage { node: name.to_owned(), layer_count, share };
    Ok(ForcedGroup(names.split('+').zip(shares).map(create_member).collect()))
}

pub struct StageHost {
    pub name: String,
    pub machine: MachineCosts,
    /// To the next stage of the ring. `None` in a chain of one stage.
    pub link: Option<LinkEstimate>,
}

impl StageHost {
    /// Of a short message on `link`.
    pub fn get_delay(&self) -> Duration {
        self.link.map_or(Duration::ZERO, |link| Duration::from_micros(link.round_trip_microseconds.into()) / 2)
    }
}

pub struct DraftLayout {
    pub model: DraftModel,
    pub acceptance: f32,
    pub page_count: u32,
    /// Its link leads to the first stage.
    pub host: StageHost,
    /// Of the stage on that machine, or else the stage count.
    pub stage_index: usize,
}

pub struct Layout {
    pub profile: Arc<ModelProfile>,
    pub workspace_rows: Vec<u32>,
    pub chain: Chain,
    /// One for each of `chain.stages`.
    pub hosts: Vec<StageHost>,
    /// By the stage indexes of the sender and the receiver, which are members of one group.
    pub member_links: BTreeMap<(usize, usize), LinkEstimate>,
    pub draft: Option<DraftLayout>,
    /// See `SpeedDrift`. `None` for constant speeds.
    pub slow_fraction: Option<f64>,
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
        let cache = ModelCache::new(std::env::temp_dir().join("simulate-chain"));
        let header = read_header(&self.model, &cache)?;
        let read_draft = |source| -> Result<_> {
            let profile = Arc::new(layerpool_engine::build_profile(&read_header(source, &cache)?)?);
            Ok(DraftModel { hash: ContentHash::hash_value(&profile), profile })
        };
        let draft = self.draft.as_ref().map(read_draft).transpose()?;
        let profile = Arc::new(layerpool_engine::build_profile(&header)?);
        let mut fleet: Fleet = std::fs::read_to_string(&self.fleet)?.parse()?;
        if self.scale {
            scale_fleet(&mut fleet, &profile);
        }
        let (model, context_tokens) =
            (ContentHash::hash_value(&profile), self.context_tokens.min(profile.context_limit));
        let list_stages = |groups: Vec<ForcedGroup>| groups.into_iter().flat_map(|group| group.0).collect();
        let (session_count, forced_placement) = (self.session_count, self.stages.clone().map(list_stages));
        let workload = Workload { model, profile: profile.clone(), session_count, context_tokens, forced_placement };
        if self.is_on_one_machine {
            scale_to_model(&mut fleet, &profile, session_count, context_tokens);
        }
        if let Some(gop_per_second) = self.thread_gop_per_second {
            for machine in &mut fleet.machines {
                let scale_rate = |thread_rate: f64| (1e9 * thread_rate * f64::from(machine.core_count)) as u64;
                machine.speed.read_bytes_per_second = scale_rate(self.thread_gb_per_second);
                machine.speed.matrix_operations_per_second = scale_rate(gop_per_second);
                machine.speed.attention_operations_per_second = scale_rate(ATTENTION_RATE_FRACTION * gop_per_second);
            }
        }
        let mut pool = Pool { draft: draft.clone(), ..Pool::from_fleet(&fleet) };
        pool.set_source(build_node_id(0), &workload);
        let estimate_hop = |(from, to)| Some(fleet.estimate_path(get_node_index(from), get_node_index(to)));
        let mut layouts = plan_formation(&workload, &mut pool, estimate_hop)?.added;
        let chain_count = layouts.len();
        ensure!(self.chain_index < chain_count, "--chain is {}, but the plan has {chain_count}", self.chain_index);
        let layout = layouts.swap_remove(self.chain_index);
        if chain_count > 1 {
            println!("chain {} of {chain_count}, with {} slots", self.chain_index, layout.slot_count);
        }
        let indexes: Vec<usize> = layout.stages.iter().map(|stage| get_node_index(stage.node)).collect();
        ensure!(BTreeSet::from_iter(&indexes).len() == indexes.len(), "a machine has two stages");
        let create_host = |(&index, &next_index): (&usize, &usize)| StageHost {
            name: fleet.machines[index].name.clone(),
            machine: MachineCosts::new(&fleet.machines[index], self.thread_gb_per_second * 1e9, self.sharing),
            link: (index != next_index).then(|| fleet.estimate_path(index, next_index)),
        };
        let chain = Chain { epoch: 1, model, slot_count: layout.slot_count, context_tokens, stages: layout.stages };
        let place_draft = |model: DraftModel| -> Result<_> {
            let drafter = predict_drafters(&workload, &pool, &[(&chain).into()]).pop_first();
            let (node, assignment) = drafter.context("no machine has room for the draft model")?;
            Ok(DraftLayout {
                model,
                acceptance: f32::from(self.draft_acceptance) / 100.0,
                page_count: assignment.page_count,
                host: create_host((&get_node_index(node), &indexes[0])),
                stage_index: chain.stages.iter().position(|stage| stage.node == node).unwrap_or(indexes.len()),
            })
        };
        let member_pairs = (0..indexes.len()).flat_map(|from| chain.list_peer_members(from).map(move |to| (from, to)));
        Ok(Layout {
            member_links: member_pairs
                .map(|(from, to)| ((from, to), fleet.estimate_path(indexes[from], indexes[to])))
                .collect(),
            draft: draft.map(place_draft).transpose()?,
            profile,
            workspace_rows: layerpool_engine::list_workspace_rows(&header)
                .into_iter()
                .map(|rows| rows as u32)
                .collect(),
            chain,
            hosts: indexes.iter().zip(indexes.iter().cycle().skip(1)).map(create_host).collect(),
            slow_fraction: self.slow_percent.map(|percent| f64::from(percent) / 100.0),
            workload,
            pool,
        })
    }
}
