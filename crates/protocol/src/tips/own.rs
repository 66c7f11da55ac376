//! This node's own tips, and its copies of the validator sets that they name.

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use swell_types::wire::List;
use swell_types::wire::tips::{
    MAX_SETS, MAX_TURNS, PART_BYTES, PARTS_PER_FETCH, Saying, SetName, Tip, Tips, Turn,
};
use swell_types::{Membership, PeerId, Slot, Time};

use super::board::Board;
use super::{Cx, Output};

/// A tip that has not changed is signed again this often, so that its readers know that the signer lives.
pub const HEARTBEAT: Duration = Duration::from_secs(1);
/// A chain may name hundreds of proposers in a row, and no two tips are signed closer than this.
const SIGNING_GAP: Duration = Duration::from_millis(5);
/// A tip names the proposers of no more heights ahead, since the later ones would push out the present.
const HEIGHTS_AHEAD: u64 = 3;

enum Copy {
    /// The driver is writing it out.
    Awaited,
    /// Its turns are computed by the chain's own code.
    Unwritable,
    Written(SetName, Bytes),
}

#[derive(Default)]
pub struct Own {
    copies: BTreeMap<Slot, Copy>,
    /// The last tip of each kind, and when that of slots was signed.
    sets: Option<Tip>,
    slots: Option<(Tip, Time)>,
}

impl Own {
    /// Has the driver write out the newest sets, one at a time. The copies stay when the last child goes, or a child could
    /// have them written again and again.
    pub fn describe(&mut self, cx: &mut Cx) {
        let newest = || cx.members.epochs().iter().rev().take(MAX_SETS).map(|it| it.first_slot());
        let oldest = newest().next_back().unwrap_or(0);
        self.copies.retain(|&first_slot, _| first_slot >= oldest);
        if !self.is_describing()
            && let Some(first_slot) = newest().find(|it| !self.copies.contains_key(it))
        {
            self.copies.insert(first_slot, Copy::Awaited);
            cx.tell(Output::Describe(first_slot));
        }
    }

    pub fn on_described(&mut self, first_slot: Slot, description: Option<([u8; 32], Bytes)>) {
        let Some(copy) = self.copies.get_mut(&first_slot) else { return };
        *copy = description.map_or(Copy::Unwritable, |(fingerprint, json)| {
            Copy::Written(name(first_slot, fingerprint, &json), json)
        });
    }

    pub fn copy(&self, fingerprint: [u8; 32]) -> Option<Bytes> {
        self.written().find(|it| it.0.fingerprint == fingerprint).map(|it| it.1.clone())
    }

    /// Signs what has changed, or is due again, and says when it may next have something to sign.
    pub fn sign(&mut self, cx: &mut Cx, board: &mut Board) -> Time {
        self.describe(cx);
        if let Some((_, at)) = self.slots.as_ref().filter(|it| cx.now - it.1 < SIGNING_GAP) {
            return *at + SIGNING_GAP;
        }
        let time_ms = board.unix_ms(cx.now);
        let sign = |saying| Tip::sign(&cx.config.chain, &cx.config.key, time_ms, saying);
        let saying = Saying::Sets { sets: List(self.written().map(|it| *it.0).collect()) };
        if !self.is_describing() && self.sets.as_ref().is_none_or(|it| it.saying != saying) {
            self.sets = Some(sign(saying));
        }
        let Some(sets) = &self.sets else { return Time::NEVER };
        let members = cx.members;
        let is_told = !members.follows_clock() && members.time_into_slot(cx.now).is_some();
        let (slot, turns) = (is_told.then(|| members.slot()), List(turns(members)));
        let saying = Saying::Slots { slot, turns, sets: sets.time_ms };
        if self
            .slots
            .as_ref()
            .is_none_or(|(it, at)| it.saying != saying || cx.now - *at >= HEARTBEAT)
        {
            let (tip, _) = self.slots.insert((sign(saying), cx.now));
            board.put(cx.now, tip.clone(), true);
            board.put(cx.now, sets.clone(), true);
        }
        Time::NEVER
    }

    fn is_describing(&self) -> bool {
        self.copies.values().any(|copy| matches!(copy, Copy::Awaited))
    }

    fn written(&self) -> impl Iterator<Item = (&SetName, &Bytes)> {
        self.copies.values().filter_map(|copy| match copy {
            Copy::Written(name, json) => Some((name, json)),
            _ => None,
        })
    }
}

pub fn name(first_slot: Slot, fingerprint: [u8; 32], json: &[u8]) -> SetName {
    let (copy, bytes) = (*blake3::hash(json).as_bytes(), json.len() as u32);
    SetName { first_slot, fingerprint, copy, bytes }
}

/// Answers a request for a part of a set, of which this node may have a copy.
pub fn send_parts(
    cx: &mut Cx,
    peer: PeerId,
    fingerprint: [u8; 32],
    json: Option<Bytes>,
    offset: usize,
) {
    let json = json.filter(|json| offset < json.len()).unwrap_or_default();
    let starts = (offset..json.len().max(offset + 1)).step_by(PART_BYTES);
    for start in starts.take(PARTS_PER_FETCH) {
        let bytes = json.slice(start.min(json.len())..json.len().min(start + PART_BYTES));
        cx.send(
            peer,
            Tips::Part { fingerprint, offset: start as u32, total: json.len() as u32, bytes },
        );
    }
}

/// The proposers that the chain has named last.
fn turns(members: &Membership) -> Vec<Turn> {
    let near = members.calendar().until(members.slot(), HEIGHTS_AHEAD);
    let turns = members.named(0..=*near.end()).rev().take(MAX_TURNS).filter_map(|slot| {
        let epoch = members.epoch_of(slot)?;
        let positions = members.proposers(slot).into_iter();
        let positions = positions.filter_map(|key| Some(epoch.position(epoch.find(&key)?)? as u32));
        Some(Turn { slot, set: epoch.first_slot(), positions: positions.collect() })
    });
    turns.collect()
}
