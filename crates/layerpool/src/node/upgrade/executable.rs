//! The file from which this process was started, and the release that has replaced it.

use anyhow::Context;
use layerpool_transport::WIRE_VERSION;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::{Duration, SystemTime};

const VERSION_TIMEOUT: Duration = Duration::from_secs(30);

/// The target of any symbolic links, its size and its modification time.
type FileStamp = (PathBuf, u64, SystemTime);

#[derive(Clone, Copy, PartialEq)]
pub enum Replacement {
    /// The file is missing or incomplete, was built for another system, or is of an earlier release.
    Unusable,
    Working {
        keeps_wire_version: bool,
    },
}

pub struct Executable {
    pub path: PathBuf,
    original_stamp: Option<FileStamp>,
    /// The latest file that has run.
    verified_file: parking_lot::Mutex<Option<(FileStamp, Replacement)>>,
}

impl Executable {
    pub fn find_current() -> anyhow::Result<Self> {
        let path = layerpool_platform::find_program_path().context("cannot find this program's executable")?;
        Ok(Self { original_stamp: read_stamp(&path), path, verified_file: None.into() })
    }

    /// `None` while the path names the original file.
    pub async fn inspect_replacement(&self) -> Option<Replacement> {
        let stamp = read_stamp(&self.path);
        if stamp == self.original_stamp {
            return None;
        }
        let Some(stamp) = stamp else { return Some(Replacement::Unusable) };
        if let Some((_, replacement)) = self.verified_file.lock().as_ref().filter(|(verified, _)| *verified == stamp) {
            return Some(*replacement);
        }
        let replacement = match query_version(self.path.clone()).await.map(|text| parse_wire_version(&text)) {
            None => return Some(Replacement::Unusable),
            Some(Some(version @ WIRE_VERSION..)) => {
                Replacement::Working { keeps_wire_version: version == WIRE_VERSION }
            }
            // An earlier release may be unable to read the data directory.
            Some(_) => Replacement::Unusable,
        };
        *self.verified_file.lock() = Some((stamp, replacement));
        Some(replacement)
    }
}

/// The part of `layerpool --version` from which a running node learns whether it can talk to that executable.
pub fn format_wire_version() -> String {
    format!("(wire version {WIRE_VERSION})")
}

fn parse_wire_version(text: &str) -> Option<u8> {
    text.split_once("(wire version ")?.1.split_once(')')?.0.parse().ok()
}

fn read_stamp(path: &Path) -> Option<FileStamp> {
    let metadata = path.metadata().ok()?;
    Some((path.canonicalize().ok()?, metadata.len(), metadata.modified().ok()?))
}

async fn query_version(path: PathBuf) -> Option<String> {
    let task = tokio::task::spawn_blocking(|| Command::new(path).arg("--version").output());
    let output = tokio::time::timeout(VERSION_TIMEOUT, task).await.ok()?.ok()?.ok()?;
    String::from_utf8(output.stdout).ok().filter(|text| output.status.success() && text.starts_with("layerpool "))
}
