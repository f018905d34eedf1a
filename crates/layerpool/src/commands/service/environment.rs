//! The environment variables that a node keeps when it runs as a service, which starts without the user's shell.

use anyhow::Context;
use layerpool_platform::{read_optional_file, write_private_file};
use std::collections::BTreeMap;
use std::path::Path;

const FILE_NAME: &str = "service-environment.json";
/// Their values are made absolute, since the service has another working directory.
const PATH_VARIABLES: [&str; 8] = [
    "LAYERPOOL_CACHE_DIR",
    "XDG_CACHE_HOME",
    "HF_HOME",
    "HF_HUB_CACHE",
    "HUGGINGFACE_HUB_CACHE",
    "HF_TOKEN_PATH",
    "SSL_CERT_FILE",
    "SSL_CERT_DIR",
];
const TEXT_VARIABLES: [&str; 12] = [
    "LAYERPOOL_LOG",
    "LAYERPOOL_SPECULATION",
    "HF_ENDPOINT",
    "HF_HUB_OFFLINE",
    "TRANSFORMERS_OFFLINE",
    "HF_TOKEN",
    "HUGGING_FACE_HUB_TOKEN",
    "HF_HUB_DISABLE_IMPLICIT_TOKEN",
    "HTTP_PROXY",
    "HTTPS_PROXY",
    "ALL_PROXY",
    "NO_PROXY",
];

pub type Environment = BTreeMap<String, String>;

/// Stores this process's values in a private file of `data_directory`, and returns them.
pub fn store_environment(data_directory: &Path) -> anyhow::Result<Environment> {
    let mut environment = Environment::new();
    for (name, mut value) in std::env::vars_os().filter(|(_, value)| !value.is_empty()) {
        // The proxy variables also exist in lowercase.
        let is_listed = |names: &[&str]| names.iter().any(|listed| name.eq_ignore_ascii_case(listed));
        if is_listed(&PATH_VARIABLES) && !Path::new(&value).starts_with("~") {
            value = std::path::absolute(value)?.into();
        }
        if is_listed(&PATH_VARIABLES) || is_listed(&TEXT_VARIABLES) {
            let text = value.to_str().with_context(|| format!("the value of {} is not UTF-8", name.display()))?;
            environment.insert(name.display().to_string(), text.to_owned());
        }
    }
    write_private_file(&data_directory.join(FILE_NAME), &serde_json::to_vec_pretty(&environment)?)?;
    Ok(environment)
}

pub fn load_environment(data_directory: &Path) -> anyhow::Result<Environment> {
    let path = data_directory.join(FILE_NAME);
    let Some(bytes) = read_optional_file(&path)? else { return Ok(Environment::new()) };
    serde_json::from_slice(&bytes)
        .with_context(|| format!("{} is malformed; run `layerpool service install` again", path.display()))
}
