//! A node's disk as an ext4 file system in an image file, so that it can fill up, lose power and be rolled back.

use crate::run_to_completion;
use anyhow::{Context, Result};
use layerpool_transport::read_state_file;
use layerpool_types::{Manifest, ShardKey};
use std::fs::{DirEntry, File};
use std::ops::Range;
use std::os::fd::AsRawFd;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::Duration;

/// `EXT4_IOC_SHUTDOWN` and its flag `EXT4_GOING_FLAGS_NOLOGFLUSH`, from the kernel's `ext4.h`.
const SHUTDOWN_REQUEST: libc::Ioctl = 0x8004_587d_u32 as libc::Ioctl;
const SHUTDOWN_WITHOUT_FLUSH: u32 = 2;
/// A process that another thread has forked holds this process's descriptors until it calls exec.
const UNMOUNT_ATTEMPT_COUNT: usize = 50;

pub struct Disk {
    mount_point: PathBuf,
    mount_options: &'static str,
}

impl Disk {
    /// The image is `MOUNT_POINT.image`, which the sandbox knows to unmount.
    pub fn mount_new_image(mount_point: &Path, byte_count: u64) -> Result<Self> {
        // No blocks are reserved for root, as which the nodes run. `noauto_da_alloc` turns off ext4's leniency toward
        // programs that rename a file without syncing it.
        Self::create_disk(mount_point, byte_count, Command::new("mkfs.ext4").args(["-m", "0"]), "loop,noauto_da_alloc")
    }

    /// As `mount_new_image`, with a file system that copies on write. It does not support `cut_power`.
    pub fn mount_new_btrfs_image(mount_point: &Path, byte_count: u64) -> Result<Self> {
        Self::create_disk(mount_point, byte_count, &mut Command::new("mkfs.btrfs"), "loop")
    }

    fn create_disk(
        mount_point: &Path,
        byte_count: u64,
        mkfs: &mut Command,
        mount_options: &'static str,
    ) -> Result<Self> {
        let disk = Self { mount_point: mount_point.to_owned(), mount_options };
        std::fs::create_dir_all(mount_point)?;
        File::create(disk.get_image_path())?.set_len(byte_count)?;
        run_to_completion(mkfs.arg("-q").arg(disk.get_image_path()))?;
        disk.mount_image()?;
        Ok(disk)
    }

    /// Discards every write that has not been synced. Processes that use the disk get errors from then on.
    pub fn cut_power(&self) -> Result<()> {
        let root = File::open(&self.mount_point)?;
        // SAFETY: this request reads one u32 through the pointer, which is valid for the call.
        let result = unsafe { libc::ioctl(root.as_raw_fd(), SHUTDOWN_REQUEST, &SHUTDOWN_WITHOUT_FLUSH) };
        nix::errno::Errno::result(result).map(drop).context("cannot shut the file system down")
    }

    /// Mounts the disk again, which replays its journal. No process may be using it.
    pub fn restore_power(&self) -> Result<()> {
        let unmount = || run_to_completion(Command::new("umount").arg(&self.mount_point));
        let mut result = unmount();
        for _ in 0..UNMOUNT_ATTEMPT_COUNT {
            if result.is_err() {
                std::thread::sleep(Duration::from_millis(100));
                result = unmount();
            }
        }
        result?;
        // Another mount namespace may have a copy of the mount. `mount` would then reuse the image's loop device, and
        // with it the file system that was shut down.
        let (image_path, copy_path) = (self.get_image_path(), self.mount_point.with_extension("copy"));
        if !run_to_completion(Command::new("losetup").arg("--associated").arg(&image_path))?.is_empty() {
            run_to_completion(Command::new("cp").args([&image_path, &copy_path]))?;
            std::fs::rename(copy_path, image_path)?;
        }
        self.mount_image()
    }

    /// Allocates all free space to one file.
    pub fn fill_space(&self) -> Result<()> {
        let filler = File::create(self.get_filler_path())?;
        let mut offset = 0;
        for step_bytes in [1 << 24, 1 << 18, 1 << 10] {
            while nix::fcntl::posix_fallocate(&filler, offset, step_bytes).is_ok() {
                offset += step_bytes;
            }
        }
        Ok(())
    }

    /// Blocks every write until the result is dropped.
    pub fn stall_writes(&self) -> Result<impl Drop + use<>> {
        struct Stall(PathBuf);
        impl Drop for Stall {
            fn drop(&mut self) {
                _ = run_to_completion(Command::new("fsfreeze").arg("--unfreeze").arg(&self.0));
            }
        }
        run_to_completion(Command::new("fsfreeze").arg("--freeze").arg(&self.mount_point))?;
        Ok(Stall(self.mount_point.clone()))
    }

    pub fn free_space(&self) -> Result<()> {
        std::fs::remove_file(self.get_filler_path())?;
        Ok(File::open(&self.mount_point)?.sync_all()?)
    }

    fn mount_image(&self) -> Result<()> {
        let mut command = Command::new("mount");
        command.args(["-o", self.mount_options]).arg(self.get_image_path()).arg(&self.mount_point);
        run_to_completion(&mut command).map(drop)
    }

    fn get_image_path(&self) -> PathBuf {
        self.mount_point.with_extension("image")
    }

    fn get_filler_path(&self) -> PathBuf {
        self.mount_point.join("filler")
    }
}

/// The shard files of a data directory, each replaced by a link to a named pipe or to itself.
pub struct HiddenShards {
    /// Has a hard link to each file.
    directory: PathBuf,
    paths: Vec<PathBuf>,
}

impl HiddenShards {
    /// Opening a file then hangs if `is_stalled`, and otherwise fails with an error that says nothing of its contents.
    pub fn hide_files(data_directory: &Path, is_stalled: bool) -> Result<Self> {
        let (directory, mut paths) = (data_directory.with_file_name("hidden"), list_shard_files(data_directory));
        std::fs::create_dir(&directory)?;
        let (pipe_path, link_path) = (directory.join("pipe"), directory.join("link"));
        run_to_completion(Command::new("mkfifo").arg(&pipe_path))?;
        // The node may delete a file meanwhile.
        paths.retain(|path| std::fs::hard_link(path, directory.join(path.file_name().unwrap_or_default())).is_ok());
        for path in &paths {
            std::os::unix::fs::symlink(if is_stalled { &pipe_path } else { path }, &link_path)?;
            std::fs::rename(&link_path, path)?;
        }
        Ok(Self { directory, paths })
    }

    /// The calls that hang then fail.
    pub fn restore_files(self) -> Result<()> {
        for path in self.paths.iter().filter(|path| path.is_symlink()) {
            std::fs::rename(self.directory.join(path.file_name().unwrap_or_default()), path)?;
        }
        let _pipe = File::options().read(true).write(true).open(self.directory.join("pipe"))?;
        Ok(std::fs::remove_dir_all(&self.directory)?)
    }
}

/// Replaces the directory `destination` with a copy of `source`, which a later power loss does not undo.
pub fn copy_directory(source: &Path, destination: &Path) -> Result<()> {
    if destination.exists() {
        std::fs::remove_dir_all(destination)?;
    }
    run_to_completion(Command::new("cp").arg("-a").arg(source).arg(destination))?;
    run_to_completion(Command::new("sync").arg("--file-system").arg(destination)).map(drop)
}

/// The size of the shard files in a data directory, partial ones included, that are not among `known_paths`.
pub fn sum_new_shard_bytes(data_directory: &Path, known_paths: &[PathBuf]) -> u64 {
    let new_entries = list_shard_entries(data_directory).filter(|entry| !known_paths.contains(&entry.path()));
    new_entries.filter_map(|entry| entry.metadata().ok()).map(|metadata| metadata.len()).sum()
}

fn list_shard_entries(data_directory: &Path) -> impl Iterator<Item = DirEntry> {
    std::fs::read_dir(data_directory.join("shards/shards")).into_iter().flatten().flatten()
}

/// The complete shard files in a data directory, sorted. Each is named by its content hash.
pub fn list_shard_files(data_directory: &Path) -> Vec<PathBuf> {
    let entries = list_shard_entries(data_directory);
    let mut paths: Vec<_> = entries.map(|entry| entry.path()).filter(|path| path.extension().is_none()).collect();
    paths.sort();
    paths
}

/// The complete files of `layers` in a data directory that has one model.
pub fn list_layer_files(data_directory: &Path, layers: Range<u32>) -> Result<Vec<PathBuf>> {
    let entry =
        std::fs::read_dir(data_directory.join("shards/manifests"))?.next().context("no manifest is stored")??;
    let manifest: Manifest = read_state_file(&entry.path())?.context("the manifest was deleted")?;
    let shards = layers.filter_map(|layer| manifest.get_shard(ShardKey::Layer(layer)));
    let names: Vec<_> = shards.map(|shard| shard.compute_hash().to_string()).collect();
    let mut paths = list_shard_files(data_directory);
    paths.retain(|path| names.iter().any(|name| path.ends_with(name)));
    Ok(paths)
}

/// The files of KV pages in a data directory, sorted.
pub fn list_page_files(data_directory: &Path) -> Vec<PathBuf> {
    let list_paths = |path: PathBuf| std::fs::read_dir(path).into_iter().flatten().flatten().map(|entry| entry.path());
    let mut paths: Vec<_> = list_paths(data_directory.join("pages")).flat_map(list_paths).collect();
    paths.sort();
    paths
}
