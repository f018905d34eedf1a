//! The data directory's lock and the settings that `layerpool up` resumes with.

use super::models::ModelSettings;
use anyhow::{Context, anyhow, bail, ensure};
use layerpool_api::WRITE_TIMEOUT;
use layerpool_control::UnstoredState;
use layerpool_platform::{open_reserved_file, restrict_permissions, write_padded_text};
use serde::{Deserialize, Serialize};
use std::{
    fs::{self, File, TryLockError},
    net::{Ipv4Addr, SocketAddr},
    path::{Path, PathBuf},
    sync::Arc,
    time::{Duration, Instant, SystemTime},
};

/// The version of the data directory's layout.
const FORMAT_VERSION: u32 = 2;
const SETTINGS_FILE_NAME: &str = "settings.json";
/// A restored backup may have lost the permissions of these files.
const SECRET_FILE_NAMES: [&str; 4] = ["cluster", "identity", "control.redb", "service-environment.json"];
/// How long the lock is awaited. A process that has received SIGTERM holds it until its exit is announced and complete.
const LOCK_TIMEOUT: Duration = Duration::from_secs(5);
const LOCK_POLL_INTERVAL: Duration = Duration::from_millis(50);
const WRITE_RETRY_DELAY: Duration = Duration::from_secs(1);

/// The options of earlier starts. `None` selects the default, which is worked out anew at each start.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct Settings {
    pub name: Option<String>,
    pub memory_bytes: Option<u64>,
    /// `layerpool memory` has set `memory_bytes`, in place of the `--memory` in `replaced_memory_bytes`.
    pub is_memory_replaced: bool,
    pub replaced_memory_bytes: Option<u64>,
    pub disk_bytes: Option<u64>,
    pub thread_count: Option<usize>,
    pub listen: Option<SocketAddr>,
    pub api_listen: Option<SocketAddr>,
    pub requires_key: bool,
    pub peers: Vec<String>,
    /// The addresses in the join code.
    pub hints: Vec<SocketAddr>,
    pub is_discovery_disabled: bool,
    pub is_speculation_disabled: bool,
    pub extra_session_count: Option<u32>,
    /// The node that created the cluster, which matters only until the first state is committed.
    pub is_creator: bool,
    /// This start has created the cluster.
    #[serde(skip)]
    pub has_new_cluster: bool,
    /// The join code of this start has replaced the stored secret.
    #[serde(skip)]
    pub has_new_secret: bool,
    pub models: ModelSettings,
    /// The node is paused until this time.
    pub pause_end_unix_seconds: Option<u64>,
    pub has_left: bool,
    /// The key that the file `api-key` had at the last start or `share`.
    pub link_key_id: Option<layerpool_types::KeyId>,
    /// That of the release that has last run the node, or zero if it is below 10.
    pub wire_version: u8,
    /// An earlier release's, while the control state's file lacks them.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub pending_revocations: Vec<layerpool_types::KeyId>,
}

impl Settings {
    pub fn get_name(&self) -> String {
        self.name.clone().unwrap_or_else(|| gethostname::gethostname().to_string_lossy().into_owned())
    }

    pub fn get_listen_address(&self) -> SocketAddr {
        self.listen.unwrap_or((Ipv4Addr::UNSPECIFIED, layerpool_transport::DEFAULT_PORT).into())
    }

    pub fn uses_discovery(&self) -> bool {
        !self.is_discovery_disabled && !self.get_listen_address().ip().is_loopback()
    }
}

#[derive(Serialize, Deserialize)]
struct Versioned<T> {
    format_version: u32,
    #[serde(flatten)]
    content: T,
}

/// Exclusive use of a data directory, for as long as this value lives.
pub struct DataDirectory {
    path: PathBuf,
    settings: parking_lot::Mutex<Settings>,
    /// The content of the file, which is unknown after a failed write. Locked during a write.
    stored_settings: parking_lot::Mutex<Option<Settings>>,
    unstored_state: parking_lot::Mutex<Option<UnstoredState>>,
    /// Notified after a failed write of the settings.
    write_failures: tokio::sync::Notify,
    /// Held by the thread of `check_reopening`, which outlasts its timeout on a frozen file system.
    reopening_lock: Arc<tokio::sync::Mutex<()>>,
    _lock: File,
}

/// Exclusive use of a data directory that may not be migrated yet.
pub struct DirectoryLock {
    path: PathBuf,
    file: File,
}

impl DirectoryLock {
    pub fn acquire_lock(path: PathBuf) -> anyhow::Result<Self> {
        let describe_error = || describe_directory_error(&path);
        fs::create_dir_all(&path).with_context(describe_error)?;
        let lock = File::options()
            .append(true)
            .read(true)
            .create(true)
            .open(path.join("lock"))
            .with_context(describe_error)?;
        let deadline = Instant::now() + LOCK_TIMEOUT;
        loop {
            match lock.try_lock() {
                Err(TryLockError::WouldBlock) if Instant::now() < deadline => std::thread::sleep(LOCK_POLL_INTERVAL),
                Err(TryLockError::WouldBlock) => {
                    bail!("another layerpool process uses {}; stop it, or pass another --data-dir", path.display())
                }
                result => break result.with_context(describe_error)?,
            }
        }
        Ok(Self { path, file: lock })
    }

    /// The settings as a migration would leave them, apart from the memory limit and an unfinished change of model.
    pub fn preview_settings(&self) -> anyhow::Result<Settings> {
        let bytes = crate::migration::preview_settings(&self.path);
        bytes.and_then(decode_optional_settings).with_context(|| describe_directory_error(&self.path))
    }
}

fn describe_directory_error(path: &Path) -> String {
    format!("cannot use the data directory {}", path.display())
}

impl DataDirectory {
    /// Migrates the directory first. `memory_option_bytes` is the `--memory` of this start.
    pub fn open_directory(lock: DirectoryLock, memory_option_bytes: Option<u64>) -> anyhow::Result<Self> {
        let DirectoryLock { path, file: lock } = lock;
        for error in SECRET_FILE_NAMES.iter().filter_map(|name| restrict_permissions(&path.join(name)).err()) {
            tracing::warn!("{error}");
        }
        let unstored = crate::migration::migrate_directory(&path, memory_option_bytes)
            .with_context(|| format!("cannot upgrade the data directory {}", path.display()))?;
        let settings = match &unstored.settings {
            Some(text) => decode_settings(text.as_bytes()),
            None => read_settings(&path.join(SETTINGS_FILE_NAME)),
        };
        let mut settings = settings.with_context(|| describe_directory_error(&path))?;
        let stored_settings = unstored.settings.is_none().then(|| settings.clone()).into();
        if unstored.state.is_none() {
            settings.pending_revocations.clear();
        }
        Ok(Self {
            path,
            stored_settings,
            settings: settings.into(),
            unstored_state: unstored.state.into(),
            write_failures: Default::default(),
            reopening_lock: Default::default(),
            _lock: lock,
        })
    }

    /// The control state, if the migration could not write it.
    pub fn take_unstored_state(&self) -> Option<UnstoredState> {
        self.unstored_state.lock().take()
    }

    /// Fails if a start would fail or block, because the file system has become read-only or is frozen.
    pub async fn check_reopening(&self) -> anyhow::Result<()> {
        let path = self.path.join("lock");
        wait_for_write(async {
            let guard = self.reopening_lock.clone().lock_owned().await;
            let touch_file = move || {
                let _guard = guard;
                // This write needs no free space, and only a timeout counts.
                _ = File::options().append(true).create(true).open(path)?.set_modified(SystemTime::now());
                Ok(())
            };
            tokio::task::spawn_blocking(touch_file).await?
        })
        .await
    }

    pub fn get_path(&self) -> &Path {
        &self.path
    }

    pub fn get_settings(&self) -> Settings {
        self.settings.lock().clone()
    }

    /// Applies `update` and stores the result durably, in space that is reserved for it. The result is in effect even
    /// if an error says that it was not stored. A stalled disk blocks the caller, but no other task.
    pub fn update_settings(&self, update: impl FnOnce(&mut Settings)) -> anyhow::Result<()> {
        self.apply_settings(update);
        tokio::task::block_in_place(|| self.write_settings())
    }

    /// Applies `update` in memory only.
    pub fn apply_settings(&self, update: impl FnOnce(&mut Settings)) {
        update(&mut self.settings.lock());
    }

    /// Stores the current settings. After a timeout, the write continues in the background.
    pub async fn store_settings(self: &Arc<Self>) -> anyhow::Result<()> {
        let directory = self.clone();
        wait_for_write(async { tokio::task::spawn_blocking(move || directory.write_settings()).await? }).await
    }

    /// Repeats each failed write of the settings, so that a change that is in force is stored once the disk works.
    pub async fn retry_failed_writes(self: Arc<Self>) {
        loop {
            self.write_failures.notified().await;
            tokio::time::sleep(WRITE_RETRY_DELAY).await;
            _ = self.store_settings().await;
        }
    }

    fn write_settings(&self) -> anyhow::Result<()> {
        let mut stored = self.stored_settings.lock();
        let content = self.get_settings();
        if stored.as_ref() != Some(&content) {
            *stored = None;
            let text = serde_json::to_string_pretty(&Versioned { format_version: FORMAT_VERSION, content: &content })?;
            write_padded_text(&self.path.join(SETTINGS_FILE_NAME), text)
                .inspect_err(|_| self.write_failures.notify_one())?;
            *stored = Some(content);
        }
        Ok(())
    }
}

/// Limits how long a command waits for a stalled disk.
pub async fn wait_for_write(write: impl Future<Output = anyhow::Result<()>>) -> anyhow::Result<()> {
    let result = tokio::time::timeout(WRITE_TIMEOUT, write).await;
    result.map_err(|_| anyhow!("the disk has not completed the write within {} s", WRITE_TIMEOUT.as_secs()))?
}

/// `Settings::wire_version` of `directory`, which is neither locked nor changed. `None` without current settings.
pub fn read_wire_version(directory: &Path) -> Option<u8> {
    Some(decode_settings(&fs::read(directory.join(SETTINGS_FILE_NAME)).ok()?).ok()?.wire_version)
}

fn read_settings(path: &Path) -> anyhow::Result<Settings> {
    decode_optional_settings(open_reserved_file(path)?)
}

fn decode_optional_settings(bytes: Option<Vec<u8>>) -> anyhow::Result<Settings> {
    bytes.map_or_else(|| Ok(Settings::default()), |bytes| decode_settings(&bytes))
}

fn decode_settings(bytes: &[u8]) -> anyhow::Result<Settings> {
    let describe_error = || format!("{SETTINGS_FILE_NAME} is corrupt");
    let Versioned { format_version, content } =
        serde_json::from_slice::<Versioned<serde_json::Value>>(bytes).with_context(describe_error)?;
    ensure!(
        format_version == FORMAT_VERSION,
        "it has format version {format_version} and this release reads version {FORMAT_VERSION}; install a newer release"
    );
    serde_json::from_value(content).with_context(describe_error)
}
