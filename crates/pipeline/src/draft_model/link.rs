//! The connection between a first stage and its drafter. When it ends, both forget it, and the first stage dials again.

use super::{
    executor::{DraftExecutor, DraftTask},
    scheduler::DraftScheduler,
};
use crate::{
    executor::{
        StageResources,
        compute::{Command, ComputeThread},
    },
    ring::heartbeat::{HEARTBEAT_INTERVAL, SILENCE_TIMEOUT, read_while_active, read_within},
    stage::{StageCommand, statistics::Statistics},
};
use layerpool_transport::{Connection, Service, Transport, write_message};
use layerpool_types::{ContentHash, DraftReplay, ModelProfile, NodeId};
use serde::{Serialize, de::DeserializeOwned};
use std::{convert::Infallible, io, sync::Arc, time::Duration};
use tokio::sync::{mpsc, watch};

const REDIAL_DELAY: Duration = Duration::from_millis(250);

/// A node, and the draft model that it is to run.
pub type DrafterAddress = (NodeId, ContentHash);

/// Accepts the links to this node's drafter.
pub struct DraftHost {
    compute: ComputeThread,
    statistics: Arc<Statistics>,
    loaded_model: watch::Sender<Option<ContentHash>>,
}

/// Dropping it ends its links, and the compute thread then frees its memory.
pub struct RunningDrafter<'a>(&'a DraftHost);

impl DraftHost {
    pub(crate) fn start_service(transport: &Transport, compute: ComputeThread, statistics: Arc<Statistics>) -> Self {
        let host = Self { compute: compute.clone(), statistics, loaded_model: watch::Sender::default() };
        let (mut connections, models) = (transport.listen_for_service(Service::Drafts), host.loaded_model.subscribe());
        tokio::spawn(async move {
            for link in 0.. {
                let Some(connection) = connections.recv().await else { return };
                tokio::spawn(serve_link(connection, link, compute.clone(), models.clone()));
            }
        });
        host
    }

    /// `resources` has all layers of `model`, with `page_count` pages. A node runs one drafter at a time.
    pub fn start_drafter(
        &self,
        (model, profile): (ContentHash, &ModelProfile),
        page_count: u32,
        resources: StageResources,
        replay: Option<DraftReplay>,
    ) -> RunningDrafter<'_> {
        let scheduler = DraftScheduler::new(profile, crate::get_page_format(model), page_count);
        let executor = DraftExecutor::new(resources, scheduler, self.statistics.clone()).with_replay(replay);
        self.compute.send_command(Command::SetDrafter(Some(Box::new(executor))));
        self.loaded_model.send_replace(Some(model));
        RunningDrafter(self)
    }
}

impl RunningDrafter<'_> {
    pub fn has_link(&self) -> bool {
        // The listener holds one receiver, and each link another.
        self.0.loaded_model.receiver_count() > 1
    }
}

impl Drop for RunningDrafter<'_> {
    fn drop(&mut self) {
        self.0.loaded_model.send_replace(None);
        self.0.compute.send_command(Command::SetDrafter(None));
    }
}

async fn serve_link(
    mut connection: Connection,
    link: u64,
    compute: ComputeThread,
    mut models: watch::Receiver<Option<ContentHash>>,
) -> io::Result<()> {
    let model: ContentHash = read_within(&mut connection, SILENCE_TIMEOUT).await?;
    let wait_for_model = models.wait_for(|loaded| *loaded == Some(model));
    tokio::time::timeout(SILENCE_TIMEOUT, wait_for_model).await?.map(drop).map_err(io::Error::other)?;
    write_message(&mut connection, &()).await?;
    let (sender, runs) = mpsc::unbounded_channel();
    let send_task = |task| compute.send_command(Command::Draft(task));
    send_task(DraftTask::AddLink(link, sender));
    tokio::select! {
        _ = exchange_messages(connection, runs, |(id, command)| send_task(DraftTask::HandleCommand((link, id), command))) => {}
        _ = models.changed() => {}
    }
    send_task(DraftTask::RemoveLink(link));
    Ok(())
}

/// Keeps a first stage connected to the latest of `addresses`.
pub async fn maintain_drafter_link(
    transport: Transport,
    mut addresses: watch::Receiver<Option<DrafterAddress>>,
    stage: mpsc::UnboundedSender<StageCommand>,
) {
    while let Ok(Some(address)) = addresses.wait_for(Option::is_some).await.map(|address| *address) {
        tokio::select! {
            Err(error) = run_drafter_link(&transport, address, &stage) => tracing::debug!("the link to the drafter failed: {error}"),
            _ = addresses.changed() => {}
        }
        _ = stage.send(StageCommand::SetDrafterLink(None));
        tokio::time::sleep(REDIAL_DELAY).await;
    }
}

async fn run_drafter_link(
    transport: &Transport,
    (node, model): DrafterAddress,
    stage: &mpsc::UnboundedSender<StageCommand>,
) -> io::Result<Infallible> {
    let mut connection = transport.connect_to_node(node, Service::Drafts).await.map_err(io::Error::other)?;
    write_message(&mut connection, &model).await?;
    read_within::<()>(&mut connection, 2 * SILENCE_TIMEOUT).await?;
    let (sender, commands) = mpsc::unbounded_channel();
    _ = stage.send(StageCommand::SetDrafterLink(Some(sender)));
    exchange_messages(connection, commands, |(id, run)| _ = stage.send(StageCommand::AcceptDrafts(id, run))).await
}

/// Each message on the wire is an `Option`, and `None` is a heartbeat.
async fn exchange_messages<Sent: Serialize, Received: DeserializeOwned>(
    connection: Connection,
    mut outgoing: mpsc::UnboundedReceiver<Sent>,
    receive_message: impl Fn(Received),
) -> io::Result<Infallible> {
    let (mut reader, mut writer) = tokio::io::split(connection);
    let write_messages = async {
        loop {
            let message = tokio::time::timeout(HEARTBEAT_INTERVAL, outgoing.recv()).await.ok();
            let message = message.map(|message| message.ok_or(io::ErrorKind::BrokenPipe)).transpose()?;
            write_message(&mut writer, &message).await?;
        }
    };
    let read_messages = async {
        loop {
            read_while_active::<Option<Received>>(&mut reader, SILENCE_TIMEOUT)
                .await?
                .into_iter()
                .for_each(&receive_message);
        }
    };
    tokio::select! {
        result = write_messages => result,
        result = read_messages => result,
    }
}
