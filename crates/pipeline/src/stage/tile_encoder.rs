//! Fetches and encodes the tiles that a first stage's scheduler awaits.

use super::StageCommand;
use crate::{
    executor::{StageResources, compute::ComputeThread},
    routing::tile_transfer::read_tile,
    scheduler::{Scheduler, TileId},
};
use layerpool_engine::ImageEncoder;
use layerpool_types::{GenerationError, PromptImages};
use std::{collections::BTreeMap, sync::Arc};
use tokio::sync::mpsc;
use tokio_util::task::AbortOnDropHandle;

pub struct TileEncoder {
    encoder: ImageEncoder,
    reservation: Arc<dyn Send + Sync>,
    compute: ComputeThread,
    tasks: BTreeMap<TileId, AbortOnDropHandle<()>>,
}

impl TileEncoder {
    /// `None` for a stage without a vision tower.
    pub fn from_resources(resources: &StageResources, compute: &ComputeThread) -> Option<Self> {
        let (encoder, reservation) = (resources.model.get_image_encoder()?, resources.reservation.clone());
        Some(Self { encoder, reservation, compute: compute.clone(), tasks: BTreeMap::new() })
    }

    /// Call this after each input of `scheduler`.
    pub fn update_tasks(&mut self, scheduler: &Scheduler, commands: &mpsc::UnboundedSender<StageCommand>) {
        let tiles = scheduler.list_awaited_tiles();
        self.tasks.retain(|&id, _| tiles.clone().any(|(awaited_id, _)| awaited_id == id));
        for (id, request) in tiles {
            if !self.tasks.contains_key(&id) {
                let (encoding, commands) =
                    (self.encode_tile(request.images.clone(), id.1, request.user_key), commands.clone());
                let task = tokio::spawn(async move { _ = commands.send(StageCommand::AcceptTile(id, encoding.await)) });
                self.tasks.insert(id, AbortOnDropHandle::new(task));
            }
        }
    }

    /// A session that is preempted in the same input can await the tile again.
    pub fn remove_task(&mut self, id: TileId) {
        self.tasks.remove(&id);
    }

    fn encode_tile(
        &self,
        images: PromptImages,
        index: usize,
        user_key: u64,
    ) -> impl Future<Output = Result<Vec<f32>, GenerationError>> + use<> {
        let (encoder, reservation, compute) = (self.encoder.clone(), self.reservation.clone(), self.compute.clone());
        async move {
            let pass = encoder.start_pass(images.tiles[index].size, read_tile(images.clone(), index).await?);
            let pass = pass.map_err(|error| GenerationError::Invalid(error.to_string()))?;
            Ok(compute.run_encoder_pass(pass, (user_key, false), reservation).await)
        }
    }
}
