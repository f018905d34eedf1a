//! The terminal of a running node: its progress, the address to open, and Ctrl-C.

use super::node_output::{flush_output, queue_output};
use super::progress::get_poll_interval;
use super::share::format_dashboard_link;
use super::terminal::sanitize_line;
use crate::node::{Node, upgrade::Executable};
use layerpool_api::{ApiServer, Backend, ClusterState};
use std::convert::Infallible;
use std::{sync::Arc, time::Duration};
use tokio::{signal::ctrl_c, sync::oneshot};

/// For the responses that remain once the generation requests have ended, such as the reply to `leave`.
const CLOSE_TIMEOUT: Duration = Duration::from_secs(5);
/// Added to the status poll interval while the cluster serves and loads nothing.
const IDLE_POLL_DELAY: Duration = Duration::from_secs(2);
/// Three rounds of gossip, in which the voters learn that the process has received SIGTERM.
const TERMINATION_DELAY: Duration = Duration::from_millis(300);

/// Shows what the node does, and returns when the process should exit: after Ctrl-C, `leave` or an error of
/// `source_task`, once the open requests have ended, or at once at the second Ctrl-C.
pub async fn run_foreground(
    node: &Node,
    server: &ApiServer,
    executable: &Executable,
    source_task: impl Future<Output = anyhow::Result<()>>,
) -> anyhow::Result<()> {
    let (membership, runtime) = (node.context.membership.clone(), tokio::runtime::Handle::current());
    layerpool_platform::delay_termination(TERMINATION_DELAY, move || {
        runtime.spawn(async move { membership.update_facts(|facts| facts.is_terminating = true) });
    })?;
    let print_line = |line: &str| queue_text(sanitize_line(line));
    // A restart would lose the queued output.
    let print_line_now = |line: &str| {
        print_line(line);
        flush_output();
    };
    let handle_interrupts = async {
        loop {
            ctrl_c().await?;
            let _command = node.register_command();
            print_line("Draining, so that no stream fails. Press Ctrl-C again to exit at once.");
            tokio::select! {
                result = ctrl_c() => return Ok(result?),
                Err(error) = node.plan_commands.stop_node(print_line) => print_line(&format!("{error}. The node keeps running.")),
            }
        }
    };
    let wait_for_exit = async {
        let handle_source_error = async {
            let Err(error) = source_task.await else { return std::future::pending().await };
            let _command = node.register_command();
            (node.plan_commands.finish_requests().await, error)
        };
        let result = tokio::select! {
            () = node.plan_commands.wait_for_departure() => Ok(()),
            (_, error) = handle_source_error => Err(error),
        };
        let _command = node.register_command();
        _ = tokio::time::timeout(CLOSE_TIMEOUT, server.close_connections()).await;
        result
    };
    tokio::select! {
        biased;
        result = handle_interrupts => result,
        result = wait_for_exit => result,
        error = node.follow_upgrades(executable, print_line_now) => Err(error),
        never = show_progress(node, server) => match never {},
    }
}

fn queue_text(text: String) {
    queue_output(move |display| display.print_line(&text));
}

async fn show_progress(backend: &dyn Backend, server: &ApiServer) -> Infallible {
    let url = format!("http://{}/", server.get_address());
    // Keys stay out of log files.
    let admin_key = console::user_attended_stderr().then(|| server.get_admin_key());
    let dashboard_link = format_dashboard_link(&url, admin_key);
    queue_text(format!("Dashboard: {dashboard_link}"));
    let mut has_served = false;
    loop {
        // A status is large, so at most one is queued.
        let (status, (sender, completion)) = (Arc::new(backend.get_status()), oneshot::channel());
        let shown_status = status.clone();
        queue_output(move |display| {
            display.show_status(&shown_status);
            _ = sender.send(());
        });
        _ = completion.await;
        if !has_served && backend.is_serving() {
            has_served = true;
            let text =
                format!("\nReady.\n  OpenAI API: {url}v1\n  Chat:       {url}chat\n  Dashboard:  {dashboard_link}");
            queue_text(text);
        }
        let is_loading = !status.pending_chains.is_empty() || status.local.progress.is_some();
        let is_idle = has_served && status.state == ClusterState::Serving && !is_loading;
        let interval = get_poll_interval(&status) + if is_idle { IDLE_POLL_DELAY } else { Duration::ZERO };
        drop(status);
        tokio::time::sleep(interval).await;
    }
}
