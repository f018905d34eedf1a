//! Recognizes text that CommonMark takes for markup. In doubt the delimiters are shown, which hides nothing.

use pulldown_cmark::Tag;
use std::ops::Range;

/// Scripts from Thai on may have no spaces between words, so bold text starts directly after a letter there.
const FIRST_UNSPACED_CHARACTER: char = '\u{e00}';
/// The only ASCII punctuation with which the content of a single delimiter may start, and end.
const OPENING_PUNCTUATION: &str = "\"'([`*_~$";
const CLOSING_PUNCTUATION: &str = "\"')]`*_~.,:;!?%";
const BRACKET_PAIRS: [(char, char); 3] = [('(', ')'), ('[', ']'), ('{', '}')];
/// Commands that take patterns. Those that are also English words are in `PATTERN_INTRODUCERS`.
const PATTERN_COMMANDS: &str =
    "ls rm cp mv du grep egrep rg fd chmod chown rsync scp wc rmdir xcopy findstr Get-ChildItem";
/// Words that a pattern directly follows.
const PATTERN_INTRODUCERS: &str = "cat del dir echo find locate glob pattern wildcard matches matching";
/// Bounds the search for a command before a span.
const MAX_COMMAND_BYTES: usize = 80;
/// Bounds the search for the start of a formula.
const MAX_FORMULA_BYTES: usize = 2048;
const SCHEDULE_NAMES: &str = "mon tue wed thu fri sat sun jan feb mar apr may jun jul aug sep oct nov dec";

/// Delimiters are text where they are operators (`2*3*4`, `a**2+b**2`, `COUNT(*)`), wildcards (`src/**/*`), ranges
/// (`1~2`), part of a name (`__init__`, `_id or id_`) or quoted (`"*"`).
pub fn is_literal_span(source: &str, range: &Range<usize>, delimiter_length: usize) -> bool {
    let is_word_character = |character: char| {
        character.is_alphanumeric() && (delimiter_length == 1 || character < FIRST_UNSPACED_CHARACTER)
    };
    let (before, after) = (&source[..range.start], &source[range.end..]);
    let delimiter = &source[range.start..range.start + delimiter_length];
    let content = &source[range.start + delimiter_length..range.end - delimiter_length];
    let is_quoted = [("\"", "\""), ("'", "'"), ("“", "”"), ("‘", "’"), ("«", "»"), ("「", "」"), ("（", "）")]
        .iter()
        .any(|(opening, closing)| {
            (before.ends_with(opening) && content.starts_with(closing))
                || (content.ends_with(opening) && after.starts_with(closing))
        });
    let is_other_punctuation =
        |allowed: &'static str| move |character: char| character.is_ascii_punctuation() && !allowed.contains(character);
    // One delimiter is inside brackets, and the other is not. The `1)` of a bold title has no opening bracket.
    let crosses_brackets = BRACKET_PAIRS
        .iter()
        .any(|&(opening, closing)| content.rfind(opening) > content.rfind(closing) || content.starts_with(closing));
    matches!(delimiter, "__" | "~")
        || (delimiter == "_" && content.contains(char::is_whitespace))
        || (delimiter == "*" && is_wildcard_pattern(before, content, after))
        || is_quoted
        || crosses_brackets
        || before.ends_with(|character| is_word_character(character) || ")]}%/\\.!^°".contains(character))
        || (content.starts_with('/') && content.ends_with('/'))
        || (delimiter_length == 1
            && (after.starts_with(is_word_character)
                || content.starts_with(is_other_punctuation(OPENING_PUNCTUATION))
                || content.ends_with(is_other_punctuation(CLOSING_PUNCTUATION))))
}

/// Whether `*content*` is one argument of a command (`ls *foo*`, `-name "*foo*"`) or part of a path (`*foo*.txt`).
fn is_wildcard_pattern(before: &str, content: &str, after: &str) -> bool {
    let context = &before[before.ceil_char_boundary(before.len().saturating_sub(MAX_COMMAND_BYTES))..];
    let line = context.rsplit(['\n', '`']).next().unwrap_or_default().trim_end_matches(['"', '\'']);
    let is_listed = |list: &str, word: &str| list.split(' ').any(|name| name.eq_ignore_ascii_case(word));
    let is_option = |word: &str| word.starts_with('-') && word.trim_start_matches('-').starts_with(char::is_alphabetic);
    let is_clause_end = |word: &str| word.len() > "..".len() && word.ends_with(['.', ',', ':', ';', '!', '?']);
    let mut clause_words = line.split_whitespace().rev().take_while(|word| !is_clause_end(word));
    let previous_word = line.split_whitespace().next_back().unwrap_or_default().trim_end_matches(':');
    let continues_path = after
        .strip_prefix(['.', '/'])
        .is_some_and(|rest| rest.starts_with(|first: char| first.is_ascii_alphanumeric()));
    !content.contains(char::is_whitespace)
        && !content.starts_with(['*', '`'])
        && (continues_path
            || is_listed(PATTERN_INTRODUCERS, previous_word)
            || clause_words.any(|word| is_option(word) || is_listed(PATTERN_COMMANDS, word)))
}

/// `text` is the source of the element that `tag` starts. No rule tells emphasis from the argument of `mytool *foo*` or the
/// name `_private_`, nor a title from a comment.
pub fn find_ambiguous_delimiter(tag: &Tag, text: &str) -> Option<char> {
    match tag {
        Tag::Emphasis if !text[1..].starts_with(['*', '`']) => text.chars().next(),
        Tag::Heading { .. } if text.starts_with("# ") || text.starts_with("#\t") => Some('#'),
        _ => None,
    }
}

/// `text` is the source of the block that `tag` starts.
pub fn is_literal_block(tag: &Tag, text: &str) -> bool {
    match tag {
        Tag::BlockQuote(_) => text.lines().any(has_operator_prefix),
        Tag::List(_) => !text.trim_end().contains('\n') && is_literal_item(text),
        Tag::Item => is_literal_item(text),
        Tag::Heading { .. } => match text.trim_end().rsplit_once('\n') {
            Some((_, underline)) => underline.trim_start_matches([' ', '\t', '>']).len() < "---".len(),
            None => text.starts_with("# of "),
        },
        _ => false,
    }
}

/// Whether a displayed formula of TeX is open after `before`. A sign at the start of its lines is an operator.
pub fn has_open_formula(before: &str) -> bool {
    let context = &before[before.ceil_char_boundary(before.len().saturating_sub(MAX_FORMULA_BYTES))..];
    // A formula has no empty line.
    let paragraph = ["\n\n", "\n\r\n"].iter().fold(context, |text, gap| text.rsplit(gap).next().unwrap_or(text));
    // Elsewhere in a line, an opening delimiter may be a price or quoted.
    let starts_line =
        |offset: usize| paragraph[..offset].rsplit('\n').next().is_some_and(|text| text.trim().is_empty());
    let open_dollars = paragraph.rfind("$$").filter(|_| paragraph.matches("$$").count() % 2 == 1);
    let find_open = |(opening, closing): (&str, &str)| {
        paragraph.rfind(opening).filter(|&offset| Some(offset) > paragraph.rfind(closing))
    };
    let ends_line = |offset: usize| paragraph[offset..].lines().next().is_some_and(|text| text.trim_end() == "\\[");
    let mut offsets = [("\\[", "\\]"), ("\\begin{", "\\end{")].into_iter().filter_map(find_open).chain(open_dollars);
    offsets.any(|offset| starts_line(offset) || ends_line(offset))
}

/// Whether a leading `>` is part of an operator or a prompt, as in `>= 18` and `>>> print(1)`.
fn has_operator_prefix(line: &str) -> bool {
    line.split_whitespace().find(|word| *word != ">").is_some_and(|word| word.starts_with('>'))
}

/// Whether every line of `quotation` may compare with a number, as `> 18 is adult` does.
pub fn is_comparison_block(quotation: &str) -> bool {
    quotation.lines().all(|line| starts_with_number(strip_container_prefix(line)) && !starts_with_list_number(line))
}

pub fn starts_with_number(text: &str) -> bool {
    text.trim_start_matches(['-', '$', '€', '£']).starts_with(|first: char| first.is_ascii_digit())
}

fn starts_with_list_number(line: &str) -> bool {
    let suffix = strip_container_prefix(line).trim_start_matches(|character: char| character.is_ascii_digit());
    suffix.starts_with(". ") || suffix.starts_with(") ")
}

/// An item without content, such as the answer `42.`, one that starts with `* *`, or a schedule such as `* 5 * * 1`.
fn is_literal_item(item: &str) -> bool {
    let item = strip_container_prefix(item);
    let words: Vec<_> = item.lines().next().unwrap_or_default().split_whitespace().take(5).collect();
    match words[..] {
        ["*", "*", ..] => true,
        ["*", _, _, _, _] if words.iter().all(|word| is_schedule_field(word)) => true,
        _ => item.split_whitespace().nth(1).is_none(),
    }
}

fn is_schedule_field(word: &str) -> bool {
    word.split([',', '-', '/']).all(|value| {
        matches!(value, "*" | "?")
            || value.parse::<u8>().is_ok()
            || SCHEDULE_NAMES.split(' ').any(|name| name.eq_ignore_ascii_case(value))
    })
}

/// The number or the sign that `item` starts with. Empty for a bullet, which before a lone number may be an operator.
pub fn get_list_marker(item: &str, keeps_minus: bool) -> &str {
    let line = strip_container_prefix(item).lines().next().unwrap_or_default();
    let marker = line.split_whitespace().next().unwrap_or_default();
    let is_operator = line.contains(char::is_numeric) && !line.contains(char::is_alphabetic);
    let is_bullet = !is_operator && (marker == "*" || (marker == "-" && !keeps_minus));
    if is_bullet { "" } else { marker }
}

fn strip_container_prefix(item: &str) -> &str {
    item.trim_start_matches(|character: char| character.is_whitespace() || character == '>')
}
