//! A session issues the rows of an image's tile only once that is encoded. Cached tiles are never opened, so their pixels
//! stay on the client's node.

use super::{RequestId, Scheduler, prefix_cache::PAGE_LENGTH, session::Session};
use layerpool_engine::ImageRows;
use layerpool_types::{
    ContentHash, GenerationError, GenerationEvent, GenerationRequest, MAX_OPEN_TILE_COUNT, TILE_END_COUNT,
};
use std::{collections::VecDeque, sync::Arc, time::Instant};

/// A request, and the index of one of its tiles.
pub type TileId = (RequestId, usize);

/// The next tile of a session.
pub(super) struct OpenTile {
    index: usize,
    /// `None` until it is encoded.
    rows: Option<Arc<Vec<f32>>>,
}

/// The last rows of recent prompts' last tiles, oldest first. A cached prefix can end at a page boundary shortly before
/// the end of an image, as it always does for a model with state, and a follow-up would then encode that tile again.
pub(super) type TileEnds = VecDeque<(ContentHash, Arc<Vec<f32>>)>;

impl Session {
    fn hash_tile(&self, index: usize) -> ContentHash {
        let end_position = self.request.images.tiles[index].get_positions().end;
        ContentHash::hash_value(&(self.request.cache_scope, &self.request.prompt[..end_position]))
    }

    fn get_encoded_tile(&self) -> Option<(usize, Arc<Vec<f32>>)> {
        self.open_tile.as_ref().and_then(|tile| Some((tile.index, tile.rows.clone()?)))
    }

    /// The rows between the issued ones and the first that is not encoded.
    pub(super) fn count_encoded_rows(&self) -> u32 {
        let Some(index) = self.request.images.find_next_tile(self.issued_count) else { return u32::MAX };
        let is_encoded = self.get_encoded_tile().is_some_and(|(encoded_index, _)| encoded_index == index);
        let tile = self.request.images.tiles.get(index + usize::from(is_encoded));
        tile.map_or(u32::MAX, |tile| tile.start_position.saturating_sub(self.issued_count) as u32)
    }

    pub(super) fn build_image_rows(&self) -> Option<Box<ImageRows>> {
        let tiles = &self.request.images.tiles;
        (!tiles.is_empty()).then(|| Box::new(ImageRows { tiles: tiles.clone(), encoded_tile: self.get_encoded_tile() }))
    }
}

impl Scheduler {
    /// The tiles for which `handle_encoded_tile` is expected.
    pub fn list_awaited_tiles(&self) -> impl Iterator<Item = (TileId, &GenerationRequest)> + Clone {
        self.slots.iter().flatten().filter_map(|session| {
            let tile = session.open_tile.as_ref().filter(|tile| tile.rows.is_none())?;
            Some(((session.stream.id, tile.index), &session.request))
        })
    }

    pub fn handle_encoded_tile(
        &mut self,
        (id, index): TileId,
        result: Result<Vec<f32>, GenerationError>,
        now: Instant,
    ) {
        let awaits_tile = |session: &&mut Session| {
            session.stream.id == id && session.open_tile.as_ref().is_some_and(|tile| tile.index == index)
        };
        let Some(session) = self.slots.iter_mut().flatten().find(awaits_tile) else { return };
        match result {
            Ok(rows) => {
                if let [last_tile] = session.request.images.tiles[index..] {
                    let end_length = rows.len() / last_tile.size.get_area() * PAGE_LENGTH;
                    let end = Arc::new(rows[rows.len().saturating_sub(end_length)..].to_vec());
                    self.tile_ends.drain(..self.tile_ends.len().saturating_sub(TILE_END_COUNT - 1));
                    self.tile_ends.push_back((session.hash_tile(index), end));
                }
                session.open_tile = Some(OpenTile { index, rows: Some(Arc::new(rows)) });
                self.issue_rows(now);
            }
            Err(error) => {
                self.emit_event(id, GenerationEvent::Failed(error));
                self.handle_cancellation(id, now);
            }
        }
    }

    /// Closes the tiles that are issued, and opens the next ones. Users take turns, those with fewer open tiles first. A
    /// user's older sessions go first, so that the clients' nodes keep few images decoded.
    pub(super) fn open_tiles(&mut self) {
        let (mut waiting, mut open_tile_users) = (Vec::new(), Vec::new());
        let has_tiles_left = |session: &&Session| session.request.images.find_next_tile(session.issued_count).is_some();
        let sessions = self.slots.iter().flatten().filter(has_tiles_left);
        self.tile_users.retain(|&user_key| sessions.clone().any(|session| session.request.user_key == user_key));
        for session in self.slots.iter_mut().flatten() {
            let (images, max_position) =
                (&session.request.images, session.issued_count + self.config.buffer_rows as usize);
            let is_due = |&index: &usize| session.is_running() && images.tiles[index].start_position <= max_position;
            let next_index = images.find_next_tile(session.issued_count).filter(is_due);
            session.open_tile.take_if(|tile| Some(tile.index) != next_index);
            match session.open_tile {
                Some(_) => open_tile_users.push(session.request.user_key),
                None => waiting.extend(next_index.map(|index| (session, index))),
            }
        }
        waiting.sort_by_key(|(session, _)| session.stream.start_time);
        for (session, _) in &waiting {
            if !self.tile_users.contains(&session.request.user_key) {
                self.tile_users.push(session.request.user_key);
            }
        }
        while open_tile_users.len() < MAX_OPEN_TILE_COUNT
            && let Some(waiting_index) = (0..waiting.len()).min_by_key(|&index| {
                let is_same_user = |key: &u64| *key == waiting[index].0.request.user_key;
                (
                    open_tile_users.iter().copied().filter(is_same_user).count(),
                    self.tile_users.iter().position(is_same_user),
                )
            })
        {
            let (session, index) = waiting.remove(waiting_index);
            open_tile_users.push(session.request.user_key);
            self.tile_users.sort_by_key(|&user_key| user_key == session.request.user_key);
            let needs_only_end =
                session.request.images.tiles[index].get_positions().end <= session.issued_count + PAGE_LENGTH;
            // In a shared scope, a tile of which no row was cached may be another person's.
            let may_reuse = session.request.checkpoint_position.is_none()
                || session.request.images.tiles[index].start_position < session.cached_tokens;
            let hash = (needs_only_end && may_reuse).then(|| session.hash_tile(index));
            let rows = self.tile_ends.iter().find(|end| Some(end.0) == hash).map(|(_, rows)| rows.clone());
            session.open_tile = Some(OpenTile { index, rows });
        }
    }
}
