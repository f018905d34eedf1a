//! The response times of the commands and pages that describe the whole cluster.

use crate::Cluster;
use crate::load::Distribution;
use anyhow::Result;
use std::time::Instant;

const REPEAT_COUNT: usize = 21;

pub async fn time_interfaces(cluster: &Cluster) -> Result<()> {
    let node = &cluster.nodes[cluster.nodes.len() / 2];
    let mut figures = Vec::new();
    for path in ["/health", "/metrics", "/cluster/status", "/cluster/plans"] {
        figures.push(time_request(path, async || Ok(node.endpoint.fetch_body(path).await?.len())).await?);
    }
    for arguments in [&["status"][..], &["status", "--all"], &["status", "--json"]] {
        figures.push(time_request(&arguments.join(" "), async || Ok(node.run_cli(arguments)?.len())).await?);
    }
    println!("interfaces, median (max) ms and kB: {}", figures.join("; "));
    Ok(())
}

/// `send_request` returns the size of the response in bytes.
async fn time_request(name: &str, send_request: impl AsyncFn() -> Result<usize>) -> Result<String> {
    let (mut milliseconds, mut byte_count) = (Vec::new(), 0);
    for _ in 0..REPEAT_COUNT {
        let start_time = Instant::now();
        byte_count = send_request().await?;
        milliseconds.push(1e3 * start_time.elapsed().as_secs_f64());
    }
    let Distribution { p50, max, .. } = milliseconds.into_iter().collect();
    Ok(format!("{name} {p50:.1} ({max:.1}), {}", byte_count.div_ceil(1000)))
}
