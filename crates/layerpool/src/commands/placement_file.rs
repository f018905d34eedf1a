//! The file of `--placement`.

use layerpool_planner::ForcedStage;
use layerpool_types::Share;
use serde::Deserialize;

/// Each member has a link to every other, so a group's links grow with the square of its size.
const MAX_MEMBER_COUNT: usize = 32;

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct PlacementFile {
    stage: Vec<Group>,
}

#[derive(Deserialize)]
#[serde(try_from = "StageTable")]
struct Group(Vec<ForcedStage>);

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct StageTable {
    node: Option<String>,
    nodes: Option<Vec<String>>,
    /// Relative weights. Equal by default.
    shares: Option<Vec<f64>>,
    layer_count: u32,
}

/// Returns one stage for each member of each `[[stage]]` table.
pub fn parse_placement(text: &str) -> Result<Vec<ForcedStage>, toml::de::Error> {
    toml::from_str(text).map(|file: PlacementFile| file.stage.into_iter().flat_map(|group| group.0).collect())
}

impl TryFrom<StageTable> for Group {
    type Error = String;

    fn try_from(StageTable { node, nodes, shares, layer_count }: StageTable) -> Result<Self, String> {
        let nodes = match (node, nodes) {
            (Some(node), None) => vec![node],
            (None, Some(nodes)) => nodes,
            _ => return Err("a stage needs either `node` or `nodes`".into()),
        };
        if !(1..=MAX_MEMBER_COUNT).contains(&nodes.len()) {
            return Err(format!("`nodes` has {} names; expected 1 to {MAX_MEMBER_COUNT}", nodes.len()));
        }
        let weights = shares.unwrap_or_else(|| vec![1.0; nodes.len()]);
        if weights.len() != nodes.len() {
            return Err(format!("`shares` has {} values for {} nodes", weights.len(), nodes.len()));
        }
        let shares = Share::divide_whole(&weights);
        if !weights.iter().all(|&weight| weight > 0.0) || !Share::is_partition(shares.iter().copied()) {
            let unit_count = Share::UNIT_COUNT;
            return Err(format!(
                "`shares` is {weights:?}; expected positive numbers of at least 1/{unit_count} of their sum"
            ));
        }
        Ok(Self(nodes.into_iter().zip(shares).map(|(node, share)| ForcedStage { node, layer_count, share }).collect()))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_member_of_a_group_becomes_a_stage() {
        let text = "[[stage]]\nnode = 'a'\nlayer_count = 2\n\
                    [[stage]]\nnodes = ['b', 'c']\nlayer_count = 3\n\
                    [[stage]]\nnodes = ['d', 'e']\nshares = [3, 1.0]\nlayer_count = 4\n";
        let stages = parse_placement(text).unwrap();
        assert_eq!(
            Vec::from_iter(stages.iter().map(|stage| (&*stage.node, stage.layer_count, stage.share.get_fraction()))),
            [("a", 2, 1.0), ("b", 3, 0.5), ("c", 3, 0.5), ("d", 4, 0.75), ("e", 4, 0.25)]
        );
    }

    #[test]
    fn bad_group_is_refused_with_its_cause() {
        for (fields, expected) in [
            ("", "either `node` or `nodes`"),
            ("node = 'a'\nnodes = ['b']", "either `node` or `nodes`"),
            ("nodes = []", "has 0 names"),
            ("nodes = ['a', 'b']\nshares = [1]", "1 values for 2 nodes"),
            ("nodes = ['a', 'b']\nshares = [1, 0]", "expected positive numbers"),
            ("nodes = ['a', 'b']\nshares = [-1, -1]", "expected positive numbers"),
            ("nodes = ['a', 'b']\nshares = [1, nan]", "expected positive numbers"),
            ("nodes = ['a', 'b']\nshares = [1, inf]", "expected positive numbers"),
            ("nodes = ['a', 'b']\nshares = [1, 1e9]", "at least 1/40320"),
            ("nodes = ['a', 'b']\nshare = [1, 1]", "unknown field `share`"),
        ] {
            let error = parse_placement(&format!("[[stage]]\nlayer_count = 1\n{fields}")).unwrap_err().to_string();
            assert!(error.contains(expected), "{fields}: {error}");
        }
    }
}
