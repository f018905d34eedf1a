//! Fleet files: machines, budgets and links described in TOML.
//!
//! `layerpool plan` predicts from a fleet, `layerpool demo` starts one on loopback, and the testbed builds one from
//! network namespaces. Parse a file with [`str::parse`]; groups in the file are expanded into single machines.

mod file;
mod path;

use layerpool_types::ComputeSpeed;

pub use file::{FleetError, MAX_NAME_BYTES, is_name_character};
pub use path::BASE_ROUND_TRIP_MICROSECONDS;

/// The 14 machines of the design studio, with budgets for a 420 GB model.
pub const STUDIO_TOML: &str = include_str!("../../../fleets/studio.toml");

#[derive(Clone, Debug, PartialEq)]
pub struct Fleet {
    /// The size of the model for which the budgets are stated. `None` means that they do not scale.
    pub model_bytes: Option<u64>,
    /// A tree. The first segment is its root, and every other one has an uplink to an earlier segment.
    pub segments: Vec<Segment>,
    /// In file order. Not empty, and the names are unique.
    pub machines: Vec<Machine>,
}

/// A switch or a Wi-Fi cell.
#[derive(Clone, Debug, PartialEq)]
pub struct Segment {
    pub name: String,
    /// The rate that all stations of a Wi-Fi cell share in both directions. `None` for a switch.
    pub airtime_bits_per_second: Option<u64>,
    pub uplink: Option<Link>,
}

#[derive(Clone, Debug, PartialEq)]
pub struct Machine {
    /// `GROUP-INDEX`, or the name alone for an entry without `count`.
    pub name: String,
    pub budget_bytes: u64,
    /// `None` means that the disk is large enough.
    pub disk_bytes: Option<u64>,
    /// A machine without it keeps no experts on disk.
    pub disk_read_bytes_per_second: Option<u64>,
    pub core_count: u32,
    /// Nominal, for predictions. A running node measures its own.
    pub speed: ComputeSpeed,
    /// One for each network interface. Not empty.
    pub links: Vec<Link>,
}

/// A connection from a machine or a segment to the segment `segment_index`.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Link {
    pub segment_index: usize,
    /// Away from the segment.
    pub download_bits_per_second: u64,
    /// Toward the segment.
    pub upload_bits_per_second: u64,
    /// When set, each direction varies over time between this rate and its own.
    pub min_bits_per_second: Option<u64>,
    /// In each direction.
    pub delay_microseconds: u32,
    /// A uniformly distributed further delay of up to this much, in each direction.
    pub jitter_microseconds: u32,
    /// The mean of an exponentially distributed further delay, in each direction.
    pub spread_microseconds: u32,
    /// In each direction.
    pub loss_per_million: u32,
}

impl Fleet {
    /// Parses [`STUDIO_TOML`].
    pub fn load_studio() -> Self {
        STUDIO_TOML.parse().expect("the embedded studio fleet is valid")
    }

    /// Scales memory and disk budgets to a model of `model_bytes`, so that the same machines are needed, and adds
    /// `buffer_bytes` to each memory budget. Small models need the addition, since buffers shrink less than weights.
    pub fn scale_budgets(&mut self, model_bytes: u64, buffer_bytes: u64) {
        let stated_bytes = self.model_bytes;
        let scale = |bytes: u64| match stated_bytes {
            Some(stated_bytes) => {
                u64::try_from(u128::from(bytes) * u128::from(model_bytes) / u128::from(stated_bytes.max(1)))
                    .unwrap_or(u64::MAX)
            }
            None => bytes,
        };
        for machine in &mut self.machines {
            machine.budget_bytes = scale(machine.budget_bytes).saturating_add(buffer_bytes);
            machine.disk_bytes = machine.disk_bytes.map(scale);
        }
        self.model_bytes = stated_bytes.and(Some(model_bytes));
    }

    pub fn find_machine(&self, name: &str) -> Option<usize> {
        self.machines.iter().position(|machine| machine.name == name)
    }

    /// Whether the machine at `machine_index` has a link to a switch.
    pub fn is_wired(&self, machine_index: usize) -> bool {
        let is_cable = |link: &Link| self.segments[link.segment_index].airtime_bits_per_second.is_none();
        self.machines[machine_index].links.iter().any(is_cable)
    }
}
