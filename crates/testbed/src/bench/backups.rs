//! Waits for the backup copies of shards, which a cluster makes once in its life.

use crate::{Endpoint, wait_until};
use anyhow::{Result, ensure};
use std::time::Duration;

/// Backup copies are complete once no node has received a shard byte for this long.
const QUIET_PERIOD: Duration = Duration::from_secs(5);
/// Copies over a slower link, such as a laptop's, take many minutes and little CPU time.
pub const FAST_LINK_BITS_PER_SECOND: u64 = 400_000_000;

/// Waits for the nodes whose links have at least `min_bits_per_second`.
pub async fn wait_for_backups(endpoints: &[Endpoint], min_bits_per_second: u64, timeout: Duration) -> Result<()> {
    let sum_received_bytes = async || {
        let mut byte_count = 0;
        for status in futures::future::try_join_all(endpoints.iter().map(Endpoint::fetch_status)).await? {
            let link =
                status.members.iter().find(|member| member.name == status.local.name).and_then(|member| member.link);
            if link.is_none_or(|link| link.bits_per_second >= min_bits_per_second) {
                byte_count += status.local.shard_bytes_received;
            }
        }
        anyhow::Ok(byte_count)
    };
    let check_quiet = async || {
        let earlier_bytes = sum_received_bytes().await?;
        tokio::time::sleep(QUIET_PERIOD).await;
        let byte_count = sum_received_bytes().await?.abs_diff(earlier_bytes);
        ensure!(byte_count == 0, "the nodes received {byte_count} shard bytes in {QUIET_PERIOD:?}");
        Ok(())
    };
    wait_until("backup copies are complete", timeout, check_quiet).await
}
