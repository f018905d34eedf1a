//! Groups glyphs that are drawn one after another into phrases, which the layout positions as a whole.

use super::glyphs::Glyph;
use super::words::{KERNING_RANGE, MAX_BASELINE_SHIFT, measure_gap};
use hayro_interpret::kurbo::Vec2;
use std::ops::Range;

/// In font sizes.
pub const MAX_WORD_SPACING: f64 = 0.9;

/// Its glyphs have one direction, and at least one is not blank.
pub struct Phrase {
    pub glyphs: Vec<Glyph>,
    /// From left to right, without outer blanks.
    pub extent: Range<f64>,
    /// The medians of its glyphs, which exponents and drop caps do not change.
    pub baseline: f64,
    pub font_size: f64,
}

impl Phrase {
    /// `None` if all `glyphs` are blank.
    pub fn new(glyphs: Vec<Glyph>) -> Option<Self> {
        let shown_glyphs = glyphs.iter().filter(|glyph| !glyph.is_blank());
        let edges = shown_glyphs.clone().flat_map(|glyph| [glyph.left, glyph.right]);
        let extent = edges.clone().reduce(f64::min)?..edges.reduce(f64::max)?;
        let baseline = find_median(shown_glyphs.clone().map(|glyph| glyph.baseline))?;
        let font_size = find_median(shown_glyphs.map(|glyph| glyph.font_size))?;
        Some(Self { glyphs, extent, baseline, font_size })
    }

    pub fn get_direction(&self) -> Vec2 {
        self.glyphs[0].direction
    }

    /// Turns it around its first glyph.
    fn rotate_axes(&mut self, direction: Vec2) {
        let mut first = self.glyphs[0].clone();
        first.rotate_axes(direction);
        let (x_shift, y_shift) = (first.left - self.glyphs[0].left, first.baseline - self.glyphs[0].baseline);
        for glyph in &mut self.glyphs {
            (glyph.direction, glyph.baseline) = (direction, glyph.baseline + y_shift);
            (glyph.left, glyph.right) = (glyph.left + x_shift, glyph.right + x_shift);
        }
        (self.extent, self.baseline) =
            (self.extent.start + x_shift..self.extent.end + x_shift, self.baseline + y_shift);
    }
}

/// Of an even count, the lower one.
pub fn find_median(values: impl Iterator<Item = f64>) -> Option<f64> {
    let mut values = Vec::from_iter(values);
    let index = values.len().checked_sub(1)? / 2;
    Some(*values.select_nth_unstable_by(index, f64::total_cmp).1)
}

/// The phrases of each direction in the order in which they are drawn. The direction with the most glyphs is first.
pub fn group_phrases(glyphs: Vec<Glyph>) -> Vec<Vec<Phrase>> {
    let (mut phrases, mut groups) = (list_phrases(glyphs), Vec::new());
    while let Some(longest) = phrases.iter().max_by_key(|phrase| phrase.glyphs.len()) {
        let model = longest.glyphs[0].clone();
        let mut group = Vec::from_iter(phrases.extract_if(.., |phrase| phrase.glyphs[0].is_parallel_to(&model)));
        group.iter_mut().for_each(|phrase| phrase.rotate_axes(model.direction));
        groups.push(group);
    }
    groups.sort_by_cached_key(|group| std::cmp::Reverse(group.iter().map(|phrase| phrase.glyphs.len()).sum::<usize>()));
    groups
}

fn list_phrases(glyphs: Vec<Glyph>) -> Vec<Phrase> {
    let (mut runs, mut previous) = (Vec::<Vec<Glyph>>::new(), None::<Glyph>);
    for glyph in glyphs {
        let continuation = previous.replace(glyph.clone()).zip(runs.last_mut()).and_then(|(previous, run)| {
            let mut next = glyph.clone();
            next.rotate_axes(previous.direction);
            // This straightens text that follows a curve.
            let last = run.last()?;
            let (x_shift, y_shift) = (last.right - previous.right, last.baseline - previous.baseline);
            let (left, right, baseline) = (next.left + x_shift, next.right + x_shift, next.baseline + y_shift);
            let next = Glyph { direction: last.direction, left, right, baseline, ..next };
            let gap = measure_gap(last, &next);
            let is_near =
                (*KERNING_RANGE.start()..MAX_WORD_SPACING).contains(&gap.x) && gap.y.abs() <= MAX_BASELINE_SHIFT;
            (is_near && glyph.is_parallel_to(&previous)).then_some((run, next))
        });
        match continuation {
            Some((run, next)) => run.push(next),
            None => runs.push(vec![glyph]),
        }
    }
    runs.into_iter().filter_map(Phrase::new).collect()
}
