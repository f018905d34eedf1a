//! A case in which conversations outlast the memory that held them.

use crate::durability::{Conversation, wait_until_copied};
use crate::faults::harness::{HANG_TIMEOUT, RECOVERY_TIMEOUT};
use crate::faults::{FaultKind, Harness, list_page_files};
use crate::load::ChatClient;
use crate::wait_until;
use anyhow::{Context, Result, ensure};
use layerpool_types::PAGE_TOKENS;

const ANSWER_TOKENS: usize = 8;
/// For a model with state. The computed tokens of such an answer include a page boundary, and so a snapshot.
const STATE_ANSWER_TOKENS: usize = PAGE_TOKENS as usize + 1;

/// One conversation continues through faults, each of which must keep or lose its pages as stated.
pub async fn follow_stored_pages(harness: &mut Harness) -> Result<String> {
    let status = harness.form_settled_cluster().await?;
    harness.wait_until_stored(&harness.list_other_nodes(&[0])).await?;
    let mut conversation = Conversation::new(1);
    send_turn(harness, &mut conversation, if has_state(harness) { 200 } else { 300 }).await?;
    let mut stranger = Conversation { seed: 2, turns: conversation.turns.clone() };
    check_follow_up(harness, &mut stranger, "another scope's turn", false).await?;
    check_disks_have_no_text(harness, &conversation)?;

    let select_stage = |harness: &Harness, chains| {
        harness.list_stage_nodes(chains)?.into_iter().find(|&index| index != 0).context("node 0 is the only stage")
    };
    let stage = select_stage(harness, &status.chains)?;
    wait_until_copied(&harness.cluster.list_endpoints()).await?;
    let fault = harness.inject_fault(FaultKind::Blackout, 0, 0).await?;
    harness.undo_fault(fault).await?;
    check_follow_up(harness, &mut conversation, "a power cut", true).await?;

    wait_until_copied(&harness.cluster.list_endpoints()).await?;
    harness.inject_fault(FaultKind::CorruptPages, stage, stage).await?;
    check_follow_up(harness, &mut conversation, "damage to one stage's pages", true).await?;

    let status = harness.wait_until_recovered().await?;
    let stage = select_stage(harness, &status.chains)?;
    harness.cluster.nodes[stage].run_cli(&["drain"])?;
    check_follow_up(harness, &mut conversation, "a drain", true).await?;
    harness.cluster.nodes[stage].run_cli(&["resume"])?;

    let status = harness.wait_until_settled().await?;
    wait_until_copied(&harness.cluster.list_endpoints()).await?;
    let stage = select_stage(harness, &status.chains)?;
    let fault = harness.inject_fault(FaultKind::Kill, stage, stage).await?;
    check_follow_up(harness, &mut conversation, "the loss of a stage", true).await?;

    harness.cluster.nodes[0].run_cli(&["cache", "clear"])?;
    let table = harness.cluster.nodes[0].run_cli(&["cache"])?;
    ensure!(table.contains("no answer"), "`layerpool cache` does not mark the absent node: {table}");
    ensure!(!list_page_files(&harness.cluster.nodes[stage].data_directory).is_empty(), "the absent node has no pages");
    harness.undo_fault(fault).await?;
    let check_empty = async || {
        let file_count = harness.cluster.nodes.iter().flat_map(|node| list_page_files(&node.data_directory)).count();
        ensure!(file_count == 0, "{file_count} page files remain");
        Ok(())
    };
    wait_until("every disk is cleared", RECOVERY_TIMEOUT, check_empty).await?;
    for index in harness.list_started_nodes() {
        harness.get_disk(index).fill_space()?;
    }
    check_follow_up(harness, &mut conversation, "`layerpool cache clear`", false).await?;
    check_follow_up(harness, &mut conversation, "a turn with full disks", true).await?;
    Ok("a conversation stayed cached through a power cut, damaged pages, a drain and a lost stage, until it was cleared".into())
}

fn has_state(harness: &Harness) -> bool {
    !matches!(&*harness.recorder.lock().preset, "sparse" | "divisible" | "indexed")
}

async fn send_turn(harness: &mut Harness, conversation: &mut Conversation, byte_count: usize) -> Result<()> {
    harness.wait_until_recovered().await?;
    // The first answer is short, so that its follow-up needs the stored snapshot of the prompt.
    let answer_tokens =
        if has_state(harness) && !conversation.turns.is_empty() { STATE_ANSWER_TOKENS } else { ANSWER_TOKENS };
    conversation
        .send_message(&ChatClient::new(&harness.cluster.nodes[0].endpoint, HANG_TIMEOUT), byte_count, answer_tokens)
        .await?;
    harness.recorder.lock().requests.extend(conversation.turns.last().cloned());
    Ok(())
}

async fn check_follow_up(
    harness: &mut Harness,
    conversation: &mut Conversation,
    event: &str,
    is_hit: bool,
) -> Result<()> {
    send_turn(harness, conversation, 20).await?;
    let (cached_count, computed_count) = conversation.list_hits().next_back().context("the answer has no usage")?;
    let unstored_count = if has_state(harness) { computed_count % u64::from(PAGE_TOKENS) } else { 0 };
    let expected_count = if is_hit { computed_count - unstored_count } else { 0 };
    ensure!(
        cached_count == expected_count,
        "after {event}, {cached_count} tokens were cached, expected {expected_count}"
    );
    Ok(())
}

fn check_disks_have_no_text(harness: &Harness, conversation: &Conversation) -> Result<()> {
    let text = conversation.turns[0].request["messages"][0]["content"].as_str().context("the message has no text")?;
    let mut command = std::process::Command::new("grep");
    command.args(["-rlF", &text[..40]]).args(harness.cluster.nodes.iter().map(|node| &node.data_directory));
    let paths = command.output()?.stdout;
    ensure!(paths.is_empty(), "the prompt is in {}", String::from_utf8_lossy(&paths));
    Ok(())
}
