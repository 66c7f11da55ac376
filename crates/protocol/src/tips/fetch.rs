//! Gets one validator set at a time from the sources, and checks it against the tips that vouch for it.
//!
//! Vouchers agree on a set's fingerprint, but their copies may have different addresses. Each source is first asked
//! for the copy that most of them have, so that a single voucher cannot choose where this node dials.

use std::collections::BTreeSet;
use std::time::Duration;

use swell_types::wire::tips::{MAX_SETS, PART_BYTES, PARTS_PER_FETCH, SetName, Tips};
use swell_types::{PeerId, Slot, Time};

use super::{Cx, Output};

/// A source has this long for each request. A set that the driver has refused is asked for again after as long.
const PATIENCE: Duration = Duration::from_secs(2);
/// A source that has failed at once is followed by the next after this long.
const PAUSE: Duration = Duration::from_millis(200);
/// The longest JSON of a set: 10,000 validators with BLS keys, and a million turns.
const MAX_BYTES: u32 = 16 << 20;

#[derive(Default)]
enum State {
    #[default]
    Idle,
    Paused(Time),
    Fetching(Download),
    /// The driver checks the set.
    Checking,
}

struct Download {
    source: PeerId,
    /// The copies that will do. They have one fingerprint.
    copies: Vec<SetName>,
    json: Vec<u8>,
    asked_at: Time,
}

#[derive(Default)]
pub struct Fetcher {
    state: State,
    /// The attempts that have failed since a set was last taken.
    failures: usize,
    /// The position of the source to ask. It moves at each failure, so a bad source does not delay every set.
    turn: usize,
    /// The first slots of the latest sets that the driver has taken. It may keep one only on disk.
    taken: BTreeSet<Slot>,
}

impl Download {
    fn ask(&mut self, cx: &mut Cx) {
        self.asked_at = cx.now;
        let (fingerprint, offset) = (self.copies[0].fingerprint, self.json.len() as u32);
        cx.send(self.source, Tips::Fetch { fingerprint, offset });
    }
}

impl Fetcher {
    pub fn has_taken(&self, first_slot: Slot) -> bool {
        self.taken.contains(&first_slot)
    }

    /// Begins to fetch the set of which the vouchers have these copies, unless another is under way.
    pub fn tend(&mut self, cx: &mut Cx, copies: Option<Vec<SetName>>, sources: &[PeerId]) {
        match &self.state {
            State::Fetching(it) if cx.now - it.asked_at >= PATIENCE => self.fail(cx.now),
            State::Paused(until) if cx.now >= *until => {}
            State::Idle => {}
            _ => return,
        }
        self.state = State::Idle;
        let Some(mut copies) = copies.filter(|_| !sources.is_empty()) else { return };
        if self.failures < sources.len() {
            let all = copies.clone();
            let count = |name: &SetName| all.iter().filter(|it| *it == name).count();
            copies.retain(|name| all.iter().all(|other| count(name) >= count(other)));
        }
        let source = sources[self.turn % sources.len()];
        let mut download = Download { source, copies, json: Vec::new(), asked_at: cx.now };
        download.ask(cx);
        self.state = State::Fetching(download);
    }

    pub fn on_part(&mut self, cx: &mut Cx, peer: PeerId, part: &Tips) {
        let (State::Fetching(it), Tips::Part { fingerprint, offset, total, bytes }) =
            (&mut self.state, part)
        else {
            return;
        };
        if (peer, *fingerprint, *offset as usize)
            != (it.source, it.copies[0].fingerprint, it.json.len())
        {
            return;
        }
        it.copies.retain(|copy| copy.bytes == *total && (*offset + 1..=MAX_BYTES).contains(total));
        if it.copies.is_empty() || bytes.len() != PART_BYTES.min((total - offset) as usize) {
            return self.fail(cx.now + PAUSE);
        }
        it.json.extend_from_slice(bytes);
        if it.json.len() == *total as usize {
            let hash = blake3::hash(&it.json);
            let Some(&name) = it.copies.iter().find(|copy| hash == copy.copy) else {
                return self.fail(cx.now + PAUSE);
            };
            cx.tell(Output::Set(name, std::mem::take(&mut it.json).into()));
            self.state = State::Checking;
        } else if it.json.len().is_multiple_of(PART_BYTES * PARTS_PER_FETCH) {
            it.ask(cx);
        }
    }

    pub fn on_taken(&mut self, cx: &Cx, first_slot: Slot, is_taken: bool) {
        if !is_taken {
            return self.fail(cx.now + PATIENCE);
        }
        (self.state, self.failures) = (State::Idle, 0);
        self.taken.insert(first_slot);
        if self.taken.len() > 2 * MAX_SETS {
            self.taken.pop_first();
        }
    }

    fn fail(&mut self, until: Time) {
        (self.state, self.failures) = (State::Paused(until), self.failures + 1);
        self.turn += 1;
    }
}
