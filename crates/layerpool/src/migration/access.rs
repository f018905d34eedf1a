//! Reads the files in which earlier releases kept revocations and this node's link beside the control state.

use super::settings::ReleasedSettings;
use anyhow::{Context, ensure};
use layerpool_api::trim_value;
use layerpool_control::ReleasedAccess;
use layerpool_platform::read_optional_file;
use layerpool_types::KeyId;
use serde::Deserialize;
use std::{fs, io, path::Path};

const REVOCATION_FILE_NAME: &str = "revoked-keys";
const LINK_FILE_NAME: &str = "share-address";
/// An empty file with this prefix and an id recorded a revocation on a full disk.
const EMPTY_FILE_PREFIX: &str = "revoked-key-";

pub fn read_access_files(directory: &Path, settings: Option<&ReleasedSettings>) -> anyhow::Result<ReleasedAccess> {
    let mut revoked_ids = list_empty_file_ids(directory)?;
    if let Some(ids) = settings.and_then(|settings| settings.get("pending_revocations")) {
        revoked_ids.extend(Vec::<KeyId>::deserialize(ids)?);
    }
    if let Some(bytes) = read_optional_file(&directory.join(REVOCATION_FILE_NAME))? {
        revoked_ids.extend(decode_revocations(&bytes).with_context(|| format!("cannot read {REVOCATION_FILE_NAME}"))?);
    }
    let read_value = |name| {
        let bytes = read_optional_file(&directory.join(name))?;
        io::Result::Ok(bytes.map(|bytes| trim_value(&String::from_utf8_lossy(&bytes)).to_owned()))
    };
    let listen = read_value(LINK_FILE_NAME)?.and_then(|text| text.parse().ok());
    let id = read_value("api-key")?.filter(|key| !key.is_empty()).map(|key| KeyId::hash_key(&key));
    Ok(ReleasedAccess { revoked_ids, link: id.zip(listen) })
}

/// They reserve space for later writes and hold no data. On a full disk, the migration needs that space.
pub fn remove_spare_files(directory: &Path) {
    for name in [REVOCATION_FILE_NAME, LINK_FILE_NAME] {
        _ = fs::remove_file(directory.join(format!(".{name}.layerpool-spare")));
    }
}

/// The control state must have their content.
pub fn remove_access_files(directory: &Path) -> io::Result<()> {
    let empty_names = list_empty_file_ids(directory)?.into_iter().map(|id| format!("{EMPTY_FILE_PREFIX}{id}"));
    remove_spare_files(directory);
    let paths = [REVOCATION_FILE_NAME, LINK_FILE_NAME]
        .map(String::from)
        .into_iter()
        .chain(empty_names)
        .map(|name| directory.join(name));
    paths.filter(|path| path.exists()).try_for_each(fs::remove_file)
}

fn list_empty_file_ids(directory: &Path) -> io::Result<Vec<KeyId>> {
    let parse_name = |entry: fs::DirEntry| entry.file_name().to_str()?.strip_prefix(EMPTY_FILE_PREFIX)?.parse().ok();
    fs::read_dir(directory)?.filter_map(|entry| entry.map(parse_name).transpose()).collect()
}

fn decode_revocations(bytes: &[u8]) -> anyhow::Result<Vec<KeyId>> {
    let (version, content) = bytes.split_first().context("it is empty")?;
    ensure!(*version == 1, "it has format version {version}, expected 1");
    let (pending_ids, committed_ids): (Vec<KeyId>, Vec<KeyId>) =
        postcard::from_bytes(content).context("it is corrupt")?;
    Ok([pending_ids, committed_ids].concat())
}
