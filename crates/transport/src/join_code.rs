//! The text that admits a machine to a cluster.

use crate::ClusterCredentials;
use data_encoding::BASE32_NOPAD;
use serde::{Deserialize, Serialize};
use std::{fmt, net::SocketAddr, str::FromStr};

const PREFIX: &str = "lp1";
const CHECKSUM_BYTES: usize = 4;
const MAX_TEXT_BYTES: usize = 1024;

/// Displayed as `lp1-` and lower-case base 32. Parsing ignores case, white space, hyphens, quotes and a byte-order mark.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct JoinCode {
    pub credentials: ClusterCredentials,
    /// Addresses at which a member listened when the code was made.
    pub hints: Vec<SocketAddr>,
}

/// No variant repeats the text, which holds a secret.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum JoinCodeError {
    #[error("the join code has {0} bytes, expected at most {MAX_TEXT_BYTES}")]
    TooLong(usize),
    #[error("the join code does not start with \"{PREFIX}-\"; `layerpool invite` on a member prints it")]
    Prefix,
    #[error("the join code is truncated or mistyped (checksum mismatch); `layerpool invite` on a member prints it")]
    Checksum,
}

pub(crate) fn compute_checksum(body: &[u8]) -> [u8; CHECKSUM_BYTES] {
    let mut checksum = [0; CHECKSUM_BYTES];
    blake3::Hasher::new().update(body).finalize_xof().fill(&mut checksum);
    checksum
}

impl fmt::Display for JoinCode {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let mut bytes = postcard::to_stdvec(self).map_err(|_| fmt::Error)?;
        bytes.extend(compute_checksum(&bytes));
        write!(formatter, "{PREFIX}-{}", BASE32_NOPAD.encode(&bytes).to_lowercase())
    }
}

impl FromStr for JoinCode {
    type Err = JoinCodeError;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        if text.len() > MAX_TEXT_BYTES {
            return Err(JoinCodeError::TooLong(text.len()));
        }
        let text = text.chars().filter(char::is_ascii_alphanumeric).collect::<String>().to_lowercase();
        let digits = text.strip_prefix(PREFIX).ok_or(JoinCodeError::Prefix)?.to_uppercase();
        let bytes = BASE32_NOPAD.decode(digits.as_bytes()).map_err(|_| JoinCodeError::Checksum)?;
        bytes
            .split_last_chunk()
            .filter(|(body, checksum)| compute_checksum(body) == **checksum)
            .and_then(|(body, _)| postcard::from_bytes(body).ok())
            .ok_or(JoinCodeError::Checksum)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::ClusterSecret;
    use layerpool_types::ClusterId;
    use proptest::prelude::*;

    fn generate_code() -> impl Strategy<Value = JoinCode> {
        let hints = prop::collection::vec(any::<(std::net::IpAddr, u16)>().prop_map(SocketAddr::from), 0..4);
        (any::<[u8; 16]>(), any::<[u8; 16]>(), hints).prop_map(|(id, secret, hints)| JoinCode {
            credentials: ClusterCredentials { cluster_id: ClusterId(id), secret: ClusterSecret(secret) },
            hints,
        })
    }

    proptest! {
        #[test]
        fn pasted_code_parses_like_clean_code(code in generate_code(), index in 0..60usize) {
            let text = code.to_string();
            prop_assert_eq!(text.parse(), Ok(code.clone()));
            let pasted = format!("\u{feff} \"{}\r\n  {}\"\n", text[..index].to_uppercase(), &text[index..]);
            prop_assert_eq!(pasted.parse(), Ok(code));
        }

        #[test]
        fn truncated_or_mistyped_code_is_refused(code in generate_code(), index in 4..60usize) {
            let mut text = code.to_string();
            prop_assert_eq!(text[..index].parse::<JoinCode>(), Err(JoinCodeError::Checksum));
            let replacement = if &text[index..=index] == "a" { "b" } else { "a" };
            text.replace_range(index..=index, replacement);
            prop_assert_eq!(text.parse::<JoinCode>(), Err(JoinCodeError::Checksum));
        }

        #[test]
        fn arbitrary_text_is_refused(text in "(lp1-)?\\PC{0,400}") {
            prop_assert!(text.parse::<JoinCode>().is_err());
        }
    }
}
