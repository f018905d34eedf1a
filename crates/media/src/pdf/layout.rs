//! Writes a page with each text at its position, as `pdftotext -layout` does, but columns of prose one after another.

use super::bidi::{has_right_to_left_text, list_directions};
use super::columns::{Gutter, find_gutters};
use super::glyphs::{Glyph, LETTER_HEIGHT};
use super::grid::{Cell, write_rows};
use super::headings::align_numbers;
use super::phrases::{MAX_WORD_SPACING, Phrase, find_median, group_phrases};
use super::rows::{Inset, Row, list_rows};
use super::spacing::SpacingStyle;
use super::words::write_words;
use hayro_interpret::kurbo::{Point, Rect, Vec2};
use std::ops::RangeInclusive;

/// Distances in font sizes.
const USUAL_PITCH: f64 = 0.45;
const MAX_SPACE_WIDTH: f64 = 0.35;
const MONOSPACE_WIDTHS: RangeInclusive<f64> = 0.45..=0.65;
const MAX_WIDTH_ERROR: f64 = 0.005;
/// A blank line precedes a row beyond the first distance, and beyond the second if an adjacent spacing is much smaller.
const MAX_LINE_SPACING: f64 = 2.0;
const MAX_TIGHT_LINE_SPACING: f64 = 1.45;
const MAX_SPACING_RATIO: f64 = 1.2;
const MAX_UNDERLINE_DEPTH: f64 = 0.2;
/// Nearer vertical rules are one double rule.
const MIN_RULE_DISTANCE: f64 = 0.6;
const MAX_RULE_OVERLAP: f64 = 0.1;
/// Up to this many vertical rules that separate no cells are a frame.
const FRAME_RULE_COUNT: usize = 2;
const MAX_GLYPHS_PER_SPACE: usize = 30;
const MAX_COLUMN_COUNT: usize = 16;
/// In the page's units, of a page that has only annotations.
const DEFAULT_FONT_SIZE: f64 = 12.0;

/// What a file's producer is known to do.
#[derive(Clone, Copy)]
pub struct ProducerStyle {
    pub spacing_style: SpacingStyle,
    /// It maps a glyph that right-to-left text mirrors to the character that was typed.
    pub names_typed_characters: bool,
}

/// What a page shows besides glyphs, on the page's axes.
#[derive(Default)]
pub struct Overlay {
    /// Each joins the row beside it.
    pub insets: Vec<Inset>,
    /// Each has a line of its own.
    pub figures: Vec<Inset>,
    pub rules: Vec<Rect>,
}

/// Text of another direction than most follows the rest. `glyphs` are in drawing order.
pub fn write_page(glyphs: Vec<Glyph>, overlay: Overlay, producer: ProducerStyle) -> String {
    let mut groups = group_phrases(glyphs);
    let style = PageStyle::new(&groups, producer);
    groups.resize_with(groups.len().max(1), Vec::new);
    let (mut overlay, mut texts) = (Some(overlay), Vec::new());
    for phrases in groups {
        let direction = phrases.first().map_or(Vec2::new(1.0, 0.0), Phrase::get_direction);
        let axes = Glyph { direction, ..Glyph::default() };
        let Overlay { mut insets, mut figures, mut rules } = overlay.take().unwrap_or_default();
        let bounds = insets.iter_mut().chain(&mut figures).map(|inset| &mut inset.bounds).chain(&mut rules);
        bounds.for_each(|bounds| *bounds = axes.convert_from_page_axes(*bounds));
        let font_sizes = phrases.iter().flat_map(|phrase| &phrase.glyphs).map(|glyph| glyph.font_size);
        let writer = RegionWriter { style, direction, font_size: find_median(font_sizes).unwrap_or(DEFAULT_FONT_SIZE) };
        writer.write_columns(Region { phrases, overlay: Overlay { insets, figures, rules } }, 1, &mut texts);
    }
    texts.retain(|text| !text.is_empty());
    texts.join("\n\n")
}

#[derive(Clone, Copy)]
struct PageStyle {
    /// Whether most letters are of right-to-left scripts.
    is_right_to_left: bool,
    /// The largest gap without a space glyph that is within a cell.
    max_word_gap: f64,
    names_typed_characters: bool,
}

impl PageStyle {
    fn new(groups: &[Vec<Phrase>], producer: ProducerStyle) -> Self {
        let glyphs = groups.iter().flatten().flat_map(|phrase| &phrase.glyphs);
        let directions = glyphs.clone().flat_map(|glyph| list_directions(&glyph.text));
        let is_right_to_left =
            directions.map(|is_right_to_left| if is_right_to_left { 1 } else { -1 }).sum::<i64>() > 0;
        let has_space_glyphs =
            glyphs.clone().filter(|glyph| glyph.is_blank()).count() * MAX_GLYPHS_PER_SPACE >= glyphs.count();
        let max_word_gap = match producer.spacing_style {
            SpacingStyle::TextObjects => 0.0,
            _ if has_space_glyphs => MAX_SPACE_WIDTH,
            // As in TeX's output.
            _ => MAX_WORD_SPACING,
        };
        Self { is_right_to_left, max_word_gap, names_typed_characters: producer.names_typed_characters }
    }

    /// For a right-to-left cell with a pair of brackets, 1 if the first opens it and -1 if the first closes it.
    fn score_brackets(&self, cell: &Phrase) -> i32 {
        if !cell.glyphs.iter().any(|glyph| has_right_to_left_text(&glyph.text)) {
            return 0;
        }
        let text = write_words(&cell.glyphs, self.is_right_to_left);
        let score_pair = |[opening, closing]: [char; 2]| {
            let (start, end) = text.find(opening).zip(text.find(closing))?;
            has_right_to_left_text(&text[start.min(end)..start.max(end)]).then_some(if start < end { 1 } else { -1 })
        };
        [['(', ')'], ['[', ']']].into_iter().filter_map(score_pair).sum()
    }
}

/// A part of a page, on the axes of its phrases.
#[derive(Default)]
struct Region {
    phrases: Vec<Phrase>,
    overlay: Overlay,
}

impl Region {
    /// The part above each of `gutters` and the two beside it, and then the part below the last.
    fn divide_at_gutters(self, gutters: &[Gutter], is_right_to_left: bool) -> Vec<Self> {
        let mut parts = Vec::from_iter((0..=3 * gutters.len()).map(|_| Self::default()));
        let find_part = |Point { x, y }| {
            let index = gutters.partition_point(|gutter| gutter.heights.start > y);
            let gutter = gutters.get(index).filter(|gutter| gutter.heights.end > y);
            let is_left = gutter.map(|Gutter { extent, .. }| x < extent.start.midpoint(extent.end));
            3 * index + is_left.map_or(0, |is_left| if is_left == is_right_to_left { 2 } else { 1 })
        };
        for phrase in self.phrases {
            let center = Point::new(phrase.extent.start.midpoint(phrase.extent.end), phrase.baseline);
            parts[find_part(center)].phrases.push(phrase);
        }
        let Overlay { insets, figures, rules } = self.overlay;
        insets.into_iter().for_each(|inset| parts[find_part(inset.bounds.center())].overlay.insets.push(inset));
        figures.into_iter().for_each(|figure| parts[find_part(figure.bounds.center())].overlay.figures.push(figure));
        rules.into_iter().for_each(|rule| parts[find_part(rule.center())].overlay.rules.push(rule));
        parts
    }
}

struct RegionWriter {
    style: PageStyle,
    direction: Vec2,
    /// That of most glyphs.
    font_size: f64,
}

impl RegionWriter {
    /// `region` starts with column number `column_number` of its page.
    fn write_columns(&self, region: Region, column_number: usize, texts: &mut Vec<String>) {
        let gutters = find_gutters(&region.phrases, self.style.is_right_to_left);
        if gutters.is_empty() || column_number == MAX_COLUMN_COUNT {
            return texts.push(self.write_region(region));
        }
        for part in region.divide_at_gutters(&gutters, self.style.is_right_to_left) {
            self.write_columns(part, column_number + 1, texts);
        }
    }

    fn write_region(&self, Region { phrases, overlay }: Region) -> String {
        let rows = list_rows(phrases, overlay.insets, self.direction, self.font_size);
        let (vertical_rules, horizontal_rules): (Vec<_>, Vec<_>) =
            overlay.rules.into_iter().partition(|rule| rule.height() > rule.width());
        let heights = Vec::from_iter(rows.iter().map(|row| (row.baseline, row.font_size)));
        let mut rows = Vec::from_iter(rows.into_iter().map(|row| self.divide_row(row, &vertical_rules)));
        let bracket_score: i32 = rows.iter().flat_map(|row| &row.0).map(|cell| self.style.score_brackets(cell)).sum();
        if bracket_score < 0 || bracket_score == 0 && self.style.names_typed_characters {
            let glyphs = rows.iter_mut().flat_map(|row| &mut row.0).flat_map(|cell| &mut cell.glyphs);
            glyphs.for_each(|glyph| glyph.is_actual_text = true);
        }
        let mut figures = overlay.figures;
        figures.sort_by(|left, right| left.bounds.y1.total_cmp(&right.bounds.y1));
        let mut lines = Vec::new();
        for (index, line) in self.write_grid(&rows).into_iter().enumerate() {
            let (baseline, font_size) = heights[index];
            while let Some(figure) = figures.pop_if(|figure| figure.bounds.y1 - LETTER_HEIGHT * font_size >= baseline) {
                lines.push(figure.text);
            }
            if index > 0 && starts_paragraph(&heights, index, &rows[index].0, &horizontal_rules) {
                lines.push(String::new());
            }
            lines.push(line);
        }
        lines.extend(figures.into_iter().rev().map(|figure| figure.text));
        lines.join("\n")
    }

    /// The cells of `row`, and the positions of those of `vertical_rules` that show its columns.
    fn divide_row(&self, row: Row, vertical_rules: &[Rect]) -> (Vec<Phrase>, Vec<f64>) {
        let (font_size, height) = (row.font_size, row.baseline + LETTER_HEIGHT / 2.0 * row.font_size);
        let crossing_rules = vertical_rules.iter().filter(|rule| (rule.y0..=rule.y1).contains(&height));
        let mut positions = Vec::from_iter(crossing_rules.map(|rule| rule.center().x));
        positions.sort_by(f64::total_cmp);
        let cells = row.into_cells(&positions, self.style.max_word_gap);
        let count_cells_before =
            |x: f64| cells.partition_point(|cell| cell.extent.start - MAX_RULE_OVERLAP * font_size < x);
        // Such as the edges of a check box.
        let is_in_cell = |x: f64| {
            cells[..count_cells_before(x)].last().is_some_and(|cell| x < cell.extent.end + MAX_RULE_OVERLAP * font_size)
        };
        positions.retain(|&x| !is_in_cell(x));
        positions.dedup_by(|next, x| {
            *next - *x < MIN_RULE_DISTANCE * font_size && count_cells_before(*next) == count_cells_before(*x)
        });
        let separates_cells = positions.iter().any(|&x| (1..cells.len()).contains(&count_cells_before(x)));
        if positions.len() <= FRAME_RULE_COUNT && !separates_cells {
            positions.clear();
        }
        (cells, positions)
    }

    fn write_grid(&self, rows: &[(Vec<Phrase>, Vec<f64>)]) -> Vec<String> {
        let is_right_to_left = self.style.is_right_to_left;
        let orient_extent = |start: f64, end: f64| if is_right_to_left { -end..-start } else { start..end };
        // With a width, the parts of one rule do not move each other, although their positions differ slightly.
        let half_width = MAX_RULE_OVERLAP * self.font_size;
        let build_rule =
            |&x: &f64| Cell { extent: orient_extent(x - half_width, x + half_width), text: "|".into(), is_rule: true };
        let build_text = |Phrase { glyphs, extent, .. }: &Phrase| Cell {
            extent: orient_extent(extent.start, extent.end),
            text: write_words(glyphs, is_right_to_left),
            is_rule: false,
        };
        let mut grid = Vec::from_iter(rows.iter().map(|(cells, rule_positions)| {
            let mut cells = Vec::from_iter(cells.iter().map(build_text).chain(rule_positions.iter().map(build_rule)));
            cells.sort_by(|left, right| left.extent.start.total_cmp(&right.extent.start));
            cells
        }));
        align_numbers(&mut grid);
        // The outer rules would cost tokens, and separate nothing.
        let texts = grid.iter().flatten().filter(|cell| !cell.is_rule);
        let (start, end) = texts
            .fold((f64::MAX, f64::MIN), |(start, end), cell| (start.min(cell.extent.start), end.max(cell.extent.end)));
        grid.iter_mut().for_each(|cells| cells.retain(|cell| (start..=end).contains(&cell.extent.start)));
        // With the pitch of a listing, its indentation is exact.
        let cells = rows.iter().flat_map(|(cells, _)| cells);
        match cells.filter(|cell| is_monospaced(cell) && !is_right_to_left).max_by_key(|cell| cell.glyphs.len()) {
            Some(Phrase { glyphs, extent, .. }) => {
                write_rows(&grid, glyphs[0].right - glyphs[0].left, Some(extent.start))
            }
            None => write_rows(&grid, USUAL_PITCH * self.font_size, None),
        }
    }
}

fn is_monospaced(Phrase { glyphs, font_size, .. }: &Phrase) -> bool {
    let get_width = |glyph: &Glyph| (glyph.right - glyph.left) / font_size;
    // Digits have one width in most fonts.
    glyphs.iter().any(|glyph| glyph.text.starts_with(char::is_alphabetic))
        && glyphs.iter().any(|glyph| !glyph.text.starts_with(char::is_alphanumeric))
        && MONOSPACE_WIDTHS.contains(&get_width(&glyphs[0]))
        && glyphs.iter().all(|glyph| (get_width(glyph) - get_width(&glyphs[0])).abs() < MAX_WIDTH_ERROR)
}

/// Whether a gap or a rule separates the row at `index`, which has `cells`, from the previous one. `heights` are the
/// baseline and the font size of each row.
fn starts_paragraph(heights: &[(f64, f64)], index: usize, cells: &[Phrase], horizontal_rules: &[Rect]) -> bool {
    let ((previous_baseline, font_size), (baseline, _)) = (heights[index - 1], heights[index]);
    let spacing = previous_baseline - baseline;
    let mut adjacent_spacings = heights[index.saturating_sub(2)..].windows(2).take(3).map(|pair| pair[0].0 - pair[1].0);
    let is_between = |rule: &Rect| {
        (baseline..previous_baseline - MAX_UNDERLINE_DEPTH * font_size).contains(&rule.center().y)
            && cells.iter().any(|cell| rule.x0 <= cell.extent.start && cell.extent.end <= rule.x1)
    };
    spacing > MAX_LINE_SPACING * font_size
        || spacing > MAX_TIGHT_LINE_SPACING * font_size
            && adjacent_spacings.any(|other| spacing > MAX_SPACING_RATIO * other)
        || horizontal_rules.iter().any(is_between)
}
