use anyhow::Result;
use clap::Parser;
use layerpool_bench_model::{
    WideningOptions, build_replay, compute_acceptance, convert_checkpoint, measure_outcomes, read_answers, widen_model,
};
use layerpool_model::bytes::Extent;
use layerpool_model::{ModelError, ModelFile, PresetVariant, write_generated_file};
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
        #[command(flatten)]
        options: WideningOptions,
    },
    /// Print, for each drafter, the fraction of the recorded positions at which it samples the model's token
    Acceptance {
        /// JSON lines, as `testbed measure --record` writes them
        record_path: PathBuf,
        model_path: PathBuf,
        #[arg(required = true)]
        drafter_paths: Vec<PathBuf>,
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
        Command::Widen { input_path, output_path, options } => {
            let original =
                Extent::from_bytes(std::fs::read(&input_path).map_err(ModelError::attach_path(&input_path))?);
            write_generated_file(&widen_model(original, &options)?, &output_path, &|_| {})?
        }
        Command::Acceptance { record_path, model_path, drafter_paths, outcome_path } => {
            let model = ModelFile::open_path(&model_path)?;
            let drafters =
                drafter_paths.iter().map(|path| ModelFile::open_path(path)).collect::<Result<Vec<_>, _>>()?;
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
