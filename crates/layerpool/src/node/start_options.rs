//! Passes `model set` without a source to the member that has yet to download and select the cluster's first model.
//!
//! Until then, only that member's settings have the request.

use super::{Node, context::NodeContext, models::ModelOptions, names::DisplayNames};
use anyhow::{Context, anyhow, bail};
use layerpool_membership::{Member, MemberMap, MemberState};
use layerpool_transport::{Connection, Service, read_message, write_message};
use layerpool_types::NodeId;
use std::{io, sync::Arc};

const MAX_MESSAGE_BYTES: usize = 64 << 10;

/// The session count, the context and the draft model's source.
type Options = (Option<u32>, Option<u32>, Option<String>);

/// The other running member that requests the first model, unless this node does or the cluster has one.
pub fn find_requester(context: &NodeContext) -> Option<NodeId> {
    if context.get_view().model.is_some() || context.data_directory.get_settings().models.unfinished_start.is_some() {
        return None;
    }
    let is_requester = |(id, member): &(&NodeId, &Member)| {
        **id != context.get_id() && member.state != MemberState::Dead && member.facts.has_model_request
    };
    context.get_members().iter().find(is_requester).map(|(id, _)| *id)
}

pub async fn send_options(context: &NodeContext, requester: NodeId, options: Options) -> anyhow::Result<String> {
    let name = DisplayNames::new(&context.get_view(), &context.get_members()).get_name(&requester);
    let exchange = async {
        let mut connection = context.transport.connect_to_node(requester, Service::StartOptions).await?;
        write_message(&mut connection, &options).await?;
        anyhow::Ok(read_message::<Result<String, String>>(&mut connection, MAX_MESSAGE_BYTES).await?)
    };
    let mut members = context.membership.watch_members();
    let is_absent =
        |members: &Arc<MemberMap>| members.get(&requester).is_none_or(|each| each.state == MemberState::Dead);
    let describe_error = || format!("{name}, which requests the cluster's first model, has not answered");
    tokio::select! {
        reply = exchange => reply.with_context(describe_error)?.map_err(|message| anyhow!(message)),
        _ = members.wait_for(is_absent) => bail!(describe_error()),
    }
}

impl Node {
    pub(super) async fn serve_start_options(self: Arc<Self>) {
        let mut connections = self.context.transport.listen_for_service(Service::StartOptions);
        while let Some(connection) = connections.recv().await {
            tokio::spawn(self.clone().apply_start_options(connection));
        }
    }

    async fn apply_start_options(self: Arc<Self>, mut connection: Connection) -> io::Result<()> {
        let (session_count, context_tokens, draft): Options = read_message(&mut connection, MAX_MESSAGE_BYTES).await?;
        let options = ModelOptions { session_count, context_tokens, forced_placement: None, draft };
        let _command = self.register_command();
        let result = self.plan_commands.change_model(None, options).await;
        write_message(&mut connection, &result.map_err(|error| format!("{error:#}"))).await
    }
}
