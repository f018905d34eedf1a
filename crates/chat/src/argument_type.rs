//! The type of a tagged argument. Its strings have no quotes, so the schema decides whether its text is JSON.

use super::json_text::{compact_json, convert_python_literal};
use super::schema::{Alternative, FunctionSchema, Parameter, parse_count};
use super::schema_limits::is_supported_pattern;
use super::schema_validation::{
    Validator, find_unmasked_string_keyword, list_constant_sets, list_patterns, matches_type, translate_pattern,
};
use super::search_patterns::{TextEncoding, count_branches, count_characters, has_literal, write_search_terminal};
use super::syntax::quote_alternatives;
use regex_syntax::hir::{Class, Hir, HirKind, Look};
use serde_json::{Value, json};

/// The lexer has a state for each character of a text whose length is limited.
const MAX_MASKED_LENGTH: u64 = 4096;
/// A retry needs the complement of the valid texts, whose automaton is exponential in the branches of a pattern, and
/// grows with the product of its lengths. Beyond these limits a string is only validated.
pub const MAX_RETRY_LENGTH: u64 = 64;
const MAX_RETRY_BRANCH_COUNT: u64 = 4;
/// Without a pattern, the automaton is linear in `minLength`.
const MAX_RETRY_MIN_LENGTH: u64 = 1024;
/// Above the length of every closing tag. In a narrower range, each mask searches all long texts for a valid one.
const MIN_RETRY_LENGTH_RANGE: u64 = 32;
/// The call is validated with each combination of their readings.
const MAX_AMBIGUOUS_ARGUMENT_COUNT: usize = 6;
/// Some templates render earlier calls as Python does, and models copy them.
const PYTHON_CONSTANTS: [(&str, Value); 3] =
    [("True", Value::Bool(true)), ("False", Value::Bool(false)), ("None", Value::Null)];

/// What a grammar allows as a tagged value. It never requires quotes around a string, which the prompt does not show.
pub enum ValueForm<'a> {
    AnyText {
        max_length: Option<u64>,
        /// A Lark expression for the valid texts, if a minimum length or a pattern restricts them. Within a text, the
        /// mask cannot apply it: the closing tag after a value that does not match yet would become a part of that value.
        valid_texts: Option<String>,
    },
    /// The texts that match this Lark expression, none of which has a `<`.
    RestrictedText(String),
    Json {
        unquoted_constants: Vec<&'a str>,
    },
}

/// Fails if the function is strict, and a string has a keyword that no mask applies.
pub fn select_value_form<'a>(
    function: &'a FunctionSchema<'a>,
    parameter: &'a Parameter<'a>,
    is_strict: bool,
) -> Result<ValueForm<'a>, String> {
    let alternatives = parameter.alternatives.as_deref().unwrap_or_default();
    let strings = alternatives.iter().filter(|members| allows_type(members, &json!("")));
    let validator = Validator::new(function, true);
    let is_constant_list = |members: &Alternative| {
        find_constants(members).is_some() && members.iter().all(|member| list_patterns(member).next().is_none())
    };
    if strings.clone().all(is_constant_list) {
        let list_valid_constants = |members: &'a Alternative<'a>| {
            let is_valid = |constant: &&Value| validator.matches_alternatives(constant, std::slice::from_ref(members));
            find_constants(members).into_iter().flatten().filter(is_valid).filter_map(Value::as_str).collect::<Vec<_>>()
        };
        return Ok(ValueForm::Json { unquoted_constants: strings.flat_map(list_valid_constants).collect() });
    }
    for member in strings.clone().flatten().filter(|_| is_strict) {
        let has_unsupported_pattern = member["pattern"].as_str().is_some_and(|pattern| !is_supported_pattern(pattern));
        if let Some(keyword) = find_unmasked_string_keyword(member).or(has_unsupported_pattern.then_some("pattern")) {
            return Err(format!("has the unsupported {keyword:?} {}", member[keyword]));
        }
    }
    let is_type_allowed = |example: &Value| alternatives.iter().any(|members| allows_type(members, example));
    let has_other_type = [json!(true), json!(0), json!([]), json!({})].iter().any(is_type_allowed);
    let null = is_type_allowed(&Value::Null).then(|| quote_alternatives(["null"]));
    let find_max_length =
        |members: &Alternative| members.iter().filter_map(|member| parse_count(&member["maxLength"])).min();
    let max_length = strings.clone().try_fold(0, |length, members| Some(find_max_length(members)?.max(length)));
    let max_length = max_length.map(|length| if null.is_some() { length.max("null".len() as u64) } else { length });
    let max_length = max_length.filter(|&length| !has_other_type && length <= MAX_MASKED_LENGTH);
    let join_expressions = |build_expression: fn(&Alternative) -> Option<String>, null: Option<String>| {
        let expressions: Option<Vec<String>> = strings.clone().map(build_expression).chain(null.map(Some)).collect();
        expressions.filter(|_| !has_other_type).map(|expressions| expressions.join(" | "))
    };
    let valid_texts =
        join_expressions(build_search_expression, null.is_some().then(|| quote_alternatives(["null", "None"])));
    Ok(join_expressions(build_string_expression, null)
        .map_or(ValueForm::AnyText { max_length, valid_texts }, ValueForm::RestrictedText))
}

/// The members of `PYTHON_CONSTANTS` that are valid values of `parameter`.
pub fn list_python_constants<'a>(function: &'a FunctionSchema<'a>, parameter: &Parameter<'a>) -> Vec<&'a str> {
    let (validator, alternatives) =
        (Validator::new(function, true), parameter.alternatives.as_deref().unwrap_or_default());
    let constants =
        PYTHON_CONSTANTS.into_iter().filter(|(_, value)| validator.matches_alternatives(value, alternatives));
    constants.map(|(text, _)| text).collect()
}

pub fn allows_only_strings(parameter: &Parameter) -> bool {
    let examples = [Value::Null, json!(true), json!(0), json!([]), json!({})];
    !parameter.alternatives.iter().flatten().any(|members| examples.iter().any(|example| allows_type(members, example)))
}

/// Whether `alternative` can match a value of the type of `example`.
fn allows_type(alternative: &Alternative, example: &Value) -> bool {
    let has_type = |constant: &Value| std::mem::discriminant(constant) == std::mem::discriminant(example);
    alternative.iter().all(|member| {
        matches_type(example, member) && list_constant_sets(member).all(|constants| constants.iter().any(has_type))
    })
}

fn find_constants<'a>(alternative: &Alternative<'a>) -> Option<&'a [Value]> {
    alternative.iter().copied().flat_map(list_constant_sets).next()
}

/// A Lark expression for the strings of `alternative`. `None` if one of them may have a `<`.
fn build_string_expression(alternative: &Alternative) -> Option<String> {
    let patterns = alternative.iter().copied().flat_map(list_patterns).filter(|pattern| excludes_tags(pattern));
    let mut factors: Vec<String> = patterns.map(|pattern| format!("/{}/", translate_pattern(pattern))).collect();
    let constants = find_constants(alternative).map(|constants| constants.iter().filter_map(Value::as_str));
    factors.extend(constants.filter(|texts| texts.clone().all(|text| !text.contains('<'))).map(quote_alternatives));
    if factors.is_empty() {
        return None;
    }
    for member in alternative {
        let [minimum, maximum] = ["minLength", "maxLength"].map(|keyword| parse_count(&member[keyword]));
        let maximum = maximum.and_then(|length| i32::try_from(length).ok()).map(|length| length.to_string());
        if minimum.is_some() || maximum.is_some() {
            factors.push(format!("/(?s:.{{{},{}}})/", minimum.unwrap_or(0), maximum.unwrap_or_default()));
        }
    }
    Some(format!("({})", factors.join(" & ")))
}

/// A Lark expression for the strings of `alternative`. `None` unless a length or a pattern restricts them, and
/// some of them have no `<`.
fn build_search_expression(alternative: &Alternative) -> Option<String> {
    let patterns = Vec::from_iter(alternative.iter().copied().flat_map(list_patterns));
    let mut factors =
        Vec::from_iter(patterns.iter().filter_map(|each| write_search_terminal(each, TextEncoding::Plain)));
    let list_lengths =
        |keyword: &'static str| alternative.iter().filter_map(move |member| parse_count(&member[keyword]));
    let minimum = list_lengths("minLength").max().unwrap_or(0);
    let maximum = list_lengths("maxLength").min().filter(|&length| length <= MAX_MASKED_LENGTH);
    let short_maximum = maximum.filter(|&length| length <= MAX_RETRY_LENGTH);
    // The limit of a text that can be `null` is at least that word's length.
    let is_restricted =
        minimum > 0 || !factors.is_empty() || maximum.is_some_and(|length| length < "null".len() as u64);
    let [character_count, branch_count] = [count_characters, count_branches]
        .map(|count| patterns.iter().copied().map(count).fold(0, u64::saturating_add));
    let is_small = match factors.is_empty() {
        true if minimum <= MAX_RETRY_LENGTH => minimum <= maximum.unwrap_or(u64::MAX),
        true => minimum <= MAX_RETRY_MIN_LENGTH && minimum + MIN_RETRY_LENGTH_RANGE <= maximum.unwrap_or(u64::MAX),
        false => {
            // A length multiplies the states of a pattern.
            let has_length = minimum > 1 || maximum.is_some();
            minimum <= short_maximum.unwrap_or(MAX_RETRY_LENGTH)
                && maximum == short_maximum
                && branch_count <= MAX_RETRY_BRANCH_COUNT
                && character_count <= if has_length { MAX_RETRY_BRANCH_COUNT } else { MAX_RETRY_LENGTH }
        }
    };
    factors.push(format!("/(?s:.{{{minimum},{}}})/", short_maximum.map_or(String::new(), |length| length.to_string())));
    (is_restricted && is_small && !patterns.iter().any(|pattern| has_literal(pattern, b'<')))
        .then(|| format!("({})", factors.join(" & ")))
}

/// Whether `pattern` describes a whole text, which has no `<`.
fn excludes_tags(pattern: &str) -> bool {
    is_supported_pattern(pattern)
        && regex_syntax::parse(&translate_pattern(pattern)).is_ok_and(|expression| {
            let properties = expression.properties();
            properties.look_set_prefix().contains(Look::Start)
                && properties.look_set_suffix().contains(Look::End)
                && !can_match_tag_start(&expression)
        })
}

fn can_match_tag_start(expression: &Hir) -> bool {
    match expression.kind() {
        HirKind::Literal(literal) => literal.0.contains(&b'<'),
        HirKind::Class(Class::Unicode(class)) => class.iter().any(|range| (range.start()..=range.end()).contains(&'<')),
        HirKind::Class(Class::Bytes(class)) => class.iter().any(|range| (range.start()..=range.end()).contains(&b'<')),
        kind => kind.subs().iter().any(can_match_tag_start),
    }
}

/// The compact JSON that the unquoted `text` stands for, and whether `validator` accepts it.
pub fn convert_text<'a>(
    text: &str,
    alternatives: &[Alternative<'a>],
    validator: &Validator<'a>,
    is_constrained: bool,
    has_python_values: bool,
) -> (String, bool) {
    let accepts_value = |value: &Value| validator.matches_alternatives(value, alternatives);
    let string = Value::from(text);
    let is_valid_string = accepts_value(&string);
    let is_listed = |value: &Value| alternatives.iter().filter_map(find_constants).any(|set| set.contains(value));
    let is_constant = is_valid_string && is_listed(&string);
    // A model of any family may write a value as Python does, but `None` is also an ordinary word.
    let parse_python =
        || convert_python_literal(text).filter(|_| has_python_values || !is_valid_string || text != "None");
    let json = compact_json(text).or_else(parse_python).filter(|_| !is_constant);
    let Some(json) = json else { return (string.to_string(), is_valid_string) };
    let value = json.parse::<Value>().ok();
    let is_valid_json = value.as_ref().is_some_and(accepts_value);
    let is_untyped = is_valid_json && [Value::Null, true.into(), 0.5.into()].iter().all(accepts_value);
    let has_type = |example: &Value| alternatives.iter().any(|members| allows_type(members, example));
    let is_json = match value {
        _ if !is_constrained && !is_valid_string => value.as_ref().is_some_and(has_type) || !has_type(&string),
        // A client would read the number 3.10 as 3.1.
        Some(Value::Number(number)) if number.is_f64() && number.to_string() != text && is_valid_string => is_untyped,
        // The mask allows a constant in quotes.
        Some(value @ Value::String(_)) => !is_valid_string && is_valid_json && is_listed(&value),
        _ => is_valid_json,
    };
    if is_json { (json, is_valid_json) } else { (string.to_string(), is_valid_string) }
}

/// The other reading of the unquoted `text` than `json`, as a string or as JSON, if `validator` accepts it too.
pub fn find_other_reading<'a>(
    text: &str,
    json: &str,
    alternatives: &[Alternative<'a>],
    validator: &Validator<'a>,
) -> Option<String> {
    let other_json = match json.starts_with('"') {
        true => compact_json(text).filter(|json| !json.starts_with('"'))?,
        false => Value::from(text).to_string(),
    };
    validator.matches_alternatives(&other_json.parse().ok()?, alternatives).then_some(other_json)
}

/// An argument's name, its compact JSON and the other reading of its text.
pub type ConvertedArgument<'a> = (&'a str, String, Option<String>);

/// The object of `arguments`, with the fewest other readings that make it valid. A union or a condition can make the type
/// of one argument depend on another.
pub fn join_arguments(arguments: &[ConvertedArgument], is_invalid: impl Fn(&str) -> bool) -> String {
    let write_object = |selection: u32| {
        let mut uses_other = (0..u32::BITS).map(|index| selection >> index & 1 == 1);
        let write_member = |(name, json, other_json): &ConvertedArgument| {
            let json = other_json.as_ref().filter(|_| uses_other.next() == Some(true)).unwrap_or(json);
            format!("{}:{json}", Value::from(*name))
        };
        format!("{{{}}}", Vec::from_iter(arguments.iter().map(write_member)).join(","))
    };
    let ambiguous_count = arguments.iter().filter(|(.., other_json)| other_json.is_some()).count();
    let mut selections = Vec::from_iter(0..1_u32 << ambiguous_count.min(MAX_AMBIGUOUS_ARGUMENT_COUNT));
    selections.sort_by_key(|selection| selection.count_ones());
    let valid_object = selections.into_iter().map(write_object).find(|json| ambiguous_count == 0 || !is_invalid(json));
    valid_object.unwrap_or_else(|| write_object(0))
}
