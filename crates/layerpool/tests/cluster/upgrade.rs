//! `layerpool upgrade`, on real processes over loopback.

use anyhow::{Result, ensure};
use layerpool_testbed::load::{ChatClient, create_single_turn_request};
use layerpool_testbed::{Cluster, ClusterOptions, Isolation, Reference, Testbed, status::ClusterStatus, wait_until};
use std::{fs, os::unix::fs::PermissionsExt, path::Path, time::Duration};

const TIMEOUT: Duration = Duration::from_secs(120);
const PROGRAM: &str = env!("CARGO_BIN_EXE_layerpool");

fn install_script(path: &Path, body: &str) -> Result<()> {
    let partial_path = path.with_extension("partial");
    fs::write(&partial_path, format!("#!/bin/sh\n{body}\n"))?;
    fs::set_permissions(&partial_path, fs::Permissions::from_mode(0o755))?;
    Ok(fs::rename(partial_path, path)?)
}

async fn wait_for_warning(cluster: &mut Cluster, suffix: &str) -> Result<ClusterStatus> {
    let has_warning = |status: &ClusterStatus| status.warnings.iter().any(|warning| warning.ends_with(suffix));
    cluster.wait_for_status(suffix, TIMEOUT, has_warning).await
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn upgrade_restarts_each_node_once_after_the_running_stream() -> Result<()> {
    let directory = tempfile::tempdir_in(env!("CARGO_TARGET_TMPDIR"))?;
    let paths = [0, 1, 2].map(|index| directory.path().join(format!("layerpool-{index}")));
    let testbed = Testbed::create_uniform(3, "100 MB", Isolation::Loopback)?;
    let mut options = ClusterOptions::new(PROGRAM, "synthetic:micro", 1, 4096);
    options.creator_arguments.push(testbed.write_placement((0..3).map(|node| (format!("node-{node}"), 32)))?);
    let mut cluster = Cluster::prepare_nodes(&testbed, &options, 0..3)?;
    for (node, path) in cluster.nodes.iter_mut().zip(&paths) {
        fs::hard_link(PROGRAM, path)?;
        node.binary.clone_from(path);
    }
    cluster.start_creator().await?;
    cluster.start_remaining_nodes()?;
    cluster.wait_until_serving(TIMEOUT).await?;
    let before = cluster.wait_for_status("all nodes vote", TIMEOUT, |status| status.voters.len() == 3).await?;
    assert!(format!("{:#}", cluster.nodes[0].run_cli(&["upgrade"]).unwrap_err()).contains("no machine has a new"));

    let release = format!("case \"$*\" in *--listen*) echo >>\"$0.starts\";; esac\nexec {PROGRAM} \"$@\"");
    for (path, body) in paths.iter().zip([&release, &release, "exit 1"]).rev() {
        install_script(path, body)?;
    }
    wait_for_warning(&mut cluster, "with the new executable on node-2").await?;
    assert!(format!("{:#}", cluster.nodes[0].run_cli(&["upgrade"]).unwrap_err()).contains("on node-2"));
    install_script(&paths[2], &release)?;
    wait_for_warning(&mut cluster, "restarts node-0, node-1, node-2").await?;

    let (client, mut reply) = (ChatClient::new(&cluster.nodes[1].endpoint, TIMEOUT), None);
    let run_upgrade = |record: &layerpool_testbed::load::RequestRecord| {
        if !record.chunk_times.is_empty() {
            reply.get_or_insert_with(|| cluster.nodes[0].run_cli(&["upgrade"]));
        }
    };
    let first = client.observe_request(create_single_turn_request(20, 1500, 1), run_upgrade).await;
    reply.unwrap()?;
    assert!(!first.has_failed(), "{:?}", first.outcome);
    let count_starts =
        || paths.each_ref().map(|path| fs::read(path.with_extension("starts")).unwrap_or_default().len());
    let check_starts = async || {
        ensure!(count_starts() == [1; 3], "{:?} starts", count_starts());
        Ok(())
    };
    wait_until("each node has restarted", TIMEOUT, check_starts).await?;
    let after = cluster.wait_until_serving(TIMEOUT).await?;
    assert_eq!((&after.voters, &after.chains[0].id), (&before.voters, &before.chains[0].id));
    let client = ChatClient::new(&cluster.nodes[1].endpoint, TIMEOUT);
    let second = client.complete_request(create_single_turn_request(20, 20, 2)).await?;
    Reference::start_processes(&testbed, &options, 1).await?.verify_records(&[first, second]).await?;
    assert_eq!(count_starts(), [1; 3]);
    Ok(())
}
