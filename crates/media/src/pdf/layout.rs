//! Writes the lines of a page as prose, as code with its indentation, or as a table with a tab between its columns.

use super::bidi::{has_right_to_left_text, list_directions};
use super::glyphs::Glyph;
use super::lines::{KERNING_RANGE, Line, measure_gap, write_words};
use std::ops::{Range, RangeInclusive};

/// Distances in font sizes.
const MAX_LINE_SPACING: f64 = 2.0;
const MAX_ROW_SPACING: f64 = 4.0;
const MAX_WORD_SPACING: f64 = 0.9;
const MONOSPACE_WIDTHS: RangeInclusive<f64> = 0.45..=0.65;
const MAX_WIDTH_ERROR: f64 = 0.02;
const MAX_GLYPHS_PER_SPACE: usize = 30;
const MAX_UNIT_LETTER_COUNT: usize = 3;
const MAX_COLUMN_COUNT: usize = 64;
const MAX_INDENTATION: usize = 80;

/// `names_typed_characters` is what the file's producer is known to do with the glyphs that right-to-left text mirrors.
pub fn write_lines(mut lines: Vec<Line>, names_typed_characters: bool) -> String {
    let glyphs = lines.iter().flatten();
    let directions = glyphs.clone().flat_map(|glyph| list_directions(&glyph.text));
    let page = PageStyle {
        is_right_to_left: directions.map(|is_right_to_left| if is_right_to_left { 1 } else { -1 }).sum::<i64>() > 0,
        has_space_glyphs: glyphs.clone().filter(|glyph| glyph.is_blank()).count() * MAX_GLYPHS_PER_SPACE
            >= glyphs.count(),
    };
    let bracket_score: i32 = lines.iter().map(|line| page.score_brackets(line)).sum();
    if bracket_score < 0 || bracket_score == 0 && names_typed_characters {
        lines.iter_mut().flatten().for_each(|glyph| glyph.is_actual_text = true);
    }
    let (mut text, mut index) = (String::new(), 0);
    while index < lines.len() {
        let rest = &lines[index..];
        let block = write_code(rest).or_else(|| page.write_table(rest));
        for line_text in block.unwrap_or_else(|| vec![page.write_prose(&rest[0])]) {
            if let Some(previous) = lines[..index].last().and_then(|line| line.last()) {
                let first = &lines[index][0];
                let is_near =
                    first.is_parallel_to(previous) && measure_gap(previous, first).y.abs() <= MAX_LINE_SPACING;
                text += if is_near { "\n" } else { "\n\n" };
            }
            text += line_text.trim_end();
            index += 1;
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

struct PageStyle {
    /// Whether most letters are of right-to-left scripts.
    is_right_to_left: bool,
    /// Otherwise only gaps separate words, as in TeX's output.
    has_space_glyphs: bool,
}

struct Cell<'a> {
    glyphs: &'a [Glyph],
    extent: Range<f64>,
}

impl Cell<'_> {
    /// It may have a unit, or be a dash that stands for zero.
    fn is_number(&self) -> bool {
        let count_glyphs = |is_counted: fn(char) -> bool| {
            self.glyphs.iter().filter(|glyph| glyph.text.starts_with(is_counted)).count()
        };
        count_glyphs(char::is_alphabetic) <= MAX_UNIT_LETTER_COUNT * count_glyphs(char::is_numeric).min(1)
    }
}

impl PageStyle {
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
        " ".repeat(indentation) + &write_words(line, self.is_right_to_left)
    }

    /// The leading `lines` whose cells form columns, if at least two of them have several cells.
    fn write_table(&self, lines: &[Line]) -> Option<Vec<String>> {
        let (mut columns, mut rows) = (Vec::new(), Vec::new());
        for (index, line) in lines.iter().enumerate() {
            let cells = self.split_cells(line);
            let can_be_row = lines[..index].last().map_or(cells.len() > 1, |previous| {
                line[0].is_parallel_to(&previous[0]) && measure_gap(&previous[0], &line[0]).y.abs() <= MAX_ROW_SPACING
            });
            let Some(new_columns) = can_be_row.then(|| merge_columns(&columns, &cells, index == 1)).flatten() else {
                break;
            };
            columns = new_columns;
            rows.push(cells);
        }
        join_number_columns(&mut columns, &rows);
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

    fn split_cells<'a>(&self, line: &'a Line) -> Vec<Cell<'a>> {
        let is_same_cell = |previous: &Glyph, next: &Glyph| {
            let can_be_space = !self.has_space_glyphs || previous.is_blank() || next.is_blank();
            let gap = measure_gap(previous, next).x;
            let is_dot_leader = previous.text == "." && next.text == ".";
            KERNING_RANGE.contains(&gap) || is_dot_leader || can_be_space && (0.0..MAX_WORD_SPACING).contains(&gap)
        };
        let build_cell = |glyphs: &'a [Glyph]| {
            let edges = glyphs.iter().filter(|glyph| !glyph.is_blank()).flat_map(|glyph| [glyph.left, glyph.right]);
            Some(Cell { glyphs, extent: edges.clone().reduce(f64::min)?..edges.reduce(f64::max)? })
        };
        line.chunk_by(is_same_cell).filter_map(build_cell).collect()
    }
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

fn has_overlap(left: &Range<f64>, right: &Range<f64>) -> bool {
    left.start <= right.end && right.start <= left.end
}
