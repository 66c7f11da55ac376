//! This node's own streams. A slot has one stream at most, and once that has had a byte, no other block.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::Duration;

use bytes::Bytes;
use swell_codec::Root;
use swell_protocol::live::{self, Cut};
use swell_protocol::{Config, Header, Input, PublishError, Slice, Slot, Swarm, Time};
use tokio::sync::watch;

/// A stream is abandoned if nothing is written for this long, or for two slots if those are longer.
/// Its slot usually ends first, but a chain that tells the slots may stand still.
const MAX_PAUSE: Duration = Duration::from_secs(30);

/// The bytes of one stream. Its writer appends to them, and workers cut slices from them.
#[derive(Clone, Debug)]
pub struct Tape(Arc<Shared>);

#[derive(Debug)]
struct Shared {
    /// The network thread never waits for this lock, and reads `len` instead.
    bytes: Mutex<Vec<u8>>,
    len: AtomicU64,
    max_bytes: u64,
    may_compress: bool,
    /// Why the stream takes no more.
    failure: watch::Sender<Option<PublishError>>,
}

impl Tape {
    fn bytes(&self) -> MutexGuard<'_, Vec<u8>> {
        self.0.bytes.lock().unwrap_or_else(PoisonError::into_inner)
    }

    /// The length of all that has been appended.
    pub fn written(&self) -> u64 {
        self.0.len.load(Ordering::SeqCst)
    }

    /// Appends all of these bytes. If they are too many, the stream has failed.
    pub fn append(&self, more: &[u8]) -> Result<(), PublishError> {
        let (bytes, max) = (self.written() + more.len() as u64, self.0.max_bytes);
        if bytes > max {
            self.fail(PublishError::TooLarge { bytes, max });
        }
        self.check()?;
        self.bytes().extend_from_slice(more);
        self.0.len.store(bytes, Ordering::SeqCst);
        Ok(())
    }

    /// Gives the reason why the stream has failed, if it has.
    pub fn check(&self) -> Result<(), PublishError> {
        self.0.failure.borrow().clone().map_or(Ok(()), Err)
    }

    /// Waits until the stream has failed.
    pub async fn failure(&self) -> PublishError {
        let mut failure = self.0.failure.subscribe();
        let failure = failure.wait_for(Option::is_some).await.ok().and_then(|it| it.clone());
        failure.expect("the tape keeps its sender")
    }

    fn fail(&self, error: PublishError) {
        self.0.failure.send_modify(|failure| _ = failure.get_or_insert(error));
    }

    /// Takes the whole block. No slice may be cut afterwards.
    pub fn take(&self) -> Bytes {
        std::mem::take(&mut *self.bytes()).into()
    }

    pub(super) fn pack(&self, place: Slice) -> Bytes {
        let range = place.range().start as usize..place.range().end as usize;
        // An abandoned stream has no bytes. The engine then takes only its empty slice.
        let bytes = Bytes::copy_from_slice(self.bytes().get(range).unwrap_or_default());
        swell_recipe::slice::pack(bytes, self.0.may_compress)
    }
}

enum State {
    /// The writer was last heard of at this time.
    Open(Time),
    /// The block is complete, and is being encoded.
    Finishing,
    /// The block has this root, and is being signed.
    Sealed(Root),
    Abandoned,
}

/// This node's own streams.
pub struct Outbound {
    max_block_bytes: u64,
    max_pause: Duration,
    /// One for each of this node's slots that is live, or that the guard has reserved, at most.
    own: BTreeMap<Slot, (Tape, State)>,
}

impl Outbound {
    pub(super) fn new(config: &Config) -> Self {
        let max_pause = MAX_PAUSE.max(2 * config.slot_duration);
        Self { max_block_bytes: config.max_block_bytes, max_pause, own: BTreeMap::new() }
    }

    /// Refuses any block of a slot that has a stream, but for the one that the stream has made.
    pub fn admits(&self, slot: Slot, root: Option<Root>) -> Result<(), PublishError> {
        match self.own.get(&slot) {
            None => Ok(()),
            Some((_, State::Sealed(sealed))) if root == Some(*sealed) => Ok(()),
            Some(_) => Err(PublishError::Streamed(slot)),
        }
    }

    /// How many streams hold memory.
    pub fn open_count(&self) -> usize {
        self.own.values().filter(|(_, state)| !matches!(state, State::Abandoned)).count()
    }

    /// Opens a stream for a slot that may be published, and that the guard has reserved.
    pub fn open(
        &mut self,
        swarm: &Swarm,
        slot: Slot,
        may_compress: bool,
    ) -> Result<Tape, PublishError> {
        self.admits(slot, None)?;
        if let Some(root) = swarm.signed(slot) {
            return Err(PublishError::AlreadySigned(slot, root));
        }
        let (bytes, len, failure) = Default::default();
        let shared = Shared { bytes, len, max_bytes: self.max_block_bytes, may_compress, failure };
        let tape = Tape(Arc::new(shared));
        self.own.insert(slot, (tape.clone(), State::Open(swarm.now())));
        Ok(tape)
    }

    /// A stream's writer has appended, flushed, finished or gone. Gives what the engine must be told.
    pub fn on_written(
        &mut self,
        swarm: &Swarm,
        slot: Slot,
        tape: &Tape,
        cut: Cut,
    ) -> Option<Input> {
        let (_, state) = self.own.get_mut(&slot).filter(|(own, _)| Arc::ptr_eq(&own.0, &tape.0))?;
        let bytes = tape.written();
        // Slices wait for room. What has not gone in them will join the network's queue at once, as a block does.
        if matches!(state, State::Open(_))
            && cut != Cut::Abandon
            && let unsent = bytes.saturating_sub(swarm.live().streamed_bytes(slot))
            && let Err(refusal) = swarm.live().may_add_block(unsent)
        {
            tape.fail(refusal);
            return self.on_written(swarm, slot, tape, Cut::Abandon);
        }
        *state = match (&state, cut) {
            (State::Abandoned, _) => return None,
            (_, Cut::Abandon) => State::Abandoned,
            (State::Open(_), Cut::Last) => State::Finishing,
            (State::Open(_), _) => State::Open(swarm.now()),
            _ => return None,
        };
        if cut == Cut::Abandon && bytes == 0 {
            self.own.remove(&slot);
        }
        (bytes > 0).then_some(live::Input::Written { slot, bytes, cut }.into())
    }

    /// The block of a stream that is being finished has this root.
    pub fn seal(&mut self, slot: Slot, root: Root) {
        if let Some((_, state @ State::Finishing)) = self.own.get_mut(&slot) {
            *state = State::Sealed(root);
        }
    }

    /// Fails the streams whose slots are over, or that were left open. Gives what the engine must be told.
    ///
    /// A clock can go back. So a stream's slot is forgotten only once the guard `refuses` it.
    pub fn expire(&mut self, swarm: &Swarm, refuses: impl Fn(Slot) -> bool) -> Vec<Input> {
        let current = swarm.slot();
        let is_over = |slot| !swarm.live().members().is_time_for(slot);
        let mut inputs = Vec::new();
        for (slot, tape) in Vec::from_iter(self.own.iter().map(|(&slot, it)| (slot, it.0.clone())))
        {
            let error = match self.own[&slot].1 {
                _ if is_over(slot) => PublishError::WrongTime { slot, current },
                State::Open(at) if swarm.now() - at > self.max_pause => {
                    PublishError::LeftOpen(slot)
                }
                _ => continue,
            };
            tape.fail(error);
            inputs.extend(self.on_written(swarm, slot, &tape, Cut::Abandon));
        }
        self.own.retain(|slot, _| swarm.calendar().live(current).contains(slot) || !refuses(*slot));
        inputs
    }

    pub(super) fn tape(&self, slot: Slot) -> Option<Tape> {
        self.own.get(&slot).map(|(tape, _)| tape.clone())
    }

    /// Once the stream's block is signed, the signer refuses any other.
    pub(super) fn on_header(&mut self, swarm: &Swarm, header: &Header) {
        if header.proposer == swarm.key()
            && let Some((tape, _)) = self.own.remove(&header.slot)
        {
            tape.fail(PublishError::AlreadySigned(header.slot, header.id().root));
        }
    }
}
