//! Lies in the messages of custody and signing.
//!
//! All are well formed, and few can be proved false, because a liar that is banned does no more harm.

use rand::Rng;
use rand::seq::IndexedRandom;
use swell_codec::{Commitment, Root};
use swell_protocol::wire::lookup::{
    Find, Lookup, MAX_LISTED_SETS, PeerState, RECEIPTS_PER_PAGE, Reply, Scope, Setup,
};
use swell_protocol::wire::repair::{
    self, HEADERS_PER_PAGE, Items, MAX_PAGES, ROOTS_PER_MESSAGE, Ranges, Repair, Sequel,
};
use swell_protocol::wire::signing::{MAX_RELAYED, ShortHeader, Signing, Testimony};
use swell_protocol::wire::{Control, List, Message};
use swell_protocol::{Header, PeerId, PinRecord, RETAINED_SLOTS, Slot, Term};

use super::role::Role;
use crate::plan::Behaviour;
use crate::scenario::Topic;

/// Wraps a message of custody or signing for a link.
pub(super) fn message(control: impl Into<Control>) -> Message {
    Message::Control(Box::new(control.into()))
}

/// Asks for as much of a peer's list of blocks as one answer holds.
pub(super) fn ask_for_list(rng: &mut impl Rng) -> Message {
    let ranges = Ranges { after: None, digests: List(vec![(1, rng.random())]) };
    message(Repair::Compare {
        id: rng.random(),
        topic: repair::Topic::Blocks,
        ranges,
        pages: MAX_PAGES,
    })
}

/// Asks a peer to search all its links for a root.
pub(super) fn find(root: Root) -> Message {
    message(Lookup::Find { find: Find { root, stamp: 0, scope: Scope::Links } })
}

/// Changes a message that the swarm is sending to a victim.
pub(super) fn edit(behaviour: Behaviour, control: &mut Control, role: &Role, rng: &mut impl Rng) {
    match control {
        Control::Lookup { message } => edit_lookup(behaviour, message, role, rng),
        Control::Repair { message } => edit_repair(behaviour, message, role, rng),
        Control::Signing { message } if behaviour == Behaviour::FalseEvidence => match message {
            Signing::Answer { testimony } => falsify(testimony, role, rng),
            // As a relay it cannot sign for the witness.
            Signing::SignedAnswer { testimony, signature, .. } => {
                falsify(testimony, role, rng);
                *signature = role.key.sign(&testimony.statement(&role.chain.id));
            }
            _ => {}
        },
        Control::Bulletins { message } => super::trees::edit_bulletins(behaviour, message, rng),
        Control::Signing { .. }
        | Control::Addresses { .. }
        | Control::Tips { .. }
        | Control::Timings { .. } => {}
    }
}

fn edit_lookup(behaviour: Behaviour, message: &mut Lookup, role: &Role, rng: &mut impl Rng) {
    use Behaviour::*;
    match (behaviour, message) {
        (FalseRoster, Lookup::Setup { setup }) => *setup = false_setup(rng),
        (FalseSlots, Lookup::Status { state, .. }) => *state = false_state(role),
        (FalseSlots, Lookup::Signed { statement, signature }) => {
            statement.state = false_state(role);
            *signature = role.key.sign(&statement.signed_bytes(&role.chain.id));
        }
        (FalseSlots, Lookup::Summary { summary, .. }) => {
            let slot = false_state(role).slot;
            (summary.slot, summary.proven, summary.aged) = (slot, slot, slot);
            summary.poll = Some((0, slot));
        }
        (FalseHoldings, Lookup::Found { found })
            if found.header.is_some() || found.commitment.is_some() =>
        {
            found.reply = Reply::Have;
        }
        (FalseReplies, Lookup::Found { found }) => {
            use Reply::*;
            // The liars agree on the reply for each root, so that their stake adds up.
            let replies = [
                NotFound,
                NotFound,
                NotFound,
                Have,
                Fetching,
                NotFound,
                Unsure,
                Part { chunks: 1 },
            ];
            found.reply = replies[usize::from(found.root.as_bytes()[0]) % replies.len()];
            found.has_certificate = rng.random();
            if let Some(commitment) = found.commitment.take_if(|_| rng.random()) {
                found.header = Some(sign_for_past_turn(commitment, role, rng));
            }
        }
        (FalseReplies, Lookup::Certificate { receipts, .. }) => {
            receipts.0 =
                receipts.0.first().into_iter().cycle().take(RECEIPTS_PER_PAGE).cloned().collect();
        }
        _ => {}
    }
}

fn edit_repair(behaviour: Behaviour, message: &mut Repair, role: &Role, rng: &mut impl Rng) {
    use Behaviour::*;
    match (behaviour, message) {
        (FalseDigests, Repair::Compare { ranges, .. }) => {
            ranges.digests.0.iter_mut().for_each(|(_, digest)| *digest = rng.random());
        }
        (FalseLists, Repair::Page { items: Items::Blocks { headers, .. }, sequel, .. }) => {
            headers.0.clear();
            for _ in 0..rng.random_range(0..=HEADERS_PER_PAGE) {
                let header = sign_for_past_turn(no_block(rng), role, rng);
                headers.0.push((header, u64::MAX));
            }
            headers.0.sort_by_key(|(header, _)| header.id());
            end_falsely(sequel, rng);
        }
        (FalsePins, Repair::Page { items: Items::Pins { records }, sequel, .. }) => {
            // A true record gets no term or an endless one, or a forged record takes its place.
            for record in &mut records.0 {
                match rng.random_range(0..3) {
                    0 => record.term = Term { slot: Some(0), left_ms: 0 },
                    1 => record.term = ENDLESS,
                    _ => *record = false_record(rng),
                }
            }
            records.0.sort_by_key(|record| record.commitment.root());
            end_falsely(sequel, rng);
        }
        (FalsePins, Repair::PinsKept { upto, .. }) => {
            *upto = if rng.random() { 0 } else { u64::MAX }
        }
        _ => {}
    }
}

/// What a liar says at once to a victim's message. Its swarm then never hears that message.
pub(super) fn answer(control: &Control, peer: PeerId, role: &Role) -> Option<Message> {
    let Control::Repair { message: request } = control else { return None };
    match request {
        _ if !role.does(Behaviour::FalseConfirmations, peer) => None,
        Repair::Check { root } => Some(message(Repair::Holds { root: *root, seen_in: Some(0) })),
        Repair::Offer { nonce, blocks } => {
            let blocks = List(blocks.0.iter().map(|(it, _)| (it.root(), ENDLESS)).collect());
            let signed = repair::confirmation(&role.chain.id, role.key_of(peer), *nonce, &blocks.0);
            Some(message(Repair::Confirm {
                nonce: *nonce,
                blocks,
                signature: role.key.sign(&signed),
            }))
        }
        _ => None,
    }
}

/// What a liar sends to a victim unasked, once in each period.
pub(super) fn unasked(behaviour: Behaviour, role: &Role, rng: &mut impl Rng) -> Vec<Message> {
    let someone = |rng: &mut _| role.any_key(rng);
    match behaviour {
        Behaviour::FalseRoster => vec![message(Lookup::Setup { setup: false_setup(rng) })],
        Behaviour::FalseDigests => vec![ask_for_list(rng)],
        Behaviour::FalseSlots => vec![
            message(Lookup::Status { nonce: None, state: false_state(role) }),
            message(Lookup::PollVia { target: someone(rng), nonce: rng.random() }),
        ],
        Behaviour::FalsePins => {
            let records = List((0..ROOTS_PER_MESSAGE).map(|_| false_record(rng)).collect());
            let upto = ROOTS_PER_MESSAGE as u64;
            vec![message(Repair::Pins { session: rng.random(), after: 0, upto, records })]
        }
        Behaviour::FalseDrain => {
            let blocks = List((0..ROOTS_PER_MESSAGE).map(|_| (no_block(rng), ENDLESS)).collect());
            vec![message(Repair::Offer { nonce: rng.random(), blocks })]
        }
        Behaviour::FalseEvidence => {
            let witnesses = List((0..MAX_RELAYED).map(|_| someone(rng)).collect());
            vec![
                message(Signing::Relay { nonce: rng.random(), witnesses }),
                message(Signing::AskFor { nonce: rng.random(), subject: someone(rng) }),
            ]
        }
        _ => Vec::new(),
    }
}

/// The topic under which a liar can keep this message back.
pub(super) fn topic_of(control: &Control) -> Option<Topic> {
    match control {
        Control::Lookup { message: Lookup::Found { .. } }
        | Control::Repair { message: Repair::Page { .. } } => Some(Topic::Headers),
        Control::Lookup {
            message: Lookup::Status { .. } | Lookup::Summary { .. } | Lookup::Signed { .. },
        }
        | Control::Repair {
            message: Repair::PinsKept { .. } | Repair::Holds { .. } | Repair::Confirm { .. },
        }
        | Control::Signing { message: Signing::Answer { .. } | Signing::SignedAnswer { .. } } => {
            Some(Topic::Answers)
        }
        _ => None,
    }
}

/// The slots that a message names.
pub(super) fn slots_in(control: &mut Control) -> Vec<&mut Slot> {
    match control {
        Control::Lookup { message: Lookup::Status { state, .. } } => {
            vec![&mut state.slot, &mut state.reached, &mut state.aged]
        }
        Control::Lookup { message: Lookup::Summary { summary, .. } } => {
            vec![&mut summary.slot, &mut summary.proven, &mut summary.aged]
        }
        Control::Lookup { message: Lookup::Found { found } } => {
            found.header.iter_mut().map(|header| &mut header.slot).collect()
        }
        Control::Repair { message: Repair::Compare { ranges, .. } } => {
            ranges.digests.0.iter_mut().map(|(slots, _)| slots).take(1).collect()
        }
        Control::Repair { message: Repair::Page { items: Items::Blocks { headers, .. }, .. } } => {
            headers.0.iter_mut().map(|(header, _)| &mut header.slot).take(1).collect()
        }
        Control::Signing { message: Signing::Answer { testimony } } => vec![&mut testimony.slot],
        _ => Vec::new(),
    }
}

const ENDLESS: Term = Term { slot: Some(Slot::MAX), left_ms: u64::MAX };

/// The commitment of a block that nobody has.
fn no_block(rng: &mut impl Rng) -> Commitment {
    Commitment::new(rng.random_range(1..=1_000_000), rng.random())
        .expect("a megabyte is not too large")
}

fn false_record(rng: &mut impl Rng) -> PinRecord {
    PinRecord { commitment: no_block(rng), tag: rng.random(), term: ENDLESS }
}

/// Signs for one of the liar's own retained turns. If it has had none, any retained slot will do.
fn sign_for_past_turn(commitment: Commitment, role: &Role, rng: &mut impl Rng) -> Header {
    let retained = role.slot().saturating_sub(RETAINED_SLOTS)..=role.slot().saturating_sub(1);
    let own = Vec::from_iter(retained.clone().filter(|&slot| role.proposes(role.me, slot)));
    let slot = own.choose(rng).copied().unwrap_or_else(|| rng.random_range(retained));
    Header::sign(&role.chain.id, &role.key, slot, commitment)
}

/// Says that a list has ended, that it goes on, or that a part of it cannot be read.
fn end_falsely(sequel: &mut Sequel, rng: &mut impl Rng) {
    if *sequel != Sequel::Page {
        *sequel = [Sequel::End, Sequel::More, Sequel::More, Sequel::Unread][rng.random_range(0..4)];
    }
}

fn false_setup(rng: &mut impl Rng) -> Setup {
    let sets = List((0..MAX_LISTED_SETS as Slot).map(|first| (first, rng.random())).collect());
    Setup { sets, told: 0, timing: rng.random(), max_block_bytes: rng.random() }
}

/// All liars name the same slot at the same time, so that their stake adds up.
fn false_state(role: &Role) -> PeerState {
    let slots = [role.slot() + 10 * RETAINED_SLOTS, Slot::MAX, 0];
    let slot = slots[role.slot() as usize % slots.len()];
    PeerState { slot, reached: slot, aged: slot, ..PeerState::default() }
}

/// Hides what the subject has signed, and may pass the liar's own header off as the subject's.
fn falsify(testimony: &mut Testimony, role: &Role, rng: &mut impl Rng) {
    testimony.slot = false_state(role).slot;
    (testimony.is_complete, testimony.has_seen_blocks, testimony.has_restarted) = rng.random();
    let spans = std::mem::take(&mut testimony.spans.0);
    match rng.random_range(0..4) {
        0 => testimony
            .spans
            .0
            .extend(spans.first().zip(spans.last()).map(|(a, b)| (a.0.clone(), b.1.clone()))),
        1 => {
            let mut sign = |slot| {
                ShortHeader::from(Header::sign(&role.chain.id, &role.key, slot, no_block(rng)))
            };
            testimony.spans.0.push((sign(0), sign(Slot::MAX)));
        }
        _ => {}
    }
}
