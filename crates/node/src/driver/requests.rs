//! What the handle asks of the network thread.

use std::sync::Arc;

use swell_codec::{Encoded, Root};
use swell_protocol::{BlockId, Epoch, IndexSet, Input, PublicKey, PublishError, Slot, Swarm, live};
use swell_store::{Fault, Store};

use super::Driver;
use super::clients::MAX_WAITING;
use crate::error::Error;
use crate::items::Hint;
use crate::publication::Publication;
use crate::turn;

impl Driver {
    pub fn store(&self) -> &Store {
        self.disk.store()
    }

    /// Why the disk has just refused a write.
    pub fn disk_fault(&self) -> Fault {
        self.store()
            .health()
            .err()
            .unwrap_or_else(|| Fault::Failed("a write did not finish".into()))
    }

    pub fn swarm(&self) -> &Swarm {
        self.engine.swarm()
    }

    /// Takes the chain's word. Its first in this process ends the guess, even if it names the same slot or an earlier one.
    /// It may say where the `set` in force begins.
    pub fn advance_slot(&mut self, slot: Slot, set: Option<Slot>) {
        if let Some(first_slot) = set.filter(|_| slot >= self.chain_slot) {
            self.handle(Input::SetInForce { slot, first_slot });
        }
        self.handle(swell_protocol::tips::Input::ToldSlot);
        if slot > self.chain_slot || (slot == self.chain_slot && self.first_slot.is_none()) {
            self.chain_slot = slot;
            self.begin_told_slot(slot);
        }
    }

    /// Begins a slot that the chain or tips have told.
    pub(super) fn begin_told_slot(&mut self, slot: Slot) {
        self.first_slot.get_or_insert(slot);
        self.store().note_told(slot);
        self.disk.write();
        self.begin_slot(slot);
        self.expire_streams();
    }

    pub fn set_proposer(&mut self, slot: Slot, key: PublicKey) -> Result<(), Error> {
        let judged = self.swarm().may_name_proposer(slot, key);
        // A name that only agrees with a schedule is not noted.
        let is_noted = judged.is_ok() && self.epoch_of(slot).is_some_and(|it| it.is_told());
        if !is_noted && self.sets.is_unread_at(&self.addresses, slot) {
            return Err(Error::Unreadable);
        }
        judged?;
        if is_noted {
            self.store().note_proposer(slot, key);
            self.disk.write();
        }
        self.handle(Input::Proposer(slot, key));
        Ok(())
    }

    pub(super) fn begin_slot(&mut self, slot: Slot) {
        self.handle(Input::Slot(slot));
        // The chain names this slot's proposers again, and later ones. So a restart can still correct those.
        for (earlier, key) in std::mem::take(&mut self.recalled_proposers) {
            if earlier < slot {
                self.set_proposer(earlier, key).ok();
            }
        }
        self.disk.inspect();
    }

    /// The first of this node's slots for which neither the signer, a stream nor the guard would refuse a new block.
    pub(super) fn next_turn(&self) -> Option<Slot> {
        let streams = &self.items.planner.streams.outbound;
        let is_used =
            |slot| streams.admits(slot, None).is_err() || self.guards.is_used(self.store(), slot);
        self.swarm().next_turn_without(is_used)
    }

    /// True if, by the clock, the guard refuses the next turn and the first beyond the live slots. One false slot costs only its turn.
    pub(super) fn has_signed_ahead(&self) -> bool {
        let members = self.swarm().live().members();
        let is_used = |slot: Slot| self.guards.is_used(self.store(), slot);
        let turn_after =
            |last: Slot| members.next_turn(|slot| slot <= last).filter(|&it| is_used(it));
        members.follows_clock()
            && turn_after(members.slot())
                .is_some_and(|next| turn_after(next.max(*members.live_slots().end())).is_some())
    }

    pub fn may_publish(
        &mut self,
        slot: Slot,
        bytes: u64,
        root: Option<Root>,
    ) -> Result<(), PublishError> {
        // A client that reads the same wall clock may be a moment ahead of our chores.
        self.chores();
        self.check_not_yielding()?;
        // The slot's turn and its stakes may be another set's than this node goes by.
        if self.lacks_set(slot) || self.may_have_cut_roster() {
            return Err(PublishError::CatchingUp);
        }
        self.items.planner.streams.outbound.admits(slot, root)?;
        turn::may_publish(self, slot, bytes, root)?;
        self.items.planner.on_publishing(slot);
        Ok(())
    }

    pub fn publish(
        &mut self,
        slot: Slot,
        encoded: Arc<Encoded>,
        hint: Hint,
    ) -> Result<Publication, Error> {
        let commitment = encoded.commitment();
        self.may_publish(slot, commitment.layout().block_bytes(), Some(commitment.root()))?;
        self.note_sending(slot);
        let block = BlockId { slot, proposer: self.swarm().key(), root: commitment.root() };
        let certificate = self.clients.certificates.add(block, MAX_WAITING);
        let certificate = certificate.inspect_err(|_| self.workers.dropped.client += 1)?;
        let epoch = self.epoch_of(slot).ok_or(PublishError::OutOfTurn(slot))?;
        if let Some(hint) = hint.into_input(slot, block.root) {
            self.handle(hint);
        }
        #[cfg(feature = "metrics")]
        self.clients.metrics.on_publish(self.now.real, block, &epoch);
        self.handle(live::Input::Publish(slot, encoded));
        self.disk.mend_guard();
        Ok(Publication {
            advised_block_bytes: self.swarm().live().advised_block_bytes(),
            commitment,
            proposer: self.swarm().key(),
            epoch,
            certificate,
        })
    }

    pub fn epoch_of(&self, slot: Slot) -> Option<Arc<Epoch>> {
        self.addresses.epochs().iter().rfind(|epoch| epoch.first_slot() <= slot).cloned()
    }

    /// A root's acknowledged chunks, and their slot. It is an error if more may have been acknowledged.
    pub fn listing(&mut self, root: Root) -> Result<(Option<Slot>, IndexSet), Error> {
        self.check_loss(root)?;
        let listing = self.swarm().listing(root);
        let listing = listing.ok_or_else(|| self.swarm().cause_of_doubt(self.now.time))?;
        let may_lack_lane = self.store().may_have_more(root) && self.fault_of_sets().is_some();
        if !listing.is_complete || may_lack_lane {
            return Err(Error::Unreadable);
        }
        Ok((listing.slot, listing.chunks))
    }

    /// Fails while this node may lack chunks of a root that its key has acknowledged.
    pub fn check_loss(&mut self, root: Root) -> Result<(), Error> {
        // The protocol must know of all that has been lost or read by now.
        self.report_faults();
        self.swarm().cause_of_loss(self.now.time, root).map_or(Ok(()), |cause| Err(cause.into()))
    }

    /// Whether the disk has enough of a root for its verdict, or may have and cannot say so now.
    pub fn may_hold(&mut self, root: Root) -> bool {
        let is_hidden = self.store().may_have_more(root);
        self.take_disk_news();
        let in_custody = self.store().indexes(root).len();
        is_hidden || self.swarm().commitment(root).is_some_and(|it| in_custody >= it.layout().k())
    }
}
