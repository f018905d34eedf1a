//! Joins the lines of a table row whose cells wrap.
//!
//! Programs draw such a row cell by cell, so the text moves up where the next cell starts. A row in which it never does
//! keeps its lines, which then keep their columns.

use super::bidi::has_right_to_left_text;
use super::glyphs::Glyph;
use super::late_text::{LABEL_ENDINGS, ends_with};
use super::layout::{Cell, MAX_ROW_SPACING, PageStyle, has_overlap};
use super::lines::{KERNING_RANGE, Line, measure_gap, sort_glyphs, write_words};
use hayro_interpret::kurbo::Rect;
use std::ops::{Range, RangeInclusive};

/// Distances in font sizes.
const LINE_SPACINGS: RangeInclusive<f64> = 0.8..=1.9;
pub const MAX_ALIGNMENT_ERROR: f64 = 0.3;
const MIN_FREE_WIDTH: f64 = 0.5;
/// As in a table of Markdown.
const LINE_BREAK: &str = "<br>";
const MAX_CELL_LINE_COUNT: usize = 32;
const MAX_CELL_COUNT: usize = 32;
/// Blocks of text that all have more lines are the columns of a page, or of a table that is drawn column by column.
const MAX_SHORTEST_CELL_LINE_COUNT: usize = 2;

/// The part of a line that lies in one cell.
pub struct Fragment<'a> {
    pub cell: Cell<'a>,
    pub line_index: usize,
    /// Its first glyph of the largest size.
    pub main_glyph: &'a Glyph,
}

/// Consecutive fragments, one below the other.
#[derive(Clone)]
pub struct Block<'a> {
    pub fragments: &'a [Fragment<'a>],
    pub extent: Range<f64>,
    /// The baselines of its first and last lines.
    pub top: f64,
    pub bottom: f64,
}

impl<'a> Block<'a> {
    pub fn new(fragments: &'a [Fragment<'a>]) -> Self {
        let extents = fragments.iter().map(|fragment| fragment.cell.extent.clone());
        let extent = extents.reduce(|all, next| all.start.min(next.start)..all.end.max(next.end));
        let [top, bottom] = [0, fragments.len() - 1].map(|index| fragments[index].main_glyph.baseline);
        Self { fragments, extent: extent.expect("a block has a fragment"), top, bottom }
    }

    pub fn get_font_size(&self) -> f64 {
        self.fragments[0].main_glyph.font_size
    }

    /// From its last line down to `fragment`, in font sizes.
    fn measure_spacing(&self, fragment: &Fragment) -> f64 {
        (self.bottom - fragment.main_glyph.baseline) / fragment.main_glyph.font_size.max(self.get_font_size())
    }

    pub fn is_continued_by(&self, fragment: &Fragment) -> bool {
        has_overlap(&self.extent, &fragment.cell.extent)
            && LINE_SPACINGS.contains(&self.measure_spacing(fragment))
            && !fragment.cell.glyphs[0].starts_cell
    }

    /// Whether it has several lines, and `bounds`, which are on the page's axes, are among or directly beside them.
    fn touches_lines(&self, bounds: Rect) -> bool {
        let area = Rect::new(self.extent.start, self.bottom, self.extent.end, self.top + self.get_font_size() / 2.0);
        let bounds = self.fragments[0].main_glyph.convert_from_page_axes(bounds);
        self.fragments.len() > 1 && area.inflate(self.get_font_size(), 0.0).overlaps(bounds)
    }

    /// Several numbers or labels belong to several rows.
    pub fn is_column(&self) -> bool {
        let is_number = |fragment: &&Fragment| fragment.cell.is_number() && !ends_with(fragment.cell.glyphs, &['-']);
        self.fragments.iter().filter(is_number).count() > 1
            || self.fragments.iter().filter(|fragment| ends_with(fragment.cell.glyphs, &LABEL_ENDINGS)).count() > 1
    }

    /// Whether the first word of `next` would have fitted after `previous`.
    fn has_forced_break(&self, previous: &Fragment, next: &Fragment) -> bool {
        let glyphs = next.cell.glyphs;
        let is_same_word =
            |left: &Glyph, right: &Glyph| !right.is_blank() && measure_gap(left, right).x < *KERNING_RANGE.end();
        let word_end = glyphs.chunk_by(is_same_word).next().and_then(<[Glyph]>::last).map_or(0.0, |last| last.right);
        let used_width = previous.cell.extent.end - previous.cell.extent.start + (word_end - next.cell.extent.start);
        used_width + MIN_FREE_WIDTH * self.get_font_size() < self.extent.end - self.extent.start
    }

    /// With `keeps_breaks`, its lines may be items that correspond to those of another cell.
    fn join_glyphs(&self, page: &PageStyle, keeps_breaks: bool) -> Vec<Glyph> {
        if let [fragment] = self.fragments {
            return fragment.cell.glyphs.to_vec();
        }
        let mut text = String::new();
        for (index, fragment) in self.fragments.iter().enumerate() {
            let mut glyphs = fragment.cell.glyphs.to_vec();
            if glyphs.iter().any(|glyph| has_right_to_left_text(&glyph.text)) {
                sort_glyphs(&mut glyphs);
            }
            let line = write_words(&glyphs, page.is_right_to_left);
            let changes_value = text.ends_with(char::is_numeric) && line.starts_with(char::is_numeric)
                || text.rsplit(' ').next().is_some_and(|word| word.contains("://"));
            text += match self.fragments[..index].last() {
                None => "",
                Some(_) if text.strip_suffix('-').is_some_and(|stem| stem.ends_with(char::is_alphanumeric)) => "",
                Some(previous) if keeps_breaks || changes_value || self.has_forced_break(previous, fragment) => {
                    LINE_BREAK
                }
                Some(_) => " ",
            };
            text += &line;
        }
        let Range { start: left, end: right } = self.extent;
        let ruled_extent = self.fragments[0].cell.glyphs[0].ruled_extent.clone();
        vec![Glyph { text, is_actual_text: true, left, right, ruled_extent, ..self.fragments[0].main_glyph.clone() }]
    }
}

/// `lines` are in the order in which they were drawn. A cell with one of `annotation_bounds` keeps its lines, into which
/// the text of that annotation is inserted later.
pub fn join_wrapped_rows(lines: Vec<Line>, has_space_glyphs: bool, annotation_bounds: &[Rect]) -> Vec<Line> {
    let page = PageStyle::new(&lines, has_space_glyphs);
    let fragments = list_fragments(&lines, &page);
    let (mut joined_lines, mut previous_row, mut rest) = (Vec::new(), Vec::new(), &fragments[..]);
    while let Some(&Fragment { line_index, .. }) = rest.first() {
        let has_annotation = |block: &Block| annotation_bounds.iter().any(|&bounds| block.touches_lines(bounds));
        if let Some(row) = find_wrapped_row(rest, &previous_row).filter(|row| !row.iter().any(has_annotation)) {
            joined_lines.push(join_row(&row, &page));
            previous_row = row;
        } else {
            joined_lines.push(lines[line_index].clone());
            let count = rest.iter().take_while(|fragment| fragment.line_index == line_index).count();
            previous_row = rest[..count].chunks(1).map(Block::new).collect();
        }
        rest = &rest[count_fragments(&previous_row)..];
    }
    joined_lines
}

pub fn list_fragments<'a>(lines: &'a [Line], page: &PageStyle) -> Vec<Fragment<'a>> {
    Vec::from_iter(lines.iter().enumerate().flat_map(|(line_index, line)| {
        page.split_cells(line).into_iter().map(move |cell| {
            let main_glyph = cell.glyphs.iter().rev().max_by(|left, right| left.font_size.total_cmp(&right.font_size));
            Fragment { main_glyph: main_glyph.expect("a cell has a glyph"), cell, line_index }
        })
    }))
}

fn count_fragments(row: &[Block]) -> usize {
    row.iter().map(|block| block.fragments.len()).sum()
}

/// The longest row at the start of `fragments` that ends with a line, and has a neighbor with the same columns.
fn find_wrapped_row<'a>(fragments: &'a [Fragment<'a>], previous_row: &[Block]) -> Option<Vec<Block<'a>>> {
    let mut row = list_adjacent_blocks(fragments);
    while row.len() > 1 {
        let (own_fragments, rest) = fragments.split_at(count_fragments(&row));
        let ends_line =
            rest.first().is_none_or(|next| next.line_index != own_fragments[own_fragments.len() - 1].line_index);
        if ends_line
            && is_wrapped_row(&row)
            && !cuts_block(previous_row, &row, rest)
            && (are_neighbors(previous_row, &row) || are_neighbors(&row, &list_adjacent_blocks(rest)))
        {
            return Some(row);
        }
        let shortened = row.pop()?.fragments.split_last()?.1;
        row.extend((!shortened.is_empty()).then(|| Block::new(shortened)));
    }
    None
}

/// Whether `row` starts or ends within a block of text, other than where its tallest cell does.
fn cuts_block(previous_row: &[Block], row: &[Block], rest: &[Fragment]) -> bool {
    let ((top, bottom), first, last) = (measure_span(row), &row[0], &row[row.len() - 1]);
    let tolerance = MAX_ALIGNMENT_ERROR * first.get_font_size();
    top - first.top > tolerance && matches!(previous_row, [block] if block.is_continued_by(&first.fragments[0]))
        || last.bottom - bottom > tolerance && rest.first().is_some_and(|next| last.is_continued_by(next))
}

/// The blocks at the start of `fragments` that are side by side.
fn list_adjacent_blocks<'a>(fragments: &'a [Fragment<'a>]) -> Vec<Block<'a>> {
    let mut blocks = Vec::<Block>::new();
    for (index, fragment @ Fragment { cell, main_glyph, .. }) in fragments.iter().enumerate() {
        let Some((last, others)) = blocks.split_last_mut() else {
            blocks.push(Block::new(&fragments[..1]));
            continue;
        };
        if main_glyph.direction != fragments[0].main_glyph.direction
            || others.iter().any(|block| has_overlap(&block.extent, &cell.extent))
        {
            break;
        }
        if last.is_continued_by(fragment) && last.fragments.len() < MAX_CELL_LINE_COUNT {
            *last = Block::new(&fragments[index - last.fragments.len()..=index]);
        } else if !has_overlap(&last.extent, &cell.extent)
            && last.measure_spacing(fragment) <= MAX_ALIGNMENT_ERROR
            && others.len() + 1 < MAX_CELL_COUNT
        {
            blocks.push(Block::new(&fragments[index..=index]));
        } else {
            break;
        }
    }
    blocks
}

/// The baselines of the highest and the lowest line.
fn measure_span(blocks: &[Block]) -> (f64, f64) {
    blocks.iter().fold((f64::MIN, f64::MAX), |(top, bottom), block| (top.max(block.top), bottom.min(block.bottom)))
}

/// `row` has several blocks.
fn is_wrapped_row(row: &[Block]) -> bool {
    let tolerance = MAX_ALIGNMENT_ERROR * row[0].get_font_size();
    let ((top, bottom), last_index) = (measure_span(row), row.len() - 1);
    let is_at_top = |block: &Block| top - block.top < tolerance;
    let is_at_bottom = |block: &Block| block.bottom - bottom < tolerance;
    let is_centered = |block: &Block| (block.top.midpoint(block.bottom) - top.midpoint(bottom)).abs() < tolerance;
    // A line below the last cell or above the first could also be a row of its own, unless another cell is as tall.
    let has_certain_span =
        row.iter().all(is_centered) || row[..last_index].iter().any(is_at_bottom) && row[1..].iter().any(is_at_top);
    let line_counts = row.iter().map(|block| block.fragments.len());
    has_certain_span
        && row.iter().all(|block| is_at_top(block) || is_at_bottom(block) || is_centered(block))
        && row.iter().any(|block| is_at_top(block) && is_at_bottom(block))
        && row.windows(2).any(|pair| pair[1].top - pair[0].bottom > tolerance)
        && line_counts.clone().min() <= Some(MAX_SHORTEST_CELL_LINE_COUNT)
        && !row.iter().any(Block::is_column)
}

/// Whether `lower` is the next row of the table of `upper`: they share a column, and no cell spans two of the other's.
fn are_neighbors(upper: &[Block], lower: &[Block]) -> bool {
    let count_most_overlaps = |extents: &[Range<f64>], others: &[Range<f64>]| {
        extents.iter().map(|extent| others.iter().filter(|other| has_overlap(extent, other)).count()).max()
    };
    let shares_columns = |get_extent: fn(&Block) -> Option<Range<f64>>| {
        let [upper, lower] = [upper, lower].map(|row| row.iter().map(get_extent).collect::<Option<Vec<_>>>());
        upper.zip(lower).is_some_and(|(upper, lower)| {
            [count_most_overlaps(&upper, &lower), count_most_overlaps(&lower, &upper)] == [Some(1); 2]
        })
    };
    // A centered heading need not overlap the values between its rules. Adjacent columns share a rule.
    let get_ruled_extent = |block: &Block| {
        let extent = block.fragments[0].cell.glyphs[0].ruled_extent.as_ref()?;
        Some(extent.start.next_up()..extent.end.next_down())
    };
    upper.len().min(lower.len()) > 1
        && (0.0..=MAX_ROW_SPACING)
            .contains(&((measure_span(upper).1 - measure_span(lower).0) / upper[0].get_font_size()))
        && (shares_columns(|block| Some(block.extent.clone())) || shares_columns(get_ruled_extent))
}

pub fn join_row(row: &[Block], page: &PageStyle) -> Line {
    let ((top, bottom), mut blocks) = (measure_span(row), row.to_vec());
    blocks.sort_by(|left, right| left.extent.start.total_cmp(&right.extent.start));
    let list_glyphs = |block: &Block| {
        let has_parallel_cell = row.iter().filter(|other| other.fragments.len() == block.fragments.len()).count() > 1;
        let mut glyphs = block.join_glyphs(page, has_parallel_cell);
        for glyph in &mut glyphs {
            (glyph.baseline, glyph.row_depth) = (glyph.baseline + (top - block.top), top - bottom);
        }
        glyphs[0].starts_cell = true;
        glyphs
    };
    blocks.iter().flat_map(list_glyphs).collect()
}
