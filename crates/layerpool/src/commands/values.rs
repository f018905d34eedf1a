//! Option values as people type them. An ambiguous one is refused with a message that names the cause.

use anyhow::{Context, ensure};
use std::{fs::File, io::Read, net::SocketAddr, path::Path, time::Duration};

/// A fleet that lists 100,000 machines one by one has about 12 MB.
const MAX_TOML_BYTES: u64 = 16 << 20;

/// Parses a value that the shell has split into `words`, since it was typed with a space and no quotes.
pub fn parse_words<T, E>(words: &[String], parse_text: fn(&str) -> Result<T, E>) -> Result<Option<T>, E> {
    (!words.is_empty()).then(|| parse_text(&words.join(" "))).transpose()
}

/// A context length. As in the names of models, `32k` is 32,768.
pub fn parse_token_count(text: &str) -> anyhow::Result<u32> {
    let text = text.trim();
    let (digits, factor) = text.strip_suffix(['k', 'K']).map_or((text, 1), |digits| (digits.trim_end(), 1024));
    let token_count = digits.parse::<u32>().ok().and_then(|number| number.checked_mul(factor));
    token_count.context("expected a number of tokens without separators, such as 32768 or 32k")
}

pub fn parse_listen_address(text: &str) -> anyhow::Result<SocketAddr> {
    let address = text.trim().to_lowercase().replace("localhost:", "127.0.0.1:").parse().ok();
    address.context("expected an IP address and a port, such as 127.0.0.1:7180, 0.0.0.0:7181 or [::1]:7180")
}

pub fn parse_duration(text: &str) -> anyhow::Result<Duration> {
    // humantime reads `M` as months, and a pause of `45M` means minutes.
    humantime::parse_duration(&text.trim().to_lowercase()).with_context(|| format!("invalid duration {text:?}"))
}

/// Reads the TOML file that `option` names. The limit refuses a model file that was given by mistake.
pub fn read_option_file<T, E: std::error::Error + Send + Sync + 'static>(
    option: &str,
    path: &Path,
    parse_text: impl FnOnce(&str) -> Result<T, E>,
) -> anyhow::Result<T> {
    let read_file = || {
        let mut bytes = Vec::new();
        File::open(path)?.take(MAX_TOML_BYTES + 1).read_to_end(&mut bytes)?;
        ensure!(bytes.len() as u64 <= MAX_TOML_BYTES, "it is larger than the limit of {MAX_TOML_BYTES} bytes");
        Ok(parse_text(str::from_utf8(&bytes).context("it is not UTF-8 text")?)?)
    };
    read_file().with_context(|| format!("cannot use {option} {}", path.display()))
}

#[cfg(test)]
mod tests {
    use super::*;
    use proptest::prelude::*;

    #[test]
    fn localhost_is_a_listen_address_and_a_port_alone_is_not() {
        assert_eq!(parse_listen_address(" LocalHost:7180\r\n").unwrap(), SocketAddr::from(([127, 0, 0, 1], 7180)));
        assert!(parse_listen_address("7180").is_err());
    }

    proptest! {
        #[test]
        fn token_count_is_exact_or_refused(number: u32, shift in 0..32u32, suffix in " ?[kK]\r?") {
            let number = number >> shift;
            prop_assert_eq!(parse_token_count(&number.to_string()).ok(), Some(number));
            let expected = u32::try_from(u64::from(number) * 1024).ok();
            prop_assert_eq!(parse_token_count(&format!("{number}{suffix}")).ok(), expected);
        }
    }
}
