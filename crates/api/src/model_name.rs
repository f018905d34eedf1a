//! Reads the `model` parameter before the protocol's parser, which needs the selected model.

use layerpool_types::ModelNameHash;
use serde::de::{Deserializer, IgnoredAny, MapAccess, Visitor};
use serde_bytes::ByteBuf;
use serde_json::value::RawValue;
use std::fmt;

/// Accepts every body that `parse_body` accepts: the last of repeated keys applies, and half of a surrogate pair is valid.
struct ModelValueVisitor;

impl<'de> Visitor<'de> for ModelValueVisitor {
    type Value = Option<&'de RawValue>;

    fn expecting(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("a JSON object")
    }

    fn visit_map<A: MapAccess<'de>>(self, mut map: A) -> Result<Self::Value, A::Error> {
        let mut model_value = None;
        while let Some(key) = map.next_key::<ByteBuf>()? {
            match key.as_slice() {
                b"model" => model_value = Some(map.next_value()?),
                _ => _ = map.next_value::<IgnoredAny>()?,
            }
        }
        Ok(model_value)
    }
}

/// The hash of the empty name if `body` has no string under `model`. The protocol's parser reports a malformed body.
pub(crate) fn read_model_name(body: &[u8]) -> ModelNameHash {
    let json = body.strip_prefix("\u{feff}".as_bytes()).unwrap_or(body);
    let value = serde_json::Deserializer::from_slice(json).deserialize_map(ModelValueVisitor).ok().flatten();
    ModelNameHash::new(&value.and_then(|value| serde_json::from_str::<String>(value.get()).ok()).unwrap_or_default())
}
