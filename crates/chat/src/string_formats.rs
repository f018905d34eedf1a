//! The values of JSON Schema's `format` as patterns, for the mask and the validator.

use std::collections::HashMap;
use std::sync::LazyLock;

/// RFC 3339, without the year 0, which date parsers refuse.
const DATE: &str = concat!(
    r"([1-9]\d{3}|0[1-9]\d\d|00[1-9]\d|000[1-9])-",
    r"((0[1-9]|1[0-2])-(0[1-9]|1\d|2[0-8])|(0[13-9]|1[0-2])-(29|30)|(0[13578]|1[02])-31)",
    r"|(\d\d(0[48]|[2468][048]|[13579][26])|(0[48]|[2468][048]|[13579][26])00)-02-29",
);
/// The digits of times and durations are bounded, so that a model cannot loop. No clock or printed float has more.
const TIME: &str = r"([01]\d|2[0-3]):[0-5]\d:([0-5]\d|60)(\.\d{1,24})?([Zz]|[+-]([01]\d|2[0-3]):[0-5]\d)";
const DATE_DURATION: &str = r"(\d+Y(\d+M(\d+D)?)?|\d+M(\d+D)?|\d+D)";
const TIME_DURATION: &str = r"(T(\d+H(\d+M(\d+S)?)?|\d+M(\d+S)?|\d+S))";
const HEX_DIGIT: &str = "[0-9A-Fa-f]";
const OCTET: &str = r"(\d|[1-9]\d|1\d\d|2[0-4]\d|25[0-5])";
/// RFC 1123.
const HOST_LABEL: &str = "[0-9A-Za-z]([0-9A-Za-z-]{0,61}[0-9A-Za-z])?";
/// RFC 5321.
const MAILBOX_ATOM: &str = "[0-9A-Za-z!#$%&'*+/=?^_`{|}~-]+";
/// RFC 3986: unreserved, a sub-delimiter, or percent-encoded.
const URI_CHARACTER: &str = "([0-9A-Za-z._~!$&'()*+,;=-]|%[0-9A-Fa-f]{2})";

static PATTERNS: LazyLock<HashMap<&str, String>> = LazyLock::new(|| {
    let (hostname, ipv4) = (format!(r"{HOST_LABEL}(\.{HOST_LABEL})*"), format!(r"{OCTET}(\.{OCTET}){{3}}"));
    let ipv6 = build_ipv6_pattern(&ipv4);
    let patterns = [
        ("date", DATE.to_owned()),
        ("time", TIME.to_owned()),
        ("date-time", format!("({DATE})[Tt]{TIME}")),
        ("duration", format!(r"P({DATE_DURATION}{TIME_DURATION}?|{TIME_DURATION}|\d+W)").replace(r"\d+", r"\d{1,20}")),
        ("uuid", format!("{HEX_DIGIT}{{8}}(-{HEX_DIGIT}{{4}}){{3}}-{HEX_DIGIT}{{12}}")),
        ("email", format!(r"{MAILBOX_ATOM}(\.{MAILBOX_ATOM})*@({hostname}|\[{ipv4}\])")),
        ("uri", build_uri_pattern(&ipv6)),
        ("hostname", hostname),
        ("ipv4", ipv4),
        ("ipv6", ipv6),
    ];
    patterns.into_iter().map(|(name, pattern)| (name, format!("^({pattern})$"))).collect()
});

pub fn find_format_pattern(name: &str) -> Option<&'static str> {
    PATTERNS.get(name).map(String::as_str)
}

/// Eight groups, of which an IPv4 address can replace the last two, and `::` one or more.
fn build_ipv6_pattern(ipv4: &str) -> String {
    let group = format!("{HEX_DIGIT}{{1,4}}");
    let mut forms = vec![format!("({group}:){{6}}({group}:{group}|{ipv4})")];
    for leading_count in 0..=7_usize {
        let tails = [(group.as_str(), 1), (ipv4, 2)].into_iter().filter_map(|(last, group_count)| {
            Some(format!("|({group}:){{0,{}}}{last}", (7 - leading_count).checked_sub(group_count)?))
        });
        forms.push(format!("{}::({})", vec![group.as_str(); leading_count].join(":"), tails.collect::<String>()));
    }
    format!("({})", forms.join("|"))
}

fn build_uri_pattern(ipv6: &str) -> String {
    let authority = format!(r"(({URI_CHARACTER}|:)*@)?(\[{ipv6}\]|{URI_CHARACTER}*)(:\d*)?");
    let [first, path, query] = [":@", ":@/", ":@/?"].map(|others| format!("({URI_CHARACTER}|[{others}])"));
    format!(r"[A-Za-z][0-9A-Za-z+.-]*:(//{authority}(/{path}*)?|/?({first}{path}*)?)(\?{query}*)?(#{query}*)?")
}
