//! Hands the join code to a machine that shows a short code, by SPAKE2 with key confirmation.
//!
//! An eavesdropper learns nothing, and an active party gets one guess at the code for each exchange.

use crate::{JoinCode, read_message, write_message};
use chacha20poly1305::aead::{Aead, KeyInit};
use chacha20poly1305::{ChaCha20Poly1305, Nonce};
use spake2::{Ed25519Group, Identity, Password, Spake2};
use std::{fmt, io, str::FromStr};
use tokio::io::{AsyncRead, AsyncWrite};

const MAX_MESSAGE_BYTES: usize = 512;
const SECRET_RANGE: u32 = 1_000_000;

/// Eight digits, such as `42-123-456`. Parsing ignores everything but digits.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct PairingCode {
    /// The first two digits are announced, so that a member can tell waiting machines apart.
    pub slot: u8,
    secret: u32,
}

#[derive(Debug, PartialEq, Eq, thiserror::Error)]
#[error("a pairing code has 8 digits, such as 42-123-456, and this one has {0}")]
pub struct PairingCodeError(usize);

impl fmt::Display for PairingCode {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{:02}-{:03}-{:03}", self.slot, self.secret / 1000, self.secret % 1000)
    }
}

impl FromStr for PairingCode {
    type Err = PairingCodeError;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let digits: Vec<_> = text.chars().filter_map(|character| character.to_digit(10)).collect();
        if digits.len() != 8 {
            return Err(PairingCodeError(digits.len()));
        }
        let number = digits.iter().fold(0, |number, digit| number * 10 + digit);
        Ok(Self { slot: (number / SECRET_RANGE) as u8, secret: number % SECRET_RANGE })
    }
}

/// What one exchange derives from the shared key.
struct SessionKeys {
    confirmation: blake3::Hash,
    /// Encrypts a single message, so its nonce is constant.
    cipher: ChaCha20Poly1305,
}

impl PairingCode {
    pub fn generate_random() -> Self {
        Self { slot: rand::random_range(0..100), secret: rand::random_range(0..SECRET_RANGE) }
    }

    async fn agree_on_keys(
        &self,
        stream: &mut (impl AsyncRead + AsyncWrite + Unpin),
        is_member: bool,
    ) -> io::Result<SessionKeys> {
        let start = if is_member { Spake2::<Ed25519Group>::start_a } else { Spake2::start_b };
        let (state, message) =
            start(&Password::new(self.to_string()), &Identity::new(b"member"), &Identity::new(b"candidate"));
        write_message(stream, &message).await?;
        let reply: Vec<u8> = read_message(stream, MAX_MESSAGE_BYTES).await?;
        let key =
            state.finish(&reply).map_err(|error| io::Error::new(io::ErrorKind::InvalidData, error.to_string()))?;
        Ok(SessionKeys {
            confirmation: blake3::derive_key("layerpool pairing confirmation 1", &key).into(),
            cipher: ChaCha20Poly1305::new(&blake3::derive_key("layerpool pairing encryption 1", &key).into()),
        })
    }

    /// The member's side. Fails with `PermissionDenied`, and sends nothing secret, if the peer has another code.
    pub async fn send_join_code(
        &self,
        stream: &mut (impl AsyncRead + AsyncWrite + Unpin),
        join_code: &JoinCode,
    ) -> io::Result<()> {
        let keys = self.agree_on_keys(stream, true).await?;
        if keys.confirmation != read_message::<[u8; 32]>(stream, MAX_MESSAGE_BYTES).await? {
            return Err(io::ErrorKind::PermissionDenied.into());
        }
        let ciphertext = keys.cipher.encrypt(&Nonce::default(), join_code.to_string().as_bytes());
        write_message(stream, &ciphertext.map_err(|_| io::ErrorKind::InvalidInput)?).await?;
        read_message(stream, 0).await
    }

    /// The waiting machine's side. It calls `count_attempt` before the peer can learn whether its code was right.
    pub async fn receive_join_code(
        &self,
        stream: &mut (impl AsyncRead + AsyncWrite + Unpin),
        count_attempt: impl FnOnce(),
    ) -> io::Result<JoinCode> {
        let keys = self.agree_on_keys(stream, false).await?;
        count_attempt();
        write_message(stream, keys.confirmation.as_bytes()).await?;
        let ciphertext: Vec<u8> = read_message(stream, MAX_MESSAGE_BYTES).await?;
        let text =
            keys.cipher.decrypt(&Nonce::default(), &ciphertext[..]).map_err(|_| io::ErrorKind::PermissionDenied)?;
        let join_code = String::from_utf8_lossy(&text).parse().map_err(io::Error::other)?;
        write_message(stream, &()).await?;
        Ok(join_code)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::ClusterCredentials;
    use proptest::prelude::*;

    #[tokio::test]
    async fn only_the_right_code_delivers_the_join_code() {
        let join_code = JoinCode { credentials: ClusterCredentials::generate_random(), hints: Vec::new() };
        let shown = PairingCode { slot: 7, secret: 123_456 };
        for (secret, is_right) in [(123_456, true), (123_457, false)] {
            let (mut member, mut candidate) = tokio::io::duplex(1024);
            let (mut attempt_count, join_code) = (0, &join_code);
            let (sent, received) = tokio::join!(
                async move { PairingCode { slot: 7, secret }.send_join_code(&mut member, join_code).await },
                shown.receive_join_code(&mut candidate, || attempt_count += 1),
            );
            assert_eq!(
                (sent.is_ok(), received.ok().as_ref(), attempt_count),
                (is_right, is_right.then_some(join_code), 1)
            );
        }
    }

    proptest! {
        #[test]
        fn code_parses_with_any_separator(slot in 0..100u8, secret in 0..SECRET_RANGE, separator in "\\D{0,3}") {
            let code = PairingCode { slot, secret };
            prop_assert!(code.to_string().replace('-', &separator).parse() == Ok(code));
            let longer = format!("{code}1");
            prop_assert!(longer.parse::<PairingCode>() == Err(PairingCodeError(9)));
        }
    }
}
