//! 100 nodes in shaped namespaces. `testbed scale` runs the same phases at any size.

use layerpool_testbed::scale::{Phase, run_scale};
use layerpool_testbed::{Isolation, TestbedOptions, skip_unless_root};

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn hundred_nodes_form_serve_exactly_and_survive_ten_deaths() -> anyhow::Result<()> {
    if skip_unless_root("hundred_nodes_form_serve_exactly_and_survive_ten_deaths") {
        return Ok(());
    }
    let options = TestbedOptions::new(Isolation::Namespaces);
    run_scale(env!("CARGO_BIN_EXE_layerpool").as_ref(), &options, 100, &[Phase::Load, Phase::MassDeath]).await
}
