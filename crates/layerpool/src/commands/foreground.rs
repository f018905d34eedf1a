//! The terminal of a running node: its progress, the address to open, and Ctrl-C.

use super::progress::{ProgressDisplay, get_poll_interval};
use super::share::format_dashboard_link;
use super::terminal::sanitize_line;
use layerpool_api::{AdminCommand, ApiServer, Backend, ClusterState};
use std::cell::RefCell;
use std::convert::Infallible;
use std::time::Duration;
use tokio::signal::ctrl_c;

const REQUEST_POLL_INTERVAL: Duration = Duration::from_millis(100);
/// Added to the status poll interval while the cluster serves and loads nothing.
const IDLE_POLL_DELAY: Duration = Duration::from_secs(2);

/// Shows what the node does, and returns when the process should exit: once the drain that the first Ctrl-C starts
/// has ended, or at the second Ctrl-C.
pub async fn run_foreground(backend: &dyn Backend, server: &ApiServer) -> anyhow::Result<()> {
    let display = RefCell::new(ProgressDisplay::default());
    let handle_interrupts = async {
        ctrl_c().await?;
        display.borrow().print_line("Draining, so that no stream fails. Press Ctrl-C again to exit at once.");
        tokio::select! {
            result = ctrl_c() => result?,
            () = drain_node(backend, server, &display) => {}
        }
        Ok(())
    };
    tokio::select! {
        biased;
        result = handle_interrupts => result,
        never = show_progress(backend, server, &display) => match never {},
    }
}

async fn drain_node(backend: &dyn Backend, server: &ApiServer, display: &RefCell<ProgressDisplay>) {
    let message = backend.run_command(AdminCommand::Drain).await.unwrap_or_else(|error| error.to_string());
    display.borrow().print_line(&sanitize_line(&message));
    while server.count_open_requests() > 0 {
        tokio::time::sleep(REQUEST_POLL_INTERVAL).await;
    }
}

async fn show_progress(backend: &dyn Backend, server: &ApiServer, display: &RefCell<ProgressDisplay>) -> Infallible {
    let url = format!("http://{}/", server.get_address());
    // Keys stay out of log files.
    let admin_key = console::user_attended_stderr().then(|| server.get_admin_key());
    let dashboard_link = format_dashboard_link(&url, admin_key);
    display.borrow().print_line(&format!("Dashboard: {dashboard_link}"));
    let mut has_served = false;
    loop {
        let status = backend.get_status();
        display.borrow_mut().show_status(&status);
        if !has_served && backend.is_serving() {
            has_served = true;
            let text =
                format!("\nReady.\n  OpenAI API: {url}v1\n  Chat:       {url}chat\n  Dashboard:  {dashboard_link}");
            display.borrow().print_line(&text);
        }
        let is_loading = !status.pending_chains.is_empty() || status.local.progress.is_some();
        let is_idle = has_served && status.state == ClusterState::Serving && !is_loading;
        tokio::time::sleep(get_poll_interval(&status) + if is_idle { IDLE_POLL_DELAY } else { Duration::ZERO }).await;
    }
}
