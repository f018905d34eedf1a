//! The leading zeros of numbers, which JSON forbids and which a model may write under a mask, as in `09`.

/// Replaces them in a JSON text that arrives in pieces.
#[derive(Clone, Debug, Default)]
pub struct LeadingZeroFilter {
    is_in_string: bool,
    is_after_backslash: bool,
    /// Whether a number has begun with a digit that is kept.
    is_in_number: bool,
    /// Whether a zero is held back, because a digit may follow it.
    has_pending_zero: bool,
}

impl LeadingZeroFilter {
    pub fn push_text(&mut self, text: &str, replacement: &str) -> String {
        let mut result = String::with_capacity(text.len() + 1);
        for character in text.chars() {
            if std::mem::take(&mut self.has_pending_zero) {
                self.is_in_number = !character.is_ascii_digit();
                result += if self.is_in_number { "0" } else { replacement };
            }
            self.has_pending_zero = character == '0' && !self.is_in_string && !self.is_in_number;
            if !self.has_pending_zero {
                result.push(character);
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

pub fn replace_leading_zeros(json: &str, replacement: &str) -> String {
    let mut filter = LeadingZeroFilter::default();
    filter.push_text(json, replacement) + filter.finish_text()
}
