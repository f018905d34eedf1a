//! A queue in which users take turns and each user's items keep their order.

use std::collections::VecDeque;

pub struct FairQueue<T> {
    /// The front user is served next. No user's queue is empty.
    users: VecDeque<(u64, VecDeque<T>)>,
}

impl<T> Default for FairQueue<T> {
    fn default() -> Self {
        Self { users: VecDeque::new() }
    }
}

impl<T> FairQueue<T> {
    pub fn count_items(&self) -> usize {
        self.users.iter().map(|(_, items)| items.len()).sum()
    }

    pub fn push_item(&mut self, user_key: u64, item: T) {
        match self.users.iter_mut().find(|(key, _)| *key == user_key) {
            Some((_, items)) => items.push_back(item),
            None => self.users.push_back((user_key, VecDeque::from([item]))),
        }
    }

    pub fn pop_item(&mut self) -> Option<T> {
        let (user_key, mut items) = self.users.pop_front()?;
        let item = items.pop_front();
        if !items.is_empty() {
            self.users.push_back((user_key, items));
        }
        item
    }

    pub fn retain_items(&mut self, is_kept: impl Fn(&T) -> bool) {
        self.users.retain_mut(|(_, items)| {
            items.retain(&is_kept);
            !items.is_empty()
        });
    }

    /// The items in the order in which `pop_item` would return them.
    pub fn list_items(&self) -> impl Iterator<Item = &T> {
        let round_count = self.users.iter().map(|(_, items)| items.len()).max().unwrap_or(0);
        (0..round_count).flat_map(|round| self.users.iter().filter_map(move |(_, items)| items.get(round)))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_burst_from_one_user_does_not_delay_other_users() {
        let mut queue = FairQueue::default();
        for (user_key, item) in [(1, "a1"), (1, "a2"), (1, "a3"), (2, "b1"), (3, "c1"), (2, "b2")] {
            queue.push_item(user_key, item);
        }
        queue.retain_items(|item| *item != "c1");
        let expected = ["a1", "b1", "a2", "b2", "a3"];
        assert_eq!(queue.list_items().copied().collect::<Vec<_>>(), expected);
        assert_eq!(std::iter::from_fn(|| queue.pop_item()).collect::<Vec<_>>(), expected);
    }
}
