//! Parses a growing text with a syntax tree. It follows all paths through the tree at once, and never backtracks.

use super::lexeme::ScanState;
use super::{Field, Node, NodeId};
use crate::scanner::{Mismatch, ScanResult};
use indexmap::IndexSet;
use std::collections::HashSet;

#[derive(Clone, Debug, Default)]
pub struct Matcher {
    frames: IndexSet<Frame>,
    marks: Vec<Mark>,
    /// The paths that are at a lexeme which starts at `offset` and has not mismatched.
    paths: Vec<(Path, ScanState)>,
    offset: usize,
    /// The furthest offset at which a lexeme has mismatched.
    mismatch_offset: usize,
    /// The first path that has reached the end of the root.
    complete_path: Option<Path>,
}

/// A position in the tree. Nodes are shared, so it includes the way back to the root.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Frame {
    node: NodeId,
    /// For arguments, the state of their `MemberOrder` instead.
    finished_child_count: u64,
    /// The index of the frame that continues after `node`.
    parent: Option<usize>,
}

#[derive(Clone, Copy, Debug)]
struct Path {
    /// `None` after the root.
    frame: Option<usize>,
    last_mark: Option<usize>,
}

/// Where a path has passed a label, or entered or left a capture.
#[derive(Clone, Copy, Debug)]
struct Mark {
    node: NodeId,
    offset: usize,
    previous: Option<usize>,
}

impl Matcher {
    pub fn new(nodes: &[Node], root: NodeId) -> Self {
        let mut matcher = Self::default();
        let frame = matcher.add_frame(root, 0, None);
        matcher.advance_to_lexemes(nodes, vec![Path { frame, last_mark: None }]);
        matcher
    }

    /// The length of the shortest prefix of `text` that matches the root. `text` extends that of all earlier calls, of
    /// which none was final.
    pub fn match_text(&mut self, nodes: &[Node], text: &str, is_final: bool) -> ScanResult<usize> {
        while self.complete_path.is_none() {
            let (mut lazy_matches, mut greedy_matches, mut is_unfinished) = (Vec::new(), Vec::new(), false);
            self.paths.retain_mut(|(path, state)| {
                let frame = self.frames[path.frame.expect("the path is at a lexeme")];
                let Node::Lexeme(lexeme) = &nodes[frame.node] else { unreachable!("the path is at a lexeme") };
                let matches = if lexeme.is_lazy() { &mut lazy_matches } else { &mut greedy_matches };
                match lexeme.strip_from(&text[self.offset..], state, is_final) {
                    Ok(rest) => matches.push((text.len() - rest.len(), Path { frame: frame.parent, ..*path })),
                    Err(Mismatch::Unfinished) => is_unfinished = true,
                    Err(Mismatch::Malformed { remaining_bytes }) => {
                        self.mismatch_offset = self.mismatch_offset.max(text.len() - remaining_bytes);
                        return false;
                    }
                }
                true
            });
            let (end, matches) = match lazy_matches.iter().map(|&(end, _)| end).min() {
                None if is_unfinished => return Err(Mismatch::Unfinished),
                None => (greedy_matches.iter().map(|&(end, _)| end).max(), greedy_matches),
                end => (end, lazy_matches),
            };
            self.offset = end.ok_or(Mismatch::from_remaining_text(&text[self.mismatch_offset..]))?;
            let paths = matches.into_iter().filter(|&(end, _)| end == self.offset).map(|(_, path)| path);
            self.advance_to_lexemes(nodes, paths.rev().collect());
        }
        Ok(self.offset)
    }

    /// The fields of the match in `text`, in order.
    pub fn list_fields<'a>(&self, nodes: &'a [Node], text: &'a str) -> Vec<(Field, &'a str)> {
        let get_mark = |index: Option<usize>| index.map(|index| self.marks[index]);
        let last_mark = get_mark(self.complete_path.and_then(|path| path.last_mark));
        let (mut marks, mut fields) = (std::iter::successors(last_mark, |mark| get_mark(mark.previous)), Vec::new());
        while let Some(mark) = marks.next() {
            fields.extend(match &nodes[mark.node] {
                Node::Label(field, value) => Some((*field, value.as_str())),
                Node::Capture(field, _) => marks.next().map(|start| (*field, &text[start.offset..mark.offset])),
                node => unreachable!("{node:?} sets no mark"),
            });
        }
        fields.reverse();
        fields
    }

    /// Replaces `paths` by the lexemes that can follow the stack `pending`. Of paths that meet, the one through the
    /// earlier alternative continues.
    fn advance_to_lexemes(&mut self, nodes: &[Node], mut pending: Vec<Path>) {
        self.paths.clear();
        let mut visited_frames = HashSet::new();
        while let Some(mut path) = pending.pop() {
            let Some(frame_index) = path.frame else {
                self.complete_path = Some(path);
                return;
            };
            if !visited_frames.insert(frame_index) {
                continue;
            }
            let Frame { node, finished_child_count, parent } = self.frames[frame_index];
            if matches!(nodes[node], Node::Capture(..) | Node::Label(..)) {
                self.marks.push(Mark { node, offset: self.offset, previous: path.last_mark });
                path.last_mark = Some(self.marks.len() - 1);
            }
            let mut continue_at = |frame| pending.push(Path { frame, ..path });
            let mut enter_next_child = |children: &[NodeId]| match children.get(finished_child_count as usize) {
                Some(&child) => {
                    let parent = self.add_frame(node, finished_child_count + 1, parent);
                    self.add_frame(child, 0, parent)
                }
                None => parent,
            };
            match &nodes[node] {
                Node::Lexeme(_) => self.paths.push((path, ScanState::default())),
                Node::Sequence(children) => continue_at(enter_next_child(children)),
                Node::Capture(_, child) => continue_at(enter_next_child(&[*child])),
                Node::Label(..) => continue_at(parent),
                Node::Choice(children) => {
                    children.iter().rev().for_each(|&child| continue_at(self.add_frame(child, 0, parent)));
                }
                Node::Optional(child) => [parent, self.add_frame(*child, 0, parent)].into_iter().for_each(continue_at),
                Node::Arguments(list) => {
                    let (order, state) = (&list.order, finished_child_count);
                    continue_at(match order.is_complete(state) {
                        true => self.add_frame(list.end, 0, parent),
                        false => self.add_frame(list.early_end, 0, path.frame),
                    });
                    if order.is_exhausted(state) {
                        continue_at(self.add_frame(list.late_end, 0, parent));
                    }
                    for (index, &(argument, _)) in list.arguments.iter().enumerate() {
                        if let Some(next_state) = order.advance_state(state, index) {
                            let next_frame = self.add_frame(node, next_state, parent);
                            continue_at(self.add_frame(argument, 0, next_frame));
                        }
                    }
                }
                Node::Repetition(child) => {
                    [parent, self.add_frame(*child, 0, path.frame)].into_iter().for_each(continue_at);
                }
            }
        }
    }

    fn add_frame(&mut self, node: NodeId, finished_child_count: u64, parent: Option<usize>) -> Option<usize> {
        Some(self.frames.insert_full(Frame { node, finished_child_count, parent }).0)
    }
}
