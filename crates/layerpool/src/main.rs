//! Pools the memory of machines on a LAN to serve one language model.

mod commands;
mod migration;
mod node;

use clap::Parser;
use commands::terminal::{check_output, record_output_result, sanitize_text, write_notice};
use std::{process::ExitCode, sync::LazyLock};
use tracing_subscriber::EnvFilter;

#[global_allocator]
static ALLOCATOR: layerpool_platform::LimitedAllocator = layerpool_platform::LimitedAllocator;

static LONG_VERSION: LazyLock<String> =
    LazyLock::new(|| format!("{} {}", env!("CARGO_PKG_VERSION"), node::upgrade::format_wire_version()));

/// Pools the memory of machines on a LAN to serve one language model.
#[derive(Parser)]
#[command(name = "layerpool", version, long_version = LONG_VERSION.as_str())]
struct Arguments {
    #[command(subcommand)]
    command: commands::Command,
    /// Exit when standard input closes, so that a child process cannot outlive a parent that was killed
    #[arg(long, global = true, hide = true)]
    exit_with_stdin: bool,
}

/// A node with a dead task or thread must not keep running. llguidance reports some limits by panicking, and installs
/// a hook in front of this one for the panics that it catches, which `panic = "abort"` would not allow. The planner's threads
/// catch theirs too: its inputs are committed, so each next leader would abort on them in turn.
fn abort_on_panic() {
    let print_panic = std::panic::take_hook();
    std::panic::set_hook(Box::new(move |panic| {
        print_panic(panic);
        if !layerpool_control::is_planner_thread() {
            std::process::abort();
        }
    }));
}

fn main() -> ExitCode {
    layerpool_platform::fix_mmap_threshold();
    layerpool_platform::limit_arena_count();
    abort_on_panic();
    layerpool_grammar::enable_grammar_workers(commands::GRAMMAR_WORKER_COMMAND);
    layerpool_media::enable_media_workers();
    let arguments = match Arguments::try_parse() {
        Ok(arguments) => arguments,
        Err(error) if error.use_stderr() => error.exit(),
        // `exit` would ignore a failed write of the help or the version.
        Err(help) => {
            record_output_result(help.print());
            return report_result(check_output());
        }
    };
    let filter = EnvFilter::try_from_env("LAYERPOOL_LOG").unwrap_or_else(|_| EnvFilter::new("warn"));
    let has_colors = console::colors_enabled_stderr();
    let subscriber = tracing_subscriber::fmt().with_env_filter(filter).with_ansi(has_colors);
    // A failed write would otherwise be reported with `eprintln!`, which panics for the same cause.
    subscriber.with_writer(|| commands::node_output::LogWriter).log_internal_errors(false).init();
    if arguments.exit_with_stdin {
        std::thread::spawn(|| {
            let _ = std::io::copy(&mut std::io::stdin(), &mut std::io::sink());
            std::process::exit(1);
        });
    }
    report_result(commands::run_command(arguments.command))
}

fn report_result(result: anyhow::Result<()>) -> ExitCode {
    match result {
        Ok(()) => ExitCode::SUCCESS,
        Err(error) => {
            write_notice(sanitize_text(&format!("error: {error:#}\n")));
            ExitCode::FAILURE
        }
    }
}
