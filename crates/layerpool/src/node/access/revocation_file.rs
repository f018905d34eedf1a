//! Keeps this node's revocations in the data directory, in space that is reserved for them.

use super::revocations::Revocations;
use crate::node::data_directory::DataDirectory;
use anyhow::{Context, ensure};
use layerpool_platform::{open_reserved_file, sync_parent_directory, write_reserved_file};
use layerpool_types::KeyId;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::{fs, io};
use tokio::sync::{Mutex, watch};

const FILE_NAME: &str = "revoked-keys";
/// An empty file with this prefix and an id records a revocation for which no data block was available.
const EMPTY_FILE_PREFIX: &str = "revoked-key-";
const FORMAT_VERSION: u8 = 1;
/// The content is padded to this size, which holds 4,000 ids.
const RESERVED_BYTES: usize = 64 << 10;

pub struct RevocationFile {
    directory: Arc<DataDirectory>,
    /// In force, whether or not it is stored.
    pub content: watch::Sender<Revocations>,
    /// `None` if the file is missing, or after a failed write. Locked during a write.
    stored_content: Arc<Mutex<Option<Revocations>>>,
}

impl RevocationFile {
    pub fn open_file(directory: Arc<DataDirectory>) -> anyhow::Result<Self> {
        let path = directory.get_path().join(FILE_NAME);
        let stored_content = open_reserved_file(&path)?.as_deref().map(decode_content).transpose();
        let stored_content = stored_content.with_context(|| format!("cannot use {}", path.display()))?;
        let mut content = stored_content.clone().unwrap_or_default();
        content.add_keys(directory.get_settings().pending_revocations);
        content.add_keys(list_empty_files(directory.get_path())?.into_iter().map(|(id, _)| id));
        Ok(Self { directory, content: watch::Sender::new(content), stored_content: Arc::new(stored_content.into()) })
    }

    pub fn update_content(&self, update: impl FnOnce(&mut Revocations)) {
        self.content.send_if_modified(|content| {
            let previous = content.clone();
            update(content);
            *content != previous
        });
    }

    /// Returns once the current content is durable. Dropping the future does not interrupt a write.
    pub async fn store_content(&self) -> anyhow::Result<()> {
        let mut stored_content = self.stored_content.clone().lock_owned().await;
        let (content, directory) = (self.content.borrow().clone(), self.directory.clone());
        if stored_content.as_ref() == Some(&content) {
            return Ok(());
        }
        let write_content = move || {
            *stored_content = None;
            let mut bytes = postcard::to_extend(&content, vec![FORMAT_VERSION])?;
            bytes.resize(bytes.len().next_multiple_of(RESERVED_BYTES), 0);
            write_reserved_file(&directory.get_path().join(FILE_NAME), &bytes)?;
            for (id, path) in list_empty_files(directory.get_path()).unwrap_or_default() {
                if content.contains_key(&id) {
                    _ = fs::remove_file(path);
                }
            }
            *stored_content = Some(content);
            _ = directory.update_settings(|settings| settings.pending_revocations.clear());
            Ok(())
        };
        tokio::task::spawn_blocking(write_content).await?
    }

    /// Returns once the revocations of `ids`, which `content` has, are durable. After an upgrade on a full disk, only the
    /// settings have reserved space, and on Btrfs only empty files can be written.
    pub async fn store_revocations(&self, ids: &[KeyId]) -> anyhow::Result<()> {
        let Err(error) = self.store_content().await else { return Ok(()) };
        let mut new_ids = ids.to_vec();
        self.directory.apply_settings(|settings| {
            new_ids.retain(|id| !settings.pending_revocations.contains(id));
            settings.pending_revocations.extend(&new_ids);
        });
        if self.directory.store_settings().await.is_ok() {
            return Ok(());
        }
        // The settings must still fit their space for other commands.
        self.directory.apply_settings(|settings| settings.pending_revocations.retain(|id| !new_ids.contains(id)));
        if error.downcast_ref().map(io::Error::kind) != Some(io::ErrorKind::StorageFull) {
            return Err(error);
        }
        let (directory, ids) = (self.directory.clone(), ids.to_vec());
        let create_files = move || ids.iter().try_for_each(|id| create_empty_file(directory.get_path(), id));
        tokio::task::spawn_blocking(create_files).await?.map_err(|_| error)
    }
}

fn create_empty_file(directory: &Path, id: &KeyId) -> io::Result<()> {
    let path = directory.join(format!("{EMPTY_FILE_PREFIX}{id}"));
    fs::File::create(&path)?.sync_all()?;
    sync_parent_directory(&path)
}

fn list_empty_files(directory: &Path) -> io::Result<Vec<(KeyId, PathBuf)>> {
    let parse_entry = |entry: fs::DirEntry| {
        Some((entry.file_name().to_str()?.strip_prefix(EMPTY_FILE_PREFIX)?.parse().ok()?, entry.path()))
    };
    fs::read_dir(directory)?.filter_map(|entry| entry.map(parse_entry).transpose()).collect()
}

fn decode_content(bytes: &[u8]) -> anyhow::Result<Revocations> {
    let (version, content) = bytes.split_first().context("it is empty")?;
    ensure!(
        *version == FORMAT_VERSION,
        "it has format version {version} and this release reads version {FORMAT_VERSION}"
    );
    postcard::from_bytes(content).context("it is corrupt")
}
