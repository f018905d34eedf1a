//! `testbed measure`: the benchmark's scenarios against a server that runs elsewhere, such as on separate machines.

use anyhow::{Context, Result};
use layerpool_fleet::Fleet;
use layerpool_testbed::bench::{Scenario, ScenarioOptions, ScenarioRunner, StageTimes};
use layerpool_testbed::{ClusterOptions, Endpoint, Reference, Testbed, TestbedOptions};
use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;
use std::net::{SocketAddr, ToSocketAddrs};

#[derive(clap::Args)]
#[command(mut_arg("isolation", |argument| argument.default_value("loopback")))]
pub struct MeasureOptions {
    /// The API of each node. Users are spread over the nodes in this order
    #[arg(value_name = "HOST:PORT", required = true)]
    addresses: Vec<String>,
    /// The bearer key of the nodes' API
    #[arg(long, value_name = "KEY", env = "LAYERPOOL_API_KEY", hide_env_values = true)]
    api_key: Option<String>,
    /// The server is not layerpool, so it has no stage counters and does not equal the reference
    #[arg(long = "peer")]
    is_peer: bool,
    /// The scenarios to run, separated by commas
    #[arg(long, value_enum, value_delimiter = ',', default_value = "chat")]
    scenarios: Vec<Scenario>,
    #[command(flatten)]
    cluster: ClusterOptions,
    #[command(flatten)]
    workload: ScenarioOptions,
    #[command(flatten)]
    testbed: TestbedOptions,
}

pub async fn run_measure(options: MeasureOptions) -> Result<()> {
    let create_endpoint = |text: &String| {
        let address =
            text.to_socket_addrs()?.find(SocketAddr::is_ipv4).with_context(|| format!("{text} has no IPv4 address"))?;
        Ok(Endpoint { name: text.clone(), address, namespace: None, api_key: options.api_key.clone() })
    };
    let endpoints = &options.addresses.iter().map(create_endpoint).collect::<Result<Vec<_>>>()?;
    let counter_endpoints = if options.is_peer { &[][..] } else { endpoints };
    let mut all_records = Vec::new();
    for scenario in options.scenarios {
        let mut random = ChaCha8Rng::seed_from_u64(options.testbed.seed);
        random.set_stream(scenario as u64);
        let context_tokens = options.cluster.context_tokens;
        let mut runner = ScenarioRunner { endpoints, options: &options.workload, context_tokens, random };
        let earlier_times = StageTimes::fetch_from_endpoints(counter_endpoints).await?;
        let (values, records) = runner.run_scenario(scenario).await?;
        values.into_iter().for_each(|(measure, value)| println!("  {}: {value:.4}", measure.get_label()));
        print!("{}", StageTimes::fetch_from_endpoints(counter_endpoints).await?.describe_interval(&earlier_times));
        all_records.extend(records);
    }
    if !options.is_peer {
        // The testbed only runs the reference.
        let testbed = Testbed::create_for_fleet(Fleet::load_studio(), &options.testbed)?;
        Reference::start_processes(&testbed, &options.cluster, 2).await?.verify_records(&all_records).await?;
        println!("all {} requests equal the reference", all_records.len());
    }
    Ok(())
}
