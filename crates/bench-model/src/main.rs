use anyhow::Result;
use clap::Parser;
use layerpool_bench_model::{WideningOptions, convert_checkpoint, measure_acceptance, read_answers, widen_model};
use layerpool_model::bytes::Extent;
use layerpool_model::{ModelError, ModelFile, write_generated_file};
use std::path::PathBuf;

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
    },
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
        Command::Acceptance { record_path, model_path, drafter_paths } => {
            let model = ModelFile::open_path(&model_path)?;
            let drafters =
                drafter_paths.iter().map(|path| ModelFile::open_path(path)).collect::<Result<Vec<_>, _>>()?;
            for acceptance in measure_acceptance(&model, &drafters, &read_answers(&record_path, &model)?)? {
                println!("{acceptance:.4}");
            }
        }
    }
    Ok(())
}
