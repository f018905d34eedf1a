//! Keeps measurement noise from unbalancing the stages of identical machines. A lasting difference is not noise.

use crate::Pool;
use layerpool_types::ComputeSpeed;
use std::collections::BTreeMap;

/// Twice the deviation of the true rates within a hardware class, on the scale of `ComputeSpeed::error_percent`.
const CLASS_SPREAD_PERCENT: f64 = 10.0;

impl Pool {
    /// Moves each node's speed towards the mean of its hardware class, the further the larger its error, unless it differs
    /// from the class's median by more than the errors of both explain. The difference that remains decides which of two
    /// similar nodes gets the output head or an odd layer.
    pub fn average_similar_speeds(&mut self) {
        let mut classes: BTreeMap<u32, Vec<&mut ComputeSpeed>> = BTreeMap::new();
        for speed in self.nodes.values_mut().filter_map(|node| node.speed.as_mut()) {
            if let Some(class) = speed.hardware_class {
                classes.entry(class).or_default().push(speed);
            }
        }
        for mut speeds in classes.into_values() {
            speeds.sort_by_key(|speed| speed.read_bytes_per_second);
            let median = *speeds[speeds.len() / 2];
            speeds.retain(|speed| {
                let error_percent = f64::from(speed.error_percent).hypot(median.error_percent.into());
                100.0 * speed.compute_rate_ratio(&median).ln() <= error_percent
            });
            let values: Vec<ComputeSpeed> = speeds.iter().map(|speed| **speed).collect();
            let mean = ComputeSpeed::combine_speeds(&values, |times| times.iter().sum::<f64>() / times.len() as f64);
            for speed in speeds {
                let own_weight = 1.0 / (1.0 + (f64::from(speed.error_percent) / CLASS_SPREAD_PERCENT).powi(2));
                *speed = ComputeSpeed::combine_speeds(&[mean, *speed], |times| {
                    times[0] + own_weight * (times[1] - times[0])
                });
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Takes each node's hardware class and read rate, and returns the read rates that plans use.
    fn list_planned_rates(measurements: &[(Option<u32>, u64)], error_percent: u8) -> Vec<u64> {
        let mut pool = Pool::from_fleet(&layerpool_fleet::Fleet::load_studio());
        let template = pool.nodes.values().find_map(|node| node.speed).unwrap();
        for (node, &(hardware_class, read_bytes_per_second)) in pool.nodes.values_mut().zip(measurements) {
            node.speed = Some(ComputeSpeed { hardware_class, read_bytes_per_second, error_percent, ..template });
        }
        pool.average_similar_speeds();
        pool.nodes.values().take(measurements.len()).map(|node| node.speed.unwrap().read_bytes_per_second).collect()
    }

    #[test]
    fn only_similar_speeds_of_one_class_are_averaged() {
        let measurements = [(Some(1), 100), (Some(1), 150), (Some(1), 40), (Some(2), 110), (None, 90), (None, 95)];
        assert_eq!(list_planned_rates(&measurements, 40), [119, 121, 40, 110, 90, 95]);
    }

    #[test]
    fn a_difference_that_repeated_measurements_confirm_is_kept() {
        assert_eq!(list_planned_rates(&[(Some(1), 37), (Some(1), 58)], 40), [44, 46]);
        assert_eq!(list_planned_rates(&[(Some(1), 37), (Some(1), 58)], 15), [37, 58]);
        assert_eq!(list_planned_rates(&[(Some(1), 50), (Some(1), 58)], 15), [53, 55]);
        assert_eq!(list_planned_rates(&[(Some(1), 50), (Some(1), 58)], 6), [50, 58]);
    }
}
