//! The same comparison for chains with groups, by enumerating every order, grouping, choice of shares and cut.

use super::*;
use crate::{capacity::Capacity, search::*};

/// The terms of each block, and so the units of the enumerated shares.
const TERM_COUNT: u16 = 8;

/// The machines are ten times slower, most are on a LAN with a random latency, and a tenth of each layer is on every member.
fn generate_divisible_case(seed: u64) -> Case {
    let (mut case, rng) = (generate_case(seed, 5, &[4, 6]), &mut ChaCha8Rng::seed_from_u64(!seed));
    let profile = std::sync::Arc::make_mut(&mut case.workload.profile);
    for shard in profile.layers.iter_mut().chain([&mut profile.head]) {
        let divide_tensors = |byte_count: u64| DividedTensors {
            part_count: TERM_COUNT.into(),
            disk_bytes: byte_count,
            resident_bytes: byte_count,
            read_bytes: byte_count,
            matrix_operations: 0,
        };
        shard.division = LayerDivision {
            queries: DividedTensors {
                matrix_operations: shard.matrix_operations / 10 * 9,
                ..divide_tensors(shard.shared_read_bytes / 10 * 9)
            },
            keys_and_values: divide_tensors(0),
            experts: divide_tensors(shard.expert_bytes),
            ..LayerDivision::default()
        };
    }
    for speed in case.pool.nodes.values_mut().filter_map(|node| node.speed.as_mut()) {
        *speed = speed.apply_cpu_share(Some(10));
    }
    let added_microseconds = sample_logarithmic(rng, 10.0..1000.0) as u32;
    for link in case.pool.hops.values_mut().filter_map(|measurement| measurement.link.as_mut()) {
        link.bits_per_second *= if link.is_wired() { 10 } else { 1 };
        link.round_trip_microseconds += added_microseconds;
        link.spread_microseconds = added_microseconds / 2;
    }
    case
}

impl Case {
    /// The best speed of all chains that start with `stages`, whose last group may be incomplete.
    fn enumerate_groups(&self, context: &Context, stages: &[Stage]) -> f64 {
        let (layer_count, last) = (context.layer_count as u32, stages.last());
        let (start, open) =
            (last.map_or(0, |stage| stage.get_layers().end), last.filter(|stage| !stage.share.is_last()));
        if open.is_none() && start == layer_count {
            return self.predict_speed(stages);
        }
        let ranges = open.map_or(Vec::from_iter((start + 1..=layer_count).map(|end| start..end)), |member| {
            vec![member.get_layers()]
        });
        let (first_unit, step) = (open.map_or(0, |member| member.share.end), Share::UNIT_COUNT / TERM_COUNT);
        let mut best = 0.0f64;
        for host in context.list_hosts(|id| stages.iter().all(|stage| stage.node != id)) {
            for end in (first_unit + step..=Share::UNIT_COUNT).step_by(step.into()) {
                let share = Share { start: first_unit, end };
                for layers in ranges.iter().filter(|_| share.is_whole() || host.can_join_group()) {
                    let stage = context.build_stage(self.workload.session_count, (host.id, layers.clone(), share));
                    if stage.memory.get_total_bytes() <= host.memory_bytes {
                        best = best.max(self.enumerate_groups(context, &[stages, &[stage]].concat()));
                    }
                }
            }
        }
        best
    }
}

#[test]
fn the_search_with_groups_is_nearly_always_within_five_percent_of_enumeration() {
    let (mut gaps, mut grouped_count) = (Vec::new(), 0);
    for seed in list_seeds() {
        let case = generate_divisible_case(seed);
        case.with_context(|context| {
            let (capacity, hosts) = (Capacity::new(context, case.workload.session_count), context.list_hosts(|_| true));
            let options = SearchOptions { movement_surcharge: 0.0, download_surcharge: 0.0, step_budget: STEP_BUDGET };
            let hosts = [capacity.rank_hosts(hosts.clone()), shortlist_small_hosts(&capacity, &hosts)].concat();
            let Some(plain) = search_chain(&capacity, &hosts, options) else { return };
            let layout = search_chain_with_groups(&capacity, &hosts, options, &plain).unwrap_or(plain);
            grouped_count += usize::from(layout.has_groups());
            gaps.push((1.0 - case.predict_speed(&layout.stages) / case.enumerate_groups(context, &[]), seed));
            let chain = forced::check_budgets(context, layout).unwrap().into_chain(1, &case.workload);
            assert_eq!(case.workload.check_chain(&chain, MemoryCheck::Exact), Ok(()), "seed {seed}");
        });
    }
    gaps.sort_by(|a, b| b.0.total_cmp(&a.0));
    println!(
        "{} fleets, {grouped_count} with groups; the largest (gap, seed): {:.3?}",
        gaps.len(),
        &gaps[..10.min(gaps.len())]
    );
    let count_above = |limit| gaps.iter().filter(|gap| gap.0 > limit).count();
    println!("{} over 2%, {} over 5%", count_above(0.02), count_above(0.05));
    assert!(grouped_count * 5 >= gaps.len() && count_above(0.05) * 20 <= gaps.len() && gaps[0].0 <= 0.2);
}
