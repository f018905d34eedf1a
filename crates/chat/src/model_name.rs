//! What a model's name says about its reasoning.

use regex::Regex;
use std::sync::LazyLock;

/// As in `NoThink`, `non-thinking` and `thinking-off`. A negation is a whole word, also in camel case, unlike in `Nano-Thinking`.
static NEGATION_PATTERN: LazyLock<Regex> = LazyLock::new(|| {
    let prefix = r"(?:(?:^|\PL)(?i:no|non|not|without)|\p{Ll}(?:No|Non|Not|Without))[-_. ]*(?i:think)";
    let suffix = r"(?i:think(?:ing)?[-_. ]*(?:off|disabled))(?:$|\PL)";
    Regex::new(&format!("{prefix}|{suffix}")).expect("the pattern is valid")
});

/// Whether `name`, apart from the `OWNER/` of a repository, has "think" and does not negate it.
pub fn implies_thinking(name: &str) -> bool {
    let name = name.rsplit_once('/').map_or(name, |(_, repository)| repository);
    name.to_lowercase().contains("think") && !NEGATION_PATTERN.is_match(name)
}
