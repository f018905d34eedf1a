//! DNS-SD messages (RFC 6763). They are unauthenticated and hold no secret: they only suggest an address to dial.

use layerpool_types::{ClusterId, NodeId};
use simple_dns::rdata::{A, PTR, RData, SRV, TXT};
use simple_dns::{CLASS, Name, Packet, PacketFlag, Question, ResourceRecord, TYPE};
use std::net::Ipv4Addr;

const SERVICE_NAME: &str = "_layerpool._tcp.local";
const TIME_TO_LIVE_SECONDS: u32 = 120;

/// What a node says about itself in an mDNS response.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) enum Announcement {
    Member {
        cluster_id: ClusterId,
        node: NodeId,
        member_count: usize,
    },
    /// A machine that waits for approval. `slot` is the public part of its pairing code.
    Candidate {
        slot: u8,
        name: String,
    },
}

#[derive(Debug, PartialEq, Eq)]
pub(crate) enum DiscoveryPacket {
    Query,
    Response { announcement: Announcement, port: u16 },
}

impl DiscoveryPacket {
    /// `address` is that of the sending interface.
    pub fn encode_packet(&self, address: Ipv4Addr) -> simple_dns::Result<Vec<u8>> {
        let service = Name::new(SERVICE_NAME)?;
        let Self::Response { announcement, port } = self else {
            let mut packet = Packet::new_query(0);
            packet.questions.push(Question::new(service, TYPE::PTR.into(), CLASS::IN.into(), false));
            return packet.build_bytes_vec_compressed();
        };
        let attributes = match announcement {
            Announcement::Member { cluster_id, node, member_count } => {
                vec![format!("cluster={cluster_id}"), format!("node={node}"), format!("members={member_count}")]
            }
            Announcement::Candidate { slot, name } => vec![format!("pairing={slot}"), format!("name={name}")],
        };
        let text = attributes.iter().try_fold(TXT::new(), |text, attribute| text.with_string(attribute))?;
        let label = format!("layerpool-{:08x}-{port}", address.to_bits());
        let (instance, host) = (format!("{label}.{SERVICE_NAME}"), format!("{label}.local"));
        let (instance, host) = (Name::new(&instance)?, Name::new(&host)?);
        let build_record = |name, data| ResourceRecord::new(name, CLASS::IN, TIME_TO_LIVE_SECONDS, data);
        let mut packet = Packet::new_reply(0);
        packet.set_flags(PacketFlag::AUTHORITATIVE_ANSWER);
        packet.answers.push(build_record(service, RData::PTR(PTR(instance.clone()))));
        packet.additional_records = vec![
            build_record(
                instance.clone(),
                RData::SRV(SRV { priority: 0, weight: 0, port: *port, target: host.clone() }),
            ),
            build_record(instance, RData::TXT(text)),
            build_record(host, RData::A(A::from(address))),
        ];
        packet.build_bytes_vec_compressed()
    }

    /// Returns `None` for malformed packets and those of other services.
    pub fn decode_packet(bytes: &[u8]) -> Option<Self> {
        let (packet, service) = (Packet::parse(bytes).ok()?, Name::new(SERVICE_NAME).ok()?);
        if !packet.has_flags(PacketFlag::RESPONSE) {
            return packet.questions.iter().any(|question| question.qname == service).then_some(Self::Query);
        }
        // A reflector may move records to the answer section, and combine those of several nodes.
        let records = packet.answers.iter().chain(&packet.additional_records);
        let records = records.filter(|record| record.name.is_subdomain_of(&service));
        let (port, attributes) = records.clone().find_map(|record| {
            let RData::SRV(location) = &record.rdata else { return None };
            records.clone().filter(|other| other.name == record.name).find_map(|other| match &other.rdata {
                RData::TXT(text) => Some((location.port, text.attributes())),
                _ => None,
            })
        })?;
        let get_attribute = |key: &str| attributes.get(key)?.as_deref();
        let announcement = match get_attribute("pairing") {
            Some(slot) => Announcement::Candidate { slot: slot.parse().ok()?, name: get_attribute("name")?.to_owned() },
            None => Announcement::Member {
                cluster_id: get_attribute("cluster")?.parse().ok()?,
                node: get_attribute("node")?.parse().ok()?,
                member_count: get_attribute("members")?.parse().ok()?,
            },
        };
        Some(Self::Response { announcement, port })
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use proptest::prelude::*;

    fn generate_packet() -> impl Strategy<Value = DiscoveryPacket> {
        let member = any::<([u8; 16], [u8; 32], usize)>().prop_map(|(cluster, node, member_count)| {
            Announcement::Member { cluster_id: ClusterId(cluster), node: NodeId(node), member_count }
        });
        let candidate = (any::<u8>(), "\\PC{1,15}").prop_map(|(slot, name)| Announcement::Candidate { slot, name });
        let announcement = prop_oneof![member, candidate];
        prop::option::of((announcement, any::<u16>())).prop_map(|response| match response {
            Some((announcement, port)) => DiscoveryPacket::Response { announcement, port },
            None => DiscoveryPacket::Query,
        })
    }

    #[test]
    fn records_of_two_nodes_in_the_answer_section_are_not_mixed() {
        let build_response = |slot| DiscoveryPacket::Response {
            announcement: Announcement::Candidate { slot, name: "a".into() },
            port: slot.into(),
        };
        let encoded = [1, 2].map(|slot| build_response(slot).encode_packet(Ipv4Addr::LOCALHOST).unwrap());
        let mut packet = Packet::new_reply(0);
        packet.answers.extend(encoded.iter().flat_map(|bytes| Packet::parse(bytes).unwrap().additional_records));
        // These are the two TXT records.
        packet.answers.swap(1, 4);
        assert_eq!(DiscoveryPacket::decode_packet(&packet.build_bytes_vec().unwrap()), Some(build_response(1)));
    }

    proptest! {
        #[test]
        fn packet_round_trips_and_corruption_never_panics(
            packet in generate_packet(),
            address: Ipv4Addr,
            edits: Vec<(prop::sample::Index, u8)>,
        ) {
            let mut bytes = packet.encode_packet(address).unwrap();
            prop_assert_eq!(DiscoveryPacket::decode_packet(&bytes), Some(packet));
            for (position, value) in edits {
                *position.get_mut(&mut bytes) = value;
                DiscoveryPacket::decode_packet(&bytes);
                DiscoveryPacket::decode_packet(&bytes[..position.index(bytes.len())]);
            }
        }
    }
}
