//! `layerpool model`: writes synthetic models, and changes the model of a running cluster.

use super::admin::send_command;
use super::client::ClientOptions;
use super::progress::run_with_progress_bar;
use super::terminal::{sanitize_line, write_output};
use super::values::parse_token_count;
use crate::node::models::{format_absolute_source, parse_draft_source};
use anyhow::Context;
use layerpool_api::AdminCommand;
use layerpool_hub::ModelSource;
use layerpool_model::PresetVariant;
use layerpool_types::format_size;
use std::path::PathBuf;

#[derive(clap::Subcommand)]
pub enum ModelCommand {
    /// Change the cluster's model, draft model, session count or context. A change that cannot fit leaves the old one serving
    Set(SetOptions),
    /// Serve a further chat or embedding model in the memory that the default model leaves
    Add(AddOptions),
    /// Stop serving an added model
    Remove {
        #[command(flatten)]
        client: ClientOptions,
        name: String,
    },
    /// Show the default model and the added ones
    List(ClientOptions),
    /// Write a synthetic model as a GGUF file
    Synth(SynthOptions),
}

#[derive(clap::Args)]
#[command(group = clap::ArgGroup::new("change").required(true).multiple(true))]
pub struct SetOptions {
    #[command(flatten)]
    client: ClientOptions,
    /// A GGUF file, a safetensors directory, hf:OWNER/REPO[:QUANT] or synthetic:PRESET
    #[arg(group = "change")]
    source: Option<ModelSource>,
    /// A small model with the same vocabulary, whose predictions speed up answers without changing them; or none
    #[arg(long, value_name = "SOURCE", group = "change", value_parser = parse_draft_source)]
    draft: Option<String>,
    /// Concurrent sessions
    #[arg(long, value_name = "N", group = "change")]
    sessions: Option<u32>,
    /// The most tokens in one session
    #[arg(long, value_name = "TOKENS", group = "change", value_parser = parse_token_count)]
    context: Option<u32>,
}

#[derive(clap::Args)]
pub struct AddOptions {
    #[command(flatten)]
    client: ClientOptions,
    /// A GGUF file, a safetensors directory, hf:OWNER/REPO[:QUANT] or synthetic:PRESET
    source: ModelSource,
    /// The `model` of its requests. An added model with this name is replaced [default: the model's own name]
    #[arg(long)]
    name: Option<String>,
    /// Full contexts to reserve, which shorter conversations share [default: 1]
    #[arg(long, value_name = "N")]
    sessions: Option<u32>,
    /// The most tokens in one session or embedding input [default: the default model's, or an embedding model's own]
    #[arg(long, value_name = "TOKENS", value_parser = parse_token_count)]
    context: Option<u32>,
}

#[derive(clap::Args)]
pub struct SynthOptions {
    /// micro, sparse, indexed, tiny, dense, moe, studio, deepseek or glm, optionally followed by ,experts=N and ,quant=Q4_K_M
    preset: PresetVariant,
    /// The number of layers [default: the preset's]
    #[arg(long = "layers", value_name = "N")]
    layer_count: Option<String>,
    /// The file to write
    #[arg(long, value_name = "FILE")]
    output: PathBuf,
    /// The seed of the weights [default: the one that synthetic:PRESET uses]
    #[arg(long, value_name = "N")]
    seed: Option<u64>,
    /// The number of vocabulary entries, which sets the cost of the output head and the sampler [default: the preset's]
    #[arg(long = "vocabulary", value_name = "N", value_parser = clap::value_parser!(u32).range(260..=1_000_000))]
    vocabulary_size: Option<u32>,
}

pub async fn run_model_command(command: ModelCommand) -> anyhow::Result<()> {
    match command {
        ModelCommand::Set(options) => set_model(options).await,
        ModelCommand::Add(AddOptions { client, source, name, sessions, context }) => {
            let source = format_absolute_source(&source)?;
            send_command(&client, &AdminCommand::AddModel { source, name, sessions, context_tokens: context }).await
        }
        ModelCommand::Remove { client, name } => send_command(&client, &AdminCommand::RemoveModel { name }).await,
        ModelCommand::List(client) => list_models(&client).await,
        ModelCommand::Synth(options) => write_synthetic_model(&options),
    }
}

async fn list_models(client: &ClientOptions) -> anyhow::Result<()> {
    let status = client.build_client()?.fetch_status().await?;
    let default_line = status.model.map_or("There is no default model".into(), |model| {
        format!("{} (default, {}, {} tokens)", model.name, format_size(model.weight_bytes), model.context_tokens)
    });
    for line in [default_line].into_iter().chain(status.added_models.iter().map(ToString::to_string)) {
        write_output(&format!("{}\n", sanitize_line(&line)));
    }
    Ok(())
}

async fn set_model(options: SetOptions) -> anyhow::Result<()> {
    // The node has another working directory.
    let source = options.source.as_ref().map(format_absolute_source).transpose()?;
    let command = AdminCommand::SetModel {
        source,
        sessions: options.sessions,
        context_tokens: options.context,
        draft: options.draft,
    };
    send_command(&options.client, &command).await
}

fn write_synthetic_model(options: &SynthOptions) -> anyhow::Result<()> {
    let mut variant = options.preset;
    options.layer_count.iter().try_for_each(|count| variant.set_option("layers", count))?;
    let mut spec = variant.get_spec();
    spec.seed = options.seed.unwrap_or(spec.seed);
    spec.vocabulary_size = options.vocabulary_size.map_or(spec.vocabulary_size, |size| size as usize);
    let path = options.output.display();
    run_with_progress_bar(|progress| spec.write_file(&options.output, progress)).context("cannot write the model")?;
    write_output(&format!("Wrote {path} ({}).\n", format_size(options.output.metadata()?.len())));
    Ok(())
}
