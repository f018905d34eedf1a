//! Converts `settings.json` from format 1 to format 2.

use super::model_settings::convert_model_settings;
use layerpool_control::Revision;
use layerpool_platform::{read_optional_file, write_padded_text};
use layerpool_types::format_size;
use serde_json::{Map, Value};
use std::path::Path;

const FILE_NAME: &str = "settings.json";

pub type ReleasedSettings = Map<String, Value>;

/// Returns `None` if the file is absent or corrupt, which its reader reports.
pub fn read_settings(directory: &Path) -> anyhow::Result<Option<ReleasedSettings>> {
    let bytes = read_optional_file(&directory.join(FILE_NAME))?.unwrap_or_default();
    Ok(serde_json::from_slice(&bytes).ok())
}

pub fn is_released(settings: &ReleasedSettings) -> bool {
    settings.get("format_version").is_some_and(|version| version == 1)
}

/// Returns the text if the disk does not take it.
fn store_settings(directory: &Path, settings: &ReleasedSettings) -> anyhow::Result<Option<String>> {
    let text = serde_json::to_string_pretty(settings)?;
    let error = write_padded_text(&directory.join(FILE_NAME), text.clone()).err();
    Ok(error
        .inspect(|error| tracing::warn!("the settings keep their earlier format until they can be written: {error}"))
        .map(|_| text))
}

/// Adds the revision that an uncommitted `up --model` is to replace, which only the unconverted control state shows.
pub fn store_replaced_revision(directory: &Path, settings: &mut ReleasedSettings) -> anyhow::Result<()> {
    let request_index = settings.get("unfinished_change").and_then(|change| change.get(1)?.as_u64());
    if let Some(revision) = request_index.and_then(|index| Revision::convert_released_index(directory, index)) {
        settings.insert("replaced_revision".into(), serde_json::to_value(revision)?);
        store_settings(directory, settings)?;
    }
    Ok(())
}

/// Returns the converted text if the disk does not take it.
pub fn migrate_settings(
    directory: &Path,
    mut settings: ReleasedSettings,
    memory_option_bytes: Option<u64>,
) -> anyhow::Result<Option<String>> {
    convert_memory_limit(&mut settings, memory_option_bytes);
    store_settings(directory, &convert_format(settings)?)
}

/// The file's content in the current format, without an earlier format's unfinished change of model. Writes nothing.
pub fn preview_settings(directory: &Path) -> anyhow::Result<Option<Vec<u8>>> {
    let Some(mut settings) = read_settings(directory)?.filter(is_released) else {
        return Ok(read_optional_file(&directory.join(FILE_NAME))?);
    };
    settings.remove("unfinished_change");
    Ok(Some(serde_json::to_vec(&convert_format(settings)?)?))
}

fn convert_format(mut settings: ReleasedSettings) -> anyhow::Result<ReleasedSettings> {
    settings.insert("models".into(), serde_json::to_value(convert_model_settings(&settings)?)?);
    settings.insert("format_version".into(), 2.into());
    Ok(settings)
}

/// The first two releases stored `--memory` and `layerpool memory` in one field, so a limit that differs from the option
/// may be from either. The lower of the two exceeds nothing that the owner has declared.
fn convert_memory_limit(settings: &mut ReleasedSettings, option_bytes: Option<u64>) {
    let stored_bytes = settings.get("memory_bytes").and_then(Value::as_u64);
    let Some((stored_bytes, option_bytes)) = stored_bytes.zip(option_bytes) else { return };
    if settings.contains_key("is_memory_replaced") || stored_bytes == option_bytes {
        return;
    }
    let [stored, option, higher] = [stored_bytes, option_bytes, stored_bytes.max(option_bytes)].map(format_size);
    tracing::warn!(
        "the stored memory limit is {stored} and --memory is {option}, so the lower one applies; `layerpool memory \
         {higher}` selects the other"
    );
    settings.insert("memory_bytes".into(), stored_bytes.min(option_bytes).into());
    settings.insert("is_memory_replaced".into(), true.into());
    settings.insert("replaced_memory_bytes".into(), option_bytes.into());
}

#[cfg(test)]
mod tests {
    use super::*;
    use serde_json::json;

    #[test]
    fn ambiguous_memory_limit_becomes_the_lower_value() {
        for (stored, option_bytes, expected) in [
            (json!({"memory_bytes": 300}), Some(1000), 300),
            (json!({"memory_bytes": 1000}), Some(300), 300),
            (json!({"memory_bytes": 1000}), None, 1000),
            (json!({"memory_bytes": 1000, "is_memory_replaced": true}), Some(300), 1000),
        ] {
            let mut settings = stored.as_object().unwrap().clone();
            convert_memory_limit(&mut settings, option_bytes);
            assert_eq!(settings["memory_bytes"], expected, "{stored}, {option_bytes:?}");
        }
    }
}
