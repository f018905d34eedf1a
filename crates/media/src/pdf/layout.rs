//! Writes the lines of a page as prose, as code with its indentation, or as a table with a tab between its columns.

use super::bidi::{has_right_to_left_text, list_directions};
use super::glyphs::Glyph;
use super::graphics::Figure;
use super::lines::{KERNING_RANGE, Line, measure_gap, measure_line_spacing, write_words};
use std::collections::BTreeSet;
use std::ops::{Range, RangeInclusive};

/// Distances in font sizes.
const MAX_LINE_SPACING: f64 = 2.0;
pub const MAX_ROW_SPACING: f64 = 4.0;
const MAX_RULE_SHIFT: f64 = 0.2;
/// Between the contents of two adjacent cells.
const CELL_PADDINGS: RangeInclusive<f64> = -0.2..=2.5;
const MAX_WORD_SPACING: f64 = 0.9;
const MONOSPACE_WIDTHS: RangeInclusive<f64> = 0.45..=0.65;
const MAX_WIDTH_ERROR: f64 = 0.02;
const MAX_GLYPHS_PER_SPACE: usize = 30;
const MAX_UNIT_LETTER_COUNT: usize = 3;
const MAX_COLUMN_COUNT: usize = 64;
/// Of a table whose headings do not overlap its columns.
const MIN_HEADED_ROW_COUNT: usize = 3;
/// Below a heading that may be merged.
const MAX_PROBED_ROW_COUNT: usize = 8;
const MAX_INDENTATION: usize = 80;

/// Otherwise only gaps separate words, as in TeX's output.
pub fn has_space_glyphs(lines: &[Line]) -> bool {
    let glyphs = lines.iter().flatten();
    glyphs.clone().filter(|glyph| glyph.is_blank()).count() * MAX_GLYPHS_PER_SPACE >= glyphs.count()
}

/// `names_typed_characters` is what the file's producer is known to do with the glyphs that right-to-left text mirrors.
pub fn write_lines(
    mut lines: Vec<Line>,
    figures: &[Figure],
    has_space_glyphs: bool,
    names_typed_characters: bool,
) -> String {
    let page = PageStyle::new(&lines, has_space_glyphs);
    let bracket_score: i32 = lines.iter().map(|line| page.score_brackets(line)).sum();
    if bracket_score < 0 || bracket_score == 0 && names_typed_characters {
        lines.iter_mut().flatten().for_each(|glyph| glyph.is_actual_text = true);
    }
    // A marker has a line of its own, and no effect on the layout of the others.
    let markers = BTreeSet::from_iter(figures.iter().map(|figure| (figure.find_line_index(&lines), figure.marker)));
    let list_markers = |index| markers.range((index, "")..(index + 1, "")).map(|(_, marker)| *marker);
    let (mut text, mut index) = (String::from_iter(list_markers(0).flat_map(|marker| [marker, "\n"])), 0);
    while index < lines.len() {
        let rest = &lines[index..];
        let block = write_code(rest).or_else(|| page.write_table(rest));
        for line_text in block.unwrap_or_else(|| vec![page.write_prose(&rest[0])]) {
            if let Some(previous) = lines[..index].last().and_then(|line| line.last()) {
                let first = &lines[index][0];
                let is_near =
                    first.is_parallel_to(previous) && measure_line_spacing(previous, first) <= MAX_LINE_SPACING;
                text += if is_near { "\n" } else { "\n\n" };
            }
            text += line_text.trim_end();
            index += 1;
            text.extend(list_markers(index).flat_map(|marker| ["\n", marker]));
        }
    }
    text
}

/// The leading `lines` whose glyphs all have one width, with as many spaces as each gap holds.
fn write_code(lines: &[Line]) -> Option<Vec<String>> {
    let first = &lines[0][0];
    let width = first.right - first.left;
    let is_code = |line: &&Line| {
        line.is_sorted_by_key(|glyph| glyph.left)
            && line.iter().all(|glyph| {
                let errors = [glyph.right - glyph.left - width, glyph.baseline - line[0].baseline];
                errors.iter().all(|error| error.abs() < MAX_WIDTH_ERROR * first.font_size)
                    && glyph.is_parallel_to(first)
                    && !has_right_to_left_text(&glyph.text)
            })
    };
    // Digits have one width in most fonts.
    let has_letter = lines[0].iter().any(|glyph| !glyph.text.starts_with(char::is_numeric));
    if !has_letter || !MONOSPACE_WIDTHS.contains(&(width / first.font_size)) {
        return None;
    }
    let lines = lines.iter().take_while(is_code);
    let margin = lines.clone().map(|line| line[0].left).reduce(f64::min)?;
    let write_line = |line: &Line| {
        let ends = [margin].into_iter().chain(line.iter().map(|glyph| glyph.right));
        let count_spaces = |gap: f64| ((gap / width + 0.7) as usize).min(MAX_INDENTATION);
        line.iter().zip(ends).map(|(glyph, end)| " ".repeat(count_spaces(glyph.left - end)) + &glyph.text).collect()
    };
    Some(lines.map(write_line).collect())
}

pub struct PageStyle {
    /// Whether most letters are of right-to-left scripts.
    pub is_right_to_left: bool,
    has_space_glyphs: bool,
}

/// Its columns, and the cells of each row.
type Table<'a> = (Vec<Range<f64>>, Vec<Vec<Cell<'a>>>);

pub struct Cell<'a> {
    pub glyphs: &'a [Glyph],
    pub extent: Range<f64>,
}

impl Cell<'_> {
    /// Whether it is centered between vertical rules, and no other rule divides that column in `later_lines`.
    fn heads_ruled_column(&self, later_lines: &[Line]) -> bool {
        let Some(rules) = &self.glyphs[0].ruled_extent else { return false };
        let tolerance = MAX_RULE_SHIFT * self.glyphs[0].font_size;
        let is_inner = |edge: f64| (rules.start + tolerance..rules.end - tolerance).contains(&edge);
        let later_glyphs = later_lines.iter().take(MAX_PROBED_ROW_COUNT).flatten();
        (rules.start.midpoint(rules.end) - self.extent.start.midpoint(self.extent.end)).abs() < tolerance
            && !later_glyphs
                .filter_map(|glyph| glyph.ruled_extent.as_ref())
                .any(|other| is_inner(other.start) || is_inner(other.end))
    }

    /// It may have a unit, or be a dash that stands for zero.
    pub fn is_number(&self) -> bool {
        let count_glyphs = |is_counted: fn(char) -> bool| {
            self.glyphs.iter().filter(|glyph| glyph.text.starts_with(is_counted)).count()
        };
        count_glyphs(char::is_alphabetic) <= MAX_UNIT_LETTER_COUNT * count_glyphs(char::is_numeric).min(1)
    }
}

impl PageStyle {
    pub fn new(lines: &[Line], has_space_glyphs: bool) -> Self {
        let directions = lines.iter().flatten().flat_map(|glyph| list_directions(&glyph.text));
        Self {
            is_right_to_left: directions.map(|is_right_to_left| if is_right_to_left { 1 } else { -1 }).sum::<i64>() > 0,
            has_space_glyphs,
        }
    }

    /// For a right-to-left line with a pair of brackets, 1 if the first opens it and -1 if the first closes it.
    fn score_brackets(&self, line: &Line) -> i32 {
        if !line.iter().any(|glyph| has_right_to_left_text(&glyph.text)) {
            return 0;
        }
        let text = write_words(line, self.is_right_to_left);
        let score_pair = |[opening, closing]: [char; 2]| {
            let (start, end) = text.find(opening).zip(text.find(closing))?;
            has_right_to_left_text(&text[start.min(end)..start.max(end)]).then_some(if start < end { 1 } else { -1 })
        };
        [['(', ')'], ['[', ']']].into_iter().filter_map(score_pair).sum()
    }

    fn write_prose(&self, line: &Line) -> String {
        let indentation = line.iter().take_while(|glyph| glyph.is_blank() && !self.is_right_to_left).count();
        let is_one_part = line.iter().any(|glyph| has_right_to_left_text(&glyph.text));
        let parts = line.chunk_by(|previous, next| {
            is_one_part || !next.starts_cell || KERNING_RANGE.contains(&measure_gap(previous, next).x)
        });
        let texts = parts.map(|part| write_words(part, self.is_right_to_left)).filter(|text| !text.is_empty());
        " ".repeat(indentation) + &Vec::from_iter(texts).join("\t")
    }

    /// The columns that the cells of the leading `lines` form, and those cells.
    fn find_columns<'a>(&self, lines: &'a [Line]) -> Table<'a> {
        let (mut columns, mut rows) = (Vec::new(), Vec::new());
        let headings = self
            .split_cells(&lines[0])
            .into_iter()
            .filter(|cell| !cell.is_number() || cell.heads_ruled_column(&lines[1..]));
        let mut ruled_columns = Vec::from_iter(headings.filter_map(|cell| cell.glyphs[0].ruled_extent.clone()));
        for (index, line) in lines.iter().enumerate() {
            let mut cells = self.split_cells(line);
            align_with_rules(&mut cells, &mut ruled_columns);
            let can_be_row = lines[..index].last().map_or(cells.len() > 1, |previous| is_next_row(previous, line));
            let Some(new_columns) = can_be_row.then(|| merge_columns(&columns, &cells, index == 1)).flatten() else {
                break;
            };
            columns = new_columns;
            rows.push(cells);
        }
        join_number_columns(&mut columns, &rows);
        (columns, rows)
    }

    /// As `find_columns`, if the first of `lines` has one heading for each column of the others. A centered heading need
    /// not overlap its column.
    fn find_headed_columns<'a>(&self, lines: &'a [Line]) -> Option<Table<'a>> {
        let [first, second, ..] = lines else { return None };
        let mut headings = self.split_cells(first);
        (headings.len() > 1 && !headings.iter().any(Cell::is_number) && is_next_row(first, second)).then_some(())?;
        let (columns, mut rows) = self.find_columns(&lines[1..]);
        // Each column is as wide on both sides of its heading, and so must end where the next one starts.
        let spans = Vec::from_iter(headings.iter().zip(&columns).map(|(Cell { extent, .. }, column)| {
            let center = extent.start.midpoint(extent.end);
            let half_width = (center - column.start.min(extent.start)).max(column.end - center);
            center - half_width..center + half_width
        }));
        let is_adjacent =
            |pair: &[Range<f64>]| CELL_PADDINGS.contains(&((pair[1].start - pair[0].end) / first[0].font_size));
        (columns.len() == headings.len() && spans.windows(2).all(is_adjacent)).then_some(())?;
        headings.iter_mut().zip(&columns).for_each(|(heading, column)| heading.extent = column.clone());
        rows.insert(0, headings);
        Some((columns, rows))
    }

    /// As `find_columns`, if the rules around a cell of the first of `lines` enclose several columns of the others. That
    /// cell belongs to the first of them.
    fn find_spanned_columns<'a>(&self, lines: &'a [Line]) -> Option<Table<'a>> {
        let [first, second, ..] = lines else { return None };
        let mut headings = self.split_cells(first);
        let spans: Vec<_> = headings.iter().map(|cell| cell.glyphs[0].ruled_extent.clone()).collect::<Option<_>>()?;
        (spans.len() > 1 && spans.is_sorted_by(|left, right| left.end <= right.start) && is_next_row(first, second))
            .then_some(())?;
        let (mut columns, mut rows) = self.find_columns(&lines[1..]);
        let mut has_merged_cell = false;
        for (heading, span) in headings.iter_mut().zip(spans) {
            // A heading may have no values.
            if !columns.iter().any(|column| has_overlap(column, &span)) {
                columns.insert(columns.partition_point(|column| column.start < span.start), heading.extent.clone());
            }
            let mut own_columns = columns.iter().filter(|column| span.start <= column.start && column.end <= span.end);
            heading.extent = own_columns.next()?.clone();
            has_merged_cell |= own_columns.next().is_some();
        }
        rows.insert(0, headings);
        has_merged_cell.then_some((columns, rows))
    }

    /// The leading `lines` whose cells form columns, if at least two of them have several cells.
    fn write_table(&self, lines: &[Line]) -> Option<Vec<String>> {
        let (mut columns, mut rows) = self.find_columns(lines);
        let is_aligned = rows.len() > 1 && columns.len() == rows[0].len();
        let find_table = |lines, row_count: usize| {
            self.find_headed_columns(lines).filter(|table| table.1.len() >= row_count.max(MIN_HEADED_ROW_COUNT))
        };
        // A line that repeats the headings starts another table.
        let repeats_headings =
            |line: &Line| line.iter().map(|glyph| &glyph.text).eq(lines[0].iter().map(|glyph| &glyph.text));
        let find_first_table = || {
            let row_count = 1 + lines[1..].iter().position(repeats_headings)?;
            find_table(&lines[..row_count], row_count)
        };
        if !is_aligned && let Some(table) = find_table(lines, rows.len()).or_else(find_first_table) {
            (columns, rows) = table;
        } else if rows.len() == 1
            && let Some(table) = self.find_spanned_columns(lines)
        {
            (columns, rows) = table;
        }
        let write_row = |cells: &Vec<Cell>| {
            let mut texts = Vec::from_iter(columns.iter().map(|column| {
                let cells = cells.iter().filter(|cell| has_overlap(&cell.extent, column));
                Vec::from_iter(cells.map(|cell| write_words(cell.glyphs, self.is_right_to_left))).join(" ")
            }));
            if self.is_right_to_left {
                texts.reverse();
            }
            texts.join("\t")
        };
        (rows.iter().filter(|cells| cells.len() > 1).count() > 1).then(|| rows.iter().map(write_row).collect())
    }

    pub fn split_cells<'a>(&self, line: &'a Line) -> Vec<Cell<'a>> {
        let is_same_cell = |previous: &Glyph, next: &Glyph| {
            let can_be_space = !self.has_space_glyphs || previous.is_blank() || next.is_blank();
            let gap = measure_gap(previous, next).x;
            let is_dot_leader = previous.text == "." && next.text == ".";
            let is_space = can_be_space && !next.starts_cell && (0.0..MAX_WORD_SPACING).contains(&gap);
            KERNING_RANGE.contains(&gap) || is_dot_leader || is_space
        };
        let build_cell = |glyphs: &'a [Glyph]| {
            let edges = glyphs.iter().filter(|glyph| !glyph.is_blank()).flat_map(|glyph| [glyph.left, glyph.right]);
            Some(Cell { glyphs, extent: edges.clone().reduce(f64::min)?..edges.reduce(f64::max)? })
        };
        line.chunk_by(is_same_cell).filter_map(build_cell).collect()
    }
}

fn is_next_row(previous: &Line, line: &Line) -> bool {
    line[0].is_parallel_to(&previous[0]) && measure_line_spacing(&previous[0], &line[0]) <= MAX_ROW_SPACING
}

/// A cell that is alone in one of the ruled `columns` starts with it, and so overlaps its heading however both are
/// aligned. A column with several cells is a group of columns, and is removed.
fn align_with_rules(cells: &mut [Cell], columns: &mut Vec<Range<f64>>) {
    columns.retain(|column| {
        let is_member = |cell: &&mut Cell| {
            cell.glyphs[0].ruled_extent.as_ref().is_some_and(|own| {
                (own.start - column.start).abs().max((own.end - column.end).abs())
                    < MAX_RULE_SHIFT * cell.glyphs[0].font_size
            })
        };
        let mut members = Vec::from_iter(cells.iter_mut().filter(is_member));
        if let [cell] = &mut members[..] {
            cell.extent.start = cell.extent.start.min(column.start.next_up());
        }
        members.len() <= 1
    });
}

/// The sorted `columns` after a row of `cells`. `None` if that row joins or splits a column, or shares none.
/// Numbers that follow the headings need not share one.
fn merge_columns(columns: &[Range<f64>], cells: &[Cell], is_after_headings: bool) -> Option<Vec<Range<f64>>> {
    let mut merged = Vec::from_iter(columns.iter().chain(cells.iter().map(|cell| &cell.extent)).cloned());
    merged.sort_by(|left, right| left.start.total_cmp(&right.start));
    merged.dedup_by(|next, column| has_overlap(next, column).then(|| column.end = column.end.max(next.end)).is_some());
    let is_one_column = |extent: &Range<f64>| {
        columns.iter().filter(|column| has_overlap(column, extent)).count() <= 1
            && cells.iter().filter(|cell| has_overlap(&cell.extent, extent)).count() <= 1
    };
    let are_numbers = (2..=columns.len()).contains(&cells.len()) && cells.iter().all(Cell::is_number);
    let shares_column =
        columns.is_empty() || merged.len() < columns.len() + cells.len() || is_after_headings && are_numbers;
    (shares_column && merged.len() <= MAX_COLUMN_COUNT && merged.iter().all(is_one_column)).then_some(merged)
}

/// A spreadsheet aligns numbers to the right and their heading to the left, so the two need not overlap.
fn join_number_columns(columns: &mut Vec<Range<f64>>, rows: &[Vec<Cell>]) {
    let has_cell = |row: &[Cell], column: &Range<f64>| row.iter().any(|cell| has_overlap(&cell.extent, column));
    columns.dedup_by(|next, column| {
        let mut next_cells = rows.iter().flatten().filter(|cell| has_overlap(&cell.extent, next));
        let mut first_cells = rows[0].iter().filter(|cell| has_overlap(&cell.extent, column));
        let mut later_cells = rows[1..].iter().flatten().filter(|cell| has_overlap(&cell.extent, column));
        let is_one_column = first_cells.any(|cell| !cell.is_number())
            && !later_cells.any(Cell::is_number)
            && rows.iter().all(|row| !(has_cell(row, column) && has_cell(row, next)))
            && next_cells.all(Cell::is_number);
        is_one_column.then(|| column.end = next.end).is_some()
    });
}

pub fn has_overlap(left: &Range<f64>, right: &Range<f64>) -> bool {
    left.start <= right.end && right.start <= left.end
}
