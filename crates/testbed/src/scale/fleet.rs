//! The campus fleet at any size.

use anyhow::Result;
use layerpool_fleet::Fleet;

const CAMPUS_TOML: &str = include_str!("../../../../fleets/campus.toml");
const CAMPUS_MACHINE_COUNT: usize = 1000;
/// The budgets are scaled as for a model of this size. A desktop then holds ten layers of `synthetic:micro` with the
/// KV of six sessions of 512 tokens.
const CHAIN_BYTES: u64 = 65_000_000;
/// Scratch memory and buffers of one stage.
const BUFFER_BYTES: u64 = 1_400_000;

/// `fleets/campus.toml` with every count scaled to `machine_count` machines in all.
pub fn build_campus_fleet(machine_count: usize) -> Result<Fleet> {
    let mut campus: toml::Table = CAMPUS_TOML.parse()?;
    for (kind, groups) in campus.iter_mut() {
        // Rounding the running total makes the counts add up to `machine_count`.
        let (mut total, mut scaled_total) = (0, 0);
        for count in groups.as_array_mut().into_iter().flatten().filter_map(|group| group.get_mut("count")) {
            total += count.as_integer().unwrap_or(0) as usize;
            let scaled_count = (total * machine_count).div_ceil(CAMPUS_MACHINE_COUNT) - scaled_total;
            scaled_total += scaled_count;
            *count = (scaled_count.max(if kind == "switch" { 2 } else { 1 }) as i64).into();
        }
    }
    let mut fleet: Fleet = campus.to_string().parse()?;
    fleet.scale_budgets(CHAIN_BYTES, BUFFER_BYTES);
    Ok(fleet)
}

#[cfg(test)]
mod tests {
    #[test]
    fn fleet_has_the_requested_size() {
        for machine_count in [14, 100, 300, 1000] {
            assert_eq!(super::build_campus_fleet(machine_count).unwrap().machines.len(), machine_count);
        }
    }
}
