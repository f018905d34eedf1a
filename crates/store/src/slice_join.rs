//! Joins a whole shard from the slices of a group's members, when no node has it. The result is verified like any
//! other download. See `journal/shard-slices.md`.

use crate::{
    ShardExchange, StoreError,
    download::{Downloader, Route, run_while_alive},
    partial::PartialShard,
    protocol::{IO_TIMEOUT, Request, Response, run_blocking},
    store::Shard,
};
use layerpool_transport::Connection;
use layerpool_types::{NodeId, Share};
use std::{io, iter::Peekable, ops::Range};
use tokio::{
    io::{AsyncReadExt, BufReader},
    time::timeout,
};

/// The rest of one member's slice.
struct SliceStream {
    connection: BufReader<Connection>,
    /// The offsets in the shard of the bytes that `connection` has yet to deliver.
    runs: Peekable<Box<dyn Iterator<Item = Range<u64>> + Send>>,
}

impl SliceStream {
    /// Fills the slice's part of `buffer`, which starts at `offset` of the shard.
    async fn read_runs(&mut self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        let end = offset + buffer.len() as u64;
        while let Some(run) = self.runs.peek_mut().filter(|run| run.start < end) {
            let part = (run.start.max(offset) - offset) as usize..(run.end.min(end) - offset) as usize;
            self.connection.read_exact(&mut buffer[part]).await?;
            if self.runs.next_if(|run| run.end <= end).is_none() {
                break;
            }
        }
        Ok(())
    }
}

impl ShardExchange {
    /// Nodes whose slices together have all of `shard`. `None` for a slice, or if a node announces the whole shard.
    pub(crate) fn select_slice_holders(&self, shard: &Shard) -> Option<Vec<(NodeId, Share)>> {
        let (model, key) = (shard.model.hash, shard.get_key());
        let is_needed = !shard.is_slice() && self.select_holder(model, key, &[]).is_none();
        is_needed.then(|| Share::select_cover(self.peers.list_slice_holders(model, key)))?
    }
}

impl Downloader {
    /// Appends to `partial` until it is complete, a holder fails, or a background download has to yield.
    pub async fn join_slices(
        &mut self,
        shard: &Shard,
        holders: Vec<(NodeId, Share)>,
        mut partial: PartialShard,
        route: &mut Route,
    ) -> Result<PartialShard, StoreError> {
        let mut streams = Vec::new();
        for &holder in &holders {
            match self.open_slice_stream(shard, holder, partial.get_offset()).await {
                Ok(stream) => streams.push(stream),
                Err(_) => return Ok(partial),
            }
        }
        while partial.get_missing_bytes() > 0 && !self.must_yield() {
            let (offset, byte_count) = (partial.get_offset(), partial.get_missing_bytes());
            let byte_count = byte_count.min(partial.buffer.len() as u64) as usize;
            for stream in &mut streams {
                let read = stream.read_runs(offset, &mut partial.buffer[..byte_count]);
                if !matches!(timeout(IO_TIMEOUT, read).await, Ok(Ok(()))) {
                    return Ok(partial);
                }
            }
            self.exchange.store.count_received_bytes(byte_count as u64);
            let result;
            (result, partial) = run_blocking(move || (partial.append_buffer(byte_count), partial)).await?;
            if let Err(error) = result? {
                tracing::debug!("joining the slices of {holders:?} failed: {error}");
                break;
            }
            self.report_offset(partial.get_offset(), route);
        }
        Ok(partial)
    }

    async fn open_slice_stream(
        &mut self,
        shard: &Shard,
        (peer, share): (NodeId, Share),
        offset: u64,
    ) -> io::Result<SliceStream> {
        let request = Request::StoredSlice { model: shard.model.hash, key: shard.get_key(), share, offset };
        let answer = self.connections.ask_peer(&self.exchange, peer, &request, IO_TIMEOUT);
        match run_while_alive(&self.exchange, peer, answer).await? {
            (Response::StoredSlice(selection), connection) if selection.is_valid() => {
                let runs: Box<dyn Iterator<Item = _> + Send> =
                    Box::new(selection.into_runs().skip_while(move |run| run.end <= offset));
                Ok(SliceStream { connection: BufReader::new(connection), runs: runs.peekable() })
            }
            _ => Err(io::ErrorKind::ResourceBusy.into()),
        }
    }
}
