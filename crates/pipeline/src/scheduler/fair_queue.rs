//! A queue in which users take turns. Within one user's turns, the cache scopes take turns, so that the people behind
//! one server's key are served fairly without that key gaining turns. Each scope's items keep their order.
//!
//! Requests without a label share one scope, whoever sent them. A user's oldest item therefore gets at least every third
//! of the user's turns, however many scopes there are.

use layerpool_types::CacheScope;
use std::{
    collections::{BTreeSet, VecDeque},
    time::Instant,
};

/// The front entry is served next. No entry's queue is empty.
type RoundRobin<K, V> = VecDeque<(K, VecDeque<V>)>;

/// How many other items of its user are served while an item is the oldest.
const MAX_OVERTAKE_COUNT: u32 = 2;

pub struct FairQueue<T> {
    users: RoundRobin<u64, (CacheScope, VecDeque<Entry<T>>)>,
    arrival_count: u64,
}

struct Entry<T> {
    item: T,
    arrival_order: (Instant, u64),
    overtake_count: u32,
}

impl<T> Default for FairQueue<T> {
    fn default() -> Self {
        Self { users: VecDeque::new(), arrival_count: 0 }
    }
}

impl<T> FairQueue<T> {
    pub fn count_items(&self) -> usize {
        self.users.iter().flat_map(|(_, scopes)| scopes).map(|(_, items)| items.len()).sum()
    }

    /// `arrival_time` is the item's first arrival at any queue, so that it keeps its position when its chain is replaced.
    pub fn push_item(&mut self, (user_key, scope): (u64, CacheScope), item: T, arrival_time: Instant) {
        let entry = Entry { item, arrival_order: (arrival_time, self.arrival_count), overtake_count: 0 };
        let items = get_or_insert_queue(get_or_insert_queue(&mut self.users, user_key), scope);
        items.insert(items.partition_point(|other| other.arrival_order < entry.arrival_order), entry);
        self.arrival_count += 1;
    }

    pub fn pop_item(&mut self) -> Option<T> {
        serve_front(&mut self.users, serve_scope)
    }

    /// Serves a scope whose oldest item `is_selected`, out of turn.
    pub fn take_item(&mut self, is_selected: impl Fn(&T) -> bool) -> Option<T> {
        let find_scope = |scopes: &RoundRobin<CacheScope, Entry<T>>| {
            scopes.iter().position(|(_, items)| is_selected(&items[0].item))
        };
        let (user_index, scope_index) =
            self.users.iter().enumerate().find_map(|(index, (_, scopes))| Some((index, find_scope(scopes)?)))?;
        self.users[user_index].1.make_contiguous()[..=scope_index].rotate_right(1);
        self.users.make_contiguous()[..=user_index].rotate_right(1);
        self.pop_item()
    }

    pub fn sum_weights(&self, get_weight: fn(&T) -> usize) -> usize {
        self.users.iter().map(|(_, scopes)| sum_values(scopes, get_weight)).sum()
    }

    /// Removes the newest item of the user and scope with the largest sum of `get_weight`. `newest_owner` loses a tie.
    pub fn evict_item(&mut self, newest_owner: (u64, CacheScope), get_weight: fn(&T) -> usize) -> Option<T> {
        let (_, scopes) =
            self.users.iter_mut().max_by_key(|(key, each)| (sum_values(each, get_weight), *key == newest_owner.0))?;
        let (_, items) = scopes.iter_mut().max_by_key(|(scope, each)| {
            (each.iter().map(|entry| get_weight(&entry.item)).sum::<usize>(), *scope == newest_owner.1)
        })?;
        let item = items.pop_back().map(|entry| entry.item);
        self.remove_empty_queues();
        item
    }

    pub fn retain_items(&mut self, is_kept: impl Fn(&T) -> bool) {
        self.users
            .iter_mut()
            .flat_map(|(_, scopes)| scopes)
            .for_each(|(_, items)| items.retain(|entry| is_kept(&entry.item)));
        self.remove_empty_queues();
    }

    /// In no particular order.
    pub fn iter_items(&self) -> impl Iterator<Item = &T> {
        self.users.iter().flat_map(|(_, scopes)| scopes).flat_map(|(_, items)| items).map(|entry| &entry.item)
    }

    /// The items in the order in which `pop_item` would return them.
    pub fn list_items(&self) -> impl Iterator<Item = &T> {
        let users = self.users.iter().map(|(user_key, scopes)| {
            (
                *user_key,
                scopes.iter().map(|(scope, items)| (*scope, items.iter().map(Entry::borrow_item).collect())).collect(),
            )
        });
        let mut references = FairQueue { users: users.collect(), arrival_count: self.arrival_count };
        std::iter::from_fn(move || references.pop_item())
    }

    /// Those of `list_items` that are the oldest of their scope, which `take_item` can serve.
    pub fn list_oldest_items(&self) -> impl Iterator<Item = &T> {
        let scopes = self.users.iter().flat_map(|(_, scopes)| scopes);
        let oldest_items = BTreeSet::from_iter(scopes.map(|(_, items)| std::ptr::from_ref(&items[0].item)));
        self.list_items().filter(move |&item| oldest_items.contains(&std::ptr::from_ref(item)))
    }

    fn remove_empty_queues(&mut self) {
        self.users.retain_mut(|(_, scopes)| {
            scopes.retain(|(_, items)| !items.is_empty());
            !scopes.is_empty()
        });
    }
}

impl<T> Entry<T> {
    fn borrow_item(&self) -> Entry<&T> {
        Entry { item: &self.item, arrival_order: self.arrival_order, overtake_count: self.overtake_count }
    }
}

/// Serves the front scope of one user. The scope of an oldest item that has reached `MAX_OVERTAKE_COUNT` is next.
fn serve_scope<T>(scopes: &mut RoundRobin<CacheScope, Entry<T>>) -> Option<T> {
    let served = serve_front(scopes, VecDeque::pop_front)?;
    let fronts = scopes.iter_mut().map(|(_, items)| &mut items[0]).enumerate();
    if let Some((index, oldest)) = fronts.min_by_key(|(_, entry)| entry.arrival_order) {
        oldest.overtake_count += u32::from(oldest.arrival_order < served.arrival_order);
        if oldest.overtake_count >= MAX_OVERTAKE_COUNT {
            scopes.make_contiguous()[..=index].rotate_right(1);
        }
    }
    Some(served.item)
}

fn sum_values<K, V>(entries: &RoundRobin<K, Entry<V>>, get_weight: fn(&V) -> usize) -> usize {
    entries.iter().flat_map(|(_, values)| values).map(|entry| get_weight(&entry.item)).sum()
}

fn get_or_insert_queue<K: PartialEq, V>(entries: &mut RoundRobin<K, V>, key: K) -> &mut VecDeque<V> {
    let index = entries.iter().position(|(each, _)| *each == key).unwrap_or_else(|| {
        entries.push_back((key, VecDeque::new()));
        entries.len() - 1
    });
    &mut entries[index].1
}

fn serve_front<K, V, T>(entries: &mut RoundRobin<K, V>, pop_item: fn(&mut VecDeque<V>) -> Option<T>) -> Option<T> {
    let (key, mut values) = entries.pop_front()?;
    let item = pop_item(&mut values);
    if !values.is_empty() {
        entries.push_back((key, values));
    }
    item
}

#[cfg(test)]
mod tests {
    use super::*;

    /// An item's name is its user, its scope and a serial number.
    fn get_owner(item: &str) -> (u64, CacheScope) {
        (item.as_bytes()[0].into(), CacheScope([item.as_bytes()[1]; 32]))
    }

    fn build_queue(items: &[&'static str]) -> FairQueue<&'static str> {
        let mut queue = FairQueue::default();
        items.iter().for_each(|item| queue.push_item(get_owner(item), *item, Instant::now()));
        queue
    }

    #[test]
    fn a_burst_from_one_user_does_not_delay_other_users() {
        let mut queue = build_queue(&["ax1", "ax2", "ax3", "bx1", "cx1", "bx2"]);
        queue.retain_items(|item| *item != "cx1");
        let expected = ["ax1", "bx1", "ax2", "bx2", "ax3"];
        assert_eq!(queue.list_items().copied().collect::<Vec<_>>(), expected);
        assert_eq!(std::iter::from_fn(|| queue.pop_item()).collect::<Vec<_>>(), expected);
    }

    #[test]
    fn scopes_share_the_turns_of_their_user() {
        let queue = build_queue(&["ax1", "ax2", "ay1", "az1", "bx1", "bx2"]);
        assert_eq!(queue.list_items().copied().collect::<Vec<_>>(), ["ax1", "bx1", "ay1", "bx2", "az1", "ax2"]);
    }

    #[test]
    fn oldest_item_gets_every_third_turn_of_its_user_and_none_of_other_users() {
        let mut queue = build_queue(&["ax1", "ax2", "ax3", "aa1", "ab1", "ac1", "ad1", "ae1", "af1"]);
        (0..9).for_each(|_| queue.push_item(get_owner("bx1"), "bx1", Instant::now()));
        let expected =
            ["ax1", "aa1", "ab1", "ax2", "ac1", "ad1", "ax3", "ae1", "af1"].map(|item| [item, "bx1"]).concat();
        for index in 0..expected.len() {
            assert_eq!(queue.list_items().copied().collect::<Vec<_>>(), expected[index..]);
            assert_eq!(queue.pop_item(), Some(expected[index]));
        }
    }

    #[test]
    fn eviction_takes_from_the_longest_queue_and_then_from_the_newcomer() {
        let mut queue = build_queue(&["bx1", "ax1", "ax2", "ay1", "cx1"]);
        let evicted: Vec<_> = (0..3).filter_map(|_| queue.evict_item(get_owner("bx1"), |_| 1)).collect();
        assert_eq!(evicted, ["ax2", "ax1", "bx1"]);
        assert_eq!(queue.list_items().copied().collect::<Vec<_>>(), ["ay1", "cx1"]);
    }
}
