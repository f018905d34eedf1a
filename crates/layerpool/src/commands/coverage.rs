//! The sentence in which `status` and `plan` say which losses the standby chains cover.

use layerpool_api::{ClusterStatus, LossCoverage};
use layerpool_types::format_size;

const MAX_NAMED_LOSS_COUNT: usize = 16;

pub fn format_coverage(status: &ClusterStatus) -> String {
    let slot_count = status.chains.iter().map(|chain| chain.slot_count).min().unwrap_or(0);
    let format_loss = |loss: &LossCoverage| match loss.missing_bytes {
        0 if (1..slot_count).contains(&loss.slot_count) => {
            format!("{} ({} of {slot_count} slots)", loss.node, loss.slot_count)
        }
        0 if loss.on_disk_bytes > 0 => format!("{} ({} on disk)", loss.node, format_size(loss.on_disk_bytes)),
        0 => loss.node.clone(),
        missing_bytes => format!("{} ({} left)", loss.node, format_size(missing_bytes)),
    };
    let format_group = |label: &str, is_included: fn(&&LossCoverage) -> bool| {
        let mut losses = Vec::from_iter(status.coverage.iter().filter(is_included).map(format_loss));
        if losses.len() > MAX_NAMED_LOSS_COUNT {
            losses = vec![format!("any of {} machines", losses.len())];
        }
        losses.extend(status.wireless_coverage.iter().filter(is_included).map(format_loss));
        (!losses.is_empty()).then(|| format!("{label} for the loss of {}", losses.join(", ")))
    };
    let groups = [
        format_group("ready", |loss| loss.is_ready()),
        format_group("not fully copied", |loss| loss.missing_bytes > 0),
        format_group("none", |loss| loss.slot_count == 0),
    ];
    Vec::from_iter(groups.into_iter().flatten()).join("; ")
}

#[cfg(test)]
mod tests {
    use super::*;
    use layerpool_api::ChainStatus;

    #[test]
    fn coverage_names_fewer_slots_remaining_copies_and_the_wireless_machines() {
        let build_loss = |(node, slot_count, missing_bytes)| LossCoverage {
            node: String::from(node),
            slot_count,
            missing_bytes,
            ..LossCoverage::default()
        };
        let status = ClusterStatus {
            chains: vec![ChainStatus { slot_count: 6, ..ChainStatus::default() }],
            coverage: [("a", 6, 0), ("b", 6, 44_000_000), ("c", 0, 0)].map(build_loss).into(),
            wireless_coverage: Some(build_loss(("all wireless machines", 4, 0))),
            ..ClusterStatus::default()
        };
        let expected = "ready for the loss of a, all wireless machines (4 of 6 slots); \
                        not fully copied for the loss of b (44 MB left); none for the loss of c";
        assert_eq!(format_coverage(&status), expected);
    }
}
