//! The order in which streams keep their pages: every user's first, then every user's second and so on, and among
//! those the oldest. Within a user, the scopes take turns likewise.
//!
//! A rank follows from the streams' owners and ages alone, so a restarted first stage arrives at the same order.

use super::{
    RequestId, Scheduler,
    session::{Stream, get_owner},
};
use layerpool_types::{CacheScope, GenerationRequest};
use std::{collections::BTreeMap, time::Instant};

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Turn {
    /// When the stream left the queue, and a serial number that orders equal times.
    Taken(Instant, u64),
    Queued,
}

/// The lowest value is the best.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Rank {
    pub is_flex: bool,
    /// Among the streams of its user.
    user_index: usize,
    turn: Turn,
    /// Among the streams of its scope.
    pub scope_index: usize,
    pub owner: (u64, CacheScope),
}

impl Rank {
    /// Unlike the order of values, this also holds for a queued request, which has not yet moved its user's later streams.
    pub fn outranks(self, other: Self) -> bool {
        if self.owner.0 == other.owner.0 {
            (self.scope_index, self.turn) < (other.scope_index, other.turn)
        } else {
            (self.is_flex, self.user_index, self.turn) < (other.is_flex, other.user_index, other.turn)
        }
    }
}

/// Of all running and suspended streams.
pub(super) struct Ranking(BTreeMap<RequestId, Rank>);

impl Ranking {
    /// A queued request gets the rank that it would have if it left the queue now.
    pub fn get_rank(&self, stream: &Stream, request: &GenerationRequest) -> Rank {
        self.0.get(&stream.id).copied().unwrap_or_else(|| {
            let owner = get_owner(request);
            let of_user = self.0.values().filter(|other| other.owner.0 == owner.0);
            let scope_index = of_user.clone().filter(|other| other.owner == owner).count();
            let user_index = of_user.filter(|other| other.scope_index <= scope_index).count();
            Rank { is_flex: request.is_flex, user_index, turn: stream.turn, scope_index, owner }
        })
    }

    pub fn has_stream_below(&self, rank: Rank) -> bool {
        self.0.values().any(|&other| rank.outranks(other))
    }
}

impl Scheduler {
    pub(super) fn rank_streams(&self) -> Ranking {
        let sessions = self.slots.iter().flatten().map(|session| (&session.stream, &session.request));
        let suspended = self.suspended_requests.iter().map(|waiting| (&waiting.stream, &waiting.request));
        let mut ranks = Vec::from_iter(sessions.chain(suspended).map(|(stream, request)| {
            let (is_flex, owner) = (request.is_flex, get_owner(request));
            (stream.id, Rank { is_flex, user_index: 0, turn: stream.turn, scope_index: 0, owner })
        }));
        ranks.sort_by_key(|&(id, rank)| (rank.owner, rank.turn, id));
        for of_user in ranks.chunk_by_mut(|a, b| a.1.owner.0 == b.1.owner.0) {
            for of_scope in of_user.chunk_by_mut(|a, b| a.1.owner == b.1.owner) {
                of_scope.iter_mut().enumerate().for_each(|(index, (_, rank))| rank.scope_index = index);
            }
            of_user.sort_by_key(|&(id, rank)| (rank.scope_index, rank.turn, id));
            of_user.iter_mut().enumerate().for_each(|(index, (_, rank))| rank.user_index = index);
        }
        Ranking(ranks.into_iter().collect())
    }
}
