//! What `layerpool up` does on a machine that is in no cluster: pairing, or a look at the LAN before it creates one.

use super::terminal::write_output;
use crate::node::data_directory::Settings;
use anyhow::{Result, ensure};
use layerpool_membership::{list_clusters, wait_for_approval};
use layerpool_transport::{JoinCode, PairingCode};
use std::io::IsTerminal;

/// Shows a pairing code and returns the join code that an approving member sends.
pub async fn pair_machine(settings: &Settings) -> Result<JoinCode> {
    ensure!(
        settings.uses_discovery(),
        "this machine is in no cluster, and pairing needs discovery: pass --model SOURCE to create one, or --join CODE"
    );
    let code = PairingCode::generate_random();
    write_output(&format!(
        "This machine is in no cluster. To admit it, run this on a machine that is in one:\n\n  \
         layerpool approve {code}\n\n\
         To create a cluster here instead, press Ctrl-C and run `layerpool up --model SOURCE`.\n"
    ));
    let report_cluster =
        |id, member_count| write_output(&format!("Heard cluster {id:.8} (machines: {member_count}).\n"));
    let join_code =
        wait_for_approval(settings.get_listen_address(), &settings.get_name(), code, report_cluster).await?;
    write_output(&format!("Approved by cluster {:.8}.\n", join_code.credentials.cluster_id));
    Ok(join_code)
}

/// Succeeds if no cluster is on the LAN, or if the user confirms on a terminal that another one is intended.
pub async fn confirm_new_cluster(settings: &Settings) -> Result<()> {
    if !settings.uses_discovery() {
        return Ok(());
    }
    let clusters = list_clusters(settings.get_listen_address().ip()).await?;
    let Some((id, member_count)) = clusters.first_key_value() else { return Ok(()) };
    let notice = format!("cluster {id:.8} (machines: {member_count}) is already on this network");
    let mut answer = String::new();
    if std::io::stdin().is_terminal() {
        write_output(&format!("Note: {notice}. Create a second one? [y/N] "));
        std::io::stdin().read_line(&mut answer)?;
    }
    ensure!(
        ["y", "yes"].contains(&answer.trim().to_lowercase().as_str()),
        "{notice}; run `layerpool up` without --model to join it, or add --new to create a second one"
    );
    Ok(())
}
