//! GPT-2's spelling of bytes: visible Latin-1 bytes are themselves, and the others are numbered from U+0100.

const fn is_visible(byte: u8) -> bool {
    matches!(byte, b'!'..=b'~' | 0xa1..=0xac | 0xae..=0xff)
}

pub fn encode_byte_level(bytes: &[u8]) -> String {
    let encode_byte = |byte: u8| {
        let invisible_index = (0..byte).filter(|&earlier| !is_visible(earlier)).count() as u32;
        if is_visible(byte) { char::from(byte) } else { char::from_u32(0x100 + invisible_index).expect("below U+0144") }
    };
    bytes.iter().copied().map(encode_byte).collect()
}

/// A character outside the alphabet stands for its own UTF-8 bytes.
pub fn decode_byte_level(text: &str, output: &mut Vec<u8>) {
    for character in text.chars() {
        match u32::from(character) {
            code @ ..=0xff if is_visible(code as u8) => output.push(code as u8),
            code @ 0x100..=0x120 => output.push((code - 0x100) as u8),
            code @ 0x121..=0x142 => output.push((code - 0x121 + 0x7f) as u8),
            0x143 => output.push(0xad),
            _ => output.extend(character.encode_utf8(&mut [0; 4]).bytes()),
        }
    }
}

#[test]
fn every_byte_round_trips() {
    let bytes: Vec<u8> = (0..=u8::MAX).collect();
    let mut decoded = Vec::new();
    decode_byte_level(&encode_byte_level(&bytes), &mut decoded);
    assert_eq!(decoded, bytes);
    assert_eq!(encode_byte_level(b" a\n"), "ĠaĊ");
}
