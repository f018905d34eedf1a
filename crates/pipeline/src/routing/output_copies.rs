//! A retry drafts from the output that its router or first stage has recorded. Where the loss of one node would take both
//! records, its router copies them to the first stage of the standby chain.

use super::{
    request_server::RouterMessage,
    retry_drafts::{OutputRecorder, RetryDrafts},
    table::RoutingTable,
};
use crate::ring::heartbeat::{HEARTBEAT_INTERVAL, SILENCE_TIMEOUT, limit_time};
use futures::future::join_all;
use layerpool_transport::{Connection, Service, Transport, write_message};
use layerpool_types::{ContentHash, NodeId};
use std::{collections::BTreeMap, io, sync::Arc};
use tokio::sync::watch;

/// Each open request that has output: its key, and its tokens since the connection's previous message.
pub type OutputUpdates = BTreeMap<u64, (ContentHash, Vec<u32>)>;

#[derive(Default)]
struct Recipient {
    connection: Option<Connection>,
    sent_counts: BTreeMap<u64, usize>,
}

/// Runs until the sender of `table` is dropped.
pub async fn send_outputs(transport: Transport, table: watch::Receiver<RoutingTable>, drafts: Arc<RetryDrafts>) {
    let mut recipients = BTreeMap::<NodeId, Recipient>::new();
    while table.has_changed().is_ok() {
        let nodes = table.borrow().retry_nodes.clone();
        let updates = nodes.into_iter().map(|node| {
            let recipient = recipients.remove(&node).unwrap_or_default();
            let update = recipient.send_updates(&transport, node, &drafts);
            async move { (node, limit_time(SILENCE_TIMEOUT, update).await.unwrap_or_default()) }
        });
        recipients = join_all(Vec::from_iter(updates)).await.into_iter().collect();
        transport.get_clock().sleep_until_tick(HEARTBEAT_INTERVAL).await;
    }
}

impl Recipient {
    async fn send_updates(self, transport: &Transport, node: NodeId, drafts: &RetryDrafts) -> io::Result<Self> {
        let (mut updates, mut sent_counts) = (OutputUpdates::new(), BTreeMap::new());
        for (id, (key, tokens)) in &*drafts.open_outputs.lock() {
            updates.insert(*id, (*key, tokens[self.sent_counts.get(id).copied().unwrap_or(0)..].to_vec()));
            sent_counts.insert(*id, tokens.len());
        }
        if updates.is_empty() && self.sent_counts.is_empty() {
            return Ok(Self::default());
        }
        let mut connection = match self.connection {
            Some(connection) => connection,
            None => transport.connect_to_node(node, Service::Requests).await?,
        };
        write_message(&mut connection, &RouterMessage::CopyOutputs(updates)).await?;
        Ok(Self { connection: Some(connection), sent_counts })
    }
}

/// The outputs that one connection has delivered. They remain as drafts if it ends before they do.
#[derive(Default)]
pub struct OutputCopies<'a>(BTreeMap<u64, OutputRecorder<'a>>);

impl<'a> OutputCopies<'a> {
    pub fn apply_updates(&mut self, drafts: &'a RetryDrafts, updates: OutputUpdates) {
        self.0.retain(|id, output| {
            output.is_finished = !updates.contains_key(id);
            !output.is_finished
        });
        for (id, (key, tokens)) in updates {
            self.0.entry(id).or_insert_with(|| drafts.record_under_key(key)).add_tokens(&tokens);
        }
    }
}
