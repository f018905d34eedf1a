//! The fleets of the fault runs. Budgets are stated in layers, each with its KV for all sessions.

use super::checker::KV_BYTES_PER_TOKEN_AND_LAYER;
use crate::ClusterOptions;
use anyhow::Result;
use layerpool_fleet::Fleet;

pub const LAYER_COUNT: u64 = 96;
/// Scratch memory and buffers of one node.
const BUFFER_BYTES: u64 = 2_000_000;
/// A layer of the studio's full-scale model with its KV.
const STUDIO_LAYER_BYTES: f64 = 5.2e9;

/// The delay keeps the token rate, and with it the CPU time of one cluster, low enough to run several at once.
const WIRED_LINK: &str = r#"{ to = "core", rate = "1 Gbit/s", delay_ms = 1 }"#;
/// On a round trip this short, decode frames travel over TCP instead of as datagrams.
const SHORT_WIRED_LINK: &str = r#"{ to = "core", rate = "1 Gbit/s", delay_ms = 0.3 }"#;
/// A token of a group crosses a link twice in each layer.
const GROUP_LINK: &str = r#"{ to = "core", rate = "1 Gbit/s", delay_ms = 0.01 }"#;
const WIRELESS_LINK: &str =
    r#"{ to = "cell", rate = "300 Mbit/s", min_rate = "60 Mbit/s", delay_ms = 1, jitter_ms = 2, loss_percent = 0.1 }"#;

#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Topology {
    /// One node
    Single,
    /// Two nodes, both needed
    Pair,
    /// Three nodes, two needed
    Triple,
    /// Four wired nodes, all needed for six slots
    Tight,
    /// Five nodes, two needed
    Spacious,
    /// Six wired nodes and two on Wi-Fi; a chain needs at least three
    Mixed,
    /// Eight nodes for twelve sessions, which gives several chains
    Replicas,
    /// Five nodes on Wi-Fi, four needed for six slots
    Wireless,
    /// Three wired nodes, which need their two on Wi-Fi for six slots
    NeededLaptops,
    /// Four nodes that each hold most of the model, and so two chains' stages
    Large,
    /// Three wired nodes that are a fifth short, and so keep experts on disk
    Short,
    /// The 14 machines of the studio
    Studio,
}

impl Topology {
    pub fn get_session_count(self) -> u32 {
        if self == Self::Replicas { 12 } else { 6 }
    }

    /// The last machine is an extra one that runs no node at first.
    pub fn build_fleet(self, options: &ClusterOptions, preset: &str, forms_groups: bool) -> Result<Fleet> {
        // Index keys, states and snapshots, averaged over the layers and positions.
        let extra_bytes = match preset {
            "indexed" => 36,
            "windowed" => 19,
            "compressed" => 195,
            _ => 0,
        };
        let token_bytes = KV_BYTES_PER_TOKEN_AND_LAYER + extra_bytes;
        let cache_bytes = token_bytes * u64::from(options.session_count * options.context_tokens);
        let layer_bytes = std::fs::metadata(&options.model)?.len() / LAYER_COUNT + cache_bytes;
        let build_fleet = |wired_count, wired_link, wireless_count, layer_count: u64| {
            let wired_link = if forms_groups { GROUP_LINK } else { wired_link };
            let groups = [("desktop", wired_count, wired_link), ("laptop", wireless_count, WIRELESS_LINK)];
            build_uniform_fleet(&groups, layer_count * layer_bytes)
        };
        let mut fleet = match self {
            Self::Single => build_fleet(1, WIRED_LINK, 0, 104)?,
            Self::Pair => build_fleet(2, WIRED_LINK, 0, 52)?,
            Self::Triple => build_fleet(3, WIRED_LINK, 0, 52)?,
            Self::Tight => build_fleet(4, SHORT_WIRED_LINK, 0, 27)?,
            Self::Spacious => build_fleet(5, SHORT_WIRED_LINK, 0, 52)?,
            Self::Mixed => build_fleet(6, WIRED_LINK, 2, 27)?,
            Self::Replicas => build_fleet(8, WIRED_LINK, 0, 23)?,
            Self::Wireless => build_fleet(0, WIRED_LINK, 5, 27)?,
            Self::NeededLaptops => {
                let mut fleet = build_fleet(3, SHORT_WIRED_LINK, 2, 31)?;
                fleet.machines[3..].iter_mut().for_each(|machine| machine.budget_bytes = 20 * layer_bytes);
                fleet
            }
            Self::Large => build_fleet(4, WIRED_LINK, 0, 90)?,
            Self::Short => build_fleet(3, WIRED_LINK, 0, 26)?,
            Self::Studio => Fleet::load_studio(),
        };
        let scale = layer_bytes as f64 / STUDIO_LAYER_BYTES;
        fleet.scale_budgets((fleet.model_bytes.unwrap_or(0) as f64 * scale) as u64, BUFFER_BYTES);
        fleet.machines.iter_mut().for_each(|machine| machine.core_count = 1);
        fleet.machines.push(layerpool_fleet::Machine { name: "extra".to_owned(), ..fleet.machines[0].clone() });
        Ok(fleet)
    }
}

/// Each group is (name, count, link).
fn build_uniform_fleet(groups: &[(&str, usize, &str)], budget_bytes: u64) -> Result<Fleet> {
    let mut text = r#"
        switch = [{ name = "core" }]
        wifi_cell = [{ name = "cell", rate = "600 Mbit/s", uplink = { to = "core", rate = "1 Gbit/s" } }]
    "#
    .to_owned();
    for &(name, count, link) in groups {
        if count > 0 {
            text += &format!(
                "[[machine]]\nname = '{name}'\ncount = {count}\nbudget = '{budget_bytes}'\ncores = 1\nlinks = [{link}]\n"
            );
        }
    }
    Ok(text.parse()?)
}
