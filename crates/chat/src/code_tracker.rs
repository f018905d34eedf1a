//! Follows Markdown text far enough to know whether what follows it is inside code.

const MIN_FENCE_LENGTH: usize = 3;

#[derive(Clone, Debug, Default)]
pub struct CodeTracker {
    /// The fence that is open before `last_line`.
    open_fence: Option<Fence>,
    last_line: String,
}

#[derive(Clone, Debug)]
struct Fence {
    /// Backticks or tildes.
    delimiter: String,
    /// Models nest fences of one length, and name the language of the inner one.
    depth: usize,
}

impl Fence {
    /// The fence that `line` opens, which can follow the marker of a list item or a quotation.
    fn parse_opening_line(line: &str) -> Option<Self> {
        let is_marker = |character: char| character.is_ascii_digit() || "-*+>.) ".contains(character);
        let line = line.trim().trim_start_matches(is_marker);
        let symbol = line.chars().next().filter(|character| "`~".contains(*character))?;
        let (delimiter, language) = line.split_at(line.len() - line.trim_start_matches(symbol).len());
        (delimiter.len() >= MIN_FENCE_LENGTH && !language.contains(['`', symbol]))
            .then(|| Self { delimiter: delimiter.to_owned(), depth: 1 })
    }

    /// What remains open after `line`.
    fn apply_line(self, line: &str) -> Option<Self> {
        let line = line.trim();
        let depth = match line.strip_prefix(&self.delimiter) {
            // Models also append the closing fence to the last line of code, or text to that fence.
            _ if line.ends_with(&self.delimiter) => self.depth - 1,
            Some(rest) if may_name_language(rest) => self.depth + 1,
            Some(_) => self.depth - 1,
            None => self.depth,
        };
        (depth > 0).then_some(Self { depth, ..self })
    }
}

/// Whether `text` after a delimiter is not clearly prose. A wrong `true` can only turn a call into text.
fn may_name_language(text: &str) -> bool {
    text.trim_start_matches(['`', '~', ' ', '{', '.']).starts_with(|character: char| character.is_ascii_alphabetic())
        && !text.ends_with(['.', ',', ':', '!', '?', '。'])
        && (text.trim_start_matches(['`', '~']).split_whitespace().count() <= 2 || text.contains(['=', '{']))
}

impl CodeTracker {
    pub fn push_text(&mut self, text: &str) {
        for (index, line) in text.split('\n').enumerate() {
            if index > 0 {
                self.open_fence = self.find_open_fence();
                self.last_line.clear();
            }
            self.last_line += line;
        }
    }

    /// Whether a fenced block is open, or a code span on the line that `next_text` continues.
    pub fn is_in_code(&self, next_text: &str) -> bool {
        let starts_line = next_text.trim_start_matches([' ', '\t', '\r']).starts_with('\n');
        self.find_open_fence().is_some()
            || (self.open_fence.is_none() && !starts_line && self.find_open_span().is_some())
    }

    /// Whether `later_text` closes the open fence or span. `None` if more text still could. Its last line counts for a
    /// fence only if `is_final`.
    pub fn is_code_closed_by(&self, later_text: &str, is_final: bool) -> Option<bool> {
        if let Some(fence) = self.find_open_fence() {
            let mut lines = later_text.split_inclusive('\n').filter(|line| is_final || line.ends_with('\n'));
            // A delimiter that seemed to open a nested fence has closed this one if no later delimiter matches it.
            let later_fence = lines.try_fold(Fence { depth: 1, ..fence }, Fence::apply_line);
            return later_fence.is_none_or(|fence| is_final && fence.depth > 1).then_some(true);
        }
        let line_end = later_text.find('\n');
        let is_closed = later_text[..line_end.unwrap_or(later_text.len())].contains(self.find_open_span()?);
        (is_closed || line_end.is_some()).then_some(is_closed)
    }

    /// The fence that is open after `last_line`.
    fn find_open_fence(&self) -> Option<Fence> {
        match self.open_fence.clone() {
            Some(fence) => fence.apply_line(&self.last_line),
            None => Fence::parse_opening_line(&self.last_line),
        }
    }

    /// A span ends at a run of as many backticks as have opened it.
    fn find_open_span(&self) -> Option<&str> {
        let runs = self.last_line.split(|character| character != '`').filter(|run| !run.is_empty());
        runs.fold(None, |open_run, run| if open_run == Some(run) { None } else { open_run.or(Some(run)) })
    }
}
