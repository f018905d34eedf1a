//! Gives identical machines one speed, so that measurement noise does not unbalance their stages.

use crate::Pool;
use layerpool_types::ComputeSpeed;
use std::collections::BTreeMap;

/// Identical machines measured up to 1.7 times apart. A larger difference has a cause, such as fewer memory channels.
const MAX_NOISE_FACTOR: f64 = 1.8;

impl Pool {
    /// Gives the nodes of each hardware class their mean speed, except those that are far from the class's median.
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
            speeds.retain(|speed| speed.has_similar_rates(&median, MAX_NOISE_FACTOR));
            let values: Vec<ComputeSpeed> = speeds.iter().map(|speed| **speed).collect();
            let mean = ComputeSpeed::combine_speeds(&values, |times| times.iter().sum::<f64>() / times.len() as f64);
            speeds.into_iter().for_each(|speed| *speed = mean);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_similar_speeds_of_one_class_are_averaged() {
        let mut pool = Pool::from_fleet(&layerpool_fleet::Fleet::load_studio());
        let template = pool.nodes.values().find_map(|node| node.speed).unwrap();
        let measurements = [(Some(1), 100), (Some(1), 150), (Some(1), 40), (Some(2), 110), (None, 90), (None, 95)];
        for (node, (hardware_class, read_bytes_per_second)) in pool.nodes.values_mut().zip(measurements) {
            node.speed = Some(ComputeSpeed { hardware_class, read_bytes_per_second, ..template });
        }
        pool.average_similar_speeds();
        let rates = pool.nodes.values().map(|node| node.speed.unwrap().read_bytes_per_second);
        assert_eq!(Vec::from_iter(rates.take(measurements.len())), [120, 120, 40, 110, 90, 95]);
    }
}
