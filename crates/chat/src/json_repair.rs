//! What JSON forbids and a model may write: unescaped line breaks and tabs, and under a mask leading zeros, as in `09`.

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum RepairMode {
    Whitespace,
    WhitespaceAndZeros,
    /// Writes a valid character for each defect, so that a check of the syntax gives the original offsets.
    Placeholders,
}

/// Repairs a JSON text that arrives in pieces.
#[derive(Clone, Debug)]
pub struct JsonRepairer {
    mode: RepairMode,
    is_in_string: bool,
    is_after_backslash: bool,
    /// Whether a number has begun with a digit that is kept.
    is_in_number: bool,
    /// Whether a zero is held back, because a digit may follow it.
    has_pending_zero: bool,
}

impl JsonRepairer {
    pub fn new(mode: RepairMode) -> Self {
        Self { mode, is_in_string: false, is_after_backslash: false, is_in_number: false, has_pending_zero: false }
    }

    pub fn push_text(&mut self, text: &str) -> String {
        let mut result = String::with_capacity(text.len() + 1);
        let has_placeholders = self.mode == RepairMode::Placeholders;
        for character in text.chars() {
            if std::mem::take(&mut self.has_pending_zero) {
                self.is_in_number = !character.is_ascii_digit();
                result.extend(if self.is_in_number { Some('0') } else { has_placeholders.then_some('1') });
            }
            self.has_pending_zero =
                character == '0' && !self.is_in_string && !self.is_in_number && self.mode != RepairMode::Whitespace;
            if !self.has_pending_zero {
                match self.is_in_string && !self.is_after_backslash && matches!(character, '\n' | '\t' | '\r') {
                    true if has_placeholders => result.push(' '),
                    true => result.extend(character.escape_default()),
                    false => result.push(character),
                }
                self.is_in_number = character.is_ascii_digit() || self.is_in_number && ".eE+-".contains(character);
            }
            self.is_in_string ^= character == '"' && !self.is_after_backslash;
            self.is_after_backslash = character == '\\' && !self.is_after_backslash;
        }
        result
    }

    pub fn is_in_string(&self) -> bool {
        self.is_in_string
    }

    pub fn finish_text(&mut self) -> &'static str {
        if std::mem::take(&mut self.has_pending_zero) { "0" } else { "" }
    }
}

pub fn repair_json(json: &str, mode: RepairMode) -> String {
    let mut repairer = JsonRepairer::new(mode);
    repairer.push_text(json) + repairer.finish_text()
}

/// The offset of the first unescaped line feed in a string of `json`.
pub fn find_raw_line_feed(json: &str) -> Option<usize> {
    let masked_text = repair_json(json, RepairMode::Placeholders);
    json.bytes().zip(masked_text.bytes()).position(|pair| pair == (b'\n', b' '))
}
