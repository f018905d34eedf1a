//! Gives the line editor the keys of one line, and the decoded text of each paste.
//!
//! Reading the terminal itself, it would keep the input after that line in a private buffer, and take the escape
//! sequences of a paste for keys.

use super::type_ahead::{ESCAPE, ESCAPE_TIMEOUT, PASTE_END, PASTE_START, TypeAhead, swap_line_ends};
use layerpool_platform::{PseudoTerminal, StreamRedirection};
use std::collections::VecDeque;
use std::io;
use std::time::{Duration, Instant};

/// After this time, an editor that has not ended its line gets the next keys.
const LINE_END_TIMEOUT: Duration = Duration::from_secs(10);
/// Enter and Ctrl-C.
const LINE_END_KEYS: [u8; 3] = [b'\r', b'\n', 0x03];
/// Escape, Ctrl-Q, Ctrl-V, Ctrl-X and Ctrl-], which take the next key as their argument.
const PREFIX_KEYS: [u8; 5] = [ESCAPE, 0x11, 0x16, 0x18, 0x1d];
/// Ctrl-Q and Ctrl-V, which insert any argument.
const QUOTING_KEYS: [u8; 2] = [0x11, 0x16];
/// A space and Backspace.
const QUOTE_CANCELLATION: &[u8] = b" \x7f";
/// As the argument of the other prefix keys, it does nothing.
const CONTROL_G: u8 = 0x07;
const CONTROL_Z: u8 = 0x1a;

/// Runs `read_line` on this thread. Also returns the input that followed its line, as `TypeAheadMode` would have read it.
pub fn relay_line<T>(read_line: impl FnOnce() -> T) -> io::Result<(T, Vec<u8>)> {
    let _output = StreamRedirection::redirect_output_to_terminal()?;
    let (terminal, input) = PseudoTerminal::replace_input()?;
    std::thread::scope(|scope| {
        // It drops `terminal` when the real one is gone, which ends the editor's read.
        let relay = scope.spawn(move || relay_keys(&terminal));
        let result = (read_line(), input).0;
        Ok((result, relay.join().expect("the relay does not panic")?))
    })
}

fn relay_keys(terminal: &PseudoTerminal) -> io::Result<Vec<u8>> {
    let (mut unsent, mut sent_suffix, mut paste) = (VecDeque::new(), Vec::new(), None::<TypeAhead>);
    let (mut pending_prefix, mut follows_two_escapes) = (None, false);
    while let Some(keys) = terminal.read_keys(ESCAPE_TIMEOUT)? {
        // The editor has then taken it for the key Escape.
        pending_prefix.take_if(|prefix| keys.is_empty() && *prefix == ESCAPE);
        follows_two_escapes &= !keys.is_empty();
        unsent.extend(keys);
        let mut batch = Vec::new();
        while let Some(byte) = unsent.pop_front() {
            if let Some(decoder) = &mut paste {
                decoder.handle_input(&[swap_line_ends(byte)], Instant::now());
                if let Some(mut decoder) = paste.take_if(|decoder| !decoder.is_incomplete()) {
                    batch.extend(decoder.take_line().bytes.iter().chain(PASTE_END));
                }
                continue;
            }
            // The editor would take the start of a paste for an argument, and its first line feed for Enter.
            let starts_paste = byte == ESCAPE && unsent.iter().take(PASTE_START.len() - 1).eq(&PASTE_START[1..]);
            if let Some(prefix) = pending_prefix.take_if(|_| starts_paste) {
                batch.extend(if QUOTING_KEYS.contains(&prefix) { QUOTE_CANCELLATION } else { &[CONTROL_G] });
            }
            // After two Escape keys, the editor takes a third key for their argument.
            if follows_two_escapes && (starts_paste || LINE_END_KEYS.contains(&byte)) {
                batch.push(CONTROL_G);
            }
            follows_two_escapes = pending_prefix == Some(ESCAPE) && byte == ESCAPE;
            let is_argument = pending_prefix.is_some();
            pending_prefix = Some(byte).filter(|byte| !is_argument && PREFIX_KEYS.contains(byte));
            batch.push(byte);
            sent_suffix.push(byte);
            sent_suffix.drain(..sent_suffix.len().saturating_sub(PASTE_START.len()));
            if sent_suffix == PASTE_START {
                paste.insert(TypeAhead::default()).handle_input(PASTE_START, Instant::now());
            } else if byte == CONTROL_Z && !is_argument {
                terminal.restore_mode();
            } else if LINE_END_KEYS.contains(&byte) && !is_argument {
                terminal.write_keys(&std::mem::take(&mut batch))?;
                if terminal.wait_until_closed(LINE_END_TIMEOUT)? {
                    return Ok(unsent.into_iter().map(swap_line_ends).collect());
                }
            }
        }
        terminal.write_keys(&batch)?;
    }
    Ok(Vec::new())
}
