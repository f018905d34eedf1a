//! The files of a directory or hub repository, and the choice of a model among them.

use crate::assembly::assemble_model;
use crate::bytes::{Extent, open_file};
use crate::error::{invalid, require};
use crate::{ModelError, ModelFile, Result, gguf, safetensors};
use layerpool_types::ContentHash;
use std::collections::BTreeSet;
use std::io::Write;
use std::path::{Path, PathBuf};

/// The choice of llama.cpp and Ollama when a repository has several quantizations and none is named.
const DEFAULT_QUANTIZATION: &str = "Q4_K_M";

/// Opens a file by its relative path.
pub type FileOpener<'a> = &'a mut dyn FnMut(&str) -> Result<Extent>;

/// Opens a GGUF file or a directory. The hash changes whenever one of the model's files does.
pub fn read_local_model(path: &Path) -> Result<(ModelFile, ContentHash)> {
    let path = std::path::absolute(path).map_err(ModelError::attach_path(path))?;
    require!(
        !matches!(path.try_exists(), Ok(false)),
        "the file or directory does not exist: {}; a model on a hub is named hf:OWNER/REPO",
        path.display()
    );
    let is_directory = path.metadata().map_err(ModelError::attach_path(&path))?.is_dir();
    let name = path.file_name().unwrap_or_default().to_string_lossy();
    let directory = path.parent().filter(|_| !is_directory).unwrap_or(&path);
    let mut versions = Vec::new();
    let mut opener = |name: &str| {
        let (extent, version) = open_file(&directory.join(name))?;
        versions.push(version);
        Ok(extent)
    };
    let model = if is_directory {
        let entries = path.read_dir().map_err(ModelError::attach_path(&path))?;
        let file_names = entries.filter_map(|entry| entry.ok()?.file_name().into_string().ok()).collect();
        read_model(&name, &file_names, None, &mut opener)?
    } else {
        assemble_model(gguf::read_model(&name, &mut opener)?)?
    };
    Ok((model, ContentHash::hash_value(&versions)))
}

/// Opens the GGUF file for `quantization`; without one, the safetensors model or else the default GGUF file.
pub fn read_model(
    name: &str,
    file_names: &BTreeSet<String>,
    quantization: Option<&str>,
    opener: FileOpener,
) -> Result<ModelFile> {
    assemble_model(if quantization.is_none() && safetensors::contains_model(file_names) {
        safetensors::read_model(name, file_names, opener)?
    } else {
        gguf::read_model(select_gguf_file(name, file_names, quantization)?, opener)?
    })
}

fn select_gguf_file<'a>(name: &str, file_names: &'a BTreeSet<String>, quantization: Option<&str>) -> Result<&'a str> {
    let is_model = |file_name: &&str| {
        let lowercase = file_name.to_lowercase();
        let is_first_split = gguf::get_split_name(file_name, 1).is_none_or(|first| first == *file_name);
        lowercase.ends_with(".gguf")
            && is_first_split
            && !lowercase.contains("mmproj")
            && !lowercase.contains("imatrix.")
    };
    let models: Vec<&str> = file_names.iter().map(String::as_str).filter(is_model).collect();
    let label = quantization.unwrap_or(DEFAULT_QUANTIZATION);
    let matching: Vec<&str> = models.iter().copied().filter(|file_name| contains_label(file_name, label)).collect();
    match (&models[..], &matching[..]) {
        (_, [file_name]) => Ok(file_name),
        ([file_name], _) if quantization.is_none() => Ok(file_name),
        ([], _) if quantization.is_none() => {
            Err(invalid!("{name} has neither a GGUF file nor config.json with safetensors weights"))
        }
        (_, []) => Err(invalid!("{name} has no GGUF file for the quantization {label}; its GGUF files are {models:?}")),
        _ => Err(invalid!("{name} has several GGUF files for the quantization {label}; name one of {matching:?}")),
    }
}

/// Whether `label` is a whole part of `file_name`, so that `F16` does not select `BF16`, nor `Q4_K` `Q4_K_M`.
fn contains_label(file_name: &str, label: &str) -> bool {
    let (file_name, label) = (format!("/{file_name}/").to_lowercase(), label.to_lowercase());
    file_name.match_indices(&label).any(|(start, _)| {
        file_name[..start].ends_with(['/', '-', '.', '_'])
            && file_name[start + label.len()..].starts_with(['/', '-', '.'])
    })
}

/// Creates the parent directories of `path`, and returns the one that contains it.
pub fn create_parent_directory(path: &Path) -> std::io::Result<PathBuf> {
    let path = std::path::absolute(path)?;
    let directory = path.parent().unwrap_or(&path);
    std::fs::create_dir_all(directory).map(|()| directory.to_owned())
}

/// The name of a large file until it is complete.
pub fn get_partial_path(path: &Path) -> PathBuf {
    path.with_added_extension("partial")
}

pub fn write_file_atomically(path: &Path, bytes: &[u8]) -> Result<()> {
    let write = || {
        // The default of `tempfile` would make the result unreadable for other users.
        let mut file =
            tempfile::Builder::new().make_in(create_parent_directory(path)?, |path| std::fs::File::create_new(path))?;
        file.write_all(bytes)?;
        // Syncing after the rename could leave an empty file under `path`.
        file.as_file().sync_all()?;
        file.persist(path).map(drop).map_err(std::io::Error::from)
    };
    write().map_err(ModelError::attach_path(path))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn quantization_selects_exactly_one_file() {
        let names = [
            "m-BF16.gguf",
            "m.f16.gguf",
            "mmproj-F16.gguf",
            "m-Q4_K.gguf",
            "m-Q4_K_M.gguf",
            "a-Q6_K.gguf",
            "b-Q6_K.gguf",
        ];
        let splits = ["Q8_0/m-Q8_0-00001-of-00002.gguf", "Q8_0/m-Q8_0-00002-of-00002.gguf"];
        let file_names = names.into_iter().chain(splits).map(String::from).collect();
        let select =
            |quantization| select_gguf_file("repository", &file_names, quantization).map_err(|error| error.to_string());
        assert_eq!(select(None), Ok("m-Q4_K_M.gguf"));
        assert_eq!(select(Some("F16")), Ok("m.f16.gguf"));
        assert_eq!(select(Some("q4_k")), Ok("m-Q4_K.gguf"));
        assert_eq!(select(Some("Q8_0")), Ok(splits[0]));
        assert_eq!(select(Some("b-Q6_K.gguf")), Ok("b-Q6_K.gguf"));
        assert!(select(Some("Q6_K")).unwrap_err().contains("several GGUF files"));
        assert!(select(Some("Q5_0")).unwrap_err().contains("no GGUF file for the quantization Q5_0"));
    }
}
