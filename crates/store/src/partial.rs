//! A shard file that is being written. It gets its final name only when all of it is verified and synced.

use crate::{
    StoreError,
    store::{FileState, Shard, ShardFile, Store},
    verify::ChunkVerifier,
};
use std::{
    fs::{self, File},
    io::{self, Read, Seek, SeekFrom, Write},
    path::PathBuf,
};

/// The exclusive right to write one shard, with its size counted against the disk budget. Dropping it keeps what was
/// written, for a later download to resume.
pub(crate) struct Reservation {
    store: Store,
    shard: Shard,
    verified_bytes: u64,
}

pub(crate) enum ReservationOutcome {
    Reserved(Reservation),
    /// The shard is complete, another download is writing it, or its file is being deleted.
    Taken,
    OverBudget {
        missing_bytes: u64,
    },
}

impl Reservation {
    pub fn reserve_space(store: &Store, shard: &Shard) -> ReservationOutcome {
        let mut index = store.lock_index();
        let (counted_bytes, verified_bytes) = match index.files.get(&shard.get_hash()) {
            _ if store.is_removing(&index, shard.get_hash()) => return ReservationOutcome::Taken,
            Some(file) if file.state != FileState::Partial => return ReservationOutcome::Taken,
            file => file.map_or((0, 0), |file| (file.byte_count, file.verified_bytes)),
        };
        let counted_bytes = counted_bytes + index.count_unverified_bytes(shard.get_hash());
        let byte_count = shard.get_manifest().byte_count;
        let missing_bytes =
            (index.sum_used_bytes() - counted_bytes + byte_count).saturating_sub(index.budget.get_effective_bytes());
        if missing_bytes > 0 {
            return ReservationOutcome::OverBudget { missing_bytes };
        }
        index.files.insert(shard.get_hash(), ShardFile { byte_count, state: FileState::Writing, verified_bytes });
        ReservationOutcome::Reserved(Self { store: store.clone(), shard: shard.clone(), verified_bytes })
    }
}

impl Drop for Reservation {
    fn drop(&mut self) {
        if let Some(file) = self.store.lock_index().files.get_mut(&self.shard.get_hash())
            && file.state == FileState::Writing
        {
            (file.state, file.verified_bytes) = (FileState::Partial, self.verified_bytes);
        }
    }
}

/// All methods block.
pub(crate) struct PartialShard {
    reservation: Reservation,
    path: PathBuf,
    file: File,
    verifier: ChunkVerifier,
    pub buffer: Vec<u8>,
}

impl PartialShard {
    /// Continues after what an earlier download wrote, up to its first bad chunk.
    pub fn open_reservation(reservation: Reservation) -> Result<Self, StoreError> {
        reservation.store.update_cache_budget();
        reservation.store.create_shard_directory()?;
        let shard = &reservation.shard;
        let path = reservation.store.get_path(shard.get_hash(), FileState::Partial);
        let file = File::options().read(true).write(true).create(true).truncate(false).open(&path);
        let mut file = file.map_err(StoreError::for_path(&path))?;
        layerpool_platform::copy_parent_owner(&path, &file);
        let (mut verifier, mut buffer) = (ChunkVerifier::default(), vec![0; shard.model.buffer_bytes]);
        if file.metadata().is_ok_and(|metadata| metadata.len() >= reservation.verified_bytes) {
            file.seek(SeekFrom::Start(reservation.verified_bytes)).map_err(StoreError::for_path(&path))?;
            verifier = ChunkVerifier::resume_after(reservation.verified_bytes);
        }
        while let Ok(byte_count @ 1..) = file.read(&mut buffer)
            && verifier.verify_bytes(shard.get_manifest(), &buffer[..byte_count]).is_ok()
        {}
        let mut partial = Self { reservation, path, file, verifier, buffer };
        partial.truncate_file()?;
        Ok(partial)
    }

    pub fn get_offset(&self) -> u64 {
        self.verifier.get_offset()
    }

    pub fn get_missing_bytes(&self) -> u64 {
        self.reservation.shard.get_manifest().byte_count - self.get_offset()
    }

    /// Appends the first `byte_count` bytes of `buffer`. The inner error means that a chunk did not match its hash,
    /// and the file then ends before that chunk.
    pub fn append_buffer(&mut self, byte_count: usize) -> Result<io::Result<()>, StoreError> {
        let bytes = &self.buffer[..byte_count];
        self.file.write_all(bytes).map_err(StoreError::for_path(&self.path))?;
        let result = self.verifier.verify_bytes(self.reservation.shard.get_manifest(), bytes);
        self.reservation.verified_bytes = self.verifier.get_verified_bytes();
        if result.is_err() {
            self.truncate_file()?;
        }
        Ok(result)
    }

    /// Requires that no byte is missing.
    pub fn finish_download(self) -> Result<(), StoreError> {
        drop(self.buffer);
        let Reservation { store, shard, .. } = &self.reservation;
        let final_path = store.get_path(shard.get_hash(), FileState::Complete);
        let publish_file = || {
            self.file.sync_data()?;
            fs::rename(&self.path, &final_path)?;
            layerpool_platform::sync_parent_directory(&final_path)
        };
        publish_file().map_err(StoreError::for_path(&self.path))?;
        store.update_index(|index| index.insert_complete_file(shard));
        Ok(())
    }

    fn truncate_file(&mut self) -> Result<(), StoreError> {
        self.reservation.verified_bytes = self.verifier.get_verified_bytes();
        let offset = self.get_offset();
        let result = self.file.set_len(offset).and_then(|()| self.file.seek(SeekFrom::Start(offset)));
        result.map(drop).map_err(StoreError::for_path(&self.path))
    }
}
