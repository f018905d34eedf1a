//! Where a model comes from, and opening it.

use super::{Repository, hugging_face};
use layerpool_model::error::{invalid, require};
use layerpool_model::file_set::{LocalVariant, read_local_model};
use layerpool_model::{
    BenchmarkModel, ModelError, ModelFile, ModelHeader, ModelMetadata, PresetVariant, ProgressCallback, Result,
};
use serde::{Deserialize, Serialize};
use std::path::PathBuf;
use std::time::Duration;
use std::{env, fmt};

/// For commands that a user waits for.
const DEFAULT_HUB_OUTAGE_TIMEOUT: Duration = Duration::from_secs(120);

/// A GGUF file, a safetensors directory, `hf:OWNER/REPO[@REVISION][:QUANT]`, `synthetic:PRESET` or a benchmark's `SCHEME:FILE`.
/// `Display` round-trips.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ModelSource {
    Path(PathBuf),
    Hub { repository: String, revision: Option<String>, quantization: Option<String> },
    Synthetic(PresetVariant),
    Benchmark(BenchmarkModel, PathBuf),
}

impl ModelSource {
    /// The local file or directory that the source reads.
    pub fn get_path_mut(&mut self) -> Option<&mut PathBuf> {
        match self {
            Self::Path(path) | Self::Benchmark(_, path) => Some(path),
            Self::Hub { .. } | Self::Synthetic(_) => None,
        }
    }
}

impl std::str::FromStr for ModelSource {
    type Err = ModelError;

    fn from_str(text: &str) -> Result<Self> {
        require!(!text.trim().is_empty(), "the model source is empty");
        let (scheme, rest) = text.trim().split_once(':').unwrap_or_default();
        match scheme.to_lowercase().as_str() {
            "synthetic" => Ok(Self::Synthetic(rest.parse()?)),
            "hf" => parse_hub_source(rest).ok_or_else(|| invalid!("{text:?} is not hf:OWNER/REPO[@REVISION][:QUANT]")),
            "http" | "https" => Err(invalid!("{text:?} is a URL; name a hub model as hf:OWNER/REPO[:QUANT]")),
            scheme => Ok(BenchmarkModel::from_scheme(scheme)
                .map_or(Self::Path(text.into()), |model| Self::Benchmark(model, rest.into()))),
        }
    }
}

fn parse_hub_source(text: &str) -> Option<ModelSource> {
    let (text, quantization) = text.split_once(':').map_or((text, None), |(head, tail)| (head, Some(tail)));
    let (repository, revision) = text.split_once('@').map_or((text, None), |(head, tail)| (head, Some(tail)));
    let (owner, name) = repository.split_once('/')?;
    // Names become parts of URLs and of paths in the cache. `quantization` is only compared with file names.
    let is_name = |part: &str| {
        part.starts_with(|first: char| first.is_ascii_alphanumeric())
            && part.chars().all(|character| character.is_ascii_alphanumeric() || "-_.".contains(character))
    };
    let is_valid = [owner, name].into_iter().chain(revision).all(is_name) && quantization != Some("");
    is_valid.then(|| ModelSource::Hub {
        repository: repository.to_owned(),
        revision: revision.map(String::from),
        quantization: quantization.map(String::from),
    })
}

impl fmt::Display for ModelSource {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Path(path) => path.display().fmt(formatter),
            Self::Synthetic(variant) => write!(formatter, "synthetic:{variant}"),
            Self::Benchmark(model, path) => write!(formatter, "{}:{}", model.get_scheme(), path.display()),
            Self::Hub { repository, revision, quantization } => {
                write!(formatter, "hf:{repository}")?;
                revision.iter().try_for_each(|revision| write!(formatter, "@{revision}"))?;
                quantization.iter().try_for_each(|quantization| write!(formatter, ":{quantization}"))
            }
        }
    }
}

/// Where downloads and manifests are kept, and the hub that downloads come from.
#[derive(Clone)]
pub struct ModelCache {
    pub directory: PathBuf,
    /// A hub model that needs a larger download, or more than the free space, is read from the hub on demand.
    pub download_limit_bytes: u64,
    pub hub_endpoint: String,
    pub hub_token: Option<String>,
    /// No request is sent.
    pub is_offline: bool,
    /// How long requests are retried while the hub is unavailable and sends no byte.
    pub hub_outage_timeout: Duration,
    /// The cache of Hugging Face's own tools. Its files are used in place.
    pub hugging_face_directory: Option<PathBuf>,
    /// A file without a local copy counts as absent from the repository, so the model may lack optional settings.
    pub omits_uncached_files: bool,
    /// Replaces the model that a local directory stands for now.
    pub local_variant: Option<LocalVariant>,
}

/// What is known about the files of a hub model.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum FileVerdict {
    /// A file has no known checksum.
    Unverified,
    /// A file that was used without a checksum fails the one that is known now.
    Damaged,
    /// `open_model` returns only bytes that match the hub's checksums.
    Verifiable,
}

impl ModelCache {
    /// No download limit. The hub's settings are those of Hugging Face's own tools.
    pub fn new(directory: impl Into<PathBuf>) -> Self {
        let read_variable =
            |name: &str| env::var(name).ok().map(|value| value.trim().to_owned()).filter(|value| !value.is_empty());
        Self {
            directory: directory.into(),
            download_limit_bytes: u64::MAX,
            hub_endpoint: read_variable("HF_ENDPOINT").unwrap_or_else(|| "https://huggingface.co".to_owned()),
            hub_token: hugging_face::find_token(&read_variable),
            is_offline: hugging_face::is_offline(&read_variable),
            hub_outage_timeout: DEFAULT_HUB_OUTAGE_TIMEOUT,
            hugging_face_directory: hugging_face::find_cache_directory(&read_variable),
            omits_uncached_files: false,
            local_variant: None,
        }
    }
}

/// Reads no weights. Blocks: do not call it on an async thread.
pub fn read_header(source: &ModelSource, cache: &ModelCache) -> Result<ModelHeader> {
    Ok(inspect_model(source, cache)?.0.header)
}

/// Like `read_header`, and also returns whether files of the model are only on a hub. A hub model's header is not
/// verified, so it serves for estimates only.
pub fn inspect_model(source: &ModelSource, cache: &ModelCache) -> Result<(ModelMetadata, bool)> {
    match source {
        ModelSource::Hub { repository, revision, quantization } => {
            Repository::locate_model(cache, repository, revision.as_deref(), quantization.as_deref())?
                .inspect_model(quantization.as_deref())
        }
        _ => Ok((open_model(source, cache, &|_| {})?.get_metadata().clone(), false)),
    }
}

/// Verifies the copies that were used without a checksum, and downloads nothing. `None` unless `source` is on a hub. Blocks.
pub fn verify_cached_files(source: &ModelSource, cache: &ModelCache) -> Result<Option<FileVerdict>> {
    let ModelSource::Hub { repository, revision, quantization } = source else { return Ok(None) };
    let repository = Repository::locate_model(cache, repository, revision.as_deref(), quantization.as_deref())?;
    repository.verify_cached_files(quantization.as_deref()).map(Some)
}

/// A hub model is verified, and downloaded if it fits. Blocks: do not call it on an async thread.
pub fn open_model(source: &ModelSource, cache: &ModelCache, progress: ProgressCallback) -> Result<ModelFile> {
    let (model, version) = match source {
        ModelSource::Synthetic(variant) => (variant.get_spec().open_model()?, variant.get_spec().compute_version()),
        ModelSource::Benchmark(model, path) => model.open_model(path)?,
        ModelSource::Path(path) => read_local_model(path, cache.local_variant.as_ref())?,
        ModelSource::Hub { repository, revision, quantization } => {
            let repository = Repository::locate_model(cache, repository, revision.as_deref(), quantization.as_deref())?;
            return repository.open_model(quantization.as_deref(), progress);
        }
    };
    Ok(model.with_manifest_cache(&cache.directory, version))
}

#[cfg(test)]
mod tests {
    use super::*;
    use proptest::prelude::*;

    #[test]
    fn source_ignores_case_and_whitespace_and_rejects_traversal() {
        assert_eq!(
            " Synthetic:MOE\r\n".parse::<ModelSource>().unwrap(),
            ModelSource::Synthetic(layerpool_model::Preset::Moe.into())
        );
        assert_eq!("HF:a/b@v1:Q8_0\n".parse::<ModelSource>().unwrap().to_string(), "hf:a/b@v1:Q8_0");
        assert_eq!(r"C:\m.gguf".parse::<ModelSource>().unwrap(), ModelSource::Path(r"C:\m.gguf".into()));
        for text in ["", "hf:a", "hf:../b", "hf:a/b/c", "hf:a/b:", "hf:a/b@..", "synthetic:huge", "https://host/a/b"] {
            assert!(text.parse::<ModelSource>().is_err(), "{text:?}");
        }
    }

    proptest! {
        #[test]
        fn displayed_source_parses_to_itself(text in "(hf:|synthetic:|replay:|)([a-b./@:é ]{0,10}|moe|a/b@c:d)") {
            if let Ok(source) = text.parse::<ModelSource>() {
                prop_assert_eq!(source.to_string().parse::<ModelSource>().unwrap(), source);
            }
        }
    }
}
