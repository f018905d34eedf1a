//! The files of a directory or hub repository, and the choice of a model among them.

use crate::assembly::assemble_model;
use crate::bytes::{Extent, open_file};
use crate::error::{invalid, require};
use crate::snapshot::{find_repository_name, find_snapshot};
use crate::{ModelError, ModelFile, Result, gguf, safetensors};
use layerpool_types::ContentHash;
use std::collections::BTreeSet;
use std::path::{Path, PathBuf};

/// The choice of llama.cpp and Ollama when a repository has several quantizations and none is named.
const DEFAULT_QUANTIZATION: &str = "Q4_K_M";
/// Precedes the label of Unsloth's dynamic quantizations, which are published beside the ordinary ones.
const DYNAMIC_PREFIX: &str = "UD-";

/// Opens a file by its relative path.
pub type FileOpener<'a> = &'a mut dyn FnMut(&str) -> Result<Extent>;

/// One of the models that a directory has held or may hold, as new files change which of them it stands for.
#[derive(Clone, Debug)]
pub struct LocalVariant {
    directory: PathBuf,
    /// The GGUF file. `None` for the safetensors model.
    file_name: Option<String>,
    /// The only `mmproj` file that counts.
    projector_name: Option<String>,
}

/// Those of the directory `path`, and of each of its snapshots. A file has none.
pub fn list_local_variants(path: &Path) -> Vec<LocalVariant> {
    let snapshots = path.join("snapshots");
    let directories = list_entries(&snapshots).into_iter().flatten().map(|commit| snapshots.join(commit));
    let mut variants = Vec::new();
    for directory in directories.chain([path.to_owned()]) {
        let names = list_file_names(&directory).unwrap_or_default();
        let projectors = Vec::from_iter(names.iter().filter(|name| is_projector(name)).cloned().map(Some));
        let projectors = if projectors.len() > 1 { projectors } else { vec![None] };
        let files = names.iter().filter(|name| is_gguf_model(name));
        let choices = files.flat_map(|name| projectors.iter().map(|projector| (Some(name.clone()), projector.clone())));
        let choices = choices.chain(safetensors::contains_model(&names).then_some((None, None)));
        variants.extend(choices.map(|(file_name, projector_name)| LocalVariant {
            directory: directory.clone(),
            file_name,
            projector_name,
        }));
    }
    variants
}

/// Opens a GGUF file or a directory, or else its `variant`. The hash changes whenever one of the model's files does.
pub fn read_local_model(path: &Path, variant: Option<&LocalVariant>) -> Result<(ModelFile, ContentHash)> {
    let path = variant.map_or(path, |variant| &variant.directory);
    let path = std::path::absolute(path).map_err(ModelError::attach_path(path))?;
    require!(
        !matches!(path.try_exists(), Ok(false)),
        "the file or directory does not exist: {}; a model on a hub is named hf:OWNER/REPO",
        path.display()
    );
    let path = find_snapshot(&path, "main").unwrap_or(path);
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
        let mut file_names = list_model_directory(&path).map_err(ModelError::attach_path(&path))?;
        let file_name = variant.and_then(|variant| variant.file_name.as_deref());
        if file_name.is_some_and(|name| !file_names.contains(name)) {
            file_names = list_file_names(&path).map_err(ModelError::attach_path(&path))?;
        }
        if let Some(projector_name) = variant.and_then(|variant| variant.projector_name.as_ref()) {
            file_names.retain(|name| name == projector_name || !is_projector(name));
        }
        let name = find_repository_name(&path).unwrap_or(name.into());
        FileSet {
            name,
            source_prefix: path.join("").display().to_string(),
            file_names,
            has_one_model: variant.is_some(),
        }
        .read_model(file_name, &mut opener)?
    } else {
        assemble_model(gguf::read_model(&name, &mut opener)?)?
    };
    let version = ContentHash::hash_value(&Vec::from_iter(versions.iter().map(|version| &version.text)));
    Ok((model.with_file_versions(versions), version))
}

/// The entries of `directory` and of its direct subdirectories, with `/` as the separator.
pub fn list_file_names(directory: &Path) -> std::io::Result<BTreeSet<String>> {
    let mut names = list_entries(directory)?;
    for name in names.clone() {
        names.extend(list_entries(&directory.join(&name)).into_iter().flatten().map(|entry| format!("{name}/{entry}")));
    }
    Ok(names)
}

fn list_entries(directory: &Path) -> std::io::Result<BTreeSet<String>> {
    Ok(directory.read_dir()?.filter_map(|entry| entry.ok()?.file_name().into_string().ok()).collect())
}

/// Subdirectories, in which repositories keep each large quantization, count only if `directory` itself has no model.
/// That of the chat templates always counts.
fn list_model_directory(directory: &Path) -> std::io::Result<BTreeSet<String>> {
    let mut names = list_entries(directory)?;
    let template_names = list_entries(&directory.join(safetensors::TEMPLATE_DIRECTORY)).into_iter().flatten();
    names.extend(template_names.map(|name| format!("{}{name}", safetensors::TEMPLATE_DIRECTORY)));
    let nested_names = [safetensors::POOLING_NAME, safetensors::ENCODER_NAME].into_iter();
    names.extend(nested_names.filter(|name| directory.join(name).exists()).map(String::from));
    let has_model = safetensors::contains_model(&names) || names.iter().any(|name| is_gguf_model(name));
    if has_model { Ok(names) } else { list_file_names(directory) }
}

pub struct FileSet {
    /// The name of a model whose files contain none.
    pub name: String,
    /// This followed by a file name is the model source that selects that file.
    pub source_prefix: String,
    pub file_names: BTreeSet<String>,
    /// An `mmproj` file that names no model is known to belong to the selected one, as in a repository.
    pub has_one_model: bool,
}

impl FileSet {
    /// Opens the GGUF file for `quantization`; without one, the safetensors model or else the default GGUF file.
    pub fn read_model(&self, quantization: Option<&str>, opener: FileOpener) -> Result<ModelFile> {
        assemble_model(match self.select_model_file(quantization)? {
            None => match safetensors::read_text_encoder(&self.name, &self.file_names, opener)? {
                Some(model) => return Ok(model),
                None => safetensors::read_model(&self.name, &self.file_names, opener)?,
            },
            Some(file_name) => gguf::add_tower(gguf::read_model(file_name, opener)?, file_name, self, opener)?,
        })
    }

    /// The GGUF file that `read_model` opens, or `None` for the safetensors model.
    pub fn select_model_file(&self, quantization: Option<&str>) -> Result<Option<&str>> {
        let is_gguf = quantization.is_some() || !safetensors::contains_model(&self.file_names);
        is_gguf.then(|| self.select_gguf_file(quantization)).transpose()
    }

    fn select_gguf_file(&self, quantization: Option<&str>) -> Result<&str> {
        let (name, label) = (&self.name, quantization.unwrap_or(DEFAULT_QUANTIZATION));
        if let Some(file_name) = self.file_names.get(label).filter(|name| name.to_lowercase().ends_with(".gguf")) {
            return Ok(file_name);
        }
        let models: Vec<&str> = self.file_names.iter().map(String::as_str).filter(|name| is_gguf_model(name)).collect();
        let (dynamic, ordinary): (Vec<&str>, Vec<&str>) = models
            .iter()
            .filter(|file_name| contains_label(file_name, label))
            .partition(|file_name| contains_label(file_name, &format!("{DYNAMIC_PREFIX}{label}")));
        let matching = if ordinary.is_empty() { dynamic } else { ordinary };
        let suggest_sources = |file_names: &[&str]| {
            let sources = file_names.iter().map(|file_name| format!("\"{}{file_name}\"", self.source_prefix));
            format!("name one of {}", Vec::from_iter(sources).join(", "))
        };
        match (&models[..], &matching[..]) {
            (_, [file_name]) => Ok(file_name),
            ([file_name], _) if quantization.is_none() => Ok(file_name),
            ([], _) if quantization.is_none() => {
                Err(invalid!("{name} has neither a GGUF file nor config.json with safetensors weights"))
            }
            ([], _) => Err(invalid!("{name} has no GGUF file; name it without :{label}")),
            (_, []) => {
                Err(invalid!("{name} has no GGUF file for the quantization {label}; {}", suggest_sources(&models)))
            }
            _ => Err(invalid!(
                "{name} has several GGUF files for the quantization {label}; {}",
                suggest_sources(&matching)
            )),
        }
    }
}

/// Whether `file_name` is a whole GGUF model or its first split. Hidden files are not: on some file systems macOS stores
/// the attributes of `x.gguf` in `._x.gguf`.
pub(crate) fn is_gguf_model(file_name: &str) -> bool {
    let lowercase = file_name.to_lowercase();
    lowercase.ends_with(".gguf")
        && gguf::get_split_name(file_name, 1).is_none_or(|first| first == file_name)
        && !file_name.split('/').any(|part| part.starts_with('.'))
        && !lowercase.contains("mmproj")
        && !lowercase.contains("imatrix.")
}

pub(crate) fn is_projector(file_name: &str) -> bool {
    let lowercase = file_name.to_lowercase();
    lowercase.contains("mmproj")
        && lowercase.ends_with(".gguf")
        && !file_name.split('/').any(|part| part.starts_with('.'))
}

/// Whether `label` is a whole part of `file_name`, so that `F16` does not select `BF16`, nor `Q4_K` `Q4_K_M`.
fn contains_label(file_name: &str, label: &str) -> bool {
    let (file_name, label) = (format!("/{file_name}/").to_lowercase(), label.to_lowercase());
    file_name.match_indices(&label).any(|(start, _)| {
        file_name[..start].ends_with(['/', '-', '.', '_'])
            && file_name[start + label.len()..].starts_with(['/', '-', '.'])
    })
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
        let variants = ["._m-Q4_K_M.gguf", "m-UD-Q4_K_M.gguf", "UD-Q8_0/m-UD-Q8_0.gguf", "m-UD-IQ1_S.gguf"];
        let file_names = names.into_iter().chain(splits).chain(variants).map(String::from).collect();
        let file_set = FileSet { name: "a/b".into(), source_prefix: "hf:a/b:".into(), file_names, has_one_model: true };
        let select = |quantization| file_set.select_gguf_file(quantization).map_err(|error| error.to_string());
        assert_eq!(select(Some("Q4_K_M")), Ok("m-Q4_K_M.gguf"));
        assert_eq!(select(Some("ud-q4_k_m")), Ok("m-UD-Q4_K_M.gguf"));
        assert_eq!(select(Some("IQ1_S")), Ok("m-UD-IQ1_S.gguf"));
        assert_eq!(select(None), Ok("m-Q4_K_M.gguf"));
        assert_eq!(select(Some("F16")), Ok("m.f16.gguf"));
        assert_eq!(select(Some("q4_k")), Ok("m-Q4_K.gguf"));
        assert_eq!(select(Some("Q8_0")), Ok(splits[0]));
        assert_eq!(select(Some("b-Q6_K.gguf")), Ok("b-Q6_K.gguf"));
        assert!(select(Some("Q6_K")).unwrap_err().contains("several GGUF files"));
        assert!(select(Some("Q5_0")).unwrap_err().contains("no GGUF file for the quantization Q5_0"));
    }
}
