//! Empties the line editor's private input buffer, so that all input that waits is in one queue.
//!
//! The editor reads up to 1 kB at once. Without paste markers, that can include the next lines of a paste.

use super::type_ahead::TypeAhead;
use super::write_to_terminal;
use layerpool_platform::TypeAheadMode;
use rustyline::config::Configurer;
use rustyline::error::ReadlineError;
use rustyline::history::DefaultHistory;
use rustyline::{Cmd, Context, KeyEvent};
use std::cell::Cell;
use std::io::ErrorKind;

const CURSOR_UP: &str = "\x1b[A";

pub type LineEditor = rustyline::Editor<BufferReader, DefaultHistory>;

/// Makes the editor return `Eof` instead of waiting for a key, and keeps the line that it then discards.
#[derive(Default)]
pub struct BufferReader {
    line: Cell<String>,
}

/// Moves the input that follows the editor's last line to `type_ahead`.
pub fn drain_editor_buffer(editor: &mut LineEditor, type_ahead: &mut TypeAhead) -> rustyline::Result<()> {
    editor.set_helper(Some(BufferReader::default()));
    editor.enable_bracketed_paste(false);
    // Ctrl-D must differ from the end of the buffer.
    editor.bind_sequence(KeyEvent::ctrl('D'), Cmd::Interrupt);
    loop {
        match editor.readline("") {
            Ok(line) => type_ahead.append_line(line.as_bytes()),
            Err(ReadlineError::Eof) => break,
            Err(ReadlineError::Interrupted) => type_ahead.append_line(b"/quit"),
            // The line stays invalid, so the prompt refuses it.
            Err(ReadlineError::Io(error)) if error.kind() == ErrorKind::InvalidData => type_ahead.append_line(b"\xff"),
            Err(error) => return Err(error),
        }
    }
    let unfinished_line = editor.helper().map(|reader| reader.line.take()).unwrap_or_default();
    if unfinished_line.is_empty() {
        // The editor has written a line feed.
        write_to_terminal(CURSOR_UP);
    }
    type_ahead.append_text(unfinished_line.as_bytes());
    editor.unbind_sequence(KeyEvent::ctrl('D'));
    editor.enable_bracketed_paste(true);
    editor.set_helper(None);
    Ok(())
}

impl rustyline::hint::Hinter for BufferReader {
    type Hint = String;

    /// The editor calls this after it has set its terminal mode, and after each edit.
    fn hint(&self, line: &str, _position: usize, _context: &Context<'_>) -> Option<String> {
        // Within a line, the rest of a character or of a marked paste may still be in transit.
        // If the terminal is gone, the editor's next read fails too.
        _ = TypeAheadMode::set_read_timeout(u8::from(!line.is_empty()));
        self.line.set(line.to_owned());
        None
    }
}

impl rustyline::completion::Completer for BufferReader {
    type Candidate = String;
}
impl rustyline::highlight::Highlighter for BufferReader {}
impl rustyline::validate::Validator for BufferReader {}
impl rustyline::Helper for BufferReader {}
