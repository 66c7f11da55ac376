//! The signing guard: this node never signs two roots for one slot, whatever happens to its power.
//!
//! The root is known only after encoding, and a sync then would delay every block. So the synced
//! fact is just that a slot is *reserved*, which can be written while the block is being encoded.
//! The root is recorded afterwards, with no sync. Losing it loses only the right to publish the
//! same block again: a slot that an earlier process reserved, with no root on record, is refused.
//!
//! The file has three pages, overwritten in place so that a full disk does not matter: two copies
//! of the reservations, and the roots. The copies are synced one after the other, so that a power
//! cut tears one at most, and a flipped bit cannot take a reservation back.
//!
//! Reservations that no longer fit are merged into a few spans of refused slots. One floor would do
//! for a clock that is right, but turns taken in a false future would raise it above the present.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::ops::Range;
use std::sync::{Arc, Mutex};

use swell_codec::Root;
use swell_protocol::Slot;

use crate::disk::{Disk, File, PAGE_BYTES};
use crate::frame::Seal;
use crate::locked;

pub(crate) const NAME: &str = "guard";
const RESERVATIONS: [u64; 2] = [0, PAGE_BYTES as u64];
const ROOTS: u64 = 2 * PAGE_BYTES as u64;

/// How many reservations are listed, so that their roots fit one page. The others are refused.
const REMEMBERED: usize = 48;

/// Beyond so many spans, the two that are closest become one.
const MAX_SPANS: usize = 8;

/// On disk, what follows this is spans.
const SPANS_FOLLOW: Slot = Slot::MAX;

/// Why this node must not sign.
#[derive(Debug, thiserror::Error)]
pub enum GuardError {
    /// Signing would be equivocation.
    #[error("slot {0} already has the block {1}; use a later slot for other bytes")]
    AlreadySigned(Slot, Root),
    /// Signing might be equivocation.
    #[error(
        "this node may have signed for slot {0} already, and has no record of what; use a later slot"
    )]
    MayHaveSigned(Slot),
    /// [`Guard::record`] came before [`Guard::reserve`] had succeeded.
    #[error("slot {0} is not reserved; reserve it before recording its root")]
    NotReserved(Slot),
    /// The reservation is not on disk.
    #[error("cannot write the signing guard ({0}); check the disk, and publish again")]
    Io(#[from] io::Error),
}

/// Says whether a header may be signed. It shares no lock and no file with custody.
pub struct Guard {
    file: Mutex<Arc<dyn File>>,
    seal: Seal,
    /// See [`Options::doubted_slots`](crate::Options::doubted_slots).
    doubted_slots: u64,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    /// Earlier slots are refused. `None` means that the file was lost, and any slot is in doubt.
    floor: Option<Slot>,
    /// So are these.
    spans: Vec<Range<Slot>>,
    slots: BTreeMap<Slot, Claim>,
    /// The copy that may be damaged. It is overwritten first, while the other stands.
    weaker_copy: usize,
}

#[derive(Clone, Copy)]
enum Claim {
    /// This process reserved it, and has signed nothing.
    Reserved,
    /// An earlier process reserved it, and we do not know what it signed.
    Unknown,
    Signed(Root),
}

impl Guard {
    /// `used` says that a node has run here, so that a missing guard is a lost one.
    pub(crate) fn open(
        disk: &dyn Disk,
        seal: Seal,
        used: bool,
        doubted_slots: u64,
    ) -> io::Result<Self> {
        let file = Mutex::new(disk.create(NAME)?.into());
        let guard = Self { file, seal, doubted_slots, state: Mutex::default() };
        let mut state = guard.read();
        if state.floor.is_none() && !used {
            state.floor = Some(0);
            guard.file().write_at(0, &[0; 3 * PAGE_BYTES])?;
            guard.write_reservations(&mut state, 0, &[], &BTreeSet::new())?;
            disk.sync_names()?;
        } else if state.floor.is_none() {
            tracing::warn!("the signing guard is damaged; this node will skip its next turn");
        } else if let Err(error) = guard.file().sync() {
            // The last process may have died with one copy written and not yet synced.
            tracing::warn!(%error, "cannot sync the signing guard; check the disk");
        }
        *locked(&guard.state) = state;
        Ok(guard)
    }

    /// Makes it durable that this node may sign for `slot`. It syncs, so run it beside the encoding.
    /// Repeating it is harmless.
    pub fn reserve(&self, slot: Slot) -> Result<(), GuardError> {
        let mut state = locked(&self.state);
        let Some(floor) = state.floor else {
            let floor = slot.saturating_add(self.doubted_slots).saturating_add(1);
            state.floor = Some(floor);
            // If this fails, a restart costs another turn, and nothing worse.
            self.write_reservations(&mut state, floor, &[], &BTreeSet::new()).ok();
            return Err(GuardError::MayHaveSigned(slot));
        };
        match state.slots.get(&slot) {
            Some(Claim::Reserved | Claim::Signed(_)) => return Ok(()),
            None if (floor..SPANS_FOLLOW).contains(&slot)
                && !state.spans.iter().any(|span| span.contains(&slot)) => {}
            _ => return Err(GuardError::MayHaveSigned(slot)),
        }
        let mut slots: BTreeSet<Slot> = state.slots.keys().copied().collect();
        let mut spans = state.spans.clone();
        while slots.len() >= REMEMBERED
            && let Some(&farthest) = slots.iter().max_by_key(|other| other.abs_diff(slot))
        {
            slots.remove(&farthest);
            spans.push(farthest..farthest + 1);
        }
        slots.insert(slot);
        let (floor, spans) = merge(floor, spans);
        self.write_reservations(&mut state, floor, &spans, &slots)?;
        (state.floor, state.spans) = (Some(floor), spans);
        state.slots.retain(|slot, _| slots.contains(slot));
        state.slots.insert(slot, Claim::Reserved);
        Ok(())
    }

    /// Binds a reserved slot to `root`, which may then be signed. It does not sync.
    pub fn record(&self, slot: Slot, root: Root) -> Result<(), GuardError> {
        let mut state = locked(&self.state);
        match state.slots.get(&slot) {
            Some(Claim::Reserved) => state.slots.insert(slot, Claim::Signed(root)),
            Some(&Claim::Signed(signed)) if signed == root => return Ok(()),
            Some(&Claim::Signed(signed)) => return Err(GuardError::AlreadySigned(slot, signed)),
            Some(Claim::Unknown) => return Err(GuardError::MayHaveSigned(slot)),
            None => return Err(GuardError::NotReserved(slot)),
        };
        if let Err(error) = self.write_roots(&state) {
            tracing::warn!(slot, %error, "cannot record a signed root; check the disk");
        }
        Ok(())
    }

    /// Writes what this process remembers to a new file, after the old one was deleted. Whatever
    /// a file that has taken its place refuses is refused too.
    pub(crate) fn rewrite(&self, disk: &dyn Disk) -> io::Result<()> {
        let mut state = locked(&self.state);
        *locked(&self.file) = disk.create(NAME)?.into();
        let found = self.read();
        // With no floor every slot is in doubt, which is what an empty file says too.
        let Some(floor) = state.floor.map(|ours| ours.max(found.floor.unwrap_or(0))) else {
            return Ok(());
        };
        for (slot, claim) in found.slots {
            state.slots.entry(slot).or_insert(claim);
        }
        let (floor, spans) = merge(floor, [state.spans.clone(), found.spans].concat());
        (state.floor, state.spans) = (Some(floor), spans.clone());
        state.weaker_copy = found.weaker_copy;
        let slots = state.slots.keys().copied().collect();
        self.write_roots(&state)?;
        self.write_reservations(&mut state, floor, &spans, &slots)?;
        disk.sync_names()
    }

    fn file(&self) -> Arc<dyn File> {
        locked(&self.file).clone()
    }

    fn write_roots(&self, state: &State) -> io::Result<()> {
        let mut payload = Vec::new();
        for (slot, claim) in &state.slots {
            if let Claim::Signed(root) = claim {
                payload.extend(slot.to_le_bytes().iter().chain(root.as_bytes()));
            }
        }
        self.file().write_at(ROOTS, &self.seal.frame(NAME, ROOTS, &payload))
    }

    /// Every attempt writes both copies whole, so a sync that failed earlier taints nothing.
    fn write_reservations(
        &self,
        state: &mut State,
        floor: Slot,
        spans: &[Range<Slot>],
        slots: &BTreeSet<Slot>,
    ) -> io::Result<()> {
        let ends = spans.iter().flat_map(|span| [&span.start, &span.end]);
        let numbers = [&floor].into_iter().chain(slots).chain([&SPANS_FOLLOW]).chain(ends);
        let payload: Vec<u8> = numbers.flat_map(|n| n.to_le_bytes()).collect();
        for _ in RESERVATIONS {
            let at = RESERVATIONS[state.weaker_copy];
            self.file().write_at(at, &self.seal.frame(NAME, at, &payload))?;
            self.file().sync()?;
            state.weaker_copy ^= 1;
        }
        Ok(())
    }

    /// The copies differ if a reservation was cut short. Whatever either refuses is refused.
    fn read(&self) -> State {
        let read = |at| self.seal.read(&*self.file(), NAME, at);
        let copies = RESERVATIONS.map(read);
        let mut state = State { weaker_copy: copies[1].is_none().into(), ..State::default() };
        for payload in copies.into_iter().flatten() {
            let mut numbers = payload.as_chunks().0.iter().copied().map(Slot::from_le_bytes);
            state.floor = state.floor.max(numbers.next());
            let slots = numbers.by_ref().take_while(|&slot| slot != SPANS_FOLLOW);
            state.slots.extend(slots.map(|slot| (slot, Claim::Unknown)));
            state.spans.extend(std::iter::from_fn(|| Some(numbers.next()?..numbers.next()?)));
        }
        let mut roots = &read(ROOTS).unwrap_or_default()[..];
        while let Some((slot, rest)) = roots.split_first_chunk()
            && let Some((root, rest)) = rest.split_first_chunk()
        {
            let signed = Claim::Signed(Root::from_bytes(*root));
            state.slots.entry(Slot::from_le_bytes(*slot)).and_modify(|claim| *claim = signed);
            roots = rest;
        }
        state
    }
}

/// A floor and at most [`MAX_SPANS`] spans that refuse all that these do, and as little else as can be.
fn merge(floor: Slot, mut spans: Vec<Range<Slot>>) -> (Slot, Vec<Range<Slot>>) {
    spans.sort_by_key(|span| span.start);
    spans.insert(0, 0..floor);
    while let Some((gap, at)) =
        (1..spans.len()).map(|at| (spans[at].start.saturating_sub(spans[at - 1].end), at)).min()
        && (gap == 0 || spans.len() > 1 + MAX_SPANS)
    {
        let end = spans.remove(at).end;
        spans[at - 1].end = spans[at - 1].end.max(end);
    }
    (spans.remove(0).end, spans)
}
