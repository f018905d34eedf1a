use layerpool_fleet::{Fleet, STUDIO_TOML};
use proptest::prelude::*;

const TWO_FLOORS: &str = r#"
[[switch]]
name = "core"
[[switch]]
name = "floor"
count = 2
uplink = { to = "core", rate = "100 Mbit/s", upload_rate = "50 Mbit/s", delay_ms = 1 }
[[machine]]
name = "desktop"
count = 4
budget = "8 GiB"
cores = 2
links = [{ to = "floor", rate = "1 Gbit/s" }]
"#;

#[test]
fn studio_expands_and_scales() {
    let mut fleet = Fleet::load_studio();
    assert_eq!(fleet.machines.len(), 14);
    assert_eq!((0..14).filter(|&index| fleet.is_wired(index)).count(), 6);
    fleet.scale_budgets(4_200_000_000, 5);
    assert_eq!(fleet.machines[fleet.find_machine("desktop-3").unwrap()].budget_bytes, 560_000_005);
}

#[test]
fn every_shipped_fleet_parses() {
    for entry in std::fs::read_dir(concat!(env!("CARGO_MANIFEST_DIR"), "/../../fleets")).unwrap() {
        let path = entry.unwrap().path();
        let parsed = std::fs::read_to_string(&path).unwrap().parse::<Fleet>();
        assert!(parsed.is_ok(), "{}: {parsed:?}", path.display());
    }
}

#[test]
fn byte_order_mark_and_crlf_are_ignored() {
    let saved = format!("\u{feff}{}", STUDIO_TOML.replace('\n', "\r\n"));
    assert_eq!(saved.parse::<Fleet>().unwrap(), Fleet::load_studio());
}

#[test]
fn other_spellings_of_rates_and_names_give_the_same_fleet() {
    let text = TWO_FLOORS.replace("Gbit/s", "Gbps").replace("Mbit/s", "Mb/s").replace("to = \"floor", "to = \"Floor");
    assert_eq!(text.parse::<Fleet>().unwrap(), TWO_FLOORS.parse().unwrap());
}

#[test]
fn path_includes_only_the_uplinks_that_it_crosses() {
    let fleet: Fleet = TWO_FLOORS.parse().unwrap();
    let (same_floor, other_floor) = (fleet.estimate_path(0, 2), fleet.estimate_path(0, 1));
    assert_eq!(same_floor.bits_per_second, 1_000_000_000);
    assert_eq!(other_floor.bits_per_second, 50_000_000);
    assert_eq!(other_floor.round_trip_microseconds - same_floor.round_trip_microseconds, 4000);
}

#[test]
fn errors_name_the_field_and_the_value() {
    for (original, replacement, expected) in [
        ("to = \"floor\"", "to = \"attic\"", "to = \"attic\" names no switch"),
        ("8 GiB", "8 GX", "invalid size \"8 GX\""),
        ("count = 4", "count = 4000000", "count is 4000000"),
        ("delay_ms = 1", "delay_ms = nan", "delay_ms is NaN"),
        ("cores", "corse", "unknown field `corse`"),
        ("name = \"floor\"", "name = \"core\"", "\"core\" is used twice"),
        ("name = \"desktop\"", "name = \"../x\"", "name may contain only"),
    ] {
        let message = TWO_FLOORS.replace(original, replacement).parse::<Fleet>().unwrap_err().to_string();
        assert!(message.contains(expected), "{message}");
    }
}

proptest! {
    #[test]
    fn edited_file_is_rejected_or_usable(
        edits in prop::collection::vec((any::<prop::sample::Index>(), "[0-9a-z\"=.\\-\\[\\]\n]{0,3}"), 1..4),
    ) {
        let mut text = STUDIO_TOML.to_owned();
        for (position, replacement) in edits {
            let start = position.index(text.len());
            text.replace_range(start..start + 1, &replacement);
        }
        if let Ok(fleet) = text.parse::<Fleet>() {
            prop_assert!(fleet.estimate_path(0, fleet.machines.len() - 1).bits_per_second > 0);
        }
    }
}
