//! Writes the texts of OpenAI's `cl100k_base` tokens as two tables. A node then decodes ids without a tokenizer on its heap.

use std::{env, fs, path::PathBuf};

fn main() {
    let encoding = tiktoken_rs::cl100k_base().expect("the crate has this encoding");
    let (mut texts, mut offsets) = (Vec::new(), Vec::from(0u32.to_le_bytes()));
    // An unassigned id separates the ordinary tokens from the special ones.
    for text in (0..).map_while(|id| encoding.decode_bytes(&[id]).ok()) {
        texts.extend(text);
        offsets.extend((texts.len() as u32).to_le_bytes());
    }
    let output_directory = PathBuf::from(env::var_os("OUT_DIR").expect("Cargo sets OUT_DIR"));
    for (name, bytes) in [("cl100k_texts", texts), ("cl100k_offsets", offsets)] {
        fs::write(output_directory.join(name), bytes).expect("OUT_DIR is writable");
    }
    println!("cargo::rerun-if-changed=build.rs");
}
