//! `layerpool status`: the cluster's state as tables or JSON.

use super::client::ClientOptions;
use super::terminal::{format_layers, format_table, sanitize_line, write_output};
use console::style;
use layerpool_api::{
    ChainState, ChainStatus, ClusterState, ClusterStatus, LinkStatus, MemberState, MemberStatus, PromptProgress,
    RequestList, RequestStatus,
};
use layerpool_types::{format_bit_rate, format_size};
use serde::Serialize;

/// The tables of a larger cluster would scroll the summary and any failure out of the terminal.
const MAX_FULL_MEMBER_COUNT: usize = 64;
const MAX_REQUEST_ROW_COUNT: usize = 20;

#[derive(clap::Args)]
pub struct StatusOptions {
    #[command(flatten)]
    client: ClientOptions,
    /// Print the JSON of /cluster/status, with that of /cluster/requests as its field "requests"
    #[arg(long)]
    json: bool,
    /// List every request, and the serving chains and available machines of a cluster of more than 64
    #[arg(long, conflicts_with = "json")]
    all: bool,
}

pub async fn run_status(options: StatusOptions) -> anyhow::Result<()> {
    let client = options.client.build_client()?;
    if options.json {
        let mut status: serde_json::Value = client.fetch_json("/cluster/status").await?;
        status["requests"] = client.fetch_json("/cluster/requests").await?;
        write_output(&format!("{status:#}\n"));
        return Ok(());
    }
    write_output(&format_status(&client.fetch_status().await?, options.all));
    let requests: RequestList = client.fetch_json("/cluster/requests").await?;
    write_output(&requests.speed.as_ref().map(super::speed::format_speed).unwrap_or_default());
    write_output(&format_requests(&requests, options.all));
    Ok(())
}

fn format_requests(list: &RequestList, lists_all: bool) -> String {
    let RequestList { running_count, waiting_count, tokens_per_second, is_complete, cache, requests, .. } = list;
    let scope = if *is_complete { "Requests" } else { "Requests on this machine (the others cannot be listed)" };
    let title = format!("{scope}: {running_count} running, {waiting_count} waiting, {tokens_per_second:.1} tokens/s");
    let mut text = format!("\n{}\n", style(title).bold());
    if let Some(cache) = cache.filter(|cache| cache.capacity_tokens > 0) {
        let percent = 100 * cache.used_tokens / cache.capacity_tokens;
        text += &format!("Cache in use: {} of {} tokens ({percent}%)\n", cache.used_tokens, cache.capacity_tokens);
    }
    let row_count = if lists_all { requests.len() } else { requests.len().min(MAX_REQUEST_ROW_COUNT) };
    if row_count > 0 {
        let heading =
            ["REQUEST", "USER", "MACHINE", "STATE", "AGE", "PROMPT", "OUTPUT", "TOKENS/S", "MODEL"].map(str::to_owned);
        let rows = std::iter::once(heading).chain(requests[..row_count].iter().map(build_request_row));
        text += &format_table(&Vec::from_iter(rows));
    }
    if row_count < requests.len() {
        text += &format!("and {} more; --all lists them\n", requests.len() - row_count);
    }
    text
}

fn format_progress(PromptProgress { done_percent, remaining_seconds }: PromptProgress) -> String {
    let remainder = remaining_seconds.map(|seconds| format!(", {:.0} s left", seconds.ceil()));
    format!(" {done_percent}%{}", remainder.unwrap_or_default())
}

fn build_request_row(request: &RequestStatus) -> [String; 9] {
    let cells = [
        Some(request.id.clone()),
        request.user.clone().or(request.is_own.then(|| "you".to_owned())),
        request.node.clone(),
        Some(get_variant_name(request.state) + &request.prompt_progress.map(format_progress).unwrap_or_default()),
        Some(format!("{:.0} s", request.elapsed_seconds)),
        request.prompt_tokens.map(|token_count| token_count.to_string()),
        Some(request.output_tokens.to_string()),
        request.tokens_per_second.map(|speed| format!("{speed:.1}")),
        Some(request.model.clone()),
    ];
    cells.map(|cell| cell.unwrap_or("-".to_owned()))
}

/// One line: the state, the number of machines, and what the cluster is doing or waiting for.
pub fn format_summary(status: &ClusterStatus) -> String {
    let state = style(get_variant_name(status.state)).bold();
    let state = if status.state == ClusterState::Serving { state.green() } else { state.yellow() };
    let machine_count = status.members.iter().filter(|member| member.state != MemberState::Dead).count();
    let mut summary = format!("{state}: {machine_count} machine{}", if machine_count == 1 { "" } else { "s" });
    if status.shortfall_bytes > 0 {
        summary += &format!(", {} short", format_size(status.shortfall_bytes));
    }
    format!("{summary}. {}", sanitize_line(&status.explanation))
}

/// Unless `lists_all`, the tables of a large cluster have only this machine, its chains and what is out of service.
pub fn format_status(status: &ClusterStatus, lists_all: bool) -> String {
    let mut text = format_summary(status) + "\n\n";
    let mut add_fact = |label: &str, value: String| {
        if !value.is_empty() {
            text += &format!("{} {}\n", style(format!("{label:<14}")).dim(), sanitize_line(&value));
        }
    };
    add_fact("Cluster", status.cluster_id.clone());
    if let Some(model) = &status.model {
        let size = format_size(model.weight_bytes);
        add_fact("Model", format!("{}, {size}, {} layers", model.name, model.layer_count));
        add_fact("Sessions", format!("{} of up to {} tokens", model.sessions, model.context_tokens));
    }
    add_fact("Draft model", status.draft.as_ref().map(ToString::to_string).unwrap_or_default());
    add_fact(
        "Drafts",
        status.draft_acceptance.map(|share| format!("{:.0}% accepted", 100.0 * share)).unwrap_or_default(),
    );
    status.added_models.iter().for_each(|model| add_fact("Added model", model.to_string()));
    add_fact("Leader", status.leader.clone().unwrap_or("none".to_owned()));
    add_fact("Voters", status.voters.join(", "));
    add_fact("Indispensable", status.indispensable_nodes.join(", "));
    add_fact("Standby chains", super::coverage::format_coverage(status));
    add_fact("Other clusters", status.foreign_clusters.join(", "));
    add_fact("Pairing", status.pairing_requests.join(", "));
    for warning in &status.warnings {
        add_fact("Warning", warning.clone());
    }
    let mut chains: Vec<_> = status.chains.iter().chain(&status.pending_chains).collect();
    let mut members: Vec<_> = status.members.iter().collect();
    if !lists_all && members.len() > MAX_FULL_MEMBER_COUNT {
        let local_name = &status.local.name;
        let is_local = |chain: &ChainStatus| chain.stages.iter().any(|stage| stage.node == *local_name);
        let chain_count = chains.extract_if(.., |chain| chain.state == ChainState::Serving && !is_local(chain)).count();
        let member_count = members.extract_if(.., |member| is_available(member) && member.name != *local_name).count();
        let omitted = format!("{chain_count} serving chains and {member_count} available machines; --all lists them");
        add_fact("Omitted", omitted);
    }
    text.extend(chains.into_iter().map(format_chain));
    let heading = ["MACHINE", "STATE", "ASSIGNED", "BUDGET", "LINK", "VERSION", "REASON"].map(str::to_owned);
    let rows: Vec<_> = std::iter::once(heading).chain(members.into_iter().map(build_member_row)).collect();
    text + "\n" + &format_table(&rows)
}

fn format_chain(chain: &ChainStatus) -> String {
    let heading = ["LAYERS", "MACHINE", "WEIGHTS", "CACHE", "SCRATCH", "NEXT HOP", "PROGRESS"].map(str::to_owned);
    let stage_rows = chain.stages.iter().map(|stage| {
        let progress = stage.progress.as_ref().map(|progress| {
            format!("{} {}%", progress.activity, progress.done_bytes * 100 / progress.total_bytes.max(1))
        });
        [
            format_layers(stage.first_layer, stage.layer_count, stage.share, stage.has_prediction_layer),
            stage.node.clone(),
            format_weights(stage.weight_bytes, stage.on_disk_bytes),
            format_size(stage.cache_bytes),
            format_size(stage.scratch_bytes),
            format_link(stage.link),
            progress.unwrap_or_default(),
        ]
    });
    let mut rows: Vec<_> = std::iter::once(heading).chain(stage_rows).collect();
    if chain.stages.iter().all(|stage| stage.progress.is_none()) {
        rows[0][6].clear();
    }
    let title =
        format!("Chain of epoch {}: {}, {} slots", chain.epoch, get_variant_name(chain.state), chain.slot_count);
    format!("\n{}\n{}", style(title).bold(), format_table(&rows))
}

pub fn format_weights(resident_bytes: u64, on_disk_bytes: u64) -> String {
    match on_disk_bytes {
        0 => format_size(resident_bytes),
        _ => format!("{} + {} on disk", format_size(resident_bytes), format_size(on_disk_bytes)),
    }
}

fn is_available(member: &MemberStatus) -> bool {
    member.state == MemberState::Alive && member.availability == Default::default()
}

fn build_member_row(member: &MemberStatus) -> [String; 7] {
    let state = match member.state == MemberState::Alive && !is_available(member) {
        true => get_variant_name(member.availability),
        false => get_variant_name(member.state),
    };
    [
        member.name.clone(),
        state,
        format_size(member.assigned_bytes),
        format_size(member.budget_bytes),
        format_link(member.link),
        member.version.clone(),
        member.reason.clone(),
    ]
}

fn format_link(link: Option<LinkStatus>) -> String {
    link.map_or("-".to_owned(), |link| {
        let milliseconds = f64::from(link.round_trip_microseconds) / 1e3;
        format!("{}, {milliseconds:.1} ms", format_bit_rate(link.bits_per_second))
    })
}

/// The name that the JSON uses, in words.
fn get_variant_name(variant: impl Serialize) -> String {
    serde_json::json!(variant).as_str().unwrap_or_default().replace('_', " ")
}

#[cfg(test)]
mod tests {
    use super::*;
    use layerpool_api::StageStatus;
    use layerpool_types::Share;

    #[test]
    fn only_members_of_a_group_show_their_share() {
        let build_stage = |first_layer, share| StageStatus { first_layer, layer_count: 4, share, ..Default::default() };
        let members = Share::divide_whole(&[1.0, 3.0]).into_iter().map(|share| build_stage(0, share));
        let stages = members.chain([build_stage(4, Share::WHOLE)]).collect();
        let text = format_chain(&ChainStatus { stages, ..Default::default() });
        let first_cells = Vec::from_iter(text.lines().skip(3).filter_map(|line| line.trim().split("  ").next()));
        assert_eq!(first_cells, ["25% of 0-3", "75% of 0-3", "4-7"], "{text}");
    }

    #[test]
    fn large_cluster_lists_only_this_machine_and_failures() {
        let mut status = ClusterStatus::default();
        for index in 0..=MAX_FULL_MEMBER_COUNT {
            let (name, is_failed) = (format!("node-{index:02}"), index == 7);
            let stages = vec![StageStatus { node: name.clone(), ..Default::default() }];
            let state = if is_failed { ChainState::Broken } else { ChainState::Serving };
            status.chains.push(ChainStatus {
                id: String::new(),
                epoch: 1,
                state,
                slot_count: 1,
                context_tokens: 1,
                stages,
            });
            let state = if is_failed { MemberState::Dead } else { MemberState::Alive };
            status.members.push(MemberStatus { name, state, ..Default::default() });
        }
        status.local.name = "node-03".to_owned();
        let text = format_status(&status, false);
        assert_eq!(["node-", "node-03", "node-07"].map(|name| text.matches(name).count()), [4, 2, 2], "{text}");
        assert!(text.contains("63 serving chains and 63 available machines"), "{text}");
        assert_eq!(format_status(&status, true).matches("node-").count(), 2 * status.members.len());
    }
}
