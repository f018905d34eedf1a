//! Fuzz targets for what arrives before authentication, and for the codes and sizes that people type.

use crate::admission::AccessControl;
use crate::datagram::{DatagramCipher, OpenedPacket};
use crate::handshake::{Hello, MAX_HELLO_BYTES, Purpose, Verdict};
use crate::join_code::compute_checksum;
use crate::testing::{FuzzTarget, encode_sample};
use crate::{ClusterCredentials, ClusterSecret, Identity, JoinCode, PairingCode, Service, WIRE_VERSION, read_message};
use layerpool_types::{ClusterId, format_bit_rate, format_size, parse_bit_rate, parse_size};
use std::time::Instant;

pub const TARGETS: &[FuzzTarget] = &[
    FuzzTarget { name: "transport", list_samples: list_packets, check_input: check_packet },
    FuzzTarget { name: "codes", list_samples: list_codes, check_input: check_code },
    FuzzTarget { name: "sizes", list_samples: list_sizes, check_input: check_size },
];

const CREDENTIALS: ClusterCredentials =
    ClusterCredentials { cluster_id: ClusterId([1; 16]), secret: ClusterSecret([2; 16]) };
const PAYLOAD: &[u8] = b"payload";
const REPLAY_ID: u64 = 1;

fn create_identity(seed: u8) -> Identity {
    Identity { key: ed25519_dalek::SigningKey::from_bytes(&[seed; 32]) }
}

fn list_packets() -> Vec<Vec<u8>> {
    let (mut sender, recipient) =
        (DatagramCipher::new(create_identity(1), Instant::now()), create_identity(2).get_node_id());
    sender.set_peer_replay_id(recipient, REPLAY_ID);
    let access = AccessControl::from_credentials(CREDENTIALS);
    let datagram = sender.seal_datagram(&access, recipient, &[], Service::Control, PAYLOAD, Instant::now());
    let body = encode_sample(&Purpose { service: Service::Shards, is_replacement: false, tunnel_id: Some([1; 8]) });
    let hello =
        encode_sample(&(WIRE_VERSION, CREDENTIALS.cluster_id, CREDENTIALS.compute_token(recipient), 7u64, body));
    vec![datagram.unwrap(), [&(hello.len() as u32).to_le_bytes()[..], &hello].concat()]
}

/// As a datagram, and as the first message of a connection.
fn check_packet(bytes: &[u8]) {
    let mut recipient = DatagramCipher::new(create_identity(2), Instant::now());
    recipient.replace_replay_id(REPLAY_ID, Instant::now());
    let opened = recipient.open_datagram(&AccessControl::from_credentials(CREDENTIALS), bytes, Instant::now());
    assert!(opened.is_none_or(|(_, packet)| packet == OpenedPacket::Accepted(Service::Control, PAYLOAD.into())));
    if let Ok(Hello { body, .. }) = futures::executor::block_on(read_message(&mut &*bytes, MAX_HELLO_BYTES)) {
        assert!(body.len() <= MAX_HELLO_BYTES);
        _ = (postcard::from_bytes::<Purpose>(&body), postcard::from_bytes::<Verdict>(&body));
    }
}

fn list_codes() -> Vec<Vec<u8>> {
    let hints = ["192.0.2.1:7181", "[2001:db8::1]:7181"].map(|address| address.parse().unwrap());
    let code = JoinCode { credentials: CREDENTIALS, hints: hints.into() };
    vec![code.to_string().into(), encode_sample(&code), "42-123-456".into()]
}

/// As text, and as the body of a join code whose checksum is right.
fn check_code(bytes: &[u8]) {
    let text = String::from_utf8_lossy(bytes);
    let digits = data_encoding::BASE32_NOPAD.encode(&[bytes, &compute_checksum(bytes)].concat());
    for code in [text.parse::<JoinCode>(), format!("lp1{digits}").parse()].into_iter().flatten() {
        assert_eq!(code.to_string().parse(), Ok(code));
    }
    if let Ok(code) = text.parse::<PairingCode>() {
        assert!(code.to_string().parse() == Ok(code));
    }
}

fn list_sizes() -> Vec<Vec<u8>> {
    ["48G", " 1.5 GiB\r\n", "18446744073709551615", "0.001 PB", "2.5 Gbit/s"].map(Vec::from).into()
}

fn check_size(bytes: &[u8]) {
    let text = String::from_utf8_lossy(bytes);
    // Three significant digits are within half a percent, and may exceed the maximum.
    let check_rounding = |value: u64, rounded: Option<u64>| {
        assert!(rounded.unwrap_or(u64::MAX).abs_diff(value) <= value / 199, "{text:?} is {value}, then {rounded:?}");
    };
    if let Ok(value) = parse_size(&text) {
        check_rounding(value, parse_size(&format_size(value)).ok());
    }
    if let Ok(value) = parse_bit_rate(&text) {
        check_rounding(value, parse_bit_rate(&format_bit_rate(value)).ok());
    }
}

#[test]
fn corrupted_inputs_are_refused_or_consistent() {
    TARGETS.iter().for_each(|target| target.check_corruptions(3000));
}
