//! One measurement on one connection: a few echoes for the round trip, then filler in one direction.

use super::{estimate::compute_spread, meter::RateMeter};
use layerpool_transport::{Connection, read_message, write_message};
use serde::{Deserialize, Serialize};
use std::{io, time::Duration};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::time::Instant;

const MIN_ECHO_COUNT: usize = 3;
/// In a full probe, further echoes show the spread of the round trip. They end at this count, or after this time.
const MAX_ECHO_COUNT: usize = 33;
const MAX_ECHO_DURATION: Duration = Duration::from_millis(40);
/// One TLS record, the unit in which the receiver sees data.
const BLOCK_BYTES: usize = 16 * 1024;
static FILLER_BYTES: [u8; 4 * BLOCK_BYTES] = [0; 4 * BLOCK_BYTES];
/// Keeps the sender from encrypting megabytes that a slow link will never carry.
const MAX_UNSENT_BYTES: u32 = 256 * 1024;

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(super) struct Measurement {
    pub bits_per_second: u64,
    /// The median, and the mean excess over it.
    pub round_trip: Duration,
    pub spread: Duration,
    pub byte_count: u64,
}

/// Sends at most `byte_limit` bytes, until the receiver reports its result.
pub(super) async fn send_filler(connection: &mut Connection, byte_limit: u64) -> io::Result<Measurement> {
    while read_message::<bool>(connection, 1).await? {
        write_message(connection, &()).await?;
    }
    connection.discard_unsent_on_drop()?;
    connection.limit_unsent_bytes(MAX_UNSENT_BYTES)?;
    let (mut reader, mut writer) = tokio::io::split(connection);
    let send = async {
        for _ in 0..byte_limit.div_ceil(FILLER_BYTES.len() as u64) {
            writer.write_all(&FILLER_BYTES).await?;
            // A write to a fast link never waits, and the result must be noticed.
            tokio::task::consume_budget().await;
        }
        writer.flush().await
    };
    let mut result = std::pin::pin!(read_message(&mut reader, 64));
    tokio::select! {
        biased;
        result = &mut result => result,
        sent = send => sent.and(result.await),
    }
}

/// Times the peer's [`send_filler`] and reports the result to it.
pub(super) async fn receive_filler(connection: &mut Connection, byte_limit: u64) -> io::Result<Measurement> {
    let (mut round_trips, end_time) = (Vec::new(), Instant::now() + MAX_ECHO_DURATION);
    let max_count = if byte_limit >= super::LARGE_CLUSTER_PROBE_BYTES { MAX_ECHO_COUNT } else { MIN_ECHO_COUNT };
    while round_trips.len() < if Instant::now() < end_time { max_count } else { MIN_ECHO_COUNT } {
        let start_time = Instant::now();
        write_message(connection, &true).await?;
        read_message::<()>(connection, 0).await?;
        round_trips.push(start_time.elapsed());
    }
    write_message(connection, &false).await?;
    round_trips.sort();
    let round_trip = round_trips[round_trips.len() / 2];
    let mut meter = RateMeter::new(round_trip, byte_limit);
    let mut block = vec![0; BLOCK_BYTES];
    let start_time = Instant::now();
    loop {
        connection.read_exact(&mut block).await?;
        if meter.record_arrival(start_time.elapsed(), BLOCK_BYTES as u64) {
            break;
        }
    }
    let measurement = Measurement {
        bits_per_second: meter.compute_bits_per_second(),
        round_trip,
        spread: compute_spread(round_trips.into_iter(), round_trip),
        byte_count: meter.get_total_bytes(),
    };
    write_message(connection, &measurement).await?;
    // Closing with unread data sends a reset, which could discard the result. So wait for the sender to close.
    let _ = tokio::io::copy(&mut connection.take(byte_limit), &mut tokio::io::sink()).await;
    Ok(measurement)
}
