//! The messages of a session, and the replica's side of it. The replica connects, so a firewall does not exclude its disk.

use crate::content::{MAX_PART_BYTES, Part};
use crate::disk::{Disk, PartLease, access_disk};
use crate::record::{Record, Version};
use layerpool_transport::{Connection, read_message, write_message};
use layerpool_types::{ContentHash, JobId};
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use serde_bytes::ByteBuf;
use std::collections::HashMap;
use std::io;
use std::sync::Arc;
use std::time::Duration;
use tokio::time::timeout;

/// The primary pings an idle session at this interval.
pub const HEARTBEAT_INTERVAL: Duration = Duration::from_secs(5);
const MESSAGE_TIMEOUT: Duration = Duration::from_secs(30);
const MAX_MESSAGE_BYTES: usize = 8 * MAX_PART_BYTES;
const RECORDS_PER_MESSAGE: usize = 16;

#[derive(Serialize, Deserialize)]
pub enum Call {
    Ping,
    /// Its parts stay leased until the next `Store` of this record succeeds or fails.
    Store(Arc<Record>),
    Remove(JobId, Version),
    /// For the record with this id.
    WritePart(JobId, ByteBuf),
    ReadPart(ContentHash),
    /// As `ReadPart`, but an intact part is answered without its bytes.
    VerifyPart(ContentHash),
}

#[derive(Serialize, Deserialize)]
pub enum Reply {
    Done,
    Holding(Option<Arc<Record>>),
    MissingParts(Vec<Part>),
    Part(Option<ByteBuf>),
    Failed(String),
}

pub async fn send_message(connection: &mut Connection, message: &impl Serialize) -> io::Result<()> {
    timeout(MESSAGE_TIMEOUT, write_message(connection, message)).await?
}

pub async fn receive_message<T: DeserializeOwned>(connection: &mut Connection) -> io::Result<T> {
    timeout(MESSAGE_TIMEOUT, read_message(connection, MAX_MESSAGE_BYTES)).await?
}

/// Receives the list with which `serve_session` begins.
pub async fn receive_records(connection: &mut Connection) -> io::Result<Vec<Arc<Record>>> {
    let mut records = Vec::new();
    while let Some(more_records) = receive_message::<Option<Vec<Arc<Record>>>>(connection).await? {
        records.extend(more_records);
    }
    Ok(records)
}

/// Returns only with an error.
pub async fn serve_session(disk: &Arc<Disk>, connection: &mut Connection) -> io::Result<()> {
    let (session, records) = access_disk(disk, Disk::start_session).await;
    for message in records.chunks(RECORDS_PER_MESSAGE).map(Some).chain([None]) {
        send_message(connection, &message).await?;
    }
    drop(records);
    let mut leases = HashMap::new();
    loop {
        let reply = handle_call(disk, session, &mut leases, receive_message(connection).await?).await;
        send_message(connection, &reply.unwrap_or_else(|error| Reply::Failed(error.kind().to_string()))).await?;
    }
}

async fn handle_call(
    disk: &Arc<Disk>,
    session: u64,
    leases: &mut HashMap<JobId, PartLease>,
    call: Call,
) -> io::Result<Reply> {
    Ok(match call {
        Call::Ping => Reply::Done,
        Call::Store(record) => {
            let (id, lease) = (record.id, disk.lease_parts(record.iter_parts()));
            leases.remove(&id);
            match access_disk(disk, move |disk| disk.store_record(session, record)).await? {
                Ok(record) => Reply::Holding(Some(record)),
                Err(parts) => {
                    leases.insert(id, lease);
                    Reply::MissingParts(parts)
                }
            }
        }
        Call::Remove(id, version) => {
            Reply::Holding(access_disk(disk, move |disk| disk.remove_record(session, id, version)).await?)
        }
        Call::WritePart(id, bytes) => {
            access_disk(disk, move |disk| disk.write_part(&bytes)).await.inspect_err(|_| _ = leases.remove(&id))?;
            Reply::Done
        }
        Call::VerifyPart(hash) => {
            Reply::Part(access_disk(disk, move |disk| disk.read_part(hash)).await.map(|_| ByteBuf::new()))
        }
        Call::ReadPart(hash) => {
            Reply::Part(access_disk(disk, move |disk| disk.read_part(hash)).await.map(ByteBuf::from))
        }
    })
}
