//! Finds columns of prose, which are read one after another.
//!
//! Programs draw one such column after the other, and a table row by row. So a gutter is where the drawing order moves
//! up from one block of wrapped paragraphs to the next, or between such a block and a sidebar.

mod sidebars;

use super::phrases::Phrase;
use std::ops::{Range, RangeInclusive};

/// Distances in font sizes.
const LINE_SPACINGS: RangeInclusive<f64> = 0.8..=2.6;
const MAX_LINE_SHIFT: f64 = 0.5;
/// Justified text has wider gaps than a phrase.
const MAX_JUSTIFIED_GAP: f64 = 4.0;
/// Of a line into the next column.
const MAX_OVERHANG: f64 = 3.0;
const MIN_WRAPPED_WIDTH: f64 = 4.0;
/// In a script without capitals, only its width tells a wrapped line from a label.
const MIN_UNCASED_WRAPPED_WIDTH: f64 = 10.0;
/// Of the next line's width.
const MIN_WRAPPED_FRACTION: f64 = 0.5;
/// A column is prose if this part of its lines continue a sentence, or `MIN_PARAGRAPH_WRAP_COUNT` consecutive ones do.
const MIN_WRAP_FRACTION: f64 = 0.6;
const MIN_PARAGRAPH_WRAP_COUNT: usize = 4;
/// In both columns together. The wrapped cells of a table row have fewer.
const MIN_WRAP_COUNT: usize = 6;
/// Columns of one width may also have tables, code or a list of contents, if each has this many wrapped lines.
const MIN_MIXED_WRAP_COUNT: usize = 2;
const MIN_WIDTH_RATIO: f64 = 0.85;

pub struct Gutter {
    pub extent: Range<f64>,
    /// Of the baselines beside it.
    pub heights: Range<f64>,
}

/// Two blocks of lines side by side, of which one is drawn after the other.
struct BlockPair<'a> {
    blocks: [&'a [Line]; 2],
    gutter: Gutter,
}

/// Consecutive phrases on one baseline. Its extent increases in the direction of the search.
struct Line {
    extent: Range<f64>,
    baseline: f64,
    font_size: f64,
    first_letter: Option<char>,
}

impl Line {
    fn is_directly_above(&self, next: &Self) -> bool {
        LINE_SPACINGS.contains(&((self.baseline - next.baseline) / self.font_size))
            && next.extent.start < self.extent.end
            && self.extent.start < next.extent.end
    }

    /// Whether `next` continues a sentence that was wrapped at the end of this line.
    fn wraps_into(&self, next: &Self) -> bool {
        let width = self.extent.end - self.extent.start;
        let min_width = match next.first_letter {
            Some(letter) if letter.is_lowercase() => MIN_WRAPPED_WIDTH,
            Some(letter) if letter.is_alphabetic() && !letter.is_uppercase() => MIN_UNCASED_WRAPPED_WIDTH,
            _ => return false,
        };
        self.is_directly_above(next)
            && width >= (min_width * self.font_size).max(MIN_WRAPPED_FRACTION * (next.extent.end - next.extent.start))
    }
}

/// The gutters after a first column, from top to bottom and with disjoint heights. `phrases` are in drawing order.
pub fn find_gutters(phrases: &[Phrase], is_right_to_left: bool) -> Vec<Gutter> {
    let mut gutters = list_gutters(phrases, is_right_to_left, |earlier_lines, later_lines| {
        find_block_pair(earlier_lines, later_lines).filter(|pair| are_columns(pair.blocks))
    });
    if gutters.is_empty() {
        gutters = sidebars::list_sidebar_gutters(phrases);
    }
    gutters.sort_by(|left, right| right.heights.end.total_cmp(&left.heights.end));
    gutters.dedup_by(|lower, upper| lower.heights.end > upper.heights.start);
    gutters
}

/// The gutters of the pairs that `find_pair` returns for the lines before and after each upward move.
fn list_gutters(
    phrases: &[Phrase],
    is_right_to_left: bool,
    find_pair: impl for<'a> Fn(&'a [Line], &'a [Line]) -> Option<BlockPair<'a>>,
) -> Vec<Gutter> {
    let (lines, mut gutters, mut index) = (list_lines(phrases, is_right_to_left), Vec::new(), 1);
    while index < lines.len() {
        let pair = moves_up(&lines[index - 1], &lines[index]).then(|| find_pair(&lines[..index], &lines[index..]));
        let Some(BlockPair { blocks, gutter }) = pair.flatten() else {
            index += 1;
            continue;
        };
        gutters.push(Gutter { extent: orient_extent(&gutter.extent, is_right_to_left), ..gutter });
        index += blocks[1].len();
    }
    gutters
}

fn moves_up(line: &Line, next: &Line) -> bool {
    line.baseline < next.baseline - next.font_size
}

fn orient_extent(extent: &Range<f64>, is_right_to_left: bool) -> Range<f64> {
    if is_right_to_left { -extent.end..-extent.start } else { extent.clone() }
}

fn list_lines(phrases: &[Phrase], is_right_to_left: bool) -> Vec<Line> {
    let mut lines = Vec::from_iter(phrases.iter().map(|Phrase { glyphs, extent, baseline, font_size }| Line {
        extent: orient_extent(extent, is_right_to_left),
        baseline: *baseline,
        font_size: *font_size,
        first_letter: glyphs.iter().flat_map(|glyph| glyph.text.chars()).find(|first| first.is_alphanumeric()),
    }));
    lines.dedup_by(|next, line| {
        let gap = (next.extent.start - line.extent.end).max(line.extent.start - next.extent.end);
        let is_same_line = (next.baseline - line.baseline).abs() < MAX_LINE_SHIFT * line.font_size
            && gap < MAX_JUSTIFIED_GAP * line.font_size;
        if is_same_line {
            line.extent = line.extent.start.min(next.extent.start)..line.extent.end.max(next.extent.end);
        }
        is_same_line
    });
    lines
}

/// The last of `earlier_lines` and the first of `later_lines`, as far as a gutter separates them.
fn find_block_pair<'a>(earlier_lines: &'a [Line], later_lines: &'a [Line]) -> Option<BlockPair<'a>> {
    let first = later_lines.first()?;
    let mut top = first.baseline + first.font_size;
    let is_before = |line: &&Line| line.extent.end < first.extent.start && line.baseline < top;
    let first_column = &earlier_lines[earlier_lines.len() - earlier_lines.iter().rev().take_while(is_before).count()..];
    let x = first_column.iter().map(|line| line.extent.end).reduce(f64::max)?;
    let (mut end, mut line_count) = (x, 0);
    for line in later_lines {
        // Only a further column may start higher.
        if line.extent.start < x - MAX_OVERHANG * line.font_size || line.baseline > top && line.extent.start < end {
            break;
        }
        (top, end, line_count) = (top.max(line.baseline + line.font_size), end.max(line.extent.end), line_count + 1);
    }
    let later_columns = &later_lines[..line_count];
    let lines = first_column.iter().chain(later_columns);
    let bottom = lines.map(|line| line.baseline - MAX_LINE_SHIFT * line.font_size).reduce(f64::min)?;
    let start = later_columns.iter().map(|line| line.extent.start).reduce(f64::min)?;
    let gutter = Gutter { extent: x..start.max(x), heights: bottom..top };
    Some(BlockPair { blocks: [first_column, later_columns], gutter })
}

fn measure_width(lines: &[Line]) -> f64 {
    lines.iter().map(|line| line.extent.end - line.extent.start).fold(0.0, f64::max)
}

fn are_columns(blocks: [&[Line]; 2]) -> bool {
    let wraps = blocks.map(|lines| Vec::from_iter(lines.windows(2).map(|pair| pair[0].wraps_into(&pair[1]))));
    let count_wraps = |wraps: &Vec<bool>| wraps.iter().filter(|&&is_wrap| is_wrap).count();
    let is_prose = |wraps: &Vec<bool>| {
        wraps.split(|is_wrap| !is_wrap).any(|run| run.len() >= MIN_PARAGRAPH_WRAP_COUNT)
            || count_wraps(wraps) as f64 >= (MIN_WRAP_FRACTION * wraps.len() as f64).max(1.0)
    };
    let [first_width, later_width] = blocks.map(measure_width);
    let has_one_width = first_width.min(later_width) >= MIN_WIDTH_RATIO * first_width.max(later_width);
    wraps.iter().map(count_wraps).sum::<usize>() >= MIN_WRAP_COUNT
        && (wraps.iter().all(is_prose)
            || has_one_width && wraps.iter().all(|each| count_wraps(each) >= MIN_MIXED_WRAP_COUNT))
}
