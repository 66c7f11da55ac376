//! What peers say to the node's custody and signer: honest answers, and plausible messages to spoil.

use arbitrary::Arbitrary;
use swell_fuzz::{BLOCKS, Block, Edit, KEYS, Which, bytes_of, edited};
use swell_protocol::wire::lookup::{Find, Found, Lookup, PeerState, Reply, Scope, Summary};
use swell_protocol::wire::repair::{Items, Repair, Sequel, Topic};
use swell_protocol::wire::signing::{Continuity, Signing, Testimony};
use swell_protocol::wire::{Control, Field, List, Message};
use swell_protocol::{Header, PinRecord, Receipt, Term};

use crate::World;

/// A message before the fuzzer's edits.
#[derive(Arbitrary, Clone, Debug)]
pub enum Base {
    /// One that the node has sent.
    Echo(u8),
    /// An honest answer to one that the node has sent.
    Answer(u8),
    /// A page with these headers, for the node's last comparison.
    Page([Which; 3], u32),
    Find(Which, u8),
    Offer(Which, Option<u8>, u32),
    Pins(Which, Option<u8>, u32),
    Certificate(Which, u8),
    Relay(u8),
    /// A message of any kind: two tags, and then these parts. Zeros fill what is left.
    Built(u8, u8, Vec<Part>),
}

/// A value that means something to the node, and that the fuzzer could not guess.
#[derive(Arbitrary, Clone, Copy, Debug)]
pub enum Part {
    Byte(u8),
    Number(u64),
    Slot(i8),
    Key(u8),
    Root(Which),
    Header(Which),
}

/// The two tags that give a message's kind.
pub fn tags(control: &Control) -> [u8; 2] {
    *bytes_of(control).first_chunk().unwrap()
}

pub fn is_about_sets(message: &Message) -> bool {
    let Message::Control(control) = message else { return false };
    matches!(**control, Control::Lookup { message: Lookup::Setup { .. } })
}

/// A node may fetch any root on a peer's word, so the forged block, which must never get in, is left out.
fn genuine(which: Which) -> Header {
    Some(which.block()).filter(|block| block.genuine).unwrap_or(&BLOCKS[0]).header
}

impl World {
    pub fn control(&self, base: &Base, edits: &[Edit]) -> Control {
        let said = |nth: u8| self.said.values().cycle().nth(nth.into()).cloned();
        let term =
            |slot: Option<u8>, ms: u32| Term { slot: slot.map(Into::into), left_ms: ms.into() };
        let plain = match *base {
            Base::Echo(nth) => said(nth),
            Base::Answer(nth) => said(nth).and_then(|it| self.answer_control(it).pop()),
            Base::Page(blocks, ms) => self.said.values().find_map(|said| {
                let &Control::Repair { message: Repair::Compare { id, .. } } = said else {
                    return None;
                };
                let headers = List(blocks.map(|it| (it.block().header, ms.into())).into());
                let sets = List(headers.0.iter().map(|it| it.0.slot).skip(1).collect());
                let items = Items::Blocks { headers, sets };
                Some(Repair::Page { id, number: 0, items, sequel: Sequel::End }.into())
            }),
            Base::Find(which, nth) => {
                let network = Scope::Network { hops: nth / 64 };
                let scope =
                    [Scope::Local, Scope::BehindNat, Scope::Links, network][usize::from(nth % 4)];
                Some(
                    Lookup::Find { find: Find { root: genuine(which).id().root, stamp: 0, scope } }
                        .into(),
                )
            }
            Base::Offer(which, slot, ms) => {
                let blocks = List(vec![(genuine(which).commitment, term(slot, ms))]);
                Some(Repair::Offer { nonce: [0; 16], blocks }.into())
            }
            Base::Pins(which, slot, ms) => {
                let (commitment, term) = (genuine(which).commitment, term(slot, ms));
                let records = List(vec![PinRecord { commitment, tag: [0; 16], term }]);
                Some(Repair::Pins { session: 0, after: 0, upto: 1, records }.into())
            }
            Base::Certificate(which, signers) => {
                let header = genuine(which);
                let chunks = 0..header.commitment.layout().k();
                let keys = KEYS.iter().zip(0..8).filter(|(_, nth)| signers >> nth & 1 == 1);
                let sign = |(key, _)| {
                    Receipt::sign(&swell_fuzz::CHAIN, key, header.id(), chunks.clone().into())
                };
                let receipts = List(keys.map(sign).collect());
                Some(Lookup::Certificate { header: header.into(), first: 0, receipts }.into())
            }
            Base::Relay(count) => {
                let keys = KEYS.iter().take(usize::from(count % 24)).map(|key| key.public());
                Some(Signing::Relay { nonce: [0; 16], witnesses: List(keys.collect()) }.into())
            }
            Base::Built(family, tag, ref parts) => {
                let mut bytes = vec![family % 3, tag % 32];
                bytes.extend(parts.iter().flat_map(|&part| self.bytes_of_part(part)));
                bytes.extend([0; 512]);
                Control::read(&mut bytes.into()).ok()
            }
        };
        let plain = plain.unwrap_or(Signing::Ask { nonce: [0; 16] }.into());
        Control::read(&mut edited(&bytes_of(&plain), edits).into()).unwrap_or(plain)
    }

    fn bytes_of_part(&self, part: Part) -> Vec<u8> {
        match part {
            Part::Byte(byte) => vec![byte],
            Part::Number(number) => bytes_of(&number),
            Part::Slot(ahead) => bytes_of(&self.swarm().slot().saturating_add_signed(ahead.into())),
            Part::Key(nth) => bytes_of(&KEYS[usize::from(nth) % KEYS.len()].public()),
            Part::Root(which) => bytes_of(&genuine(which).id().root),
            Part::Header(which) => bytes_of(&genuine(which)),
        }
    }

    /// Answers as a peer would that agrees with the node, holds every block and lists none.
    pub fn answer_control(&self, question: Control) -> Vec<Control> {
        let slot = self.swarm().slot();
        let answer = match question {
            Control::Lookup { message: Lookup::Poll { nonce, .. } } => {
                let summary = Summary {
                    slot,
                    is_caught_up: true,
                    proven: slot,
                    poll: Some((nonce, slot)),
                    ..Summary::default()
                };
                let state = PeerState { slot, reached: slot, ..PeerState::default() };
                let answer = match self.swarm().is_follower() {
                    true => Lookup::Summary { nonce: Some(nonce), summary },
                    false => Lookup::Status { nonce: Some(nonce), state },
                };
                let is_setup =
                    |it: &&Control| matches!(it, Control::Lookup { message: Lookup::Setup { .. } });
                return self
                    .said
                    .values()
                    .filter(is_setup)
                    .cloned()
                    .chain([answer.into()])
                    .collect();
            }
            Control::Lookup { message: Lookup::Find { find: Find { root, stamp, .. } } } => {
                let commitment = Block::with_root(root).map(|block| block.header.commitment);
                let reply = if commitment.is_some() { Reply::Have } else { Reply::NotFound };
                let found =
                    Found { root, stamp, reply, commitment, header: None, has_certificate: false };
                Lookup::Found { found: found.into() }.into()
            }
            Control::Repair { message: Repair::Compare { id, topic, .. } } => {
                let items = match topic {
                    Topic::Blocks => Items::Blocks { headers: List(vec![]), sets: List(vec![]) },
                    Topic::Pins => Items::Pins { records: List(Vec::new()) },
                };
                Repair::Page { id, number: 0, items, sequel: Sequel::End }.into()
            }
            Control::Repair { message: Repair::Pins { session, upto, .. } } => {
                Repair::PinsKept { session, upto }.into()
            }
            Control::Signing { message: Signing::Ask { nonce } } => {
                let (subject, spans) = (self.swarm().key(), List(Vec::new()));
                let testimony = Testimony {
                    subject,
                    nonce,
                    slot,
                    is_complete: true,
                    has_seen_blocks: true,
                    has_restarted: false,
                    continuity: Continuity::Linked,
                    spans,
                };
                Signing::Answer { testimony }.into()
            }
            _ => return Vec::new(),
        };
        vec![answer]
    }
}
