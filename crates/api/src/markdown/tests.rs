use super::size::check_markup_count;
use super::tree::{Node, parse_markdown};
use proptest::prelude::*;

/// Writes an element as `tag=attribute{children}`. A paragraph or a span has only its children written.
fn format_nodes(nodes: &[Node]) -> String {
    let format_node = |node: &Node| match node {
        Node::Text(text) => text.clone(),
        Node::Element(element) => match (element.tag, &element.attribute[..], format_nodes(&element.children)) {
            ("p" | "span", _, children) => children,
            (tag, "", children) => format!("{tag}{{{children}}}"),
            (tag, attribute, children) => format!("{tag}={attribute}{{{children}}}"),
        },
    };
    nodes.iter().map(format_node).collect()
}

fn check_conversion(source: &str, expected: &str) {
    assert_eq!(format_nodes(&parse_markdown(source)), expected);
}

#[test]
fn text_that_only_resembles_markdown_is_unchanged() {
    let sources = [
        "2*3*4",
        "2 * 3 * 4 and 2 *3*4",
        "(a+b)*(c+d)*(e+f) = π*r*r, 5%*2*3",
        "长*宽*高, 5!*(a)*(b), x^* and y^*",
        "a**2+b**2 and 2**3**4",
        "src/**/*.js and lib/**/*.ts",
        "*.png,*.jpg and .*foo.*",
        "snake_case_name and __init__",
        "5~10 or 20~30, ~5~",
        r"\\server\share\.cache and \(x\) and \[y\] and \d+\.\d+",
        "&lt;b&gt; &copy; AT&T",
        "handlers[index](event) and [x](javascript:alert(1)) and ![x](data:image/png,a)",
        "Use <b>bold</b> or <img src=x onerror=alert(1)>",
        "<script>\nalert(1)\n</script>",
        "<!-- comment -->",
        "[1]: https://example.invalid/source",
    ];
    for source in sources {
        check_conversion(source, source);
    }
}

#[test]
fn displayed_formula_keeps_its_signs_and_unfenced_code_its_indentation() {
    for source in ["\\[\nf = x^3\n- 3x\n> y\n\\]", "$$\nf = x\n- 2x\n$$", "def f(x):\n    if x:\n\treturn 1"] {
        let text = format_nodes(&parse_markdown(source));
        assert_eq!(text.replace('\n', ""), source.replace('\n', ""));
    }
    check_conversion("$$\nx\n$$\n- a\n- b", "$$\nx\n$$ul{li{a}li{b}}");
    check_conversion("Inn ($$)\n- a\n- b", "Inn ($$)ul{li{a}li{b}}");
    check_conversion("Use `\\begin{x}`\n- a\n- b", "Use code{\\begin{x}}ul{li{a}li{b}}");
    check_conversion("Price: $$\n\n- a\n- b", "Price: $$ul{li{a}li{b}}");
}

#[test]
fn markdown_becomes_elements() {
    check_conversion("# Title", "h2{Title}");
    check_conversion(
        "**bold *and* more**, (_em_) ~~old~~ `a<b>`",
        "strong{bold em{and} more}, (em{em}) del{old} code{a<b>}",
    );
    check_conversion("**2*3*4** and **A**rtificial", "strong{2*3*4} and strong{A}rtificial");
    check_conversion("这是**重点**内容", "这是strong{重点}内容");
    check_conversion(r"\*plain\*", r"\*plain\*");
    check_conversion("> a\r\n> b\r\n\r\n---", "blockquote{a\nb}hr{}");
    check_conversion("```html\n&lt; <b> \\*\n", "pre=html{&lt; <b> \\*\n}");
    check_conversion("- a\n  * b", "ul{li{aul{li{b}}}}");
    check_conversion("![picture](https://example.invalid/a.png)", "a=https://example.invalid/a.png{picture}");
}

#[test]
fn list_markers_and_surplus_cells_are_kept() {
    check_conversion("1984. a\n2001. b", "ol{li=1984.{a}li=2001.{b}}");
    check_conversion("12\n+ 34", "12ul{li=+{34}}");
    check_conversion("|A|B|\n|-|-|\n|1|2|3|", "table{tr{th{A}th{B}}tr{td{1}td{2}|3|}}");
}

#[test]
fn operators_wildcards_and_markers_without_content_are_unchanged() {
    let sources = [
        "COUNT(*) counts rows, so use COUNT(*).",
        r#"Type "*" or "*", '**' or '**', [*] or [*], (_) or (_), "~~" or "~~"."#,
        "char *p = (char*) q; f(*a) + g(b*)",
        "**/build/** and *-test or tmp-* and *, or ,*",
        r"del C:\temp\*.* and C:\Users\_admin\#1\~x\$y and grep a\|b",
        "_id or id_, LIKE '_a%' or '%a_'",
        ">= 18 is adult",
        "> 18 is adult",
        "> 18 is adult\n> $65 is dear",
        "* 9-17 */2 * MON-FRI /bin/job",
        "* * matches any name",
        ">>> print(1)",
        "> a\n>= b",
        "* * * * * /bin/job",
        "* 5 * * 1 /bin/job",
        "* * * * *",
        "_____",
        "299792458.",
        "42)",
        "-",
        "x\n=",
        "# of items: 5",
        "[*]: <>",
    ];
    for source in sources {
        check_conversion(source, source);
    }
    check_conversion("## Press #", "h3{Press #}");
    check_conversion("12\n- 34", "12ul{li=-{34}}");
    check_conversion("- old\n+ new", "ul{li=-{old}}ul{li=+{new}}");
    check_conversion("|A|\n|-|\n|a\\|b|-|", "table{tr{th{A}}tr{td{a|b}|-|}}");
}

#[test]
fn delimiters_that_may_be_text_are_kept() {
    let find_delimiter = |source| {
        let tree = serde_json::json!(parse_markdown(source));
        tree[0].get("delimiter").unwrap_or(&tree[0]["children"][1]["delimiter"]).as_str().map(str::to_owned)
    };
    for (source, expected) in [("mytool *foo*", "*"), ("mytool *a b*", "*"), ("a _name_", "_"), ("# comment", "#")] {
        assert_eq!(find_delimiter(source).as_deref(), Some(expected), "{source}");
    }
    for source in ["a **bold**", "a ***both***", "## Title", "Title\n==="] {
        assert_eq!(find_delimiter(source), None, "{source}");
    }
}

#[test]
fn wildcards_in_commands_and_paths_are_unchanged() {
    for source in [
        "ls *foo*",
        "Run rm -rf build *cache* *tmp* now.",
        r#"find . -iname "*foo*" and zip --exclude=*bar*"#,
        "grep x .. *é*",
        "Use the pattern: *foo*",
        "Open *report*.pdf or *test*/main.rs",
    ] {
        check_conversion(source, source);
    }
    check_conversion("Run ls. It is *very* useful - *really*.", "Run ls. It is em{very} useful - em{really}.");
    check_conversion(
        "Use `rm -r` *carefully*, and ls **first**",
        "Use code{rm -r} em{carefully}, and ls strong{first}",
    );
    check_conversion("ls\n*Note* that ls *lists all files*", "ls\nem{Note} that ls em{lists all files}");
}

#[test]
fn items_with_an_operator_and_quotations_with_a_number_are_formatted() {
    check_conversion("* **Area:** w * h\n  ```py\n  a\n  ```", "ul{li{strong{Area:} w * hpre=py{a\n}}}");
    check_conversion("* `a * b`, see [x](https://a.invalid)", "ul{li{code{a * b}, see a=https://a.invalid{x}}}");
    check_conversion("* 2 * 3 = **6**", "ul{li=*{2 * 3 = strong{6}}}");
    check_conversion("> 1. **Open**\n> 2. Save", "blockquote{ol{li=1.{strong{Open}}li=2.{Save}}}");
    check_conversion("> 2024 was **good**", "> 2024 was strong{good}");
    check_conversion("> **Ages**\n> 18 is adult", "blockquote{strong{Ages}\n> 18 is adult}");
    check_conversion("> ```\n> 1 + 1\n> ```", "blockquote{pre{1 + 1\n}}");
    check_conversion("- > 18 is `adult`", "ul{li{> 18 is code{adult}}}");
}

#[test]
fn emphasis_may_start_and_end_with_punctuation() {
    check_conversion(
        r#"*"Hi!"* (*see (a)*) **Note:** **--all** ***both***"#,
        r#"em{"Hi!"} (em{see (a)}) strong{Note:} strong{--all} em{strong{both}}"#,
    );
    check_conversion(
        "**1) First** and **`code`**, *`code`*",
        "strong{1) First} and strong{code{code}}, em{code{code}}",
    );
}

#[test]
fn padded_cells_and_dense_markup_are_refused() {
    for (prefix, line_end) in [("", "\n"), ("", "\r\n"), ("", "\r"), ("> ", "\n")] {
        let header = format!("{prefix}{}|{line_end}{prefix}{}|{line_end}", "|a".repeat(100), "|-".repeat(100));
        let table = header + &format!("{prefix}a{line_end}").repeat(100) + line_end;
        assert!(check_markup_count(&table).is_ok());
        assert_eq!(check_markup_count(&table.repeat(10)).unwrap_err().code, "body_too_large", "{line_end:?}");
    }
    for unit in ["> ", "*a*", "- a\n", "a\n\n"] {
        assert!(check_markup_count(&unit.repeat(80_000)).is_err(), "{unit:?}");
    }
}

#[test]
fn long_ordinary_answers_are_accepted() {
    let table = format!(
        "{}|\n{}|\n{}",
        "| name ".repeat(10),
        "|---".repeat(10),
        format!("{}|\n", "| 12.5 ".repeat(10)).repeat(1000)
    );
    let code = format!("```rust\n{}```", "    let value = compute(&input[index], 2)?;\n".repeat(5000));
    let prose = "A sentence with **bold** text, and some more of the usual words after it.\n\n".repeat(3300);
    for source in [table, code, prose] {
        assert!(check_markup_count(&source).is_ok());
    }
}

#[test]
fn operator_inside_bold_text_is_kept() {
    for source in ["**2*3 = 6**", "*so 2*3 is 6*", "**a*b** and **c*d**"] {
        let output = format_nodes(&parse_markdown(source));
        assert!(["2*3", "a*b", "c*d"].iter().all(|term| source.contains(term) == output.contains(term)), "{output}");
    }
}

#[test]
fn deep_nesting_is_text() {
    for prefix in ["> ", "- ", "*", "**", "[", "1. "] {
        let source = format!("{0}é{0}", prefix.repeat(20_000));
        assert!(format_nodes(&parse_markdown(&source)).contains('é'), "{prefix:?}");
    }
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(5000))]

    #[test]
    fn every_letter_is_output_once(source in r"(é|é| |  |\t|\n|\n|\r\n|\*|\*\*|_|`|```|~|~~|> |- |1\. |# |\||-|\[|\]|\]: |\(|\)|\\|<|&){0,40}") {
        let output = format_nodes(&parse_markdown(&source));
        prop_assert_eq!(output.matches('é').count(), source.matches('é').count(), "{}", output);
    }

    #[test]
    fn every_symbol_without_a_meaning_in_markdown_is_output_once(source in r"(%|%|a| |\n|\n|\*|_|`|```|> |- |1\. |# |\||-|\[|\]|\]: |\(|\)|\\){0,40}") {
        let output = format_nodes(&parse_markdown(&source));
        prop_assert_eq!(output.matches('%').count(), source.matches('%').count(), "{}", output);
    }
}
