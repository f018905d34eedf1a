//! `layerpool plan`: a dry run on a fleet file or the live cluster's machines. It reads only the model's header.

mod fleet_file;
mod report;

use super::{
    client::ClientOptions,
    terminal::write_output,
    values::{parse_token_count, read_option_file},
};
use crate::node::{
    defaults::DEFAULT_SESSION_COUNT,
    models::{ModelOptions, ModelRequest},
};
use anyhow::{Context, bail};
use layerpool_api::{ChainState, ClusterStatus, MemberState, MemberStatus};
use layerpool_fleet::Fleet;
use layerpool_hub::ModelSource;
use layerpool_planner::{
    ChainLayout, Hop, HopMeasurement, Pool, PoolNode, Workload, build_node_id, get_node_index, plan_formation,
    scale_fleet,
};
use layerpool_types::{ContentHash, DraftModel, ExpertPaging, NodeFacts, NodeId, Stage};
use report::{PlanReport, Prediction};
use std::{collections::BTreeMap, path::PathBuf};

#[derive(clap::Args)]
pub struct PlanOptions {
    /// The model: a GGUF file, a safetensors directory, hf:OWNER/REPO[:QUANT] or synthetic:PRESET
    #[arg(long, value_name = "SOURCE", required_unless_present = "print_fleet")]
    model: Option<ModelSource>,
    /// Print the running cluster's machines as a file for --fleet, in which you can try a purchase
    #[arg(long, conflicts_with_all = ["model", "draft", "fleet", "sessions", "context", "json"])]
    print_fleet: bool,
    /// A draft model, as for `up`
    #[arg(long, value_name = "SOURCE")]
    draft: Option<ModelSource>,
    /// Plan for the machines of this TOML file instead of the running cluster; the first one has the model's file
    #[arg(long, value_name = "FILE")]
    fleet: Option<PathBuf>,
    /// Scale the fleet's budgets from its model_size to the size of this model
    #[arg(long, requires = "fleet")]
    scale: bool,
    /// The number of concurrent chats
    #[arg(long, value_name = "N", default_value_t = DEFAULT_SESSION_COUNT)]
    sessions: u32,
    /// The tokens that each chat may hold [default: the smaller of 32768 and the model's limit]
    #[arg(long, value_name = "TOKENS", value_parser = parse_token_count)]
    context: Option<u32>,
    /// Print JSON
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    client: ClientOptions,
}

pub async fn run_plan(options: PlanOptions) -> anyhow::Result<()> {
    let Some(model) = &options.model else {
        let status = options.client.build_client()?.fetch_status().await?;
        write_output(&fleet_file::format_fleet(&build_live_pool(&status, ContentHash([0; 32])), &status.local.name)?);
        return Ok(());
    };
    let request = ModelRequest {
        source: model.to_string(),
        options: ModelOptions {
            draft: options.draft.as_ref().map(ToString::to_string),
            session_count: Some(options.sessions),
            context_tokens: options.context,
            forced_placement: None,
        },
    };
    let mut draft = None;
    if let Some(source) = request.options.draft.clone() {
        let (Workload { profile, .. }, _) =
            ModelRequest { source, options: ModelOptions::default() }.read_workload().await?;
        draft = Some(DraftModel { hash: ContentHash::hash_value(&profile), profile });
    }
    let (mut workload, _) = request.read_workload().await?;
    workload.model = ContentHash::hash_value(&workload.profile);
    let (mut serving, mut coverage) = (None, String::new());
    let (mut pool, source_index, fleet) = match &options.fleet {
        Some(path) => {
            let mut fleet = read_option_file("--fleet", path, str::parse::<Fleet>)?;
            if options.scale {
                scale_fleet(&mut fleet, &workload.profile);
            }
            (Pool { draft, ..Pool::from_fleet(&fleet) }, 0, Some(fleet))
        }
        None => {
            let status = options.client.build_client()?.fetch_status().await?;
            let local_index = status.members.iter().position(|member| member.name == status.local.name);
            let mut pool = Pool { draft, ..build_live_pool(&status, workload.model) };
            coverage = super::coverage::format_coverage(&status);
            serving = predict_serving_chains(&workload, &mut pool, &status);
            (pool, local_index.context("the node is not a member of its cluster yet")?, None)
        }
    };
    pool.set_source(build_node_id(source_index), &workload);
    let access_links = pool.clone();
    let estimate_hop = |hop @ (from, to): Hop| match &fleet {
        Some(fleet) => Some(fleet.estimate_path(get_node_index(from), get_node_index(to))),
        None => access_links.predict_measurement(hop),
    };
    let mut result = plan_formation(&workload, &mut pool, estimate_hop);
    if let (Ok(change), Some(fleet)) = (&mut result, &fleet) {
        let uplink_seconds = layerpool_planner::estimate_uplink_seconds(fleet, &workload.profile, &change.added);
        change.transfer_seconds = change.transfer_seconds.max(uplink_seconds);
    }
    let mut report = PlanReport::new(&workload, &pool, result);
    report.coverage = Some(coverage).filter(|_| serving.is_some());
    report.serving = serving;
    write_output(&if options.json { format!("{:#}\n", serde_json::to_value(&report)?) } else { report.format_text() });
    match report.problem {
        Some(problem) => bail!("the model does not fit: {problem}"),
        None => Ok(()),
    }
}

fn build_live_pool(status: &ClusterStatus, model: ContentHash) -> Pool {
    let build_node = |member: &MemberStatus| {
        let facts = NodeFacts {
            name: member.name.clone(),
            availability: member.availability,
            budget_bytes: member.budget_bytes,
            disk_budget_bytes: member.disk_budget_bytes,
            disk_read_bytes_per_second: member.disk_read_bytes_per_second,
            speed: member.compute_speed,
            exchange_microseconds: member.exchange_microseconds,
            cpu_share_percent: member.cpu_share_percent.into_iter().chain(member.observed_speed_percent).min(),
            traffic: member.traffic.unwrap_or_default(),
            ..NodeFacts::default()
        };
        PoolNode::from_facts(&facts, model, member.state != MemberState::Dead, (member.link, member.downlink))
    };
    let nodes = status.members.iter().enumerate().map(|(index, member)| (build_node_id(index), build_node(member)));
    Pool::from_measurements(nodes.collect(), BTreeMap::new())
}

/// Adds the serving chains' measured hops to `pool`, and predicts their speed if they serve the model of `workload`.
fn predict_serving_chains(workload: &Workload, pool: &mut Pool, status: &ClusterStatus) -> Option<Prediction> {
    let ids: BTreeMap<String, NodeId> = pool.nodes.iter().map(|(&id, node)| (node.name.clone(), id)).collect();
    let mut layouts = Vec::new();
    for chain in status.chains.iter().filter(|chain| chain.state == ChainState::Serving) {
        let mut stages = Vec::new();
        for (stage, next_stage) in chain.stages.iter().zip(chain.stages.iter().cycle().skip(1)) {
            let (node, next_node) = (*ids.get(&stage.node)?, *ids.get(&next_stage.node)?);
            if stage.link.is_some() {
                pool.hops.insert((node, next_node), HopMeasurement { link: stage.link, measured_at_ms: 0 });
            }
            let (first_layer, layer_count) = (stage.first_layer, stage.layer_count);
            stages.push(Stage {
                has_prediction_layer: stage.has_prediction_layer,
                share: stage.share,
                expert_paging: Some(ExpertPaging { pinned_bytes: 0, on_disk_bytes: stage.on_disk_bytes }),
                ..Stage::new(node, first_layer, layer_count, Default::default())
            });
        }
        layouts.push(ChainLayout { slot_count: chain.slot_count, stages });
    }
    let profile = &workload.profile;
    let is_complete = |layout: &ChainLayout| {
        let first_members = layout.stages.iter().filter(|stage| stage.share.is_first());
        first_members.flat_map(Stage::get_layers).eq(0..profile.layers.len() as u32)
    };
    let is_same_model = status.model.as_ref()?.name == profile.name && layouts.iter().all(is_complete);
    (is_same_model && !layouts.is_empty()).then(|| Prediction::from_layouts(workload, pool, &layouts))
}
