//! What a chain tells its node: validator sets, slots, proposers, and blocks of its own history.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use swell_codec::Root;
use swell_protocol::{ChainId, Epoch, PublicKey, PublishError, Slot, custody};
use swell_store::{Kept, Store};
use tokio::time::{Instant, sleep, timeout};

use super::Node;
use super::disk::{DISK_PATIENCE, SUPPLY_PATIENCE};
use super::jobs::{Permit, permit, run_blocking};
use crate::driver::Driver;
use crate::driver::sets::{self, Source};
use crate::error::Error;
use crate::followers::check_followers;
use crate::validators::{BadEpoch, MAX_SLOT, Turns, ValidatorSet};

/// How long peers may take to name their sets after a start, and how often a call looks.
const PEERS_WORD: (Duration, Duration) = (Duration::from_secs(5), Duration::from_millis(20));

/// A list of sets has no more. With 10,000 validators each takes megabytes.
const LISTED_SETS: usize = 64;

impl Node {
    /// Announces the next validator set, best a few slots ahead so that its links are up in time.
    ///
    /// When this returns the set is on disk, with all before it, unless its turns are [computed](crate::Turns::Computed).
    /// Giving the same set again is harmless. A new one is refused if an entry fails its [check](crate::Validator::check),
    /// unless the other nodes already go by it.
    pub async fn set_validators(&self, set: ValidatorSet) -> Result<(), Error> {
        self.unattended(async |node| node.give_set(set, Source::Chain).await).await
    }

    pub(crate) async fn give_set(&self, set: ValidatorSet, source: Source) -> Result<(), Error> {
        // An earlier call has the permit for the checks of its keys, its peers' word, and the disk.
        let permit = timeout(3 * DISK_PATIENCE, permit(&self.0.jobs.saving_epoch));
        let permit = self
            .unless_disk_stalls(DISK_PATIENCE, async {
                permit.await.map_err(|_| Error::DiskStalled)
            })
            .await?;
        let (slot, is_computed) = (set.first_slot, matches!(set.turns, Turns::Computed(_)));
        let places = move |driver: &mut Driver| {
            (driver.addresses.set(slot).is_some(), driver.has_only_file_of_set(slot))
        };
        let (is_in_use, has_only_file) = self.ask(places).await?;
        // A set that was taken before cannot be withdrawn, whatever its entries are.
        let set = match is_in_use || has_only_file {
            true => set,
            false => self.check_new_set(&permit, set).await?,
        };
        if source == Source::Chain && !is_in_use && !has_only_file {
            let fits = self.await_peers_word(move |driver| driver.check_order(slot).is_ok());
            if !fits.await? && self.ask(|driver| driver.awaits_first_peer()).await? {
                return Err(self.ask(|it| it.swarm().cause_of_doubt(it.now.time)).await?.into());
            }
        }
        let found = match has_only_file {
            true => {
                Some(self.on_disk(&permit, move |store| sets::read(store.epochs(), slot)).await?)
            }
            false => None,
        };
        // An earlier call may have failed or been cancelled, so this has its set too.
        let save = self.ask(move |driver| driver.set_validators(set, source, found)).await??;
        // The first save after a start syncs every set in use, and those may be hundreds.
        let write = |store: &Store| (save.write(store), save);
        let (outcome, save) =
            self.on_disk_in_steps(&permit, |store| store.epochs().writes(), write).await?;
        let note = move |driver: &mut Driver| {
            driver.sets.on_saved(&save, &outcome);
            outcome
        };
        let outcome = self.ask(note).await?;
        if is_computed { Ok(()) } else { outcome.map_err(Error::EpochNotKept) }
    }

    /// Refuses a set with a bad entry, unless it is one that peers already go by. Nobody can correct
    /// that set's entries any more. A node that is not ready first waits for its peers' word.
    pub(crate) async fn check_new_set(
        &self,
        permit: &Permit,
        set: ValidatorSet,
    ) -> Result<ValidatorSet, Error> {
        let check = || {
            let with_print = |fault| (fault, set.clone().into_epoch(None).fingerprint());
            (set.check().map(|()| set.check_entries().map_err(with_print)), set)
        };
        let (entries, set) = run_blocking(permit, check).await?;
        let Err((fault, fingerprint)) = entries? else { return Ok(set) };
        let slot = set.first_slot;
        match self.await_peers_word(move |driver| driver.has_missed_set(slot, fingerprint)).await? {
            true => Ok(set),
            false => Err(fault.into()),
        }
    }

    /// Says whether a test passes, which depends on what peers have said. A node that is not ready gives them some time.
    async fn await_peers_word(
        &self,
        test: impl Fn(&mut Driver) -> bool + Copy + Send + 'static,
    ) -> Result<bool, Error> {
        let deadline = Instant::now() + PEERS_WORD.0;
        while !self.ask(test).await? {
            if self.readiness().await?.is_ok() || Instant::now() >= deadline {
                return Ok(false);
            }
            sleep(PEERS_WORD.1).await;
        }
        Ok(true)
    }

    /// Replaces the keys that may [follow](crate::Builder::followers) this node, and the number of
    /// [others](crate::Builder::other_followers), until it stops. Only those that lose their place are disconnected.
    pub async fn set_followers(
        &self,
        followers: Vec<PublicKey>,
        others: usize,
    ) -> Result<(), Error> {
        self.assign_places(followers, Some(others)).await
    }

    /// Does the work of [`set_followers`](Self::set_followers). With no number of `others`, the roster decides.
    pub(crate) async fn assign_places(
        &self,
        followers: Vec<PublicKey>,
        others: Option<usize>,
    ) -> Result<(), Error> {
        check_followers(&followers, others.unwrap_or(0))?;
        self.ask(move |driver| {
            driver.transport.set_followers(driver.now, &followers, others);
            driver.addresses.brief(&mut driver.transport);
        })
        .await
    }

    /// Begins `slot`, on a node with no genesis time. Slots may be skipped; going back is ignored.
    pub async fn advance_slot(&self, slot: Slot) -> Result<(), Error> {
        self.begin_slot(slot, None).await
    }

    /// The same as [`advance_slot`](Self::advance_slot), by a chain whose validator set in `slot` is the one
    /// that begins at `first_slot`.
    ///
    /// A node that was not given that set begins the slot all the same. It then acts as it does after a set's
    /// [last slot](ValidatorSet::ending_with): it signs, certifies and expires nothing from `first_slot` on, and is
    /// not ready, until it is given the set.
    pub async fn advance_slot_in(&self, slot: Slot, first_slot: Slot) -> Result<(), Error> {
        if first_slot > slot {
            return Err(BadEpoch::NotBegun { first_slot, slot }.into());
        }
        self.begin_slot(slot, Some(first_slot)).await
    }

    async fn begin_slot(&self, slot: Slot, set: Option<Slot>) -> Result<(), Error> {
        let begin = move |driver: &mut Driver| {
            if driver.timetable.is_some() {
                return Err(Error::SlotsFollowClock);
            } else if slot > MAX_SLOT {
                return Err(Error::SlotTooLarge);
            }
            let unread = driver.sets_to_read_for(slot);
            if unread.is_empty() || slot < driver.chain_slot {
                driver.advance_slot(slot, set);
                return Ok(None);
            }
            Ok(Some(unread))
        };
        // Only a long step outruns the sets in memory.
        let Some(unread) = self.ask(begin).await?? else { return Ok(()) };
        let read = |store: &Store| {
            unread.into_iter().map(|it| (it, sets::read(store.epochs(), it))).collect()
        };
        let found = self.read_disk(&self.0.jobs.reading, read).await?;
        self.ask(move |driver| {
            driver.on_sets_read(found);
            driver.advance_slot(slot, set);
        })
        .await
    }

    /// The validator sets from that of `from_slot` on, oldest first and 64 at most. Without a slot they begin with the
    /// oldest that the network retains. A follower that [keeps more slots](crate::Builder::keep_slots) has their sets too.
    pub async fn validator_sets(
        &self,
        from_slot: Option<Slot>,
    ) -> Result<Vec<ValidatorSet>, Error> {
        let places = self.ask(move |driver| driver.sets_from(from_slot, LISTED_SETS)).await?;
        let read = move |store: &Store| {
            let sets = places.into_iter().filter_map(|(first_slot, used)| match used {
                Some(set) => Some(Ok(Arc::unwrap_or_clone(set))),
                None => match sets::read(store.epochs(), first_slot) {
                    Kept::Intact(set) => Some(Ok(set)),
                    Kept::Damaged => None,
                    Kept::Unread(_) => Some(Err(Error::Unreadable)),
                },
            });
            sets.collect()
        };
        self.read_disk(&self.0.jobs.reading, read).await?
    }

    /// Reads the set of `slot` from the disk, after it has left memory. As in memory, a set counts only if its
    /// last slot leaves room for no other, or peers have named it.
    pub(crate) async fn stored_set(&self, slot: Slot) -> Result<(ChainId, Arc<Epoch>), Error> {
        let place = move |driver: &mut Driver| {
            Some((driver.swarm().live().chain(), driver.stored_set_of(slot)?))
        };
        let (chain, (first_slot, is_named)) =
            self.ask(place).await?.ok_or(Error::NoValidatorSet(slot))?;
        let read = move |store: &Store| match sets::read(store.epochs(), first_slot) {
            Kept::Intact(set) if set.last_slot.map_or(is_named, |last| slot <= last) => {
                Ok((chain, Arc::new(set.into_epoch(None))))
            }
            Kept::Unread(_) => Err(Error::Unreadable),
            _ => Err(Error::NoValidatorSet(slot)),
        };
        self.read_disk(&self.0.jobs.reading, read).await?
    }

    /// Names a proposer of `slot`, in a set whose turns are [told](crate::Turns::Told). Where a slot has
    /// several, call it once for each.
    ///
    /// Tell every node, as soon as it is known: before the slot, or as it begins. Saying the same
    /// again is harmless. A restarted node recalls the names of earlier slots only, so name those of the current
    /// and later ones again. While it has yet to read the slot's set from its
    /// disk, it may give [`Error::Unreadable`]: say it again.
    pub async fn set_proposer(&self, slot: Slot, key: PublicKey) -> Result<(), Error> {
        if slot > MAX_SLOT {
            return Err(Error::SlotTooLarge);
        }
        self.ask(move |driver| {
            driver.handle(swell_protocol::tips::Input::ToldProposer);
            driver.set_proposer(slot, key)
        })
        .await?
    }

    /// Takes an old block from the chain's own store, so that peers can fetch it, and gives its root.
    ///
    /// Nothing is sent unasked, and peers check it as they check any block. When this returns it is
    /// on disk, and is retained as if it had been published now. Peers that are up have recorded that
    /// this node owes it, which takes a round trip. Call it on [`Event::Wanted`].
    /// If it gives [`Error::TooManySupplied`] or [`Error::NotSaved`], the block is not kept, but the peers
    /// that wanted it are served from memory all the same. So go on supplying.
    /// A validator that has left the set gives [`Error::LeftSet`], unless the block was wanted. One that lacks
    /// the set of its slot gives [`Error::CatchingUp`] likewise, until peers say that it is in it.
    /// So does one that has lost its peers for 5 s,
    /// unless it has two thirds of the stake, or another has just published the block. It keeps the block all the same.
    /// A disk that has been at one write for 18 s gives [`Error::DiskStalled`], and may yet keep the block.
    ///
    /// [`Event::Wanted`]: crate::Event::Wanted
    pub async fn supply(&self, block: impl Into<Bytes>) -> Result<Root, Error> {
        self.supply_in(0, block).await
    }

    /// The same as [`supply`](Self::supply), by a chain that has reached `slot`. The retention counts from no earlier
    /// slot, even if the chain has yet to tell it to any node. Slots by the clock need none.
    pub async fn supply_in(&self, slot: Slot, block: impl Into<Bytes>) -> Result<Root, Error> {
        if slot > MAX_SLOT {
            return Err(Error::SlotTooLarge);
        }
        let block = block.into();
        self.unless_disk_stalls(
            SUPPLY_PATIENCE,
            self.unattended(async move |node| node.take_supply(slot, block).await),
        )
        .await
    }

    async fn take_supply(&self, slot: Slot, block: Bytes) -> Result<Root, Error> {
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
        let (reply, outcome) = tokio::sync::oneshot::channel();
        // The permit lasts until the save is over, even if this call is cancelled.
        self.ask(move |driver| {
            driver.clients.supplier = Some((reply, permit));
            driver.handle(custody::Input::Supply(encoded, slot));
        })
        .await?;
        outcome.await.map_err(|_| Error::Stopped)?
    }
}
