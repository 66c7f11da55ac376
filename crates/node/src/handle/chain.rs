//! What a chain tells its node: validator sets, slots, proposers, and blocks of its own history.

use std::sync::Arc;

use bytes::Bytes;
use swell_codec::Root;
use swell_protocol::{IndexSet, Input, PublicKey, PublishError, Slot, Supplying};
use swell_store::Store;

use super::{Error, Node, permit, run_blocking};
use crate::driver::Driver;
use crate::{MAX_SLOT, Turns, ValidatorSet};

/// Stands on the disk for a computed set that a written one follows. A start finds it unfit, and so
/// holds the later sets back until it is given again.
const COMPUTED: &[u8] = b"computed";

impl Node {
    /// Announces the next validator set, best a few slots ahead so that its links are up in time.
    ///
    /// When this returns the set is on disk, with all before it, unless its turns are [computed](crate::Turns::Computed).
    /// Giving the same set again is harmless.
    pub async fn set_validators(&self, set: ValidatorSet) -> Result<(), Error> {
        self.unattended(async |node| node.take_validators(set).await).await
    }

    async fn take_validators(&self, set: ValidatorSet) -> Result<(), Error> {
        let permit = permit(&self.0.jobs.saving_epoch).await;
        let (given, is_computed) = (set.first_slot, matches!(set.turns, Turns::Computed(_)));
        let give = move |driver: &mut Driver| {
            let (sets, now) = (driver.set_validators(set)?, driver.now.time);
            let (outlived, earlier) =
                (driver.kept.outlived.clone(), driver.addresses.passed.clone());
            let spared = driver.timetable.as_ref().and(earlier.first()).map(|set| set.first_slot);
            Ok::<_, Error>((sets, driver.jumps.first_kept(now), spared, outlived, earlier))
        };
        let ((sets, after), passed, spared, outlived, earlier) = self.ask(give).await??;
        if is_computed {
            return Ok(());
        }
        // An earlier call may have failed or been cancelled, and this set is of no use without its.
        let keep = move |store: &Store| {
            let (epochs, oldest) = (store.epochs(), sets[0].first_slot);
            // A restart that undoes a jump needs the sets of the slots that were passed, and so does
            // one with a clock that has been put right.
            let first_kept = passed.map_or(Ok(oldest), |slot| epochs.begun_by(slot))?;
            let first_kept = first_kept.min(spared.unwrap_or(oldest));
            let earlier = earlier.into_iter().filter(|set| set.first_slot >= first_kept);
            let sets = Vec::from_iter(earlier.chain(sets));
            let slots = Vec::from_iter(sets.iter().map(|set| set.first_slot));
            let is_needed = |slot: &Slot| (*slot > after && *slot < given) || *slot == given;
            let lacking = epochs.lacking(slots.iter().copied().filter(is_needed))?;
            for set in sets.iter().filter(|set| lacking.contains(&set.first_slot)) {
                let json = set.written().map(|written| serde_json::to_vec(&written)).transpose()?;
                epochs.keep(set.first_slot, json.as_deref().unwrap_or(COMPUTED), first_kept)?;
            }
            let is_skipped = |slot| !slots.contains(&slot) && !outlived.contains(&slot);
            epochs.discard(|slot| slot > oldest && is_needed(&slot) && is_skipped(slot))
        };
        self.on_disk(&permit, keep).await?.map_err(Error::EpochNotKept)
    }

    /// Begins `slot`, on a node with no genesis time. Slots may be skipped; going back is ignored.
    pub async fn advance_slot(&self, slot: Slot) -> Result<(), Error> {
        self.ask(move |driver| match driver.timetable {
            Some(_) => Err(Error::SlotsFollowClock),
            None if slot > MAX_SLOT => Err(Error::SlotTooLarge),
            None => {
                driver.advance_slot(slot);
                Ok(())
            }
        })
        .await?
    }

    /// Names the proposer of `slot`, in a set whose turns are [told](crate::Turns::Told).
    ///
    /// Tell every node, as soon as it is known: before the slot, or as it begins. Saying the same
    /// again is harmless. A restarted node has forgotten it.
    pub async fn set_proposer(&self, slot: Slot, key: PublicKey) -> Result<(), Error> {
        if slot > MAX_SLOT {
            return Err(Error::SlotTooLarge);
        }
        self.ask(move |driver| driver.set_proposer(slot, key)).await?
    }

    /// Takes an old block from the chain's own store, so that peers can fetch it, and gives its root.
    ///
    /// Nothing is sent unasked, and peers check it as they check any block. When this returns it is
    /// on disk, and is retained as if it had been published now. Call it on [`Event::Wanted`].
    /// If it gives [`Error::TooManySupplied`] or [`Error::NotSaved`], the block is not kept, but the peers
    /// that wanted it are served from memory all the same. So go on supplying.
    ///
    /// [`Event::Wanted`]: crate::Event::Wanted
    pub async fn supply(&self, block: impl Into<Bytes>) -> Result<Root, Error> {
        let block = block.into();
        self.unattended(async |node| node.take_supply(block).await).await
    }

    async fn take_supply(&self, block: Bytes) -> Result<Root, Error> {
        let (bytes, max) = (block.len() as u64, self.max_block_bytes());
        if bytes > max {
            return Err(PublishError::TooLarge { bytes, max }.into());
        }
        let permit = permit(&self.0.jobs.supplying).await;
        // It stays off the coding pool, which live blocks wait for.
        let encode = move || {
            let alone = rayon::ThreadPoolBuilder::new().num_threads(1).build();
            Ok::<_, Error>(alone.map_err(|_| Error::Busy)?.install(|| swell_codec::encode(block))?)
        };
        let encoded = Arc::new(run_blocking(&permit, encode).await??);
        let (commitment, root) = (encoded.commitment(), encoded.commitment().root());
        let Supplying::Save(header) = self.ask(move |driver| driver.supplying(commitment)).await?
        else {
            self.ask(move |driver| driver.handle(Input::Lent(encoded))).await?;
            return Err(Error::TooManySupplied);
        };
        let mailer = self.0.mailer.clone();
        // The job itself reports the save, since its caller may have gone by then.
        let save = move |store: &Store| {
            let chunks = IndexSet::from(0..commitment.layout().k());
            if let Err(fault) = store.supply(&header, &encoded) {
                mailer.send_blocking(move |driver| driver.handle(Input::Lent(encoded)));
                return Err(fault.into());
            }
            mailer.send_blocking(move |driver| {
                driver.handle(Input::Supplied(header, chunks));
                driver.workers.supplying = None;
            });
            Ok(root)
        };
        self.on_disk(&permit, save).await?
    }
}
