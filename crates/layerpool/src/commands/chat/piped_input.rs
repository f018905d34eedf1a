//! The standard input of `layerpool chat MESSAGE`.

use crate::commands::terminal::write_notice;
use anyhow::{Context, anyhow, ensure};
use std::io::{BufRead, IsTerminal, Read};
use std::time::Duration;
use tokio::sync::oneshot;

/// A parent such as `ssh` or a test runner passes a pipe that it never writes or closes.
const FIRST_BYTE_TIMEOUT: Duration = Duration::from_secs(10);
/// No node accepts a larger message.
const MAX_INPUT_BYTES: u64 = 64 << 20;

/// Returns `message` after the piped text, if any. The future ends only if that text starts too late to be sent.
pub async fn prepend_piped_input(message: String) -> anyhow::Result<(String, impl Future<Output = anyhow::Error>)> {
    let ((start_sender, mut has_input), (sender, input)) = (oneshot::channel(), oneshot::channel());
    // Unlike a blocking task, a thread does not delay the exit.
    std::thread::spawn(move || {
        let (mut stdin, mut bytes) = (std::io::stdin().lock(), Vec::new());
        let is_empty = stdin.is_terminal() || stdin.fill_buf().is_ok_and(<[u8]>::is_empty);
        _ = start_sender.send(!is_empty);
        let result = if is_empty { Ok(0) } else { stdin.take(MAX_INPUT_BYTES).read_to_end(&mut bytes) };
        _ = sender.send(result.map(|_| bytes));
    });
    let is_idle = tokio::time::timeout(FIRST_BYTE_TIMEOUT, &mut has_input).await.is_err();
    let wait_for_late_input = async move {
        if !is_idle || has_input.await != Ok(true) {
            std::future::pending::<()>().await;
        }
        anyhow!(
            "standard input started after more than {FIRST_BYTE_TIMEOUT:?} and was not sent; redirect it from a file"
        )
    };
    if is_idle {
        write_notice(format!(
            "(standard input was silent for {FIRST_BYTE_TIMEOUT:?}, so the message is sent without it)\n"
        ));
        return Ok((message, wait_for_late_input));
    }
    let bytes = input.await?.context("cannot read standard input")?;
    ensure!((bytes.len() as u64) < MAX_INPUT_BYTES, "standard input exceeds {} MiB", MAX_INPUT_BYTES >> 20);
    let text = layerpool_media::normalize_text(str::from_utf8(&bytes).context("standard input is not UTF-8")?);
    let parts = [text.trim_end(), &message].into_iter().filter(|part| !part.is_empty());
    Ok((Vec::from_iter(parts).join("\n\n"), wait_for_late_input))
}
