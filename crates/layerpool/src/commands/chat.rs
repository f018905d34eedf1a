//! `layerpool chat`: a conversation in the terminal.

#[cfg(unix)]
mod editor_input;
mod type_ahead;

use super::client::{ApiClient, ChatEvent, ClientOptions, ReplyError};
use super::terminal::{check_output, sanitize_line, sanitize_text, write_notice, write_output};
use anyhow::anyhow;
use console::style;
#[cfg(unix)]
use editor_input::relay_line;
use futures::stream::{self, BoxStream};
use futures::{FutureExt, StreamExt};
use layerpool_platform::{ResizeSignalGuard, TypeAheadMode, reset_interrupt_handler};
use rustyline::error::ReadlineError;
use rustyline::{Behavior, Cmd, Config, DefaultEditor, KeyEvent};
use serde_json::{Value, json};
use std::io::{ErrorKind, IsTerminal, Write};
use std::time::{Duration, Instant};
use type_ahead::{ESCAPE_TIMEOUT, TypeAhead};

const HELP_TEXT: &str = "/retry asks again, /trim drops the older half of the conversation, /new starts another, \
                         /quit exits. Ctrl-C stops an answer.";

const PROMPT: &str = "> ";
/// A terminal then marks pasted text, which the editor takes as one line, with its tabs and line ends.
const ENABLE_BRACKETED_PASTE: &str = "\x1b[?2004h";
const INPUT_POLL_INTERVAL: Duration = Duration::from_millis(10);
/// The values of `TERM` for which rustyline reads plain lines.
const PLAIN_TERMINALS: [&str; 3] = ["dumb", "cons25", "emacs"];
/// In those, Linux discards the rest of a line. Other systems refuse the keys instead.
const MAX_CANONICAL_LINE_BYTES: usize = 4095;

/// For a model that has no sampling settings of its own.
const DEFAULT_TEMPERATURE: f64 = 0.7;

#[derive(clap::Args)]
pub struct ChatOptions {
    #[command(flatten)]
    client: ClientOptions,
    /// Ask this and exit. Without it, each line of input is one message
    message: Vec<String>,
    /// A system prompt
    #[arg(long, value_name = "TEXT")]
    system: Option<String>,
    /// The sampling seed [default: random for each answer]
    #[arg(long, value_name = "N")]
    seed: Option<u64>,
    /// 0 always takes the most likely token [default: the model's own, or 0.7]
    #[arg(long, value_name = "T")]
    temperature: Option<f64>,
    /// The most tokens in one answer [default: until the context is full]
    #[arg(long, value_name = "N")]
    max_tokens: Option<u32>,
}

#[derive(Debug, thiserror::Error)]
#[error("the answer was interrupted")]
struct Interruption;

/// Once polled, it also keeps a Ctrl-C that arrives between two waits.
type Interrupts = BoxStream<'static, std::io::Result<()>>;

pub async fn run_chat(options: ChatOptions) -> anyhow::Result<()> {
    let client = options.client.build_client()?;
    // User and assistant messages alternate; the last one is the user's only after a failure. An answer that was
    // interrupted before its first word is empty.
    let mut messages = Vec::new();
    let mut interrupts: Interrupts = stream::repeat(()).then(|()| tokio::signal::ctrl_c()).boxed();
    if !options.message.is_empty() {
        messages.push(build_message("user", &options.message.join(" ")));
        return stream_answer(&client, &options, &messages, &mut String::new(), &mut interrupts).await;
    }
    let is_interactive = std::io::stdin().is_terminal();
    if is_interactive {
        client.fetch_json::<Value>("/v1/models").await?;
        write_notice(style(format!("{HELP_TEXT}\n")).for_stderr().dim());
    }
    let is_plain_terminal = std::env::var("TERM").is_ok_and(|name| PLAIN_TERMINALS.contains(&name.as_str()));
    let (has_editor, is_redirected) = (is_interactive && !is_plain_terminal, !std::io::stdout().is_terminal());
    // Elsewhere `relay_line` connects the editor to the terminal.
    let behavior = if cfg!(windows) && has_editor && is_redirected { Behavior::PreferTerm } else { Behavior::Stdio };
    // By default rustyline has no timeout for Escape.
    let config = Config::builder().behavior(behavior).keyseq_timeout(Some(ESCAPE_TIMEOUT.as_millis() as u16)).build();
    let mut editor = {
        #[cfg(unix)]
        let _output =
            has_editor.then(layerpool_platform::StreamRedirection::redirect_output_to_terminal).transpose()?;
        DefaultEditor::with_config(config)?
    };
    // The editor would drop the tabs of a paste without markers.
    editor.bind_sequence(KeyEvent::from('\t'), Cmd::Insert(1, "\t".into()));
    if has_editor {
        // The editor receives Ctrl-C as a key. The first poll installs the only handler of the signal.
        reset_interrupt_handler();
        interrupts.next().now_or_never();
    }
    // The editor returns to this mode after each line.
    let mode = has_editor.then(TypeAheadMode::enable_mode).transpose()?;
    let mut type_ahead = TypeAhead::default();
    loop {
        let result;
        let has_typed_ahead = mode.as_ref().is_some_and(TypeAheadMode::has_input);
        (editor, result) = read_line(editor, has_editor, &mut type_ahead, &mut interrupts).await?;
        let line = match result {
            // A terminal whose buffer is full delays a Ctrl-C that was meant for the answer.
            Err(ReadlineError::Interrupted) if has_typed_ahead => continue,
            Err(ReadlineError::Eof | ReadlineError::Interrupted) => return Ok(()),
            Err(ReadlineError::Io(error)) if is_interactive && error.kind() == ErrorKind::InvalidData => {
                write_notice(style("The line is not UTF-8, and was not sent.\n").for_stderr().red());
                continue;
            }
            Ok(line) if cfg!(unix) && is_interactive && !has_editor && line.len() == MAX_CANONICAL_LINE_BYTES => {
                let notice = format!(
                    "This terminal cuts a line at {MAX_CANONICAL_LINE_BYTES} bytes, so it was not sent. Pipe the text \
                     into `layerpool chat`, or set another TERM.\n"
                );
                write_notice(style(notice).for_stderr().red());
                continue;
            }
            line => line?,
        };
        editor.add_history_entry(&line)?;
        let mut previous_answer = None;
        let line = line.trim_start_matches('\u{feff}').trim_end();
        match line.trim_start() {
            "" => continue,
            "/quit" => return Ok(()),
            "/new" => messages.clear(),
            "/retry" => previous_answer = messages.pop_if(|message| message["role"] == "assistant"),
            "/trim" => drop(messages.drain(..(messages.len() / 2).div_ceil(2) * 2)),
            text => {
                if messages.pop_if(|message| message["role"] == "user").is_some() {
                    write_notice(style("(this replaces the message that got no answer)\n").for_stderr().dim());
                }
                // In several lines, the indentation of the first one is significant.
                messages.push(build_message("user", if text.contains('\n') { line } else { text }));
            }
        }
        if messages.len() % 2 == 0 {
            continue;
        }
        let _resize_guard = ResizeSignalGuard::ignore_signal();
        if has_editor {
            write_to_terminal(ENABLE_BRACKETED_PASTE);
        }
        let mut answer = String::new();
        mode.iter().for_each(TypeAheadMode::clear_interrupt);
        let result = tokio::select! {
            result = stream_answer(&client, &options, &messages, &mut answer, &mut interrupts) => result,
            Err(error) = poll_terminal(mode.as_ref(), &mut type_ahead, |_| true) => {
                return Err(error.into());
            }
        };
        mode.iter().for_each(TypeAheadMode::clear_interrupt);
        if result.as_ref().is_err_and(anyhow::Error::is::<Interruption>) {
            // The terminal has discarded its part of the input.
            type_ahead = TypeAhead::default();
        } else if let Some(mode) = &mode {
            // The editor would misread the line ends that have arrived in this mode.
            type_ahead.handle_input(&mode.read_input()?, Instant::now());
        }
        poll_terminal(mode.as_ref(), &mut type_ahead, TypeAhead::is_incomplete).await?;
        // The history keeps what the screen shows.
        match &result {
            Err(error) if answer.is_empty() => {
                messages.extend(previous_answer.or(error.is::<Interruption>().then(|| build_message("assistant", ""))));
            }
            _ => messages.push(build_message("assistant", &answer)),
        }
        match result {
            Ok(()) => {}
            Err(error) if is_interactive => write_notice(style(describe_error(&error) + "\n").for_stderr().red()),
            Err(error) => return Err(error),
        }
    }
}

/// Meanwhile the runtime's worker runs the connections: it closes that of an interrupted answer, and notices when the
/// node closes an idle one.
async fn read_line(
    mut editor: DefaultEditor,
    has_editor: bool,
    type_ahead: &mut TypeAhead,
    interrupts: &mut Interrupts,
) -> anyhow::Result<(DefaultEditor, rustyline::Result<String>)> {
    let typed_line = type_ahead.take_line();
    let Ok(typed_text) = String::from_utf8(typed_line.bytes) else {
        return Ok((editor, Err(ErrorKind::InvalidData.into())));
    };
    if !typed_line.needs_editor {
        write_to_terminal(&format!("{PROMPT}{}\n", sanitize_text(&typed_text)));
        return Ok((editor, Ok(typed_text)));
    }
    let read_input = move || {
        let result = editor.readline_with_initial(PROMPT, (&typed_text, ""));
        (editor, result)
    };
    if has_editor {
        // The editor receives Ctrl-C as a key. At Ctrl-Z it signals the process and then restores its mode, and only
        // the main thread stops in between.
        let (result, later_input) = tokio::task::block_in_place(|| relay_line(read_input))?;
        type_ahead.handle_input(&later_input, Instant::now());
        // A Ctrl-C that came just after the previous answer must not stop the next one.
        interrupts.next().now_or_never();
        return Ok(result);
    }
    tokio::select! {
        biased;
        _ = interrupts.next() => Err(anyhow!("the conversation was interrupted")),
        result = tokio::task::spawn_blocking(read_input) => Ok(result?),
    }
}

/// A Windows console has no pseudo-terminal, and its editor reads one key at a time.
#[cfg(windows)]
fn relay_line<T>(read_line: impl FnOnce() -> T) -> std::io::Result<(T, Vec<u8>)> {
    Ok((read_line(), Vec::new()))
}

/// While `should_continue`, passes the input to `type_ahead`, and applies `mode` again after a suspension.
/// Fails if the terminal is gone.
async fn poll_terminal(
    mode: Option<&TypeAheadMode>,
    type_ahead: &mut TypeAhead,
    should_continue: fn(&TypeAhead) -> bool,
) -> std::io::Result<()> {
    while let Some(mode) = mode.filter(|_| should_continue(type_ahead)) {
        if mode.apply_mode()? {
            // The shell has also turned bracketed paste off.
            write_to_terminal(ENABLE_BRACKETED_PASTE);
        }
        type_ahead.handle_input(&mode.read_input()?, Instant::now());
        tokio::time::sleep(INPUT_POLL_INTERVAL).await;
    }
    Ok(())
}

/// Writes to the terminal that the editor uses, so that no file gets `text`.
fn write_to_terminal(text: &str) {
    if cfg!(unix) && std::io::stdout().is_terminal() {
        write_output(text);
    } else if cfg!(unix)
        && let Ok(mut terminal) = std::fs::File::options().write(true).open("/dev/tty")
    {
        let _ = terminal.write_all(text.as_bytes());
    }
}

fn build_message(role: &str, content: &str) -> Value {
    json!({"role": role, "content": content})
}

fn describe_error(error: &anyhow::Error) -> String {
    match error.downcast_ref::<ReplyError>() {
        Some(error) if error.code == "context_length_exceeded" => {
            "The conversation no longer fits the context. Type /trim or /new.".to_owned()
        }
        _ => format!("{}. Type /retry to ask again.", sanitize_line(&format!("{error:#}"))),
    }
}

/// Prints the answer as it arrives, and appends it to `answer`. Reasoning and notices go to standard error.
async fn stream_answer(
    client: &ApiClient,
    options: &ChatOptions,
    messages: &[Value],
    answer: &mut String,
    interrupts: &mut Interrupts,
) -> anyhow::Result<()> {
    let system_message = options.system.iter().map(|text| build_message("system", text));
    let has_own_settings = tokio::select! {
        biased;
        _ = interrupts.next() => return Err(Interruption.into()),
        models = client.fetch_json::<Value>("/v1/models") => models?["data"][0]["has_sampling_settings"] == true,
    };
    let body = json!({
        "messages": system_message.chain(messages.iter().filter(|message| message["content"] != "" || message["role"] == "user").cloned()).collect::<Value>(),
        "seed": options.seed,
        "temperature": options.temperature.or((!has_own_settings).then_some(DEFAULT_TEMPERATURE)),
        "max_tokens": options.max_tokens,
    });
    let print_notice = |text: &str| write_notice(style(sanitize_text(text)).for_stderr().dim());
    let mut is_truncated = false;
    let stream = client.stream_chat(body, |event| match event {
        ChatEvent::Queued { position: 0 } => {}
        ChatEvent::Queued { position } => print_notice(&format!("(waiting at position {position} in the queue)\n")),
        ChatEvent::Waiting => print_notice("(waiting for the cluster)\n"),
        ChatEvent::Chunk(chunk) => {
            let choice = &chunk["choices"][0];
            print_notice(choice["delta"]["reasoning_content"].as_str().unwrap_or_default());
            let text = choice["delta"]["content"].as_str().unwrap_or_default();
            write_output(&sanitize_text(text));
            *answer += text;
            is_truncated |= choice["finish_reason"] == "length";
        }
    });
    let result = tokio::select! {
        result = stream => Some(result),
        _ = interrupts.next() => None,
    };
    if !answer.is_empty() {
        write_output("\n");
    }
    if is_truncated {
        print_notice("(the answer reached the token limit)\n");
    }
    check_output()?;
    result.unwrap_or_else(|| Err(Interruption.into()))
}
