//! Byte sizes and bit rates as people type and read them.

const DECIMAL_PREFIXES: [&str; 6] = ["", "k", "M", "G", "T", "P"];
/// Further fraction digits are worth less than one byte at every prefix.
const MAX_FRACTION_DIGITS: usize = 18;
/// No model is served from less, so a smaller number without a unit was meant as megabytes or gigabytes.
const MIN_UNITLESS_BUDGET_BYTES: u64 = 1_000_000;

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum QuantityError {
    #[error("invalid size {0:?}: expected a number of bytes with an optional unit, such as 48G, 1.5 GB or 48GiB")]
    InvalidSize(String),
    #[error("invalid rate {0:?}: expected a number with a unit of bits, such as 100 Mbit/s or 1 Gbps")]
    InvalidRate(String),
    #[error("{0:?} is larger than the maximum of {max}", max = u64::MAX)]
    TooLarge(String),
    #[error("the size {0} has no unit; write {0}GB or {0}MB")]
    MissingUnit(String),
}

/// Parses a size in bytes. `48G` and `48 GB` are decimal, `48GiB` is binary, and letter case is ignored.
pub fn parse_size(text: &str) -> Result<u64, QuantityError> {
    let normalized = text.trim_start_matches('\u{feff}').trim().to_ascii_lowercase();
    let value = parse_prefixed_number(normalized.strip_suffix('b').unwrap_or(&normalized))
        .ok_or_else(|| QuantityError::InvalidSize(text.to_owned()))?;
    value.try_into().map_err(|_| QuantityError::TooLarge(text.to_owned()))
}

/// Parses a memory or disk budget, for the command line and the dashboard alike.
pub fn parse_budget(text: &str) -> Result<u64, QuantityError> {
    let byte_count = parse_size(text)?;
    // A fraction such as `0.5` rounds down to zero bytes, so the text decides whether the value is zero.
    let is_small = byte_count < MIN_UNITLESS_BUDGET_BYTES && text.contains(|character| matches!(character, '1'..='9'));
    if is_small && !text.contains(char::is_alphabetic) {
        return Err(QuantityError::MissingUnit(text.trim().to_owned()));
    }
    Ok(byte_count)
}

/// Parses a rate in bits per second, such as `100 Mbit/s`, `2.5gbit`, `1 Gbps` or `10 Gb/s`.
pub fn parse_bit_rate(text: &str) -> Result<u64, QuantityError> {
    let normalized = text.trim().to_ascii_lowercase();
    let quantity =
        ["/s", "/sec", "ps"].iter().find_map(|suffix| normalized.strip_suffix(suffix)).unwrap_or(&normalized);
    // `MB/s` and `GBps` mean bytes to some people and bits to others.
    let value = (["bit", "bits", "b"].iter().find_map(|unit| quantity.strip_suffix(unit)))
        .filter(|_| quantity.contains("bit") || !text.contains('B'))
        .and_then(parse_prefixed_number)
        .ok_or_else(|| QuantityError::InvalidRate(text.to_owned()))?;
    value.try_into().map_err(|_| QuantityError::TooLarge(text.to_owned()))
}

/// Formats a size with three significant digits and a decimal unit: `512 B`, `4.37 GB`, `172 GB`.
pub fn format_size(byte_count: u64) -> String {
    format_quantity(byte_count, "B")
}

/// Formats a rate with three significant digits: `938 Mbit/s`.
pub fn format_bit_rate(bits_per_second: u64) -> String {
    format_quantity(bits_per_second, "bit/s")
}

/// Parses lowercase `NUMBER [PREFIX]` exactly, rounding down and saturating.
fn parse_prefixed_number(text: &str) -> Option<u128> {
    let (number, prefix) = text.split_at(text.find(|c: char| !c.is_ascii_digit() && c != '.').unwrap_or(text.len()));
    let (base, letter) = match prefix.trim().strip_suffix('i') {
        Some("") => return None,
        Some(letter) => (1024u128, letter),
        None => (1000, prefix.trim()),
    };
    let exponent = DECIMAL_PREFIXES.iter().position(|known| known.eq_ignore_ascii_case(letter))?;
    let (whole, fraction) = number.split_once('.').unwrap_or((number, ""));
    if (whole.is_empty() && fraction.is_empty()) || fraction.contains('.') {
        return None;
    }
    let fraction = &fraction[..fraction.len().min(MAX_FRACTION_DIGITS)];
    let mantissa = (whole.bytes().chain(fraction.bytes()))
        .fold(0u128, |value, digit| value.saturating_mul(10).saturating_add(u128::from(digit - b'0')));
    Some(mantissa.saturating_mul(base.pow(exponent as u32)) / 10u128.pow(fraction.len() as u32))
}

fn format_quantity(quantity: u64, unit: &str) -> String {
    let mut value = quantity as f64;
    let mut exponent = 0;
    while value >= 999.5 && exponent + 1 < DECIMAL_PREFIXES.len() {
        value /= 1000.0;
        exponent += 1;
    }
    let scale = match value {
        ..10.0 => 100.0,
        ..100.0 => 10.0,
        _ => 1.0,
    };
    format!("{} {}{unit}", (value * scale).round() / scale, DECIMAL_PREFIXES[exponent])
}

#[cfg(test)]
mod tests {
    use super::*;
    use proptest::prelude::*;

    #[test]
    fn parses_sizes_as_typed() {
        for text in ["48G", "48 GB", "48gb", "\u{feff} 48 g\r\n", "48000MB", "0.048T", "48000000000", "48000000000 B"] {
            assert_eq!(parse_size(text), Ok(48_000_000_000), "{text:?}");
        }
        assert_eq!(parse_size("48GiB"), Ok(48 << 30));
        assert_eq!(parse_size("1.5 Mi"), Ok(3 << 19));
    }

    #[test]
    fn rejects_malformed_and_oversized_sizes() {
        for text in ["", "G", ".", "-1G", "1,5G", "1.2.3", "48 GX", "48iB", "1e9", "4 8G", "48 Gbit"] {
            assert_eq!(parse_size(text), Err(QuantityError::InvalidSize(text.to_owned())));
        }
        assert!(matches!(parse_size("18447 PB"), Err(QuantityError::TooLarge(_))));
        assert!(matches!(parse_size(&format!("{0}.{0}P", "9".repeat(60))), Err(QuantityError::TooLarge(_))));
    }

    #[test]
    fn small_budget_needs_a_unit() {
        for (text, expected) in [("48 gb", 48_000_000_000), ("48B", 48), ("0", 0), ("14000000", 14_000_000)] {
            assert_eq!(parse_budget(text), Ok(expected));
        }
        for text in ["48\r\n", "0.5", "1.5"] {
            assert_eq!(parse_budget(text), Err(QuantityError::MissingUnit(text.trim().to_owned())));
        }
    }

    #[test]
    fn rates_require_a_unit_of_bits() {
        assert_eq!(parse_bit_rate("100 Mbit/s"), Ok(100_000_000));
        assert_eq!(parse_bit_rate("2.5gbit"), Ok(2_500_000_000));
        for text in ["1 Gbps", "1gbps", "1 Gb/s", "1 Gb", "1000 Mbps", "1 Gbits/sec", "1 GBit/s", "1\u{a0}Gbps\r\n"] {
            assert_eq!(parse_bit_rate(text), Ok(1_000_000_000), "{text:?}");
        }
        for text in ["100 MB/s", "1 GBps", "1 GB", "1 G", "1000"] {
            assert_eq!(parse_bit_rate(text), Err(QuantityError::InvalidRate(text.to_owned())));
        }
    }

    #[test]
    fn formats_three_significant_digits() {
        let formatted = [0, 999, 1000, 999_600, 4_374_000_000, 56_049_000_000, 172_000_000_000].map(format_size);
        assert_eq!(formatted, ["0 B", "999 B", "1 kB", "1 MB", "4.37 GB", "56 GB", "172 GB"]);
        assert_eq!(format_bit_rate(938_200_000), "938 Mbit/s");
    }

    proptest! {
        #[test]
        fn formatted_size_parses_within_rounding(value in any::<u64>(), shift in 1..64u32) {
            let byte_count = value >> shift;
            prop_assert_eq!(parse_size(&byte_count.to_string()), Ok(byte_count));
            prop_assert!(parse_size(&format_size(byte_count)).unwrap().abs_diff(byte_count) <= byte_count / 199);
        }

        #[test]
        fn arbitrary_text_never_panics(text in "[0-9. ]{0,50}[kMGTPibBt/sé ]{0,6}|.*") {
            if let (Ok(size), Ok(rate)) = (parse_size(&text), parse_bit_rate(&text)) {
                prop_assert_eq!(size, rate);
            }
        }
    }
}
