//! Follows Markdown text far enough to know whether what follows it is inside code.

const MIN_FENCE_LENGTH: usize = 3;

#[derive(Clone, Debug, Default)]
pub struct CodeTracker {
    /// The backticks or tildes of the fence that is open before `last_line`.
    open_fence: Option<String>,
    last_line: String,
}

impl CodeTracker {
    pub fn push_text(&mut self, text: &str) {
        for (index, line) in text.split('\n').enumerate() {
            if index > 0 {
                self.open_fence = self.find_open_fence().map(str::to_owned);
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

    /// Whether `later_text` closes the open fence or span. `None` if more text still could.
    pub fn is_code_closed_by(&self, later_text: &str) -> Option<bool> {
        if let Some(fence) = self.find_open_fence() {
            return later_text.contains(fence).then_some(true);
        }
        let line_end = later_text.find('\n');
        let is_closed = later_text[..line_end.unwrap_or(later_text.len())].contains(self.find_open_span()?);
        (is_closed || line_end.is_some()).then_some(is_closed)
    }

    /// The fence that is open after `last_line`.
    fn find_open_fence(&self) -> Option<&str> {
        let line = self.last_line.trim();
        if let Some(fence) = &self.open_fence {
            // Models also append the closing fence to the last line of code.
            return (!line.ends_with(fence)).then_some(fence);
        }
        // A fence can follow the marker of a list item or a quotation.
        let line =
            line.trim_start_matches(|character: char| character.is_ascii_digit() || "-*+>.) ".contains(character));
        let symbol = line.chars().next().filter(|character| "`~".contains(*character))?;
        let (fence, language) = line.split_at(line.len() - line.trim_start_matches(symbol).len());
        (fence.len() >= MIN_FENCE_LENGTH && !language.contains(['`', symbol])).then_some(fence)
    }

    /// A span ends at a run of as many backticks as have opened it.
    fn find_open_span(&self) -> Option<&str> {
        let runs = self.last_line.split(|character| character != '`').filter(|run| !run.is_empty());
        runs.fold(None, |open_run, run| if open_run == Some(run) { None } else { open_run.or(Some(run)) })
    }
}
