//! The subcommands, and the terminal and HTTP code that they share.

mod admin;
mod cache;
mod chat;
mod client;
mod coverage;
mod demo;
mod foreground;
mod keys;
mod model;
pub mod node_output;
mod options;
mod pairing;
mod placement_file;
mod plan;
mod progress;
mod prompt;
mod reference;
mod service;
mod share;
mod speed;
mod status;
pub mod terminal;
mod up;
mod values;

use tokio::runtime::Builder;

pub const GRAMMAR_WORKER_COMMAND: &str = "grammar-worker";

#[derive(clap::Subcommand)]
pub enum Command {
    /// Run a node: create a cluster, join one, or resume
    Up(up::UpOptions),
    /// Show the cluster's machines and plan
    Status(status::StatusOptions),
    /// Show where a model would go and how fast it would run, without downloading it
    Plan(plan::PlanOptions),
    /// Chat in the terminal
    Chat(chat::ChatOptions),
    /// Print a link to the dashboard that allows administration
    Dashboard(client::ClientOptions),
    /// Open the API and the chat page to colleagues whose machines are not nodes
    Share(share::ShareOptions),
    /// Create, list and revoke the keys of people and scripts
    #[command(subcommand)]
    Keys(keys::KeysCommand),
    /// Show or clear the conversations that the cluster has cached
    Cache(cache::CacheOptions),
    /// Share a system prompt, such as a long document, so that it is computed once for everybody
    #[command(subcommand)]
    Prompt(prompt::PromptCommand),
    #[command(flatten)]
    Admin(admin::AdminSubcommand),
    /// Change the served model, or write a synthetic one
    #[command(subcommand)]
    Model(model::ModelCommand),
    /// Run this machine's node from boot
    #[command(subcommand)]
    Service(service::ServiceCommand),
    /// Run a studio of 14 machines on this one, and check its answers
    Demo(demo::DemoOptions),
    /// Serve a model from one process, as the reference for exact output
    Reference(reference::ReferenceOptions),
    #[command(name = GRAMMAR_WORKER_COMMAND, hide = true)]
    GrammarWorker,
    #[command(name = layerpool_media::MEDIA_WORKER_COMMAND, hide = true)]
    MediaWorker,
}

pub fn run_command(command: Command) -> anyhow::Result<()> {
    match command {
        // A node outlives a full disk under its log.
        Command::Up(options) => return up::run_up(options),
        Command::Status(options) => run_future(status::run_status(options)),
        Command::Plan(options) => run_future(plan::run_plan(options)),
        Command::Chat(options) => {
            run_on_runtime(Builder::new_multi_thread().worker_threads(1), chat::run_chat(options))
        }
        Command::Dashboard(options) => run_future(share::run_dashboard(options)),
        Command::Share(options) => run_future(share::run_share(options)),
        Command::Keys(command) => run_future(keys::run_keys_command(command)),
        Command::Cache(options) => run_future(cache::run_cache(options)),
        Command::Prompt(command) => run_future(prompt::run_prompt_command(command)),
        Command::Admin(subcommand) => run_future(admin::run_admin_subcommand(subcommand)),
        Command::Model(command) => run_future(model::run_model_command(command)),
        Command::Service(command) => service::run_service_command(command),
        Command::Demo(options) => run_future(demo::run_demo(options)),
        Command::Reference(options) => reference::run_reference(options),
        Command::GrammarWorker => Ok(layerpool_grammar::run_grammar_worker()?),
        Command::MediaWorker => Ok(layerpool_media::run_media_worker()?),
    }?;
    terminal::check_output()
}

fn run_future(future: impl Future<Output = anyhow::Result<()>>) -> anyhow::Result<()> {
    run_on_runtime(&mut Builder::new_current_thread(), future)
}

fn run_on_runtime(builder: &mut Builder, future: impl Future<Output = anyhow::Result<()>>) -> anyhow::Result<()> {
    let runtime = builder.enable_all().build()?;
    let result = runtime.block_on(future);
    // An interrupted command does not wait for its blocking tasks.
    runtime.shutdown_background();
    result
}
