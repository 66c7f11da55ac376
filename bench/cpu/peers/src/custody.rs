//! A stand-in's answers about custody and signing: those of an honest validator with an empty disk.

use swell_protocol::wire::lookup::{Find, Found, Lookup, PeerState, Reply};
use swell_protocol::wire::repair::{Items, Repair, Sequel, Topic};
use swell_protocol::wire::signing::{Continuity, Signing, Testimony};
use swell_protocol::wire::{Control, List};

use crate::network::{NODE, Network, key};

pub fn answer(network: &Network, question: Control) -> Option<Control> {
    let slot = network.slot();
    Some(match question {
        Control::Lookup { message: setup @ Lookup::Setup { .. } } => setup.into(),
        Control::Lookup { message: Lookup::Poll { nonce, .. } } => {
            let state = PeerState { slot, reached: slot, ..PeerState::default() };
            Lookup::Status { nonce: Some(nonce), state }.into()
        }
        Control::Lookup { message: Lookup::Find { find: Find { root, stamp, .. } } } => {
            let (reply, commitment, header) = (Reply::NotFound, None, None);
            let found = Found { root, stamp, reply, commitment, header, has_certificate: false };
            Lookup::Found { found: Box::new(found) }.into()
        }
        Control::Signing { message: Signing::Ask { nonce } } => {
            let testimony = Testimony {
                subject: key(NODE).public(),
                nonce,
                slot,
                is_complete: true,
                has_seen_blocks: true,
                has_restarted: false,
                continuity: Continuity::Linked,
                spans: List(Vec::new()),
            };
            Signing::Answer { testimony }.into()
        }
        Control::Repair { message: Repair::Compare { id, topic, .. } } => {
            let items = match topic {
                Topic::Pins => Items::Pins { records: List(Vec::new()) },
                _ => Items::Blocks { headers: List(Vec::new()), sets: List(vec![0]) },
            };
            Repair::Page { id, number: 0, items, sequel: Sequel::End }.into()
        }
        _ => return None,
    })
}
