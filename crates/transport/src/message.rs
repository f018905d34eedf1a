//! Messages on a byte stream: a little-endian `u32` length, then postcard.

use serde::{Serialize, de::DeserializeOwned};
use std::io;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};

const LENGTH_BYTES: usize = size_of::<u32>();

/// Writes one message and flushes. Not cancel safe.
pub async fn write_message<T: Serialize>(writer: &mut (impl AsyncWrite + Unpin), message: &T) -> io::Result<()> {
    let mut bytes = postcard::to_extend(message, vec![0; LENGTH_BYTES]).map_err(io::Error::other)?;
    let length = u32::try_from(bytes.len() - LENGTH_BYTES).map_err(io::Error::other)?;
    bytes[..LENGTH_BYTES].copy_from_slice(&length.to_le_bytes());
    writer.write_all(&bytes).await?;
    writer.flush().await
}

/// Reads one message of at most `max_bytes`. A closed stream is `UnexpectedEof`. Not cancel safe.
pub async fn read_message<T: DeserializeOwned>(
    reader: &mut (impl AsyncRead + Unpin),
    max_bytes: usize,
) -> io::Result<T> {
    let length = reader.read_u32_le().await? as usize;
    if length > max_bytes {
        let reason = format!("message of {length} bytes exceeds max_bytes {max_bytes}");
        return Err(io::Error::new(io::ErrorKind::InvalidData, reason));
    }
    let mut bytes = vec![0; length];
    reader.read_exact(&mut bytes).await?;
    postcard::from_bytes(&bytes).map_err(|error| io::Error::new(io::ErrorKind::InvalidData, error))
}

#[cfg(test)]
mod tests {
    use super::*;
    use futures::executor::block_on;
    use proptest::prelude::*;

    type Message = (u64, Vec<String>);

    proptest! {
        #[test]
        fn only_a_whole_message_within_the_limit_is_read(message: Message, cut: prop::sample::Index) {
            let mut bytes = Vec::new();
            block_on(write_message(&mut bytes, &message)).unwrap();
            let length = bytes.len() - LENGTH_BYTES;
            prop_assert_eq!(block_on(read_message::<Message>(&mut &bytes[..], length)).unwrap(), message);
            prop_assert!(block_on(read_message::<Message>(&mut &bytes[..], length - 1)).is_err());
            prop_assert!(block_on(read_message::<Message>(&mut &bytes[..cut.index(bytes.len())], length)).is_err());
        }

        #[test]
        fn arbitrary_body_yields_no_more_items_than_bytes(body: Vec<u8>) {
            let bytes = [&(body.len() as u32).to_le_bytes()[..], &body].concat();
            if let Ok((_, items)) = block_on(read_message::<Message>(&mut &bytes[..], 1024)) {
                prop_assert!(items.len() <= body.len());
            }
        }
    }
}
