//! The names under which users see the members.

use layerpool_control::ControlView;
use layerpool_membership::MemberMap;
use layerpool_types::NodeId;
use std::collections::{BTreeMap, HashMap};

/// Each node's name, followed by the start of its id where several nodes have that name.
pub struct DisplayNames(BTreeMap<NodeId, String>);

impl DisplayNames {
    pub fn new(view: &ControlView, members: &MemberMap) -> Self {
        let records = view.nodes.iter().map(|(&id, record)| (id, record.name.as_str()));
        let names: BTreeMap<NodeId, &str> =
            records.chain(members.iter().map(|(&id, member)| (id, member.facts.name.as_str()))).collect();
        let mut name_counts: HashMap<&str, usize> = HashMap::new();
        names
            .iter()
            .filter(|(id, _)| !is_removed(view, id))
            .for_each(|(_, name)| *name_counts.entry(name).or_default() += 1);
        let format_name = |id: NodeId, name: &str| match name_counts.get(name) {
            Some(2..) => format!("{name}-{id:.6}"),
            _ => name.to_owned(),
        };
        Self(names.iter().map(|(&id, name)| (id, format_name(id, name))).collect())
    }

    pub fn get_name(&self, id: &NodeId) -> String {
        self.0.get(id).cloned().unwrap_or_else(|| format!("{id:.8}"))
    }
}

pub fn is_removed(view: &ControlView, id: &NodeId) -> bool {
    view.nodes.get(id).is_some_and(|record| record.is_removed)
}
