//! Puts the phrases that share a baseline into one row, whenever they were drawn, and divides it into cells.

use super::bidi::has_right_to_left_text;
use super::glyphs::Glyph;
use super::labels::USUAL_MARK_HEIGHT;
use super::phrases::{MAX_WORD_SPACING, Phrase};
use super::words::{KERNING_RANGE, MAX_BASELINE_SHIFT, measure_gap, sort_glyphs};
use hayro_interpret::kurbo::{Rect, Vec2};

/// Distances in font sizes.
const MAX_ROW_SHIFT: f64 = 0.48;
const MAX_CENTERED_SHIFT: f64 = 0.8;
const MAX_OVERLAP: f64 = 0.15;
const MAX_INSET_SHIFT: f64 = 0.9;
/// From the top of a tall field to its first baseline.
const FIRST_LINE_DEPTH: f64 = 1.2;
/// The size of a line, as a multiple of its exponents'.
const MAX_BASE_SIZE: f64 = 1.5;
/// In the choice of an inset's row, as a part of a vertical distance.
const HORIZONTAL_DISTANCE_WEIGHT: f64 = 0.05;
/// How many rows above a phrase it may join.
const ROW_SEARCH_COUNT: usize = 4;

/// A text that stands for an annotation or a drawing, and so has no baseline.
pub struct Inset {
    pub bounds: Rect,
    pub text: String,
}

pub struct Row {
    phrases: Vec<Phrase>,
    /// Those of its longest phrase.
    pub baseline: f64,
    pub font_size: f64,
    longest_glyph_count: usize,
}

impl Row {
    fn new(phrase: Phrase) -> Self {
        let Phrase { baseline, font_size, .. } = phrase;
        Self { longest_glyph_count: phrase.glyphs.len(), phrases: vec![phrase], baseline, font_size }
    }

    fn has_room_for(&self, phrase: &Phrase) -> bool {
        let (smaller, larger) = (self.font_size.min(phrase.font_size), self.font_size.max(phrase.font_size));
        (self.baseline - phrase.baseline).abs() < MAX_ROW_SHIFT * larger.min(MAX_BASE_SIZE * smaller)
            && !self.phrases.iter().any(|other| has_overlapping_text(other, phrase))
    }

    fn add_phrase(&mut self, phrase: Phrase) {
        if phrase.glyphs.len() > self.longest_glyph_count {
            (self.baseline, self.font_size) = (phrase.baseline, phrase.font_size);
            self.longest_glyph_count = phrase.glyphs.len();
        }
        self.phrases.push(phrase);
    }

    fn measure_horizontal_distance(&self, bounds: Rect) -> f64 {
        let measure = |Phrase { extent, .. }: &Phrase| (extent.start - bounds.x1).max(bounds.x0 - extent.end).max(0.0);
        self.phrases.iter().map(measure).fold(f64::MAX, f64::min)
    }

    /// From left to right. Vertical rules cross the row at the sorted `rule_positions`. A gap without a space glyph
    /// separates words up to `max_word_gap`, and otherwise cells.
    pub fn into_cells(self, rule_positions: &[f64], max_word_gap: f64) -> Vec<Phrase> {
        let (mut cells, mut previous) = (Vec::<Vec<Glyph>>::new(), None::<Glyph>);
        let count_rules = |glyph: &Glyph| rule_positions.partition_point(|&x| x < glyph.left.midpoint(glyph.right));
        for glyph in merge_phrases(self.phrases) {
            let continues_cell = previous.as_ref().zip(cells.last()).is_some_and(|(previous, cell)| {
                let gap = measure_gap(previous, &glyph).x;
                let has_space = cell[cell.len() - 1].text.ends_with(char::is_whitespace) || glyph.text.starts_with(' ');
                let is_space = gap < if has_space { MAX_WORD_SPACING } else { max_word_gap }
                    && count_rules(previous) == count_rules(&glyph);
                let is_dot_leader = previous.text == "." && glyph.text == ".";
                glyph.is_blank() || gap <= *KERNING_RANGE.end() || is_dot_leader || is_space
            });
            previous = if glyph.is_blank() { previous } else { Some(glyph.clone()) };
            match cells.last_mut().filter(|_| continues_cell) {
                Some(cell) => cell.push(glyph),
                None => cells.push(vec![glyph]),
            }
        }
        cells.into_iter().filter_map(Phrase::new).collect()
    }
}

/// The rows of `phrases` from top to bottom. `insets` are on their axes, and `font_size` is that of most text.
pub fn list_rows(mut phrases: Vec<Phrase>, insets: Vec<Inset>, direction: Vec2, font_size: f64) -> Vec<Row> {
    phrases.sort_by(|left, right| right.baseline.total_cmp(&left.baseline));
    let mut rows = Vec::<Row>::new();
    for phrase in phrases {
        match rows.iter_mut().rev().take(ROW_SEARCH_COUNT).find(|row| row.has_room_for(&phrase)) {
            Some(row) => row.add_phrase(phrase),
            None => rows.push(Row::new(phrase)),
        }
    }
    let mut rows = join_centered_rows(rows);
    for Inset { bounds, text } in insets {
        let baseline =
            (bounds.center().y - USUAL_MARK_HEIGHT * font_size).max(bounds.y1 - FIRST_LINE_DEPTH * font_size);
        let is_level = |row: &&mut Row| {
            (row.baseline - baseline).abs() < MAX_INSET_SHIFT * row.font_size
                || (bounds.y0..bounds.y1 - MAX_BASELINE_SHIFT * row.font_size).contains(&row.baseline)
        };
        let measure_distance = |row: &Row| {
            (row.baseline - baseline).abs() + HORIZONTAL_DISTANCE_WEIGHT * row.measure_horizontal_distance(bounds)
        };
        let row = rows.iter_mut().filter(is_level).min_by(|a, b| measure_distance(a).total_cmp(&measure_distance(b)));
        let (baseline, font_size) = row.as_ref().map_or((baseline, font_size), |row| (row.baseline, row.font_size));
        let (text, Rect { x0: left, x1: right, .. }) = (format!(" {} ", text.replace('\n', "<br>")), bounds);
        let glyph = Glyph { text, is_actual_text: true, direction, left, right, baseline, font_size, run_index: None };
        match (Phrase::new(vec![glyph]), row) {
            (Some(phrase), Some(row)) => row.phrases.push(phrase),
            (phrase, _) => rows.extend(phrase.map(Row::new)),
        }
    }
    rows.sort_by(|left, right| right.baseline.total_cmp(&left.baseline));
    rows
}

/// A cell that is centered beside two lines is half a line from each, and joins the first.
fn join_centered_rows(rows: Vec<Row>) -> Vec<Row> {
    let (mut rows, mut joined_rows) = (rows.into_iter().peekable(), Vec::new());
    while let Some(mut row) = rows.next() {
        let is_beside = |phrase: &Phrase| {
            row.phrases.iter().all(|own| own.extent.end < phrase.extent.start || phrase.extent.end < own.extent.start)
        };
        let next = rows.next_if(|next| {
            row.baseline - next.baseline < MAX_CENTERED_SHIFT * row.font_size.min(next.font_size)
                && next.phrases.iter().all(is_beside)
        });
        if let Some(next) = next {
            row.baseline = row.baseline.midpoint(next.baseline);
            row.phrases.extend(next.phrases);
        }
        joined_rows.push(row);
    }
    joined_rows
}

/// Each word keeps its glyphs' order, and replaces the fillers of other phrases below it.
fn merge_phrases(phrases: Vec<Phrase>) -> Vec<Glyph> {
    let (mut words, mut fillers) = (Vec::<Vec<Glyph>>::new(), Vec::new());
    for (phrase_index, Phrase { glyphs, .. }) in phrases.iter().enumerate() {
        for (index, glyph) in glyphs.iter().enumerate() {
            let continues_word = index > 0
                && !is_filler(glyphs, index - 1)
                && KERNING_RANGE.contains(&measure_gap(&glyphs[index - 1], glyph).x);
            match words.last_mut().filter(|_| continues_word) {
                _ if is_filler(glyphs, index) => fillers.push((phrase_index, glyph)),
                Some(word) => word.push(glyph.clone()),
                None => words.push(vec![glyph.clone()]),
            }
        }
    }
    let is_covered = |&(phrase_index, filler): &(usize, &Glyph)| {
        let center = filler.left.midpoint(filler.right);
        let covers_filler = |Phrase { glyphs, extent, .. }: &Phrase| {
            extent.contains(&center) && !(0..glyphs.len()).all(|index| is_filler(glyphs, index))
        };
        !filler.is_blank()
            && phrases.iter().enumerate().any(|(index, other)| index != phrase_index && covers_filler(other))
    };
    words.extend(fillers.into_iter().filter(|filler| !is_covered(filler)).map(|(_, filler)| vec![filler.clone()]));
    words.sort_by(|left, right| left[0].left.total_cmp(&right[0].left));
    let mut glyphs = words.concat();
    // Programs draw such a row from either end, or word by word.
    if glyphs.iter().any(|glyph| has_right_to_left_text(&glyph.text)) {
        sort_glyphs(&mut glyphs);
    }
    glyphs
}

/// Whether the glyph only marks where a value is written.
fn is_filler(glyphs: &[Glyph], index: usize) -> bool {
    let neighbors = &glyphs[index.saturating_sub(1)..glyphs.len().min(index + 2)];
    match glyphs[index].text.trim() {
        "" | "_" | "…" => true,
        "." => neighbors.iter().filter(|glyph| glyph.text == ".").count() > 1,
        _ => false,
    }
}

fn has_overlapping_text(first: &Phrase, second: &Phrase) -> bool {
    let (start, end) = (first.extent.start.max(second.extent.start), first.extent.end.min(second.extent.end));
    let list_glyphs = |Phrase { glyphs, .. }: &Phrase| {
        let is_near = |&index: &usize| glyphs[index].right > start && glyphs[index].left < end;
        let indices = (0..glyphs.len()).filter(is_near).filter(|&index| !is_filler(glyphs, index));
        Vec::from_iter(indices.map(|index| (glyphs[index].left, glyphs[index].right)))
    };
    let max_overlap = MAX_OVERLAP * first.font_size.min(second.font_size);
    end - start > max_overlap && {
        let others = list_glyphs(second);
        let overlaps = |&(left, right): &(f64, f64)| {
            others.iter().any(|other| right.min(other.1) - left.max(other.0) > max_overlap)
        };
        list_glyphs(first).iter().any(overlaps)
    }
}
