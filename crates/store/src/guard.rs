//! The signing guard: this node never signs two roots for one slot, whatever happens to its power.
//!
//! The root is known only after encoding, and a sync then would delay every block. So the synced
//! fact is just that a slot is *reserved*, which can be written while the block is being encoded.
//! The root is recorded afterwards, with no sync. Losing it loses only the right to publish the
//! same block again: a slot that an earlier process reserved, with no root on record, is refused.
//!
//! A stream's readers must be told for certain if it has broken off. So its slot first gets a synced mark in place of a
//! root, and its root is synced over that before it is signed.
//!
//! The file has five pages, overwritten in place so that a full disk does not matter: the roots, and
//! two pairs of copies of the reservations. A reservation overwrites the older pair, and syncs once.
//! So a power cut tears one pair at most, while the other has every slot that was signed, and a
//! flipped bit cannot take a reservation back.
//!
//! A pair that has lost both copies may have been the newer, which puts the next turn in doubt. If one
//! of them, or a page of roots, could not be read, the guard is *unread*: it signs and writes nothing until it has been read.
//! With rounds the doubt takes whole heights, which no chain can wait out. So it spares the [`rounds`] that are known to be free.
//!
//! A backup that is copied over the file looks sound. So the directory's [label](Disk::set_label) names the last reserved slot too.
//!
//! Reservations that no longer fit are merged into a few spans of refused slots. One floor would do
//! for a clock that is right, but turns taken in a false future would raise it above the present.

mod history;
mod second;
pub(crate) mod shared;
mod stamp;
mod state;

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::ops::{Deref, DerefMut, Range};
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, Mutex, MutexGuard};

use swell_codec::Root;
use swell_protocol::Slot;

pub use self::history::GuardHistory;
pub use self::second::SecondGuard;
use self::state::{Claim, State, merge};
use crate::disk::{Disk, File, FileId, PAGE_BYTES};
use crate::frame::Seal;
use crate::mutex::locked;
use crate::options::Options;
use crate::rounds;

pub(crate) const NAME: &str = "guard";
const PAGE: u64 = PAGE_BYTES as u64;
/// A file of format 3 may have only the first page of each pair, with no number.
const PAIRS: [[u64; 2]; 2] = [[0, 3 * PAGE], [PAGE, 4 * PAGE]];
/// The page of roots, and a spare that is written only while the first is unread.
const ROOTS: [u64; 2] = [2 * PAGE, 5 * PAGE];

/// How many reservations are listed, and how many more that are still in use. All their roots fit one page. The others are refused.
const REMEMBERED: usize = 48;

/// A doubt takes so many rounds after the first that it refuses, even if they are free.
const DOUBTED_ROUNDS: u64 = 8;

/// Beyond so many spans, the two that are closest become one.
const MAX_SPANS: usize = 8;

/// On disk, what follows this is spans.
const SPANS_FOLLOW: Slot = Slot::MAX;

/// Stands for the root of a stream that has none yet.
const NO_ROOT: [u8; 32] = [0; 32];

/// Stands for the number of a copy that has none.
const UNNUMBERED: u64 = u64::MAX;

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
    /// The [`SecondGuard`] at this path has the slot from another process, which may have had another data directory.
    #[error("this key may have signed for slot {} already, as {} shows; use a later slot", .0, .1.display())]
    SignedElsewhere(Slot, std::path::PathBuf),
    /// [`Guard::record`] came before [`Guard::reserve`] had succeeded.
    #[error("slot {0} is not reserved; reserve it before recording its root")]
    NotReserved(Slot),
    /// The reservation is not on disk.
    #[error("cannot use the signing guard ({0}); check the disk, and publish again")]
    Io(#[from] io::Error),
}

/// Says whether a header may be signed. It shares no lock and no file with custody.
pub struct Guard {
    /// Absent until it has been read.
    file: Mutex<Option<Arc<dyn File>>>,
    seal: Seal,
    /// See [`Options::doubted_slots`](crate::Options::doubted_slots).
    doubted_slots: u64,
    rounds: u64,
    /// This lock is held across syncs.
    state: Mutex<State>,
    /// The state as it last was, for threads that must not wait for the disk.
    copy: Mutex<State>,
    /// True for each page of roots that could not be read. Such a page is not overwritten.
    unread_roots: [AtomicBool; 2],
}

/// The guard's state, locked. Unlocking it brings [`Guard::copy`] up to date.
struct Locked<'a>(MutexGuard<'a, State>, &'a Mutex<State>);

impl Deref for Locked<'_> {
    type Target = State;

    fn deref(&self) -> &State {
        &self.0
    }
}

impl DerefMut for Locked<'_> {
    fn deref_mut(&mut self) -> &mut State {
        &mut self.0
    }
}

impl Drop for Locked<'_> {
    fn drop(&mut self) {
        locked(self.1).clone_from(&self.0);
    }
}

impl Guard {
    /// It refuses everything until it has been [opened](Self::open).
    pub(crate) fn new(seal: Seal, Options { doubted_slots, rounds, .. }: Options) -> Self {
        let (file, state, copy, unread_roots) = Default::default();
        Self { file, seal, doubted_slots, rounds, state, copy, unread_roots }
    }

    fn lock(&self) -> Locked<'_> {
        Locked(locked(&self.state), &self.copy)
    }

    /// True if no new block can be signed for `slot`. A guard that is unread or in doubt cannot say, and gives
    /// false. It never waits for the disk.
    pub fn is_used(&self, slot: Slot) -> bool {
        let state = locked(&self.copy);
        match state.slots.get(&slot) {
            Some(claim) => matches!(claim, Claim::Unknown | Claim::Broken | Claim::Signed(_)),
            None => state.floor.is_some() && !state.is_in_doubt && !self.is_unused(&state, slot),
        }
    }

    /// True if a slot that is not listed may be reserved.
    fn is_unused(&self, state: &State, slot: Slot) -> bool {
        let Some(floor) = state.floor else { return false };
        let is_free_round = self.is_late_round(slot)
            && state.last_round.is_some_and(|last| slot > last)
            && slot >= floor.saturating_sub(self.doubted_slots.saturating_sub(DOUBTED_ROUNDS));
        let lowest = if is_free_round { slot } else { floor };
        (lowest..SPANS_FOLLOW).contains(&slot) && !state.spans.iter().any(|it| it.contains(&slot))
    }

    /// Reads the file, unless that has been done. `used` says that a node has run here, so that a
    /// missing guard is a lost one.
    pub(crate) fn open(&self, disk: &dyn Disk, used: bool) -> io::Result<()> {
        if self.is_open() {
            return Ok(());
        }
        let mut state = self.lock();
        let file: Arc<dyn File> = disk.create(NAME)?.into();
        // The last process may have left a pair that is only in the page cache. If that were taken for
        // the newer, the only one with the last signed slot would be overwritten.
        file.sync()?;
        file.forget_cache();
        let mut found = self.read(&*file)?;
        // With no identity nothing has been signed, unless the guard itself says so.
        if !used && found.slots.is_empty() && found.floor.unwrap_or(0) == 0 {
            found = State { floor: Some(0), ..State::default() };
            file.write_at(0, &[0; 5 * PAGE_BYTES])?;
            self.write_reservations(&*file, &mut found, 0, &[], &BTreeSet::new())?;
            disk.set_label(None);
            disk.sync_names()?;
        } else if found.is_in_doubt {
            tracing::warn!("the signing guard is damaged; this node will skip its next turn");
        }
        for slot in disk.labels() {
            if !found.is_in_doubt
                && !found.slots.contains_key(&slot)
                && self.is_unused(&found, slot)
            {
                tracing::warn!(
                    slot,
                    "the signing guard is older than its directory's last signature"
                );
                found.spans.push(slot.saturating_sub(self.doubted_slots)..slot + 1);
                let (floor, spans) = merge(found.floor.unwrap_or(0), found.spans);
                (found.floor, found.spans) = (Some(floor), spans);
                found.overwritten = found.overwritten.max(Some(slot));
            }
        }
        if self.rounds > 1 {
            let saved = rounds::read(disk, &self.seal);
            found.last_round = found.last_round_beside(saved);
            if let Some(last) = found.last_round.filter(|&it| Some(it) != saved) {
                rounds::write(disk, &self.seal, last).ok();
            }
        }
        (*state, *locked(&self.file)) = (found, Some(file));
        Ok(())
    }

    fn is_late_round(&self, slot: Slot) -> bool {
        !slot.is_multiple_of(self.rounds.max(1))
    }

    /// Must follow a reservation, before the slot is signed.
    pub(crate) fn note_round(&self, disk: &dyn Disk, slot: Slot) -> io::Result<()> {
        let mut state = self.lock();
        let mut near = state.slots.range(slot..=slot.saturating_add(self.doubted_slots));
        disk.set_label(near.rfind(|it| !matches!(it.1, Claim::Early)).map(|it| *it.0));
        if !self.is_late_round(slot) {
            return Ok(());
        }
        let last = state.last_round.or(state.last_refused()).unwrap_or(Slot::MAX).max(slot);
        state.last_round = Some(last);
        rounds::write(disk, &self.seal, last)
    }

    pub(crate) fn is_open(&self) -> bool {
        locked(&self.file).is_some()
    }

    pub(crate) fn id(&self) -> Option<FileId> {
        locked(&self.file).as_ref()?.id()
    }

    /// Opens the same file again after an error, in case only its descriptor has died.
    pub(crate) fn reopen(&self, disk: &dyn Disk) {
        let Ok(new) = disk.create(NAME) else { return };
        let _writing = self.lock();
        if let Some(file) = locked(&self.file).as_mut().filter(|old| old.id() == new.id()) {
            *file = new.into();
        }
    }

    /// Refuses everything from now on.
    pub(crate) fn close(&self) {
        *locked(&self.file) = None;
    }

    /// Makes it durable that this node may sign for `slot`. It syncs, so run it beside the encoding.
    /// Repeating it is harmless.
    pub fn reserve(&self, slot: Slot) -> Result<(), GuardError> {
        self.reserve_as(slot, Claim::Reserved)
    }

    /// Does the sync of a later [`reserve`](Self::reserve) now. It gives no right to sign.
    pub fn reserve_early(&self, slot: Slot) -> Result<(), GuardError> {
        self.reserve_as(slot, Claim::Early)
    }

    /// Frees the slots that were only [reserved early](Self::reserve_early), so that the next process may sign them.
    pub fn release_early(&self) -> io::Result<()> {
        let mut state = self.lock();
        let released = state.slots.extract_if(.., |_, claim| matches!(claim, Claim::Early)).count();
        let Some(floor) = state.floor.filter(|_| released > 0) else { return Ok(()) };
        // Whatever either pair has is refused, so both are written.
        state.is_paired = false;
        let (spans, slots) = (state.spans.clone(), state.slots.keys().copied().collect());
        self.write_reservations(&*self.file()?, &mut state, floor, &spans, &slots)
    }

    fn reserve_as(&self, slot: Slot, claim: Claim) -> Result<(), GuardError> {
        let mut state = self.lock();
        let file = &*self.file()?;
        let Some(floor) = state.floor.filter(|_| !state.is_in_doubt) else {
            let floor = slot.saturating_add(self.doubted_slots).saturating_add(1);
            let floor = floor.max(state.floor.unwrap_or(0));
            (state.floor, state.is_in_doubt) = (Some(floor), false);
            let (spans, slots) = (state.spans.clone(), state.slots.keys().copied().collect());
            // If this fails, a restart costs another turn, and nothing worse.
            self.write_reservations(file, &mut state, floor, &spans, &slots).ok();
            return Err(GuardError::MayHaveSigned(slot));
        };
        match state.slots.get(&slot) {
            Some(Claim::Reserved | Claim::Streaming | Claim::Signed(_)) => return Ok(()),
            Some(Claim::Early) => {
                state.slots.insert(slot, claim);
                return Ok(());
            }
            None if self.is_unused(&state, slot) => {}
            _ => return Err(GuardError::MayHaveSigned(slot)),
        }
        let mut slots: BTreeSet<Slot> = state.slots.keys().copied().collect();
        let mut spans = state.spans.clone();
        for displaced in state.displaced_by(slot, self.doubted_slots) {
            slots.remove(&displaced);
            spans.push(displaced..displaced + 1);
        }
        slots.insert(slot);
        let (floor, spans) = merge(floor, spans);
        self.write_reservations(file, &mut state, floor, &spans, &slots)?;
        (state.floor, state.spans) = (Some(floor), spans);
        state.slots.retain(|slot, _| slots.contains(slot));
        state.slots.insert(slot, claim);
        Ok(())
    }

    /// Marks a reserved slot as a stream's, and syncs. It refuses one that has a root, since a stream cannot show that
    /// it has the same before it has sent a part of its block.
    pub fn begin_stream(&self, slot: Slot) -> Result<(), GuardError> {
        let mut state = self.lock();
        match state.slots.get(&slot) {
            Some(&Claim::Signed(root)) => return Err(GuardError::AlreadySigned(slot, root)),
            Some(Claim::Reserved) => state.slots.insert(slot, Claim::Streaming),
            _ => return Ok(()),
        };
        Ok(self.sync_roots(&state)?)
    }

    fn sync_roots(&self, state: &State) -> io::Result<()> {
        let file = self.file()?;
        self.write_roots(&*file, state)?;
        file.sync()
    }

    /// Writes and syncs as a reservation does, and reserves nothing. The caller learns how long that takes.
    ///
    /// It holds the lock, or it could be told of a failed write in place of the reservation that made it.
    pub fn probe(&self) -> io::Result<()> {
        let (state, _) = (self.lock(), self.file()?);
        // The roots on the disk may be all that is left of a lost reservation.
        if state.is_in_doubt || state.floor.is_none() {
            return Ok(());
        }
        self.sync_roots(&state)
    }

    /// The last slot that has been reserved.
    pub fn last_slot(&self) -> Option<Slot> {
        let state = self.lock();
        state.slots.keys().next_back().copied().max(state.overwritten)
    }

    /// The slots that it refuses at present.
    pub fn history(&self) -> GuardHistory {
        GuardHistory::of_state(self.lock().clone())
    }

    /// The last slot whose root is on record.
    pub fn last_recorded(&self) -> Option<Slot> {
        self.lock().last_signed()
    }

    /// The slots that earlier processes have reserved for streams, and in which they have signed no root.
    pub fn unrecorded(&self) -> Vec<Slot> {
        let state = self.lock();
        state.slots.iter().filter(|it| matches!(it.1, Claim::Broken)).map(|it| *it.0).collect()
    }

    /// Binds a reserved slot to `root`, which may then be signed. It syncs only for a stream.
    pub fn record(&self, slot: Slot, root: Root) -> Result<(), GuardError> {
        let mut state = self.lock();
        match state.slots.get(&slot) {
            Some(Claim::Reserved) => state.slots.insert(slot, Claim::Signed(root)),
            Some(Claim::Streaming) => {
                state.slots.insert(slot, Claim::Signed(root));
                let outcome = self.sync_roots(&state);
                state.slots.extend(outcome.is_err().then_some((slot, Claim::Streaming)));
                return Ok(outcome?);
            }
            Some(&Claim::Signed(signed)) if signed == root => return Ok(()),
            Some(&Claim::Signed(signed)) => return Err(GuardError::AlreadySigned(slot, signed)),
            Some(Claim::Unknown | Claim::Broken) => return Err(GuardError::MayHaveSigned(slot)),
            Some(Claim::Early) | None => return Err(GuardError::NotReserved(slot)),
        };
        if let Err(error) = self.file().and_then(|file| self.write_roots(&*file, &state)) {
            tracing::warn!(slot, %error, "cannot record a signed root; check the disk");
        }
        Ok(())
    }

    /// Writes every copy again if one has rotted under the running node. It reads, and so is no part
    /// of a reservation, which must not wait for a disk whose reads hang.
    pub fn mend(&self) -> io::Result<()> {
        let file = self.file()?;
        let is_intact = |at| matches!(self.seal.read(&*file, NAME, at), Ok(Some(_)));
        // The lock may be held across a slow sync, so it is taken only if there is cause.
        if PAIRS.into_iter().flatten().all(is_intact) {
            return Ok(());
        }
        let mut state = self.lock();
        let Some(floor) = state.floor.filter(|_| state.is_paired) else { return Ok(()) };
        // The older pair goes first all the same: the newer may only have been unread.
        state.is_paired = false;
        let (spans, slots) = (state.spans.clone(), state.slots.keys().copied().collect());
        self.write_reservations(&*self.file()?, &mut state, floor, &spans, &slots)
    }

    /// Writes what this process remembers to a new file, after the old one was deleted. Whatever
    /// a file that has taken its place refuses is refused too.
    pub(crate) fn rewrite(&self, disk: &dyn Disk) -> io::Result<()> {
        // It remembers nothing, and must yet read what is there.
        if !self.is_open() {
            return Ok(());
        }
        let mut state = self.lock();
        let file: Arc<dyn File> = disk.create(NAME)?.into();
        let found = self.read(&*file)?;
        *locked(&self.file) = Some(file.clone());
        (state.weaker_pair, state.is_paired) = (found.weaker_pair, false);
        state.serial = state.serial.max(found.serial);
        if self.rounds > 1 {
            // What is left of a damaged file counts too.
            let saved = rounds::read(disk, &self.seal);
            let theirs = found.last_round_beside(saved).or(found.last_listed_or_refused());
            let ours = state.last_round.or(state.last_refused());
            state.last_round = ours.map(|ours| ours.max(theirs.unwrap_or(0)));
        }
        state.slots.retain(|_, claim| !matches!(claim, Claim::Early));
        for (slot, claim) in found.slots {
            state.slots.entry(slot).or_insert(claim);
        }
        state.is_in_doubt |= state.floor.is_none();
        let floor = state.floor.max(found.floor).unwrap_or(0);
        let (floor, spans) = merge(floor, [state.spans.clone(), found.spans].concat());
        (state.floor, state.spans) = (Some(floor), spans.clone());
        if let Some(last) = state.last_round {
            rounds::write(disk, &self.seal, last)?;
        }
        // The doubt is not written until it has a floor. An empty file says the same.
        if state.is_in_doubt {
            return Ok(());
        }
        let slots = state.slots.keys().copied().collect();
        self.write_roots(&*file, &state)?;
        self.write_reservations(&*file, &mut state, floor, &spans, &slots)?;
        disk.sync_names()
    }

    fn file(&self) -> io::Result<Arc<dyn File>> {
        locked(&self.file).clone().ok_or_else(|| io::Error::other("it has not been read yet"))
    }

    /// A whole page need not be read first, so writing one also mends a bad sector.
    fn write_page(&self, file: &dyn File, at: u64, payload: &[u8]) -> io::Result<()> {
        let mut page = self.seal.frame(NAME, at, payload);
        page.resize(page.len().max(PAGE_BYTES), 0);
        file.write_at(at, &page)
    }

    fn write_roots(&self, file: &dyn File, state: &State) -> io::Result<()> {
        let mut payload = Vec::new();
        for (slot, claim) in &state.slots {
            let root = match claim {
                Claim::Signed(root) => root.as_bytes(),
                Claim::Streaming | Claim::Broken => &NO_ROOT,
                Claim::Early | Claim::Reserved | Claim::Unknown => continue,
            };
            payload.extend(slot.to_le_bytes().iter().chain(root));
        }
        let page = self.unread_roots.iter().position(|is_unread| !is_unread.load(Relaxed));
        let page = page.ok_or_else(|| io::Error::other("the recorded roots are unread"))?;
        self.write_page(file, ROOTS[page], &payload)
    }

    /// Every attempt writes its pages whole, so a sync that failed earlier taints nothing.
    fn write_reservations(
        &self,
        file: &dyn File,
        state: &mut State,
        floor: Slot,
        spans: &[Range<Slot>],
        slots: &BTreeSet<Slot>,
    ) -> io::Result<()> {
        let ends = spans.iter().flat_map(|span| [&span.start, &span.end]);
        let numbers = [&floor].into_iter().chain(slots).chain([&SPANS_FOLLOW]).chain(ends);
        let payload: Vec<u8> = numbers.flat_map(|n| n.to_le_bytes()).collect();
        for _ in 0..if state.is_paired { 1 } else { 2 } {
            state.serial = state.serial.saturating_add(1);
            let payload = [&payload[..], &state.serial.to_le_bytes()].concat();
            for &at in PAIRS[state.weaker_pair].iter().rev() {
                self.write_page(file, at, &payload)?;
            }
            file.sync()?;
            state.weaker_pair ^= 1;
        }
        state.is_paired = true;
        Ok(())
    }

    /// Whatever any copy refuses is refused.
    fn read(&self, file: &dyn File) -> io::Result<State> {
        let read = |at| self.seal.read(file, NAME, at);
        let (mut state, mut unread) = (State::default(), Ok(()));
        // The oldest write in each pair. A copy with no number has every slot that was signed.
        let mut serials = [None; 2];
        let pairs = PAIRS.map(|pair| pair.map(read));
        // In a file of format 3, the second page of each pair may be stale.
        let may_be_stale = pairs.iter().all(|[first, _]| !matches!(first, Ok(Some(_))));
        for (copies, serial) in pairs.into_iter().zip(&mut serials) {
            let found = Vec::from_iter(copies.iter().flatten().flatten().map(|it| state.add(it)));
            *serial = match found.contains(&None) {
                true => Some(UNNUMBERED),
                false => found.into_iter().flatten().min(),
            };
            if let Some(error) = copies
                .into_iter()
                .find_map(Result::err)
                .filter(|_| serial.is_none() || may_be_stale)
            {
                unread = Err(error);
            }
        }
        if !serials.contains(&Some(UNNUMBERED)) {
            unread?;
            state.is_in_doubt = serials.contains(&None) || may_be_stale;
            state.is_paired = !state.is_in_doubt;
        }
        state.weaker_pair = (serials[1] < serials[0]).into();
        state.spans.sort_by_key(|span| (span.start, span.end));
        state.spans.dedup();
        // Without its root a listed slot is only refused, so a bad sector here need not stop anything.
        // But a root may be all that is left of a lost reservation.
        let (roots, are_unread) = self.read_roots(file);
        if state.is_in_doubt && are_unread.contains(&true) {
            return Err(io::Error::other("it is damaged, and its recorded roots cannot be read"));
        }
        (self.unread_roots.iter().zip(are_unread)).for_each(|(flag, it)| flag.store(it, Relaxed));
        for (slot, found) in roots {
            let claim = state.slots.entry(slot).and_modify(|it| *it = found);
            // Its reservation may be the one that was lost.
            if state.is_in_doubt {
                claim.or_insert(Claim::Unknown);
            }
        }
        Ok(state)
    }

    /// The recorded roots and broken streams, and which of their pages could not be read.
    fn read_roots(&self, file: &dyn File) -> (BTreeMap<Slot, Claim>, [bool; 2]) {
        let pages = ROOTS.map(|at| self.seal.read(file, NAME, at));
        let are_unread = pages.each_ref().map(Result::is_err);
        let entry = |bytes: &[u8]| {
            let (slot, root) = bytes.split_first_chunk()?;
            Some((Slot::from_le_bytes(*slot), *root.first_chunk()?))
        };
        let pages = pages.iter().flatten().flatten();
        let entries = pages.flat_map(|page| page.chunks(size_of::<Slot>() + size_of::<Root>()));
        let mut claims = BTreeMap::new();
        for (slot, root) in entries.filter_map(entry) {
            if root != NO_ROOT {
                claims.insert(slot, Claim::Signed(Root::from_bytes(root)));
            } else if !are_unread.contains(&true) {
                claims.entry(slot).or_insert(Claim::Broken);
            }
        }
        (claims, are_unread)
    }

    pub(crate) fn has_unread_roots(&self) -> bool {
        self.unread_roots.iter().any(|is_unread| is_unread.load(Relaxed))
    }

    /// Reads those again, so that the last blocks can be published again. It takes no lock across the read.
    pub(crate) fn retry(&self) {
        let Some(file) = self.file().ok().filter(|_| self.has_unread_roots()) else { return };
        let (roots, are_unread) = self.read_roots(&*file);
        let flags = || self.unread_roots.iter().zip(are_unread);
        if flags().all(|(flag, is_unread)| is_unread || !flag.load(Relaxed)) {
            return;
        }
        let mut state = self.lock();
        for (slot, found) in roots {
            if let Some(claim @ Claim::Unknown) = state.slots.get_mut(&slot) {
                *claim = found;
            }
        }
        flags().for_each(|(flag, is_unread)| _ = flag.fetch_and(is_unread, Relaxed));
        self.write_roots(&*file, &state).ok();
    }
}
