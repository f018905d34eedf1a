//! The text of an API key.

pub const KEY_PREFIX: &str = "lp-";

pub fn generate_key() -> String {
    format!("{KEY_PREFIX}{}", hex::encode(rand::random::<[u8; 16]>()))
}
