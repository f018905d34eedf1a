//! The shared address, and the owner's controls on a full disk.

use super::*;
use layerpool_api::SharingStatus;
use layerpool_testbed::load::Outcome;
use layerpool_testbed::{Namespace, Network, TestbedOptions, bench::wait_for_backups, faults::Disk, skip_unless_root};
use simple_dns::{CLASS, Name, Packet, Question, TYPE, rdata::RData};
use std::net::{Ipv4Addr, UdpSocket};
use std::time::Instant;

const MDNS_GROUP: Ipv4Addr = Ipv4Addr::new(224, 0, 0, 251);
const MDNS_PORT: u16 = 5353;
const SHARE_PORT: u16 = 7182;

/// Returns the first answer's address and time to live. From `MDNS_PORT` the query is that of a system resolver, and
/// from any other `source_port` that of a one-shot client.
fn resolve_name(namespace: &Namespace, source: Ipv4Addr, source_port: u16, name: &str) -> Result<(Ipv4Addr, u32)> {
    let socket = namespace.run_inside(|| UdpSocket::bind((Ipv4Addr::UNSPECIFIED, source_port)))?;
    socket.join_multicast_v4(&MDNS_GROUP, &source)?;
    socket2::SockRef::from(&socket).set_multicast_if_v4(&source)?;
    socket.set_read_timeout(Some(Duration::from_secs(5)))?;
    let mut query = Packet::new_query(0);
    query.questions.push(Question::new(Name::new(name)?, TYPE::A.into(), CLASS::IN.into(), false));
    socket.send_to(&query.build_bytes_vec()?, (MDNS_GROUP, MDNS_PORT))?;
    let mut buffer = [0; 1500];
    for _ in 0..100 {
        let length = socket.recv(&mut buffer)?;
        if let [record] = &Packet::parse(&buffer[..length])?.answers[..]
            && let (RData::A(answer), true) = (&record.rdata, record.name.to_string() == name)
        {
            return Ok((answer.address.into(), record.ttl));
        }
    }
    anyhow::bail!("no packet answers for {name}")
}

/// The first three hosts are the cluster, and `client` has the link's key.
async fn wait_for_gateways(client: &Endpoint) -> Result<()> {
    for index in 0..3 {
        let gateway = Endpoint { address: (Network::get_address(index, 0), SHARE_PORT).into(), ..client.clone() };
        let check_gateways = async || {
            let sharing: SharingStatus = gateway.fetch_json("/cluster/sharing").await?;
            ensure!(sharing.urls.len() == 3, "{sharing:?}");
            Ok(())
        };
        wait_until("every voter is a gateway", TIMEOUT, check_gateways).await?;
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn gateway_names_the_cause_while_the_only_copy_is_away_and_serves_after_its_return() -> Result<()> {
    if skip_unless_root("gateway_names_the_cause_while_the_only_copy_is_away_and_serves_after_its_return") {
        return Ok(());
    }
    // At a fifth of this rate, a second copy of the model's 127 MB takes over four minutes.
    let fleet = "[[switch]]\nname = 'core'\n[[machine]]\nname = 'node'\ncount = 4\nbudget = '1 GB'\ncores = 1\n\
                 links = [{ to = 'core', rate = '20 Mbit/s' }]";
    let testbed = Testbed::create_for_fleet(fleet.parse()?, &TestbedOptions::new(Isolation::Namespaces))?;
    let options = ClusterOptions::new(env!("CARGO_BIN_EXE_layerpool"), "synthetic:sparse", 1, 512);
    let mut cluster = Cluster::prepare_nodes(&testbed, &options, 0..4)?;
    let client = cluster.nodes.pop().unwrap().endpoint;
    // A first plan with all three machines may choose another one, whose fetch is then a second copy.
    cluster.start_creator().await?;
    cluster.nodes[0].endpoint.clone().wait_until_healthy(cluster.nodes[0].get_process()?, TIMEOUT).await?;
    cluster.start_remaining_nodes()?;
    cluster.wait_until_serving(TIMEOUT).await?;
    cluster.wait_for_status("there are three voters", TIMEOUT, |status| status.voters.len() == 3).await?;
    let (address, key) = start_sharing(&cluster.nodes[0], "0.0.0.0:7182")?;
    let client = attach_key(&client, &key);
    wait_for_gateways(&client).await?;
    let expected = request_answer(&cluster.nodes[0].endpoint).await?;

    cluster.nodes[0].pause_process()?;
    let mut received_bytes = 0;
    for node in &cluster.nodes[1..] {
        received_bytes += node.endpoint.fetch_status().await?.local.shard_bytes_received;
    }
    assert!(received_bytes < 120_000_000, "the other nodes may have a second copy: received_bytes is {received_bytes}");
    let name = address.strip_suffix(":7182").context(address.clone())?;
    let (address, _) = resolve_name(client.namespace.as_ref().unwrap(), Network::get_address(3, 0), MDNS_PORT, name)?;
    assert_ne!(address, Network::get_address(0, 0));
    let gateway = Endpoint { address: (address, SHARE_PORT).into(), ..client };
    check_error_code(&gateway, None).await?;
    let check_cause = async || {
        let record = ChatClient::new(&gateway, TIMEOUT).record_request(expected.request.clone()).await;
        let (Outcome::Refused { status: 503, message } | Outcome::ErrorEvent(message)) = record.outcome else {
            panic!("the request ended with {:?}", record.outcome);
        };
        ensure!(message.contains("no present node has"), message);
        Ok(())
    };
    wait_until("the error names the missing shard", TIMEOUT, check_cause).await?;
    assert!(gateway.check_health().await.is_err());

    cluster.nodes[0].resume_process()?;
    let answer = wait_until("the gateway serves a chat", TIMEOUT, async || request_answer(&gateway).await).await?;
    assert_eq!(answer.text, expected.text);
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn name_leaves_a_gateway_whose_firewall_drops_the_port() -> Result<()> {
    if skip_unless_root("name_leaves_a_gateway_whose_firewall_drops_the_port") {
        return Ok(());
    }
    let mut cluster = prepare_cluster(4, Isolation::Namespaces)?;
    let client = cluster.nodes.pop().unwrap().endpoint;
    let mut cluster = start_nodes(cluster).await?;
    cluster.wait_for_status("there are three voters", TIMEOUT, |status| status.voters.len() == 3).await?;
    let (address, key) = start_sharing(&cluster.nodes[0], "0.0.0.0:7182")?;
    let name = address.strip_suffix(":7182").context(address.clone())?;
    wait_for_gateways(&attach_key(&client, &key)).await?;
    let resolve_address = || resolve_name(client.namespace.as_ref().unwrap(), Network::get_address(3, 0), 0, name);
    let script = format!(
        "table inet filter {{\n chain input {{\n type filter hook input priority 0\n tcp dport {SHARE_PORT} drop\n }}\n }}"
    );
    // The name can move once for another reason, such as a change of voters.
    for _ in 0..2 {
        let (blocked_address, _) = resolve_address()?;
        let index = (0..3).find(|index| Network::get_address(*index, 0) == blocked_address).context("no gateway")?;
        cluster.nodes[index].endpoint.namespace.as_ref().unwrap().run_nft(&script)?;
        // Under load, another gateway may answer a single query first.
        let check_name = async || {
            for _ in 0..10 {
                ensure!(resolve_address()?.0 != blocked_address, "the name points to {blocked_address}");
            }
            Ok(())
        };
        wait_until("the name moves", Duration::from_secs(25), check_name).await?;
        let warnings = cluster.nodes[index].endpoint.fetch_status().await?.warnings;
        ensure!(warnings.iter().any(|warning| warning.contains("port 7182 is unreachable")), "{warnings:?}");
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn name_moves_to_another_gateway_and_sharing_stops_everywhere() -> Result<()> {
    if skip_unless_root("name_moves_to_another_gateway_and_sharing_stops_everywhere") {
        return Ok(());
    }
    let mut cluster = prepare_cluster(4, Isolation::Namespaces)?;
    let client = cluster.nodes.pop().unwrap().endpoint;
    let mut cluster = start_nodes(cluster).await?;
    cluster.wait_for_status("there are three voters", TIMEOUT, |status| status.voters.len() == 3).await?;
    let (address, key) = start_sharing(&cluster.nodes[0], "0.0.0.0:7182")?;
    let name = address.strip_suffix(":7182").filter(|name| name.ends_with(".local")).context(address.clone())?;
    let resolve_from = |port| resolve_name(client.namespace.as_ref().unwrap(), Network::get_address(3, 0), port, name);
    let build_endpoint =
        |address: Ipv4Addr| Endpoint { address: (address, SHARE_PORT).into(), ..attach_key(&client, &key) };
    let addresses = [0, 1, 2].map(|index| Network::get_address(index, 0));
    wait_for_gateways(&attach_key(&client, &key)).await?;
    // The gateway that is paused may be the creator, which at first has the only copy of the model.
    let endpoints = Vec::from_iter(cluster.nodes.iter().map(|node| node.endpoint.clone()));
    wait_for_backups(&endpoints, 0, TIMEOUT).await?;

    let (first_address, time_to_live) = resolve_from(MDNS_PORT)?;
    assert!(time_to_live <= 5);
    let first_index = addresses.iter().position(|address| *address == first_address).unwrap();
    cluster.nodes[first_index].pause_process()?;
    let start_time = Instant::now();
    for source_port in [0, MDNS_PORT] {
        let (address, _) = resolve_from(source_port)?;
        assert_ne!(address, first_address);
        check_error_code(&build_endpoint(address), None).await?;
        println!("a client on port {source_port} reached another gateway after {:.2?}", start_time.elapsed());
    }
    let gateway = build_endpoint(resolve_from(0)?.0);
    wait_until("the other gateway serves a chat", TIMEOUT, async || request_answer(&gateway).await).await?;
    cluster.nodes[first_index].resume_process()?;

    // The link's own machine is off while another one ends sharing.
    cluster.nodes[0].kill_process();
    cluster.nodes[1].run_cli(&["share", "--stop"])?;
    cluster.start_remaining_nodes()?;
    wait_for_error_code(&attach_key(&cluster.nodes[0].endpoint, &key), Some("sharing_ended")).await?;
    for address in addresses {
        let check_closed = async || build_endpoint(address).open_connection().await.err().context("the port is open");
        wait_until("the gateway is closed", TIMEOUT, check_closed).await?;
    }
    let (new_address, new_key) = start_sharing(&cluster.nodes[0], "0.0.0.0:7182")?;
    assert!(new_address == address && new_key != key);
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn stop_closes_the_port_of_a_link_before_it_returns() -> Result<()> {
    let cluster = start_loopback_cluster(1).await?;
    let (node, link) = (&cluster.nodes[0], share_on_loopback(&cluster.nodes[0])?);
    check_error_code(&link, None).await?;
    node.run_cli(&["share", "--stop"])?;
    assert!(link.open_connection().await.is_err());
    check_error_code(&Endpoint { api_key: link.api_key, ..node.endpoint.clone() }, Some("sharing_ended")).await
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn owner_controls_work_on_a_full_disk_and_survive_a_restart() -> Result<()> {
    if skip_unless_root("owner_controls_work_on_a_full_disk_and_survive_a_restart") {
        return Ok(());
    }
    let cluster = prepare_cluster(2, Isolation::Loopback)?;
    let mount_disk = |node: &Node| Disk::mount_new_image(node.data_directory.parent().unwrap(), 64 << 20);
    let disks = cluster.nodes.iter().map(mount_disk).collect::<Result<Vec<_>>>()?;
    let mut cluster = start_nodes(cluster).await?;
    let (link, ana_key) = (share_on_loopback(&cluster.nodes[0])?, create_key(&cluster.nodes[1], "Ana")?);
    disks.iter().try_for_each(Disk::fill_space)?;
    let node = &mut cluster.nodes[0];
    assert!(std::fs::write(node.data_directory.join("probe"), [1; 100]).is_err(), "the disk is not full");
    for command in ["share --stop", "keys revoke Ana", "pause", "resume", "memory 900MB", "pause"] {
        let output = node.run_cli(&Vec::from_iter(command.split(' ')))?;
        assert!(!output.contains("restart"), "{output}");
    }

    disks[0].cut_power()?;
    node.kill_process();
    disks[0].restore_power()?;
    // Unlike `start_process`, this passes no --memory.
    let _process = cluster.testbed.spawn_process(&mut cluster.nodes[0].create_cli_command(&["up"]), "restarted")?;
    for node in &cluster.nodes {
        let old_link = Endpoint { api_key: link.api_key.clone(), ..node.endpoint.clone() };
        wait_for_error_code(&old_link, Some("sharing_ended")).await?;
        wait_for_error_code(&attach_key(&node.endpoint, &ana_key), Some("key_revoked")).await?;
    }
    assert!(link.open_connection().await.is_err());
    wait_until("the node is paused, with its new budget", TIMEOUT, async || {
        let status = cluster.nodes[0].run_cli(&["status"])?;
        ensure!(
            status.lines().any(|line| ["node-0", "paused", "900 MB"].iter().all(|text| line.contains(text))),
            status
        );
        Ok(())
    })
    .await
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn link_of_a_machine_that_leaves_refuses_only_new_requests() -> Result<()> {
    let mut cluster = prepare_cluster(2, Isolation::Loopback)?;
    cluster.nodes[1].budget_bytes = 1_000_000;
    let cluster = start_nodes(cluster).await?;
    let key = share_on_loopback(&cluster.nodes[1])?.api_key.context("the link has no key")?;
    let (admin, link) = (&cluster.nodes[0].endpoint, attach_key(&cluster.nodes[0].endpoint, &key));
    wait_for_error_code(&link, None).await?;
    let mut requests = start_long_requests(&link, 1);
    wait_for_requests(admin, |list| list.requests.len() == 1).await?;

    let message = cluster.nodes[1].run_cli(&["leave"])?;
    wait_for_error_code(&link, Some("sharing_ended")).await?;
    let count_tokens = |list: &RequestList| list.requests.first().map(|request| request.output_tokens);
    let token_count = count_tokens(&wait_for_requests(admin, |_| true).await?).context("the request has ended")?;
    wait_for_requests(admin, |list| count_tokens(list) > Some(token_count + 10)).await?;
    assert!(message.contains("share link"), "{message}");
    cluster.nodes[0].run_cli(&["share", "--stop"])?;
    requests.join_next().await.context("no request was started")??;
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn stop_warns_only_while_every_other_member_is_off() -> Result<()> {
    let mut cluster = start_loopback_cluster(2).await?;
    let indices = super::durability::find_pair_roles(&cluster).await?;
    let [leader, member] = cluster.nodes.get_disjoint_mut(indices)?;
    for expects_warning in [false, true] {
        share_on_loopback(leader)?;
        if expects_warning {
            member.kill_process();
        }
        let stop_sharing = async || {
            let output = leader.create_cli_command(&["share", "--stop"]).output()?;
            ensure!(output.status.success(), "{output:?}");
            Ok(String::from_utf8(output.stderr)?)
        };
        let notices = wait_until("sharing is stopped", TIMEOUT, stop_sharing).await?;
        assert_eq!(notices.contains("every other machine is off"), expects_warning, "{notices}");
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn share_that_fails_for_its_address_leaves_the_link_unchanged() -> Result<()> {
    let cluster = start_loopback_cluster(1).await?;
    let node = &cluster.nodes[0];
    let link = share_on_loopback(node)?;
    // The harness uses no address in 127.128.0.0/9.
    let std::net::IpAddr::V4(link_ip) = link.address.ip() else { unreachable!("the harness uses IPv4") };
    let used_address: std::net::SocketAddr =
        (link_ip | std::net::Ipv4Addr::new(0, 128, 0, 0), link.address.port()).into();
    let other_program = std::net::TcpListener::bind(used_address)?;
    let message = start_sharing(node, &used_address.to_string()).expect_err("the address is in use").to_string();
    assert!(message.contains("cannot listen"), "{message}");
    check_error_code(&link, None).await?;
    drop(other_program);
    assert_eq!(start_sharing(node, &used_address.to_string())?.0, used_address.to_string());
    check_error_code(&Endpoint { address: used_address, ..link }, None).await
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn share_keeps_its_address_while_the_link_is_being_committed() -> Result<()> {
    let mut cluster = start_loopback_cluster(1).await?;
    for _ in 0..5 {
        let (node, address) = (&mut cluster.nodes[0], Testbed::allocate_loopback_address());
        // The command writes the key between its check of the address and the commit.
        let get_write_time = || std::fs::metadata(node.data_directory.join("api-key"))?.modified();
        let (earlier_time, deadline) = (get_write_time()?, std::time::Instant::now() + TIMEOUT);
        std::thread::scope(|scope| {
            let command = scope.spawn(|| start_sharing(node, &address.to_string()));
            while get_write_time()? == earlier_time && !command.is_finished() && std::time::Instant::now() < deadline {
                std::thread::sleep(Duration::from_micros(200));
            }
            let _other_program = std::net::TcpListener::bind(address);
            command.join().expect("the command does not panic")
        })?;
    }
    Ok(())
}
