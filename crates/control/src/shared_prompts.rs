//! The shared prompts in the committed state. A text travels only in the delta that adds it.

use crate::{Control, ControlError, access::AccessChange, commands::Request, state::State};
use layerpool_types::SharedPromptRecord;
use std::{sync::Arc, time::UNIX_EPOCH};

const MAX_PROMPT_COUNT: usize = 32;
/// Of all compressed texts. Every node writes them with each commit, and a delta must fit the limit of `fragments.rs`.
const MAX_TOTAL_BYTES: usize = 512 << 10;

/// Whether `state` has neither `record` nor a later command about its name.
pub fn lacks_prompt(state: &State, record: &SharedPromptRecord) -> bool {
    state.shared_prompts.get_row(&SharedPromptRecord::compute_key(&record.name)).is_none_or(|own| **own < *record)
}

/// Does not check the limits, since a merge must keep every confirmed command.
pub fn merge_prompt(state: &mut State, record: &Arc<SharedPromptRecord>) {
    if lacks_prompt(state, record) {
        state.shared_prompts.insert_row(SharedPromptRecord::compute_key(&record.name), record.clone());
    }
}

/// The limit that `record` would exceed in `state`.
pub fn find_exceeded_limit(state: &State, record: &SharedPromptRecord) -> Option<String> {
    let text = record.compressed_text.as_ref().filter(|_| lacks_prompt(state, record))?;
    let key = SharedPromptRecord::compute_key(&record.name);
    let other_records = state.shared_prompts.iter_rows().filter(|(other_key, _)| *other_key != key);
    let other_sizes =
        Vec::from_iter(other_records.filter_map(|(_, other)| Some(other.compressed_text.as_ref()?.len())));
    let total_bytes = text.len() + other_sizes.iter().sum::<usize>();
    if other_sizes.len() >= MAX_PROMPT_COUNT {
        return Some(format!("the cluster already has {MAX_PROMPT_COUNT} shared prompts; remove one first"));
    }
    (total_bytes > MAX_TOTAL_BYTES).then(|| {
        format!(
            "the shared prompts would take {total_bytes} bytes after compression, and the limit is {MAX_TOTAL_BYTES}"
        )
    })
}

impl Control {
    /// Commits `compressed_text` as the shared prompt `name`, or its removal. Returns the record that it replaces.
    pub async fn set_shared_prompt(
        &self,
        name: &str,
        compressed_text: Option<Vec<u8>>,
    ) -> Result<Option<Arc<SharedPromptRecord>>, ControlError> {
        self.synchronize_view().await?;
        let previous = self.view.borrow().access.shared_prompts.get(&SharedPromptRecord::compute_key(name)).cloned();
        let unix_milliseconds = UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64;
        let revision = unix_milliseconds.max(previous.as_ref().map_or(0, |record| record.revision + 1));
        let previous = previous.filter(|record| record.compressed_text.is_some());
        if previous.is_none() && compressed_text.is_none() {
            return Err(ControlError::Refused(format!(
                "no shared prompt is named {name:?}; see `layerpool prompt list`"
            )));
        }
        let record =
            SharedPromptRecord { revision, name: name.into(), compressed_text: compressed_text.map(Into::into) };
        self.submit_request(Request::ChangeAccess(AccessChange::SetSharedPrompt(record.into()))).await?;
        Ok(previous)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{merge::UnmergedChanges, state::Entry};

    fn build_change(name: &str, revision: u64, text_bytes: Option<usize>) -> AccessChange {
        let compressed_text = text_bytes.map(|count| vec![0; count].into());
        AccessChange::SetSharedPrompt(SharedPromptRecord { revision, name: name.into(), compressed_text }.into())
    }

    fn commit_changes(changes: impl IntoIterator<Item = AccessChange>) -> Entry {
        changes.into_iter().fold(Entry::default(), |entry, change| commit_change(&entry, &change))
    }

    fn commit_change(entry: &Entry, change: &AccessChange) -> Entry {
        let mut next_state = State::clone(entry);
        change.apply_to_state(&mut next_state);
        entry.build_successor(next_state, 1)
    }

    fn list_text_sizes(state: &State) -> Vec<(&str, usize)> {
        let records = state.shared_prompts.iter_rows().map(|(_, record)| record);
        let mut sizes =
            Vec::from_iter(records.filter_map(|each| Some((&*each.name, each.compressed_text.as_ref()?.len()))));
        sizes.sort_unstable();
        sizes
    }

    #[test]
    fn delayed_command_restores_no_removed_or_replaced_text() {
        let changes = [("a", 1, Some(1)), ("A", 2, None), ("b", 3, Some(3)), ("B", 4, Some(4))];
        let changes = changes.map(|(name, revision, text_bytes)| build_change(name, revision, text_bytes));
        let committed = commit_changes(changes.clone());
        assert!(changes.iter().all(|change| change.is_applied(&committed)));
        assert_eq!(list_text_sizes(&committed), [("B", 4)]);
    }

    #[test]
    fn merge_keeps_the_later_command_about_each_name() {
        let histories = [
            [("a", 1, Some(1)), ("b", 4, None), ("c", 5, Some(5))],
            [("a", 2, Some(2)), ("b", 3, Some(3)), ("d", 6, Some(6))],
        ]
        .map(|commands| commit_changes(commands.map(|(name, revision, bytes)| build_change(name, revision, bytes))));
        for (replaced, adopted) in [(&histories[0], &histories[1]), (&histories[1], &histories[0])] {
            let (mut changes, mut merged) = (UnmergedChanges::default(), State::clone(adopted));
            changes.collect_changes(replaced, adopted);
            changes.apply_to_state(&mut merged, 0, |secret| secret);
            assert_eq!(list_text_sizes(&merged), [("a", 2), ("c", 5), ("d", 6)]);
            changes.drop_merged_changes(&merged);
            assert!(changes.is_empty());
        }
    }

    #[test]
    fn limits_refuse_an_addition_and_allow_a_replacement_or_removal() {
        let text_bytes = MAX_TOTAL_BYTES / MAX_PROMPT_COUNT;
        let full =
            commit_changes((0..MAX_PROMPT_COUNT).map(|index| build_change(&index.to_string(), 1, Some(text_bytes))));
        for (change, expected_reason) in [
            (build_change("new", 2, Some(1)), Some("32 shared prompts")),
            (build_change("0", 2, Some(text_bytes + 1)), Some("the limit is 524288")),
            (build_change("0", 2, Some(text_bytes)), None),
            (build_change("0", 2, None), None),
        ] {
            let reason = change.find_conflict(&full);
            assert!(
                reason.iter().zip(expected_reason).all(|(reason, expected)| reason.contains(expected)),
                "{reason:?}"
            );
            assert_eq!(reason.is_some(), expected_reason.is_some());
            assert_eq!(commit_change(&full, &change).has_changed_after(full.version.index), reason.is_none());
        }
    }

    #[test]
    fn later_deltas_do_not_carry_the_text() {
        let base = commit_changes([build_change("a", 1, Some(100_000))]);
        for change in [AccessChange::RaiseCacheGeneration(1), build_change("b", 2, Some(10))] {
            let delta = commit_change(&base, &change).compute_delta(base.version);
            assert!(postcard::to_stdvec(&delta).unwrap().len() < 1000);
        }
    }
}
