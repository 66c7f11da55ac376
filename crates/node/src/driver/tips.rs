//! Does for the protocol's tips what a chain's calls would do. Sets are written and checked on the coding pool.

use std::sync::Arc;

use bytes::Bytes;
use swell_protocol::Slot;
use swell_protocol::tips::{Input, Output};
use swell_protocol::wire::tips::SetName;
use swell_store::Kept;

use super::Driver;
use super::sets::{Source, read};
use crate::validators::{EpochFile, MAX_SLOT, ValidatorSet};

impl Driver {
    pub(super) fn obey_tips(&mut self, output: Output) {
        match output {
            Output::Describe(first_slot) => {
                let set = self.addresses.set(first_slot).cloned();
                self.workers.run(
                    move || set.and_then(describe),
                    move |driver, it| driver.handle(Input::Described(first_slot, it)),
                );
            }
            Output::LookUp(slot) => self.look_up_set(slot),
            Output::Named(slots) => self.on_sets_named(slots),
            Output::Slot(slot) => {
                let is_later = slot > self.swarm().slot() || self.first_slot.is_none();
                if is_later && (self.chain_slot..=MAX_SLOT).contains(&slot) {
                    self.begin_told_slot(slot);
                }
            }
            Output::Retreat(slot) if slot >= self.chain_slot => {
                let left = self.swarm().slot();
                tracing::warn!(left, slot, "going back to the slot that tips now give");
                self.begin_told_slot(slot);
            }
            Output::Retreat(_) => {}
            Output::Proposer(slot, key) if slot <= MAX_SLOT => _ = self.set_proposer(slot, key),
            Output::Proposer(..) => {}
            Output::Set(name, json) => self.workers.run(
                move || parse(name, &json),
                move |driver, set| driver.take_vouched_set(name, set),
            ),
        }
    }

    fn look_up_set(&mut self, slot: Slot) {
        let answer = move |driver: &mut Driver, it| driver.handle(Input::LookedUp(slot, it));
        let Some((first_slot, is_named)) = self.set_for_follower(slot) else {
            return answer(self, None);
        };
        let write_out = move |set: Arc<ValidatorSet>| {
            let is_sure = set.last_slot.map_or(is_named, |last| slot <= last);
            let (fingerprint, json) = is_sure.then(|| describe(set)).flatten()?;
            Some((first_slot, fingerprint, json))
        };
        if let Some(set) = self.addresses.set(first_slot).cloned() {
            return self.workers.run(move || write_out(set), answer);
        }
        let has_begun = self.disk.read_set(move |store, mailer| {
            let found = match read(store.epochs(), first_slot) {
                Kept::Intact(set) => write_out(set.into()),
                _ => None,
            };
            mailer.send_blocking(move |driver| answer(driver, found));
        });
        if !has_begun {
            answer(self, None);
        }
    }

    fn take_vouched_set(&mut self, SetName { first_slot, .. }: SetName, set: Option<ValidatorSet>) {
        let outcome = match set {
            // What the chain, the roster or the disk has given stands.
            _ if self.addresses.set(first_slot).is_some() => Ok(()),
            Some(set) => {
                self.set_validators(set, Source::Tips, None).map(drop).map_err(|it| it.to_string())
            }
            None => Err("a source has sent another set than was vouched for".into()),
        };
        match &outcome {
            Ok(()) => tracing::info!(first_slot, "took a validator set that tips vouch for"),
            Err(error) => {
                tracing::warn!(first_slot, error, "cannot take a validator set that tips vouch for")
            }
        }
        self.handle(Input::Taken(first_slot, outcome.is_ok()));
        self.tend_sets();
    }
}

/// A set's fingerprint and its JSON, unless its turns are computed.
fn describe(set: Arc<ValidatorSet>) -> Option<([u8; 32], Bytes)> {
    let json = serde_json::to_vec(&set.written()?).ok()?;
    Some((fingerprint(&set)?, json.into()))
}

/// The set that has this name, if that is what the JSON describes.
fn parse(name: SetName, json: &[u8]) -> Option<ValidatorSet> {
    let set = ValidatorSet::try_from(serde_json::from_slice::<EpochFile>(json).ok()?).ok()?;
    set.check().ok()?;
    (set.first_slot == name.first_slot && fingerprint(&set)? == name.fingerprint).then_some(set)
}

/// It covers what the epoch's own fingerprint does, which has too few bits to be fetched by.
fn fingerprint(set: &ValidatorSet) -> Option<[u8; 32]> {
    let it = set.written()?;
    let seats = Vec::from_iter(set.roster.validators().iter().map(|it| (it.key, it.stake)));
    let bls = set.roster.bls_keys().filter(|_| set.roster.can_aggregate());
    let bls = Vec::from_iter(bls.map(|(_, bls)| bls.key.to_vec()));
    let turns = (it.schedule, it.slots_per_turn, it.told_proposers, it.proposers_per_slot);
    let deal = set.clone().into_epoch(None).fingerprint();
    let agreed =
        serde_json::to_vec(&(it.first_slot, it.last_slot, it.seed, seats, bls, turns, deal));
    Some(blake3::derive_key("swell 1 tipped set", &agreed.ok()?))
}
