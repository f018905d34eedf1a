#![cfg(target_os = "linux")]

use layerpool_fleet::Fleet;
use layerpool_testbed::faults::Disk;
use layerpool_testbed::{Isolation, Network, Testbed, TestbedOptions, skip_unless_root, wait_until};
use std::fs::File;
use std::net::UdpSocket;
use std::process::{Command, Stdio};
use std::time::{Duration, Instant};

const FLEET: &str = r#"
switch = [{ name = "core" }, { name = "floor", uplink = { to = "core", rate = "100 Mbit/s" } }]
machine = [
    { name = "near", budget = "1G", cores = 1, links = [{ to = "floor", rate = "1 Gbit/s" }] },
    { name = "far", budget = "1G", cores = 1, links = [{ to = "core", rate = "1 Gbit/s", delay_ms = 30 }] },
]
"#;

/// Returns how long a datagram took, or `None` if it did not arrive.
fn time_datagram(network: &Network, source_index: usize, destination_index: usize) -> Option<Duration> {
    let bind_socket = |index| {
        network.get_namespace(index).run_inside(|| UdpSocket::bind((Network::get_address(index, 0), 0))).unwrap()
    };
    let (sender, receiver) = (bind_socket(source_index), bind_socket(destination_index));
    receiver.set_read_timeout(Some(Duration::from_secs(3))).unwrap();
    let start = Instant::now();
    sender.send_to(b"x", receiver.local_addr().unwrap()).unwrap();
    receiver.recv(&mut [0]).ok().map(|_| start.elapsed())
}

#[test]
fn links_delay_packets_and_partitions_drop_one_direction() {
    if skip_unless_root("links_delay_packets_and_partitions_drop_one_direction") {
        return;
    }
    let fleet: Fleet = FLEET.parse().unwrap();
    let testbed = Testbed::create_for_fleet(fleet, &TestbedOptions::new(Isolation::Namespaces)).unwrap();
    let network = testbed.get_network().unwrap();
    network.block_traffic(&[0], &[1]).unwrap();
    assert!(time_datagram(network, 1, 0).is_some());
    assert_eq!(time_datagram(network, 0, 1), None);
    network.heal_partitions().unwrap();
    assert!(time_datagram(network, 0, 1).unwrap() >= Duration::from_millis(30));
}

#[tokio::test]
async fn killed_testbed_leaves_no_files() {
    let work_directory = tempfile::tempdir().unwrap();
    let mut command = Command::new(env!("CARGO_BIN_EXE_testbed"));
    command.args(["exec", "--isolation=loopback", "--work-directory"]).arg(work_directory.path());
    command.args(["--", "sh", "-c", "touch $TESTBED_DIR/file; echo; exec cat"]);
    let mut process = command.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn().unwrap();
    std::io::Read::read_exact(process.stdout.as_mut().unwrap(), &mut [0]).unwrap();
    let count_entries = || std::fs::read_dir(work_directory.path()).unwrap().count();
    assert_eq!(count_entries(), 1);
    process.kill().unwrap();
    process.wait().unwrap();
    let check_empty = async || {
        anyhow::ensure!(count_entries() == 0, "the directory remains");
        Ok(())
    };
    wait_until("the watchdog has cleaned up", Duration::from_secs(20), check_empty).await.unwrap();
}

#[test]
fn dropped_testbed_ends_its_processes() {
    let testbed = Testbed::create_for_fleet(FLEET.parse().unwrap(), &TestbedOptions::new(Isolation::Loopback)).unwrap();
    let mut process = testbed.spawn_process(testbed.create_command(0, "sleep").arg("60"), "sleep").unwrap();
    drop(testbed);
    let deadline = Instant::now() + Duration::from_secs(20);
    while process.poll_exit_status().unwrap().is_none() {
        assert!(Instant::now() < deadline, "the process outlived its testbed");
        std::thread::sleep(Duration::from_millis(10));
    }
}

#[test]
fn disk_works_after_a_power_loss_while_another_namespace_has_its_mount() -> anyhow::Result<()> {
    if skip_unless_root("disk_works_after_a_power_loss_while_another_namespace_has_its_mount") {
        return Ok(());
    }
    let testbed = Testbed::create_uniform(1, "1G", Isolation::Loopback)?;
    let mount_point = testbed.get_directory().join("node-0/disk");
    let disk = Disk::mount_new_image(&mount_point, 32 << 20)?;
    File::create(mount_point.join("synced"))?.sync_all()?;
    let mut command = Command::new("unshare");
    command.args(["--mount", "sh", "-c", "echo; exec cat"]).stdin(Stdio::piped()).stdout(Stdio::piped());
    let mut holder = command.spawn()?;
    std::io::Read::read_exact(holder.stdout.as_mut().unwrap(), &mut [0])?;
    File::create(mount_point.join("unsynced"))?;
    disk.cut_power()?;
    disk.restore_power()?;
    let result = std::fs::write(mount_point.join("later"), "x");
    holder.wait()?;
    result?;
    assert_eq!(["synced", "unsynced"].map(|name| mount_point.join(name).exists()), [true, false]);
    Ok(())
}
