//! `testbed placement`: the planner's targets on running clusters.

use anyhow::{Result, ensure};
use layerpool_testbed::placement::{PlacementCase, PlacementOptions};

#[derive(clap::Args)]
pub struct PlacementCommandOptions {
    #[arg(required = true)]
    cases: Vec<PlacementCase>,
    #[command(flatten)]
    placement: PlacementOptions,
}

pub async fn run_placement(options: PlacementCommandOptions) -> Result<()> {
    let mut failed_cases = Vec::new();
    for case in options.cases {
        println!("{case:?}, {}", options.placement.cluster.model);
        let mut placement = options.placement.clone();
        placement.testbed.log_directory.iter_mut().for_each(|directory| directory.push(format!("{case:?}")));
        match case.run_case(&placement).await {
            Ok(()) => println!("PASSED {case:?}"),
            Err(error) => {
                println!("FAILED {case:?}: {error:#}");
                failed_cases.push(case);
            }
        }
    }
    ensure!(failed_cases.is_empty(), "{failed_cases:?} failed");
    Ok(())
}
