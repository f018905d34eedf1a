use anyhow::Result;
use clap::{Parser, builder::RangedU64ValueParser};
use layerpool_bench_model::{build_replay, compute_acceptance, convert_checkpoint, measure_outcomes, read_answers};
use layerpool_hub::{ModelCache, ModelSource, open_model};
use layerpool_model::bytes::open_file;
use layerpool_model::{ModelError, PresetVariant, Widening, gguf, write_generated_file};
use std::path::{Path, PathBuf};

/// Writes and examines the models of the chat benchmark
#[derive(Parser)]
#[command(name = "bench-model")]
enum Command {
    /// Convert a Granite safetensors directory to an unquantized GGUF file
    Convert { checkpoint_directory: PathBuf, output_path: PathBuf },
    /// Write a GGUF file with the function of a small one, and with wider and more layers
    Widen {
        input_path: PathBuf,
        output_path: PathBuf,
        /// Multiplies the query heads and the width of each feed-forward network
        #[arg(long, value_name = "N", value_parser = RangedU64ValueParser::<usize>::from(1..=128))]
        factor: usize,
        /// The number of layers, a multiple of the input's
        #[arg(long = "layers", value_name = "N", default_value_t = 96, value_parser = RangedU64ValueParser::<usize>::from(1..=1024))]
        layer_count: usize,
    },
    /// Print, for each drafter, the fraction of the recorded positions at which it samples the model's token
    Acceptance {
        /// JSON lines, as `testbed measure --record` writes them
        record_path: PathBuf,
        model: ModelSource,
        #[arg(required = true)]
        drafters: Vec<ModelSource>,
        /// Write the first drafter's confidence and success at each position to this file
        #[arg(long = "outcomes", value_name = "FILE")]
        outcome_path: Option<PathBuf>,
    },
    /// Write a file for `--draft replay:FILE`, which drafts a synthetic model's recorded answers with a real drafter's errors
    Replay {
        /// Files of `testbed measure --record` and `--record-untimed`
        #[arg(required = true)]
        record_paths: Vec<PathBuf>,
        /// A file of `acceptance --outcomes`
        #[arg(long = "outcomes", value_name = "FILE")]
        outcome_path: PathBuf,
        /// The synthetic model that is computed for each draft. The default has the size of a prediction layer
        #[arg(long, value_name = "PRESET", default_value = "studio,layers=1")]
        model: PresetVariant,
        #[arg(long = "output", value_name = "FILE")]
        output_path: PathBuf,
    },
}

fn write_json(path: &Path, value: &impl serde::Serialize) -> Result<()> {
    Ok(std::fs::write(path, serde_json::to_vec(value)?).map_err(ModelError::attach_path(path))?)
}

fn main() -> Result<()> {
    match Command::parse() {
        Command::Convert { checkpoint_directory, output_path } => {
            write_generated_file(&convert_checkpoint(&checkpoint_directory)?, &output_path, &|_| {})?
        }
        Command::Widen { input_path, output_path, factor, layer_count } => {
            let (name, original) = (input_path.display().to_string(), open_file(&input_path)?.0);
            let (properties, tensors) = Widening::from_factor(factor, layer_count).widen_model(&name, original)?;
            write_generated_file(&gguf::build_file(&properties, &tensors), &output_path, &|_| {})?
        }
        Command::Acceptance { record_path, model, drafters, outcome_path } => {
            let cache = ModelCache::new(std::env::temp_dir());
            let open_source = |source| open_model(source, &cache, &|_| {});
            let (model, drafters) =
                (open_source(&model)?, drafters.iter().map(open_source).collect::<Result<Vec<_>, _>>()?);
            let outcomes = measure_outcomes(&model, &drafters, &read_answers(&record_path, &model)?)?;
            outcomes.iter().for_each(|outcomes| println!("{:.4}", compute_acceptance(outcomes)));
            outcome_path.iter().try_for_each(|path| write_json(path, &outcomes[0]))?
        }
        Command::Replay { record_paths, outcome_path, model, output_path } => {
            write_json(&output_path, &build_replay(model, &record_paths, &outcome_path)?)?
        }
    }
    Ok(())
}
