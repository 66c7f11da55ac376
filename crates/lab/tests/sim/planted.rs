//! The checker can fail. Each test plants one bug around every swarm and sees it caught, in a run
//! that is clean without it.

use std::collections::{BTreeMap, HashMap};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use swell_codec::{Encoded, Verdict};
use swell_lab::plan::{Action, DiskFault, DiskState, Plan};
use swell_protocol::custody::{self, DiskJob, DiskNews};
use swell_protocol::wire::{Hop, Message, Packet, Piece, PieceId, Stamp};
use swell_protocol::{Answer, Engine, Input, Output, PeerId, Time, live};

use crate::harness::{Meddler, add_step, plan, run, run_meddled};

#[track_caller]
pub fn is_caught<M: Meddler + Default>(plan: Plan, predicate: &str) {
    run(plan.clone()).holds(&[predicate]);
    run_meddled(plan, |_| M::default()).breaks(predicate);
}

/// Tells the swarm that its chunks are synced as soon as it asks for that.
#[derive(Default)]
pub struct AcknowledgeBeforeSync;

impl Meddler for AcknowledgeBeforeSync {
    fn input(&mut self, now: Time, input: Input, swarm: &mut dyn Engine) {
        if !matches!(input, Input::Custody(custody::Input::Disk(DiskNews::Saved(..)))) {
            swarm.handle(now, input);
        }
    }

    fn output(&mut self, now: Time, output: Output, swarm: &mut dyn Engine) -> Option<Output> {
        if let Output::Disk(DiskJob::Save(save)) = &output {
            swarm.handle(now, DiskNews::Saved(save.id, Ok(())).into());
        }
        Some(output)
    }
}

#[test]
fn acknowledging_before_the_sync_is_caught() {
    let mut plan = plan(9, "[blocks]\ncount = 2\nsize_mb = 0.05");
    let proposers: Vec<_> = plan.blocks.iter().map(|block| block.proposer).collect();
    let victim = (0..9).find(|validator| !proposers.contains(validator)).unwrap();
    // The victim's disk is slow to sync the second block, and takes nothing after the power cut,
    // so that it cannot quietly fetch again what it lost.
    let slow = DiskFault::Slow(Duration::from_secs(5));
    add_step(&mut plan, 5.0, victim, Action::SetDiskFault(Some(slow)));
    add_step(&mut plan, 9.0, victim, Action::PowerLoss);
    add_step(&mut plan, 10.0, victim, Action::SetDiskFault(Some(DiskFault::Full)));
    add_step(&mut plan, 10.0, victim, Action::Restart(DiskState::Kept));
    add_step(&mut plan, 17.0, victim, Action::Audit { chunks_per_root: 8 });
    is_caught::<AcknowledgeBeforeSync>(plan, "P5a");
}

/// Sends on the first bytes that it was given for each chunk, checked or not. It knows one block.
#[derive(Default)]
struct ForwardBeforeCheck(BTreeMap<u16, Bytes>);

impl Meddler for ForwardBeforeCheck {
    fn input(&mut self, now: Time, input: Input, swarm: &mut dyn Engine) {
        if let Input::Live(live::Input::Packet(_, Packet { piece: Some(piece), .. })) = &input
            && let PieceId::Chunk(index) = piece.id
        {
            self.0.entry(index).or_insert(piece.bytes.clone());
        }
        swarm.handle(now, input);
    }

    fn packet(&mut self, _to: PeerId, mut packet: Packet) -> Vec<Packet> {
        if let Some(Piece { id: PieceId::Chunk(index), bytes, .. }) = &mut packet.piece
            && let Some(first) = self.0.get(index)
        {
            *bytes = first.clone();
        }
        vec![packet]
    }
}

#[test]
fn forwarding_before_the_check_is_caught() {
    let rest = "[blocks]\ncount = 1\nsize_mb = 0.5
        [[adversaries]]\nwho = { share = 0.3 }\ndo = ['corrupt-chunk']";
    is_caught::<ForwardBeforeCheck>(plan(30, rest), "P6");
}

/// Takes whatever k chunks give for the block.
#[derive(Default)]
struct SkipTheReencode(Option<Bytes>);

impl Meddler for SkipTheReencode {
    fn input(&mut self, now: Time, input: Input, swarm: &mut dyn Engine) {
        if let Input::Live(live::Input::Rebuilt(_, Verdict::Invalid(evidence))) = &input {
            self.0 =
                Some(evidence.pieces().chunks.iter().flat_map(|c| c.bytes().clone()).collect());
        }
        swarm.handle(now, input);
    }

    fn output(&mut self, _now: Time, output: Output, _swarm: &mut dyn Engine) -> Option<Output> {
        match (output, &self.0) {
            (Output::Answer(root, Answer::Invalid(_)), Some(unchecked)) => {
                Some(Output::Answer(root, Answer::Available(unchecked.clone())))
            }
            (output, _) => Some(output),
        }
    }
}

#[test]
fn skipping_the_reencode_is_caught() {
    let rest = "[blocks]
        list = [{ slot = 0, size_mb = 0.05, conduct = { inconsistent = 'bad-parity' } }]";
    is_caught::<SkipTheReencode>(plan(9, rest), "P3a");
}

/// A proposer that gives every peer the chunks that it asks for, whatever it has spent. They ride
/// on the next few packets to that peer, under those packets' numbers.
#[derive(Default)]
struct NoLedger {
    published: Option<Arc<Encoded>>,
    owed: HashMap<PeerId, Vec<u32>>,
    aliases: HashMap<PeerId, u16>,
}

impl Meddler for NoLedger {
    fn input(&mut self, now: Time, input: Input, swarm: &mut dyn Engine) {
        match &input {
            Input::Live(live::Input::Publish(_, encoded)) => self.published = Some(encoded.clone()),
            Input::Live(live::Input::Packet(peer, packet)) => {
                for (_, message) in &packet.messages {
                    if let Message::Want { chunks, .. } = message {
                        self.owed.insert(*peer, chunks.iter().collect());
                    }
                }
            }
            _ => {}
        }
        swarm.handle(now, input);
    }

    fn packet(&mut self, to: PeerId, packet: Packet) -> Vec<Packet> {
        for (_, message) in &packet.messages {
            if let Message::Announce(alias, _) = message {
                self.aliases.insert(to, *alias);
            }
        }
        let (Some(encoded), Some(owed)) = (&self.published, self.owed.get_mut(&to)) else {
            return vec![packet];
        };
        let alias = self.aliases.get(&to).copied().unwrap_or_default();
        let stamp = Some(packet.stamp.unwrap_or(Stamp { number: 0, ticks: 0, urgent: false }));
        let carry = |index: u32| {
            let (id, bytes) = (PieceId::Chunk(index as u16), encoded.chunk(index).bytes().clone());
            let piece = Piece { alias, id, hop: Hop::Relay, bytes, hashed: None };
            Packet { stamp, piece: Some(piece), ..Packet::default() }
        };
        let extra = owed.split_off(owed.len().saturating_sub(32));
        std::iter::once(packet).chain(extra.into_iter().map(carry)).collect()
    }
}

#[test]
fn a_proposer_without_a_ledger_is_caught() {
    let rest = "[blocks]\ncount = 1\nsize_mb = 0.2
        [[adversaries]]\nwho = { share = 0.3 }\ndo = ['leech']";
    is_caught::<NoLedger>(plan(16, rest), "P4");
}
