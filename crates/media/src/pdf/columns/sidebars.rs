//! Finds sidebars: blocks of any lines that would interrupt the sentences of the prose beside them.
//!
//! A label is beside the start of its value, so it interrupts no sentence. A table's cell with several lines does, but
//! its gutter continues through an adjacent row.

use super::{BlockPair, Gutter, Line, MAX_LINE_SHIFT, Phrase};
use super::{find_block_pair, list_gutters, measure_width, moves_up, orient_extent};

/// Distances in font sizes.
const MIN_PROSE_WIDTH: f64 = 12.0;
const MAX_ROW_SPACING: f64 = 4.0;
/// Of its block's width. A shorter line was not wrapped, even if the next one starts in lower case.
const MIN_FULL_LINE_FRACTION: f64 = 0.75;
/// A sidebar has this many lines directly below each other.
const MIN_CONSECUTIVE_LINE_COUNT: usize = 3;
const MIN_INTERRUPTION_COUNT: usize = 2;
/// Of the wrapped lines beside the sidebar.
const MIN_INTERRUPTION_FRACTION: f64 = 0.4;

/// A sidebar can be on either side of the prose, and be drawn before or after it.
pub fn list_sidebar_gutters(phrases: &[Phrase]) -> Vec<Gutter> {
    let list_in_direction = |is_right_to_left| {
        list_gutters(phrases, is_right_to_left, |earlier_lines, later_lines| {
            let is_sidebar_pair = |BlockPair { blocks: [first, second], gutter }: &BlockPair| {
                (interrupts_prose(first, second) || interrupts_prose(second, first))
                    && !has_adjacent_row(gutter, phrases, is_right_to_left)
            };
            [later_lines, skip_higher_lines(earlier_lines, later_lines)]
                .into_iter()
                .find_map(|later_lines| find_block_pair(earlier_lines, later_lines).filter(is_sidebar_pair))
        })
    };
    [false, true].into_iter().flat_map(list_in_direction).collect()
}

/// `later_lines` from the top of the last block of `earlier_lines` on. Browsers draw a float before the title above it.
fn skip_higher_lines<'a>(earlier_lines: &[Line], later_lines: &'a [Line]) -> &'a [Line] {
    let block = earlier_lines.chunk_by(|line, next| !moves_up(line, next)).next_back().unwrap_or_default();
    let is_higher = |line: &&Line| block.first().is_some_and(|top_line| moves_up(top_line, line));
    &later_lines[later_lines.iter().take_while(is_higher).count()..]
}

fn interrupts_prose(sidebar: &[Line], prose: &[Line]) -> bool {
    if !sidebar.chunk_by(Line::is_directly_above).any(|lines| lines.len() >= MIN_CONSECUTIVE_LINE_COUNT) {
        return false;
    }
    // With this offset, a line interrupts a sentence if it is beside its continuation, but not if beside its start.
    let mut heights = Vec::from_iter(sidebar.iter().map(|line| line.baseline + MAX_LINE_SHIFT * line.font_size));
    heights.sort_by(f64::total_cmp);
    let count_lines_below = |line: &Line| heights.partition_point(|&height| height < line.baseline);
    let min_width = MIN_FULL_LINE_FRACTION * measure_width(prose);
    let (mut wrap_count, mut interruption_count) = (0, 0);
    for (line, next) in prose.iter().zip(&prose[1..]) {
        let is_full = line.extent.end - line.extent.start >= min_width.max(MIN_PROSE_WIDTH * line.font_size);
        let is_beside = count_lines_below(line) > 0 && count_lines_below(next) < heights.len();
        if is_full && is_beside && line.wraps_into(next) {
            wrap_count += 1;
            interruption_count += usize::from(count_lines_below(line) > count_lines_below(next));
        }
    }
    interruption_count >= MIN_INTERRUPTION_COUNT
        && interruption_count as f64 >= MIN_INTERRUPTION_FRACTION * f64::from(wrap_count)
}

/// Whether the text directly above or below `gutter` has phrases on both of its sides, before any that crosses it.
fn has_adjacent_row(gutter: &Gutter, phrases: &[Phrase], is_right_to_left: bool) -> bool {
    let gap = orient_extent(&gutter.extent, is_right_to_left);
    [(gutter.heights.end, 1.0), (gutter.heights.start, -1.0)].into_iter().any(|(edge, sign)| {
        let distances = phrases.iter().map(|phrase| (sign * (phrase.baseline - edge), phrase));
        let mut neighbors = Vec::from_iter(distances.filter(|(distance, _)| *distance >= 0.0));
        neighbors.sort_by(|left, right| left.0.total_cmp(&right.0));
        let (mut previous_distance, mut has_text) = (0.0, [false; 2]);
        for (distance, Phrase { extent, font_size, .. }) in neighbors {
            let crosses_gutter = extent.start < gap.start && extent.end > gap.end;
            if crosses_gutter || distance - previous_distance > MAX_ROW_SPACING * font_size {
                break;
            }
            (previous_distance, has_text[usize::from(extent.end > gap.end)]) = (distance, true);
        }
        has_text == [true; 2]
    })
}
