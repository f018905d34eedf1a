//! Tests of whole sources, on a mock hub and on local files.

mod hub;
mod hub_faults;
mod local_files;
mod mock_hub;
mod pinning;
mod sources;

use layerpool_model::testing::*;
use layerpool_model::{ModelFile, Result, SyntheticSpec};
use std::io::Read;
