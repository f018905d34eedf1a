//! Decodes the keys that are typed during an answer, when the line editor does not read.
//!
//! They cannot wait in the terminal. Its buffer holds 4 kB, after which it also withholds Ctrl-C, and only the time
//! between two keys distinguishes Escape from the start of an escape sequence.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

/// A key that follows Escape within this time is part of an escape sequence.
pub const ESCAPE_TIMEOUT: Duration = Duration::from_millis(100);
/// After this time without input, a paste is assumed to have lost its end marker.
const PASTE_TIMEOUT: Duration = Duration::from_secs(2);
pub const ESCAPE: u8 = 0x1b;
pub const PASTE_START: &[u8] = b"\x1b[200~";
pub const PASTE_END: &[u8] = b"\x1b[201~";
const BELL: u8 = 0x07;
const CONTROL_D: u8 = 0x04;
const CONTROL_H: u8 = 0x08;
const CONTROL_U: u8 = 0x15;
const DELETE: u8 = 0x7f;

#[derive(Default)]
pub struct TypedLine {
    pub bytes: Vec<u8>,
    /// It lacks Enter, or had a key that only the editor understands, so the prompt offers it for editing.
    pub needs_editor: bool,
}

#[derive(Default)]
pub struct TypeAhead {
    complete_lines: VecDeque<TypedLine>,
    line: TypedLine,
    /// An incomplete escape sequence.
    sequence: Vec<u8>,
    is_pasting: bool,
    /// The offset in `line` of a pasted operating system command (OSC), such as the target of a hyperlink. It is removed
    /// at its terminator, and stays text without one.
    command_offset: Option<usize>,
    previous_byte: u8,
    last_input_time: Option<Instant>,
}

impl TypeAhead {
    /// `bytes` is all input since the previous call, and may be empty.
    pub fn handle_input(&mut self, bytes: &[u8], now: Instant) {
        bytes.iter().for_each(|&byte| self.handle_byte(byte));
        let last_input_time = self.last_input_time.filter(|_| bytes.is_empty()).unwrap_or(now);
        let timeout = if self.is_pasting { PASTE_TIMEOUT } else { ESCAPE_TIMEOUT };
        if now - last_input_time >= timeout {
            (self.sequence, self.is_pasting, self.command_offset) = (Vec::new(), false, None);
        }
        self.last_input_time = Some(last_input_time);
    }

    /// Whether the input ends within a paste or an escape sequence, whose rest the editor would misread.
    pub fn is_incomplete(&self) -> bool {
        self.is_pasting || !self.sequence.is_empty()
    }

    fn append_line(&mut self, text: &[u8]) {
        self.line.bytes.extend(text);
        self.complete_lines.push_back(std::mem::take(&mut self.line));
    }

    pub fn take_line(&mut self) -> TypedLine {
        let take_rest = || TypedLine { needs_editor: true, ..std::mem::take(&mut self.line) };
        self.complete_lines.pop_front().unwrap_or_else(take_rest)
    }

    fn handle_byte(&mut self, byte: u8) {
        let (bytes, previous_byte) = (&mut self.line.bytes, std::mem::replace(&mut self.previous_byte, byte));
        match byte {
            // CRLF, which the terminal has swapped.
            b'\r' if previous_byte == b'\n' => {}
            ESCAPE => self.sequence = vec![ESCAPE],
            _ if !self.sequence.is_empty() => self.extend_sequence(byte),
            BELL if self.command_offset.is_some() => self.remove_command(),
            b'\r' | b'\n' if self.is_pasting => {
                self.command_offset = None;
                bytes.push(b'\n');
            }
            _ if self.is_pasting => bytes.push(byte),
            b'\r' | b'\n' => self.append_line(b""),
            CONTROL_D if bytes.is_empty() => self.append_line(b"/quit"),
            CONTROL_H | DELETE => {
                let is_character_start = |byte: &u8| byte & 0xc0 != 0x80;
                bytes.truncate(bytes.iter().rposition(is_character_start).unwrap_or(0));
            }
            CONTROL_U => self.line = TypedLine::default(),
            b'\t' | b' '.. => bytes.push(byte),
            _ => self.line.needs_editor = true,
        }
    }

    fn extend_sequence(&mut self, byte: u8) {
        self.sequence.push(byte);
        match &self.sequence[..] {
            [ESCAPE, b'[' | b'O'] | [ESCAPE, b'[', .., b' '..=b'?'] => return,
            [ESCAPE, b'\\'] if self.command_offset.is_some() => self.remove_command(),
            PASTE_START => self.is_pasting = true,
            PASTE_END => self.is_pasting = false,
            _ => self.line.needs_editor |= !self.is_pasting,
        }
        self.command_offset = (self.is_pasting && self.sequence == [ESCAPE, b']']).then_some(self.line.bytes.len());
        self.sequence.clear();
    }

    fn remove_command(&mut self) {
        if let Some(offset) = self.command_offset.take() {
            self.line.bytes.truncate(offset);
        }
    }
}

/// As `TypeAheadMode` does, whose input `TypeAhead` expects.
#[cfg(unix)]
pub fn swap_line_ends(byte: u8) -> u8 {
    match byte {
        b'\r' => b'\n',
        b'\n' => b'\r',
        _ => byte,
    }
}
