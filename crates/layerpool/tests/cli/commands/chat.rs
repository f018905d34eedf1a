//! `layerpool chat` in a pseudo-terminal, in front of a scripted API.

use super::create_command;
use nix::errno::Errno;
use nix::sys::signal::{SigHandler, Signal, kill, signal};
use nix::sys::termios::{LocalFlags, SetArg, tcgetattr, tcsetattr};
use nix::sys::wait::{WaitPidFlag, WaitStatus, waitpid};
use nix::unistd::Pid;
use serde_json::{Value, json};
use std::fs::File;
use std::io::{BufRead, BufReader, Read, Write};
use std::net::{Shutdown, TcpListener, TcpStream};
use std::os::unix::process::CommandExt;
use std::process::{Child, Command, Stdio};
use std::sync::mpsc;
use std::time::Duration;

const TIMEOUT: Duration = Duration::from_secs(20);
/// rustyline enables bracketed paste when it shows the prompt.
const PROMPT_START: &str = "\x1b[?2004h";

struct Chat {
    process: Child,
    input: Box<dyn Write>,
    terminal: File,
    output_bytes: mpsc::Receiver<u8>,
    /// Connections that have fetched `/v1/models`.
    model_connections: mpsc::Receiver<TcpStream>,
    /// The texts of a chat request's messages, and its connection.
    requests: mpsc::Receiver<(Vec<String>, TcpStream)>,
}

impl Chat {
    fn start_process(is_interactive: bool) -> Self {
        Self::start_with_script(is_interactive, None)
    }

    /// With `shell_script`, `process` is a shell that controls the terminal and has the chat's command line in `$@`.
    fn start_with_script(is_interactive: bool, shell_script: Option<&str>) -> Self {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let mut command =
            create_command(&std::env::temp_dir(), &["chat", "--api", &listener.local_addr().unwrap().to_string()]);
        if let Some(script) = shell_script {
            let mut shell = Command::new("/bin/bash");
            shell.env_clear().envs(command.get_envs().filter_map(|(name, value)| Some((name, value?))));
            shell.args(["-m", "-c", script, "bash"]).arg(command.get_program()).args(command.get_args());
            // SAFETY: `login_tty` makes only async-signal-safe system calls.
            unsafe { shell.pre_exec(|| Ok(Errno::result(nix::libc::login_tty(0)).map(drop)?)) };
            command = shell;
        } else {
            command.process_group(0);
        }
        let mut terminal = nix::pty::openpty(None, None).unwrap();
        // A copy is closed at `exec`. A chat that inherited the master would keep its terminal open, and outlive the tests.
        terminal.master = terminal.master.try_clone().unwrap();
        let [input, output, errors] = [(); 3].map(|()| Stdio::from(terminal.slave.try_clone().unwrap()));
        command.stdin(if is_interactive { input } else { Stdio::piped() }).stdout(output).stderr(errors);
        // Ctrl-Z stops the whole process group, unless the test runner's parent ignores the signal.
        // SAFETY: `signal` is async-signal-safe, and installs no handler.
        unsafe { command.pre_exec(|| Ok(signal(Signal::SIGTSTP, SigHandler::SigDfl).map(drop)?)) };
        let (mut process, master) = (command.spawn().unwrap(), File::from(terminal.master));
        let input: Box<dyn Write> = match process.stdin.take() {
            Some(pipe) => Box::new(pipe),
            None => Box::new(master.try_clone().unwrap()),
        };
        let terminal = master.try_clone().unwrap();
        let (byte_sender, output_bytes) = mpsc::channel();
        std::thread::spawn(move || {
            BufReader::new(master).bytes().map_while(Result::ok).try_for_each(|byte| byte_sender.send(byte))
        });
        let ((model_sender, model_connections), (request_sender, requests)) = (mpsc::channel(), mpsc::channel());
        std::thread::spawn(move || {
            for connection in listener.incoming().flatten() {
                let (model_sender, request_sender) = (model_sender.clone(), request_sender.clone());
                std::thread::spawn(move || serve_connection(connection, &model_sender, &request_sender));
            }
        });
        Self { process, input, terminal, output_bytes, model_connections, requests }
    }

    fn wait_for_output(&self, text: &str) {
        let mut output = Vec::new();
        while !output.ends_with(text.as_bytes()) {
            output.push(self.output_bytes.recv_timeout(TIMEOUT).expect(text));
        }
    }

    fn enter_line(&mut self, line: &str) {
        self.wait_for_output(PROMPT_START);
        self.input.write_all(format!("{line}\n").as_bytes()).unwrap();
    }

    /// Checks the next request, and starts its answer with `text`.
    fn start_answer(&self, expected_messages: &[&str], text: &str) -> TcpStream {
        let (messages, mut connection) = self.requests.recv_timeout(TIMEOUT).expect("a chat request");
        assert_eq!(messages, expected_messages);
        let chunk = json!({"choices": [{"delta": {"content": text}}]});
        write!(connection, "HTTP/1.1 200 OK\r\nconnection: close\r\n\r\ndata: {chunk}\n\n").unwrap();
        self.wait_for_output(text);
        connection
    }

    /// As a shell does when its job has stopped.
    fn enable_canonical_mode(&self) {
        let mut settings = tcgetattr(&self.terminal).unwrap();
        settings.local_flags |= LocalFlags::ICANON;
        tcsetattr(&self.terminal, SetArg::TCSANOW, &settings).unwrap();
    }

    fn wait_until_canonical_mode_ends(&self) {
        let deadline = std::time::Instant::now() + TIMEOUT;
        while tcgetattr(&self.terminal).unwrap().local_flags.contains(LocalFlags::ICANON) {
            assert!(std::time::Instant::now() < deadline, "the terminal stays in canonical mode");
            std::thread::sleep(Duration::from_millis(10));
        }
    }

    fn interrupt_process(&self) {
        kill(Pid::from_raw(self.process.id() as i32), Signal::SIGINT).unwrap();
    }
}

impl Drop for Chat {
    fn drop(&mut self) {
        let _ = self.process.kill().and_then(|()| self.process.wait());
    }
}

/// Answers requests for the model list until a chat request arrives.
fn serve_connection(
    mut connection: TcpStream,
    model_sender: &mpsc::Sender<TcpStream>,
    request_sender: &mpsc::Sender<(Vec<String>, TcpStream)>,
) -> Option<()> {
    let mut reader = BufReader::new(connection.try_clone().ok()?);
    loop {
        let head: Vec<String> =
            (&mut reader).lines().map_while(Result::ok).take_while(|line| !line.is_empty()).collect();
        if head.first()?.starts_with("GET") {
            connection.write_all(b"HTTP/1.1 200 OK\r\ncontent-length: 2\r\n\r\n{}").ok()?;
            model_sender.send(connection.try_clone().ok()?).ok()?;
            continue;
        }
        let byte_count = head.iter().find_map(|line| line.strip_prefix("content-length: ")?.parse().ok())?;
        let body: Value = serde_json::from_reader(reader.take(byte_count)).ok()?;
        let texts = body["messages"].as_array()?.iter().filter_map(|message| message["content"].as_str());
        return request_sender.send((texts.map(str::to_owned).collect(), connection)).ok();
    }
}

fn finish_answer(mut connection: TcpStream) {
    connection.write_all(b"data: [DONE]\n\n").unwrap();
}

fn expect_close(mut connection: TcpStream) {
    connection.set_read_timeout(Some(TIMEOUT)).unwrap();
    let result = connection.read(&mut [0]).map_err(|error| error.kind());
    assert!(matches!(result, Ok(0) | Err(std::io::ErrorKind::ConnectionReset)), "the connection is open: {result:?}");
}

#[test]
fn message_leaves_standard_input_to_the_shell() {
    let script = r#"echo next | { "$@" Explain; read -r line; echo "read $line"; }"#;
    let chat = Chat::start_with_script(true, Some(script));
    finish_answer(chat.start_answer(&["Explain"], "A1"));
    chat.wait_for_output("read next");
}

#[test]
fn pasted_link_loses_its_escape_sequences() {
    for (paste, expected) in [
        ("\x1b]8;;https://example.invalid\x1b\\link\x1b]8;;\x1b\\", "link"),
        ("a \x1b]8;;file:///b\x07\x1b[1mb\x1b[0m\x1b]8;;\x07 c", "a b c"),
        // The text of a sequence without a terminator stays.
        ("a\x1b]b\rc\x1b\\d\x1b]e\x1b[1mf\x1b\\g\x1b]h", "ab\ncdefgh"),
    ] {
        let mut chat = Chat::start_process(true);
        chat.enter_line(&format!("\x1b[200~{paste}\x1b[201~"));
        assert_eq!(chat.requests.recv_timeout(TIMEOUT).unwrap().0, [expected]);
    }
}

#[test]
fn enter_after_two_escape_keys_sends_the_line() {
    let mut chat = Chat::start_process(true);
    chat.enter_line("Q1\x1b\x1b");
    chat.start_answer(&["Q1"], "A1");
}

#[test]
fn interrupt_closes_the_connection_of_the_answer() {
    let mut chat = Chat::start_process(true);
    chat.enter_line("Q1");
    let connection = chat.start_answer(&["Q1"], "A1");
    chat.interrupt_process();
    expect_close(connection);
}

#[test]
fn connection_that_the_node_closes_during_the_prompt_is_not_reused() {
    let mut chat = Chat::start_process(true);
    chat.wait_for_output(PROMPT_START);
    let connection = chat.model_connections.recv_timeout(TIMEOUT).unwrap();
    connection.shutdown(Shutdown::Write).unwrap();
    expect_close(connection);
    chat.input.write_all(b"Q1\n").unwrap();
    chat.start_answer(&["Q1"], "A1");
}

#[test]
fn interrupted_turns_stay_in_the_history() {
    let mut chat = Chat::start_process(true);
    let mut interrupt_answer = |line, expected_messages: &[&str], text| {
        chat.enter_line(line);
        let connection = chat.start_answer(expected_messages, text);
        chat.interrupt_process();
        connection
    };
    let _first = interrupt_answer("Q1", &["Q1"], "A1");
    let _second = interrupt_answer("/retry", &["Q1"], "");
    let _third = interrupt_answer("Q2", &["Q1", "A1", "Q2"], "");
    let _fourth = interrupt_answer("Q3", &["Q1", "A1", "Q2", "Q3"], "");
}

#[test]
fn lines_that_are_typed_during_an_answer_are_all_sent() {
    let mut chat = Chat::start_process(true);
    chat.enter_line("Q1");
    let connection = chat.start_answer(&["Q1"], "A1");
    chat.input.write_all(b"Q2\rQ3\r").unwrap();
    chat.wait_for_output("Q3\r\n");
    finish_answer(connection);
    finish_answer(chat.start_answer(&["Q1", "A1", "Q2"], "A2"));
    chat.start_answer(&["Q1", "A1", "Q2", "A2", "Q3"], "A3");
}

#[test]
fn interrupt_ends_a_chat_that_waits_for_a_pipe() {
    let mut chat = Chat::start_process(false);
    chat.input.write_all(b"Q1\n").unwrap();
    finish_answer(chat.start_answer(&["Q1"], "A1"));
    chat.wait_for_output("\n");
    chat.interrupt_process();
    chat.wait_for_output("interrupted");
    assert_eq!(chat.process.wait().unwrap().code(), Some(1));
}

#[test]
fn long_paste_during_an_answer_is_sent_whole() {
    let mut chat = Chat::start_process(true);
    chat.enter_line("Q1");
    chat.wait_for_output(PROMPT_START);
    let connection = chat.start_answer(&["Q1"], "A1");
    // Canonical mode cuts a line only if no unread line precedes it.
    let text = format!("name\tvalue{}\nend", "東".repeat(1500));
    chat.input.write_all(format!("\x1b[200~{text}\x1b[201~\r").as_bytes()).unwrap();
    // The echo shows that the terminal has processed the paste before the prompt changes its mode.
    chat.wait_for_output("value");
    finish_answer(connection);
    chat.start_answer(&["Q1", "A1", &text], "A2");
}

#[test]
fn each_line_end_of_a_paste_during_an_answer_is_one_line_feed() {
    let mut chat = Chat::start_process(true);
    chat.enter_line("Q1");
    let connection = chat.start_answer(&["Q1"], "A1");
    chat.input.write_all(b"\x1b[200~a\r\nb\r\rc\n\nd$\x1b[201~\r").unwrap();
    chat.wait_for_output("$");
    finish_answer(connection);
    chat.start_answer(&["Q1", "A1", "a\nb\n\nc\n\nd$"], "A2");
}

#[test]
fn paste_without_markers_keeps_its_tabs() {
    let mut chat = Chat::start_process(true);
    chat.enter_line("1\t2\n3\t4");
    finish_answer(chat.start_answer(&["1\t2"], "A1"));
    chat.start_answer(&["1\t2", "A1", "3\t4"], "A2");
}

#[cfg(target_os = "linux")]
#[test]
fn line_that_a_plain_terminal_has_cut_is_not_sent() {
    let mut chat = Chat::start_with_script(true, Some("TERM=dumb exec \"$@\""));
    chat.wait_for_output("> ");
    chat.input.write_all(format!("{}\nQ1\n", "a".repeat(10_000)).as_bytes()).unwrap();
    chat.wait_for_output("it was not sent");
    chat.start_answer(&["Q1"], "A1");
}

#[test]
fn paste_at_the_prompt_loses_its_whole_color_codes() {
    let mut chat = Chat::start_process(true);
    chat.enter_line("\x1b[200~disk \x1b[31m5\x1b[0m GB\x1b[201~");
    let (messages, _) = chat.requests.recv_timeout(TIMEOUT).expect("a chat request");
    assert_eq!(messages, ["disk 5 GB"]);
}

#[test]
fn paste_that_follows_enter_in_two_parts_is_sent_whole() {
    let mut chat = Chat::start_process(true);
    chat.wait_for_output(PROMPT_START);
    chat.input.write_all(b"Q1\r\x1b[200~Do not ").unwrap();
    let connection = chat.start_answer(&["Q1"], "A1");
    chat.input.write_all(b"send it.\rAsk.\x1b[201~\r").unwrap();
    finish_answer(connection);
    chat.start_answer(&["Q1", "A1", "Do not send it.\nAsk."], "A2");
}

#[test]
fn prefix_key_before_a_paste_is_ignored() {
    for prefix in ["\x16", "\x1b", "\x1b\x1b", "\x18", "\x1d"] {
        let mut chat = Chat::start_process(true);
        chat.enter_line(&format!("Q{prefix}\x1b[200~a\rb\x1b[201~"));
        chat.start_answer(&["Qa\nb"], "A1");
    }
}

#[test]
fn input_after_a_quoted_prefix_key_and_enter_is_kept() {
    let mut chat = Chat::start_process(true);
    chat.enter_line("Q1\x16\x16\rQ2");
    finish_answer(chat.start_answer(&["Q1\x16"], "A1"));
    chat.start_answer(&["Q1\x16", "A1", "Q2"], "A2");
}

#[test]
fn long_paste_is_inserted_at_the_cursor_and_the_history_recalls_it() {
    let (mut chat, text) = (Chat::start_process(true), "東 a".repeat(30_000));
    chat.enter_line(&format!("<>\x1b[D\x1b[200~\x1b[01;34m{text}\x1b[38;5;208m\x1b[201~"));
    let line = format!("<{text}>");
    finish_answer(chat.start_answer(&[&line], "A1"));
    chat.enter_line("\x1b[A");
    chat.start_answer(&[&line, "A1", &line], "A2");
}

#[test]
fn pasted_lines_keep_the_indentation_of_the_first() {
    let mut chat = Chat::start_process(true);
    chat.enter_line("\x1b[200~    if a:\r        b\x1b[201~");
    chat.start_answer(&["    if a:\n        b"], "A1");
}

#[test]
fn line_that_is_not_utf8_does_not_end_the_conversation() {
    let mut chat = Chat::start_process(true);
    chat.wait_for_output(PROMPT_START);
    chat.input.write_all(b"\xff").unwrap();
    chat.wait_for_output("not UTF-8");
    chat.enter_line("Q1");
    chat.start_answer(&["Q1"], "A1");
}

#[test]
fn terminal_mode_that_a_shell_has_reset_is_applied_again() {
    let mut chat = Chat::start_process(true);
    chat.enter_line("Q1");
    let _connection = chat.start_answer(&["Q1"], "A1");
    chat.enable_canonical_mode();
    chat.wait_until_canonical_mode_ends();
}

#[test]
fn prompt_leaves_canonical_mode_after_a_suspension() {
    let mut chat = Chat::start_process(true);
    chat.wait_for_output(PROMPT_START);
    let process_id = Pid::from_raw(chat.process.id() as i32);
    for _ in 0..20 {
        chat.input.write_all(b"\x1a").unwrap();
        assert_eq!(
            waitpid(process_id, Some(WaitPidFlag::WUNTRACED)),
            Ok(WaitStatus::Stopped(process_id, Signal::SIGTSTP))
        );
        chat.enable_canonical_mode();
        kill(process_id, Signal::SIGCONT).unwrap();
        chat.wait_until_canonical_mode_ends();
    }
}

#[test]
fn answer_continues_in_a_background_job() {
    // The job stays stopped for longer than the interval at which it applies the terminal's mode.
    let script = r#""$@"; read -t 0.3; bg; echo resumed; read; kill -KILL %1"#;
    let mut chat = Chat::start_with_script(true, Some(script));
    chat.enter_line("Q1");
    let mut connection = chat.start_answer(&["Q1"], "A1");
    chat.input.write_all(b"\x1a").unwrap();
    chat.wait_for_output("resumed");
    for text in ["A2", "A3"] {
        write!(connection, "data: {}\n\n", json!({"choices": [{"delta": {"content": text}}]})).unwrap();
        chat.wait_for_output(text);
    }
    chat.input.write_all(b"\r").unwrap();
    chat.process.wait().unwrap();
}

#[test]
fn bracketed_paste_is_enabled_again_after_a_suspension() {
    let mut chat = Chat::start_process(true);
    chat.enter_line("Q1");
    let _connection = chat.start_answer(&["Q1"], "A1");
    chat.enable_canonical_mode();
    chat.wait_for_output(PROMPT_START);
}

#[test]
fn bracketed_paste_is_enabled_during_an_answer_with_redirected_output() {
    let mut chat = Chat::start_with_script(true, Some(r#""$@" | /bin/cat"#));
    chat.enter_line("Q1");
    chat.wait_for_output(PROMPT_START);
    chat.start_answer(&["Q1"], "A1");
}

#[test]
fn bracketed_paste_is_enabled_during_an_answer_with_redirected_standard_error() {
    for script in [r#""$@" 2>/dev/null"#, r#""$@" 2>&1 | /bin/cat"#] {
        let mut chat = Chat::start_with_script(true, Some(script));
        chat.enter_line("Q1");
        chat.wait_for_output(PROMPT_START);
        chat.start_answer(&["Q1"], "A1");
    }
}

#[test]
fn escape_key_does_not_consume_the_next_key() {
    let mut chat = Chat::start_process(true);
    chat.wait_for_output(PROMPT_START);
    // A process that is not scheduled between the two keys reads them as Alt-Q, so the keys are repeated.
    let is_key_echoed = (0..10).any(|_| {
        chat.input.write_all(b"\x1b").unwrap();
        std::thread::sleep(Duration::from_millis(500));
        chat.input.write_all(b"Q").unwrap();
        std::iter::from_fn(|| chat.output_bytes.recv_timeout(Duration::from_secs(1)).ok()).any(|byte| byte == b'Q')
    });
    assert!(is_key_echoed, "Escape consumed a key that followed after 500 ms");
}

#[test]
fn escape_key_during_an_answer_does_not_consume_the_next_key() {
    let mut chat = Chat::start_process(true);
    chat.enter_line("Q1");
    let connection = chat.start_answer(&["Q1"], "A1");
    chat.input.write_all(b"\x1b").unwrap();
    std::thread::sleep(Duration::from_millis(500));
    chat.input.write_all(b"Q2\r").unwrap();
    chat.wait_for_output("Q2");
    finish_answer(connection);
    let (messages, _) = chat.requests.recv_timeout(TIMEOUT).unwrap();
    assert_eq!(messages, ["Q1", "A1", "Q2"]);
}

/// The pauses keep the kernel from merging the signals.
fn send_resize_signals(chat: &Chat, signal_count: usize) {
    for _ in 0..signal_count {
        kill(Pid::from_raw(chat.process.id() as i32), Signal::SIGWINCH).unwrap();
        std::thread::sleep(Duration::from_millis(1));
    }
}

#[test]
fn resize_after_an_interrupted_answer_does_not_end_the_conversation() {
    let mut chat = Chat::start_process(true);
    chat.enter_line("Q1");
    let _connection = chat.start_answer(&["Q1"], "A1");
    chat.interrupt_process();
    chat.wait_for_output(PROMPT_START);
    send_resize_signals(&chat, 100);
    chat.input.write_all(b"Q2\n").unwrap();
    chat.start_answer(&["Q1", "A1", "Q2"], "A2");
}

#[test]
fn many_resizes_do_not_block_an_answer() {
    let mut chat = Chat::start_process(true);
    chat.enter_line("Q1");
    let connection = chat.start_answer(&["Q1"], "A1");
    send_resize_signals(&chat, 1000);
    finish_answer(connection);
    chat.enter_line("Q2");
    chat.start_answer(&["Q1", "A1", "Q2"], "A2");
}

#[test]
fn cursor_key_during_an_answer_is_echoed_as_text() {
    let mut chat = Chat::start_process(true);
    chat.enter_line("Q1");
    let _connection = chat.start_answer(&["Q1"], "A1");
    chat.input.write_all(b"\x1b[A").unwrap();
    chat.wait_for_output("^[[A");
}

#[test]
fn interrupt_after_a_long_paste_stops_the_answer_and_discards_the_paste() {
    let mut chat = Chat::start_with_script(true, Some(r#"exec "$@""#));
    chat.enter_line("Q1");
    let connection = chat.start_answer(&["Q1"], "A1");
    chat.input.write_all(format!("\x1b[200~{}\x1b[201~\x03", "a".repeat(5000)).as_bytes()).unwrap();
    expect_close(connection);
    chat.enter_line("Q2");
    chat.start_answer(&["Q1", "A1", "Q2"], "A2");
}

#[test]
fn line_that_starts_during_an_answer_is_completed_at_the_prompt() {
    let mut chat = Chat::start_process(true);
    chat.enter_line("Q1");
    let connection = chat.start_answer(&["Q1"], "A1");
    chat.input.write_all("x\x15Q東\x7f".as_bytes()).unwrap();
    std::thread::sleep(Duration::from_millis(500));
    finish_answer(connection);
    chat.enter_line("2");
    chat.start_answer(&["Q1", "A1", "Q2"], "A2");
}

#[test]
fn lines_of_a_long_paste_without_markers_keep_their_order() {
    let mut chat = Chat::start_process(true);
    let (lines, mut messages) = (["a", "b", "c", "d"].map(|letter| letter.repeat(700)), Vec::new());
    chat.enter_line(&lines.join("\n"));
    for line in &lines {
        messages.push(line.as_str());
        finish_answer(chat.start_answer(&messages, "A1"));
        messages.push("A1");
    }
}

#[test]
fn line_that_is_typed_during_an_answer_follows_a_paste_without_markers() {
    let mut chat = Chat::start_process(true);
    chat.wait_for_output(PROMPT_START);
    chat.input.write_all(b"Q1\nQ2\nQ3 starts").unwrap();
    let connection = chat.start_answer(&["Q1"], "A1");
    // The terminal echoes the end of this line only once the chat has read its start.
    let long_line = "a".repeat(5000) + "$";
    chat.input.write_all(format!(" and ends\n{long_line}\n").as_bytes()).unwrap();
    chat.wait_for_output("$");
    finish_answer(connection);
    let mut messages = vec!["Q1"];
    for line in ["Q2", "Q3 starts and ends", &long_line] {
        messages.extend(["A1", line]);
        finish_answer(chat.start_answer(&messages, "A1"));
    }
}

#[test]
fn end_of_input_after_a_paste_without_markers_ends_the_conversation() {
    let mut chat = Chat::start_process(true);
    chat.enter_line("Q1\nQ2\n\x04");
    finish_answer(chat.start_answer(&["Q1"], "A1"));
    finish_answer(chat.start_answer(&["Q1", "A1", "Q2"], "A2"));
    let deadline = std::time::Instant::now() + TIMEOUT;
    while chat.process.try_wait().unwrap().is_none_or(|status| !status.success()) {
        assert!(std::time::Instant::now() < deadline, "the chat did not exit with status 0");
        std::thread::sleep(Duration::from_millis(10));
    }
}

/// The terminal delivers Ctrl-C only once the input before it fits its buffer.
#[test]
fn long_paste_is_read_during_the_answer() {
    let mut chat = Chat::start_process(true);
    chat.enter_line("Q1");
    let _connection = chat.start_answer(&["Q1"], "A1");
    chat.input.write_all(format!("\x1b[200~{}$\x1b[201~", "a".repeat(5000)).as_bytes()).unwrap();
    let mut echo = std::iter::from_fn(|| chat.output_bytes.recv_timeout(Duration::from_secs(2)).ok());
    assert!(echo.any(|byte| byte == b'$'), "the end of the paste was not echoed");
}
