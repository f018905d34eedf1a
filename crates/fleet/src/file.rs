//! The TOML format, its validation, and the expansion of groups.

use crate::{Fleet, Link, Machine, Segment};
use layerpool_types::{ComputeSpeed, QuantityError, parse_bit_rate, parse_size};
use serde::Deserialize;
use std::collections::{HashMap, HashSet};
use std::ops::{Range, RangeInclusive};
use std::str::FromStr;

/// Of machines, and of segments.
const MAX_ENTRY_COUNT: usize = 100_000;
const MAX_LINKS_PER_MACHINE: usize = 4;
pub const MAX_NAME_BYTES: usize = 56;
const DEFAULT_READ_GB_PER_SECOND_PER_CORE: f64 = 10.0;
const DEFAULT_MATRIX_GOP_PER_SECOND_PER_CORE: f64 = 150.0;
/// Attention runs in floating point, and matrix products in 8-bit integers.
const DEFAULT_MATRIX_TO_ATTENTION_RATIO: f64 = 1.35;
const DEFAULT_LAYER_OVERHEAD_MICROSECONDS: f64 = 20.0;

#[derive(Debug, thiserror::Error)]
pub enum FleetError {
    #[error("invalid fleet file: {0}")]
    Syntax(#[from] toml::de::Error),
    #[error("invalid fleet file: entry {name:?}: {reason}")]
    Entry { name: String, reason: String },
    #[error("invalid fleet file: it needs at least one [[switch]] and one [[machine]]")]
    Empty,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct FleetFile {
    model_size: Option<Size>,
    #[serde(default)]
    switch: Vec<SwitchEntry>,
    #[serde(default)]
    wifi_cell: Vec<WifiCellEntry>,
    #[serde(default)]
    machine: Vec<MachineEntry>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct SwitchEntry {
    name: String,
    count: Option<usize>,
    uplink: Option<LinkEntry>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct WifiCellEntry {
    name: String,
    count: Option<usize>,
    rate: BitRate,
    uplink: LinkEntry,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct MachineEntry {
    name: String,
    count: Option<usize>,
    budget: Size,
    disk: Option<Size>,
    cores: u32,
    #[serde(default)]
    speed: SpeedEntry,
    links: Vec<LinkEntry>,
}

#[derive(Default, Deserialize)]
#[serde(deny_unknown_fields)]
struct SpeedEntry {
    read_gb_per_second: Option<f64>,
    matrix_gop_per_second: Option<f64>,
    attention_gop_per_second: Option<f64>,
    layer_overhead_microseconds: Option<f64>,
    disk_gb_per_second: Option<f64>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct LinkEntry {
    to: String,
    rate: BitRate,
    upload_rate: Option<BitRate>,
    min_rate: Option<BitRate>,
    #[serde(default)]
    delay_ms: f64,
    #[serde(default)]
    jitter_ms: f64,
    #[serde(default)]
    spread_ms: f64,
    #[serde(default)]
    loss_percent: f64,
}

#[derive(Clone, Copy, Deserialize)]
#[serde(try_from = "String")]
struct Size(u64);

impl TryFrom<String> for Size {
    type Error = QuantityError;

    fn try_from(text: String) -> Result<Self, QuantityError> {
        parse_size(&text).map(Self)
    }
}

#[derive(Clone, Copy, Deserialize)]
#[serde(try_from = "String")]
struct BitRate(u64);

impl TryFrom<String> for BitRate {
    type Error = String;

    fn try_from(text: String) -> Result<Self, String> {
        match parse_bit_rate(&text).map_err(|error| error.to_string())? {
            ..1000 => Err(format!("rate {text:?} is below the minimum of 1 kbit/s")),
            bits_per_second => Ok(Self(bits_per_second)),
        }
    }
}

impl FromStr for Fleet {
    type Err = FleetError;

    fn from_str(text: &str) -> Result<Self, FleetError> {
        let file: FleetFile = toml::from_str(text)?;
        if file.switch.is_empty() || file.machine.is_empty() {
            return Err(FleetError::Empty);
        }
        let name_entry = |name: &str, reason| FleetError::Entry { name: name.to_owned(), reason };
        if let Some(Size(0)) = file.model_size {
            return Err(name_entry("model_size", "the size must not be 0".to_owned()));
        }
        let mut builder = FleetBuilder::default();
        for entry in &file.switch {
            (builder.add_segments(&entry.name, entry.count, None, entry.uplink.as_ref()))
                .map_err(|reason| name_entry(&entry.name, reason))?;
        }
        for entry in &file.wifi_cell {
            (builder.add_segments(&entry.name, entry.count, Some(entry.rate.0), Some(&entry.uplink)))
                .map_err(|reason| name_entry(&entry.name, reason))?;
        }
        for entry in &file.machine {
            builder.add_machines(entry).map_err(|reason| name_entry(&entry.name, reason))?;
        }
        let FleetBuilder { segments, machines, .. } = builder;
        Ok(Self { model_bytes: file.model_size.map(|size| size.0), segments, machines })
    }
}

#[derive(Default)]
struct FleetBuilder {
    segments: Vec<Segment>,
    machines: Vec<Machine>,
    /// The segment indices that each group name and each single name stands for, by lowercase name and then by name.
    segment_ranges: HashMap<String, HashMap<String, Range<usize>>>,
    machine_names: HashSet<String>,
}

impl FleetBuilder {
    fn add_segments(
        &mut self,
        group_name: &str,
        count: Option<usize>,
        airtime_bits_per_second: Option<u64>,
        uplink: Option<&LinkEntry>,
    ) -> Result<(), String> {
        let first_index = self.segments.len();
        for (member_index, name) in expand_names(group_name, count, first_index)?.into_iter().enumerate() {
            let uplink = uplink.map(|entry| self.resolve_link(entry, member_index)).transpose()?;
            match uplink {
                None if !self.segments.is_empty() => return Err("only the first switch may omit uplink".to_owned()),
                Some(link) if self.segments[link.segment_index].airtime_bits_per_second.is_some() => {
                    return Err("uplink must lead to a switch, not to a Wi-Fi cell".to_owned());
                }
                _ => {}
            }
            self.name_segments(&name, self.segments.len()..self.segments.len() + 1)?;
            self.segments.push(Segment { name, airtime_bits_per_second, uplink });
        }
        match count {
            Some(_) => self.name_segments(group_name, first_index..self.segments.len()),
            None => Ok(()),
        }
    }

    fn name_segments(&mut self, name: &str, indices: Range<usize>) -> Result<(), String> {
        match self.segment_ranges.entry(name.to_lowercase()).or_default().insert(name.to_owned(), indices) {
            Some(_) => Err(format!("name {name:?} is used twice")),
            None => Ok(()),
        }
    }

    fn add_machines(&mut self, entry: &MachineEntry) -> Result<(), String> {
        check_range("cores", entry.cores, 1..=1024)?;
        check_range("the number of links", entry.links.len(), 1..=MAX_LINKS_PER_MACHINE)?;
        let speed = resolve_speed(&entry.speed, f64::from(entry.cores))?;
        let disk_rate =
            entry.speed.disk_gb_per_second.map(|rate| convert_rate("disk_gb_per_second", rate)).transpose()?;
        for (member_index, name) in expand_names(&entry.name, entry.count, self.machines.len())?.into_iter().enumerate()
        {
            if !self.machine_names.insert(name.clone()) {
                return Err(format!("name {name:?} is used twice"));
            }
            self.machines.push(Machine {
                name,
                budget_bytes: entry.budget.0,
                disk_bytes: entry.disk.map(|size| size.0),
                disk_read_bytes_per_second: disk_rate,
                core_count: entry.cores,
                speed,
                links: entry
                    .links
                    .iter()
                    .map(|link| self.resolve_link(link, member_index))
                    .collect::<Result<_, _>>()?,
            });
        }
        Ok(())
    }

    /// Letter case matters only between names that differ in nothing else.
    fn find_segments(&self, name: &str) -> Option<&Range<usize>> {
        let spellings = self.segment_ranges.get(&name.to_lowercase())?;
        spellings.get(name).or(spellings.values().next().filter(|_| spellings.len() == 1))
    }

    /// When `entry.to` names a group of segments, members are spread over it in round-robin order.
    fn resolve_link(&self, entry: &LinkEntry, member_index: usize) -> Result<Link, String> {
        let targets = (self.find_segments(&entry.to))
            .ok_or_else(|| format!("to = {:?} names no switch or Wi-Fi cell declared earlier", entry.to))?;
        if let Some(min_rate) = entry.min_rate {
            check_range("min_rate in bit/s", min_rate.0, 1..=entry.rate.0)?;
        }
        Ok(Link {
            segment_index: targets.start + member_index % targets.len(),
            download_bits_per_second: entry.rate.0,
            upload_bits_per_second: entry.upload_rate.unwrap_or(entry.rate).0,
            min_bits_per_second: entry.min_rate.map(|rate| rate.0),
            delay_microseconds: (check_range("delay_ms", entry.delay_ms, 0.0..=10_000.0)? * 1e3).round() as u32,
            jitter_microseconds: (check_range("jitter_ms", entry.jitter_ms, 0.0..=10_000.0)? * 1e3).round() as u32,
            spread_microseconds: (check_range("spread_ms", entry.spread_ms, 0.0..=10_000.0)? * 1e3).round() as u32,
            loss_per_million: (check_range("loss_percent", entry.loss_percent, 0.0..=100.0)? * 1e4).round() as u32,
        })
    }
}

fn convert_rate(field: &str, billions_per_second: f64) -> Result<u64, String> {
    Ok((check_range(field, billions_per_second, 0.001..=1e7)? * 1e9) as u64)
}

fn resolve_speed(entry: &SpeedEntry, core_count: f64) -> Result<ComputeSpeed, String> {
    let read = entry.read_gb_per_second.unwrap_or(core_count * DEFAULT_READ_GB_PER_SECOND_PER_CORE);
    let matrix = entry.matrix_gop_per_second.unwrap_or(core_count * DEFAULT_MATRIX_GOP_PER_SECOND_PER_CORE);
    let attention = entry.attention_gop_per_second.unwrap_or(matrix / DEFAULT_MATRIX_TO_ATTENTION_RATIO);
    let overhead = entry.layer_overhead_microseconds.unwrap_or(DEFAULT_LAYER_OVERHEAD_MICROSECONDS);
    Ok(ComputeSpeed {
        read_bytes_per_second: convert_rate("read_gb_per_second", read)?,
        matrix_operations_per_second: convert_rate("matrix_gop_per_second", matrix)?,
        attention_operations_per_second: convert_rate("attention_gop_per_second", attention)?,
        layer_overhead_nanoseconds: (check_range("layer_overhead_microseconds", overhead, 0.0..=1e6)? * 1e3) as u64,
        hardware_class: None,
        error_percent: 0,
    })
}

/// Names become directory names and command arguments, hence the restricted characters.
pub fn is_name_character(character: char) -> bool {
    character.is_alphanumeric() || matches!(character, '-' | '_')
}

fn expand_names(name: &str, count: Option<usize>, existing_count: usize) -> Result<Vec<String>, String> {
    check_range("the length of name", name.len(), 1..=MAX_NAME_BYTES)?;
    if name.starts_with('-') || !name.chars().all(is_name_character) {
        return Err("name may contain only letters, digits, '_' and, after the first character, '-'".to_owned());
    }
    check_range("count", count.unwrap_or(1), 1..=MAX_ENTRY_COUNT - existing_count)?;
    Ok(match count {
        Some(count) => (0..count).map(|index| format!("{name}-{index}")).collect(),
        None => vec![name.to_owned()],
    })
}

fn check_range<T: PartialOrd + std::fmt::Display>(
    field: &str,
    value: T,
    range: RangeInclusive<T>,
) -> Result<T, String> {
    match range.contains(&value) {
        true => Ok(value),
        false => Err(format!("{field} is {value}, expected {} to {}", range.start(), range.end())),
    }
}
