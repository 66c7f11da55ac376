//! Grants each other validator's key to one process at a time, and syncs that before it says so.
//!
//! | the key goes to | once the last holder's lease is over? | and not for |
//! |---|---|---|
//! | an heir on the holder's socket or directory | no, the holder has ended | |
//! | another heir, which may be a copy | yes | by the clock, what the holder could sign |
//! | another process on the holder's socket | no, the holder has ended | what it could sign, until all witnesses answer |
//! | any other process | yes | what the holder could sign |
//!
//! A holder that needs votes has no lease, since it can sign only what it has been given. One that stops cleanly
//! gives the key back, and says what it has signed.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use swell_types::wire::List;
use swell_types::wire::grants::{
    Claim, Grant, GrantFile, Holder, Lease, MAX_GRANTS, Rival, Taken, Terms,
};
use swell_types::{PeerId, PublicKey, Slot, Time};

use super::authority::{Authority, DOUBT_PATIENCE};
use super::claimant::Claimant;
use super::{REVOCATION, taken};
use crate::slots::could_sign;
use crate::{Cx, Output};

/// An answer waits this long for the disk. It then goes with no grant, since its evidence is needed too.
const SYNC_PATIENCE: Duration = Duration::from_secs(1);
/// So many answers may wait on one link. A further one goes at once, with no grant.
const MAX_WAITING: usize = 4;

/// What the disk has to say of its [`GrantFile`].
#[derive(Clone, Debug)]
pub enum GrantNews {
    /// The file cannot be read yet.
    Unread,
    /// What the disk has, if anything: at the start, or in a directory that has replaced the first.
    Read(Option<Box<GrantFile>>),
    /// The last [`Output::Grants`] is synced. No other comes until then.
    Saved,
    /// That write has failed, and will be tried again.
    Failed,
}

#[derive(Clone, Debug, Default)]
pub(crate) struct Grantor {
    started_at: Time,
    /// The highest slot that this node has been in. Its chain may be replaying earlier ones.
    pub reached: Slot,
    /// The highest slot of earlier processes.
    pub stopped_in: Option<Slot>,
    authority: Authority,
    /// When the last claim came that has been refused for want of authority.
    pub doubted_since: Option<Time>,
    /// The first and the last refusal of a run.
    refusals: Option<[Time; 2]>,
    grants: BTreeMap<PublicKey, Grant>,
    /// When each key's holder last had a link here.
    left_at: BTreeMap<PublicKey, Time>,
    askers: BTreeMap<PeerId, Asker>,
    is_unread: bool,
    is_failing: bool,
    /// The keys whose grants have changed since the disk was last given the file, and those in the file that it is writing.
    unsaved: BTreeSet<PublicKey>,
    saving: Option<BTreeSet<PublicKey>>,
    /// What that file said of this disk: its number of processes, how many were unheard, and whether there is a twin.
    saved_claimant: Option<(usize, u8, bool)>,
}

/// The process at the other end of a link.
#[derive(Clone, Debug)]
struct Asker {
    key: PublicKey,
    claim: Claim,
    since: Time,
    /// True once it has been told of a grant on this link.
    is_granted: bool,
    /// The nonces of the questions that wait for the disk, with their times.
    waiting: Vec<([u8; 16], Time)>,
}

impl Grantor {
    pub fn new(now: Time) -> Self {
        Self { started_at: now, ..Self::default() }
    }

    pub fn set_authority(&mut self, authority: Authority) {
        self.authority = authority;
        self.refusals.take_if(|_| authority > Authority::InDoubt);
    }

    pub fn on_news(&mut self, news: &GrantNews) {
        match news {
            GrantNews::Unread => self.is_unread = true,
            GrantNews::Read(file) => {
                self.is_unread = false;
                for &(key, grant) in file.iter().flat_map(|it| &it.grants.0) {
                    if self.grants.len() < MAX_GRANTS && !self.grants.contains_key(&key) {
                        self.grants.insert(key, grant);
                        self.saved_claimant = None;
                    }
                }
            }
            GrantNews::Saved => (self.saving, self.is_failing) = (None, false),
            GrantNews::Failed => self.is_failing = true,
        }
    }

    /// A link has begun or ended.
    pub fn on_link(&mut self, now: Time, peer: PeerId) {
        if let Some(asker) = self.askers.remove(&peer).filter(|it| it.is_granted) {
            self.left_at.insert(asker.key, now);
        }
    }

    /// A link has one process, so nobody can have the disk written by changing names.
    pub fn on_claim(&mut self, cx: &Cx, peer: PeerId, claim: &Claim) {
        let Some(key) = cx.members.key_of(peer) else { return };
        let new = || Asker {
            key,
            claim: claim.clone(),
            since: cx.now,
            is_granted: false,
            waiting: Vec::new(),
        };
        let asker = self.askers.entry(peer).or_insert_with(new);
        if asker.claim.holder == claim.holder {
            asker.claim = Claim { has_won: claim.has_won && asker.is_granted, ..claim.clone() };
        }
    }

    pub fn on_release(&mut self, cx: &mut Cx, peer: PeerId, taken: Taken) {
        if let Some(Asker { key, claim, .. }) = self.askers.get(&peer)
            && let Some(grant) = self.grants.get_mut(key)
            && (grant.holder, grant.released) == (claim.holder, None)
        {
            grant.released = Some(taken);
            self.unsaved.insert(*key);
            self.save(cx);
        }
    }

    /// Gives the terms of the answer to a question, unless that must [wait](Self::take_due) for the disk.
    pub fn on_ask(&mut self, cx: &Cx, peer: PeerId, nonce: [u8; 16]) -> Option<Terms> {
        if !self.askers.contains_key(&peer) {
            self.on_claim(cx, peer, &first_claim(Holder::of_nonce(nonce)));
        }
        let terms = self.terms(cx, peer)?;
        let waiting = &mut self.askers.get_mut(&peer)?.waiting;
        if terms == Terms::Unsaved && !self.is_unread && waiting.len() < MAX_WAITING {
            waiting.push((nonce, cx.now));
            return None;
        }
        Some(terms)
    }

    /// The questions that need wait no longer.
    pub fn take_due(&mut self, now: Time) -> Vec<(PeerId, [u8; 16])> {
        let mut due = Vec::new();
        for (&peer, Asker { key, waiting, .. }) in &mut self.askers {
            let is_saved = || !self.saving.iter().chain([&self.unsaved]).any(|it| it.contains(key));
            let over = waiting
                .extract_if(.., |it| self.is_failing || is_saved() || now - it.1 >= SYNC_PATIENCE);
            due.extend(over.map(|(nonce, _)| (peer, nonce)));
        }
        due
    }

    /// Grants a key to the process that has asked on this link, if that is safe. The caller must send the terms.
    pub fn terms(&mut self, cx: &Cx, peer: PeerId) -> Option<Terms> {
        let Asker { key, claim, since, is_granted, .. } = self.askers.get_mut(&peer)?;
        let last = self.grants.get(key).copied();
        if self.is_unread || (last.is_none() && self.grants.len() == MAX_GRANTS) {
            return Some(Terms::Unsaved);
        }
        let left_at = self.left_at.get(key).copied().unwrap_or(self.started_at);
        let claimed_in = taken::present(cx.members).max(self.reached).max(claim.slot);
        // The asker's disk has signed since this node was last up, and so since the holder on its socket ended.
        let is_outdated = !self.left_at.contains_key(key)
            && last.is_some_and(|it| it.holder.socket == claim.holder.socket)
            && claim
                .last_used
                .zip(self.stopped_in)
                .is_some_and(|(used, stop)| !could_sign(stop, used, cx.members));
        let claimed_in = self.stopped_in.filter(|_| is_outdated).unwrap_or(claimed_in);
        let may_have_lease = cx.now - left_at < REVOCATION;
        let Some(grant) = next_grant(cx, last, claim, claimed_in, may_have_lease) else {
            return last.map(|it| Terms::Held { holder: it.holder });
        };
        let is_moved = last.is_some_and(|it| it.holder.socket != grant.holder.socket);
        let needed = match grant.rival != Rival::None && is_moved {
            true => Authority::AsOf(*since),
            false if claim.needs_votes || claim.had_twin => Authority::AsOf(Time::ZERO),
            false => Authority::InDoubt,
        };
        let is_patient = self.refusals.is_none_or(|[first, last]| last - first < DOUBT_PATIENCE);
        if self.authority < needed && is_patient {
            // An earlier partition's refusals do not count towards this one's.
            let run = self.refusals.filter(|&[_, last]| cx.now - last < REVOCATION);
            self.refusals = Some([run.map_or(cx.now, |[first, _]| first), cx.now]);
            self.doubted_since = self.doubted_since.max(Some(*since));
            let is_spare = self.authority == Authority::Spare;
            return Some(if is_spare { Terms::Spare } else { Terms::InDoubt });
        }
        if self.grants.insert(*key, grant) != Some(grant) {
            self.unsaved.insert(*key);
        }
        // Once a process is the holder, all changes only loosen the grant, and may be forgotten.
        *is_granted |= !self.saving.iter().chain([&self.unsaved]).any(|it| it.contains(key));
        // A full disk must not stop its peers. It grants a key that has no twin from memory, as if the disk were then lost.
        *is_granted |=
            self.is_failing && grant.rival <= Rival::Replaced && needed == Authority::InDoubt;
        let Grant { taken, rival, .. } = grant;
        Some(if *is_granted { Terms::Granted { taken, rival } } else { Terms::Unsaved })
    }

    /// Gives the disk the file, if that has changed and the last is synced.
    pub fn save(&mut self, cx: &mut Cx) {
        if self.is_unread || self.saving.is_some() {
            return;
        }
        let claimant =
            Some((cx.claimant.processes().len(), cx.claimant.unheard, cx.claimant.has_twin()));
        if std::mem::replace(&mut self.saved_claimant, claimant) == claimant
            && self.unsaved.is_empty()
        {
            return;
        }
        // The sets of some keys may yet be given.
        if cx.now - self.started_at >= REVOCATION {
            let held = BTreeSet::from_iter(cx.members.held_keys());
            let linked = BTreeSet::from_iter(self.askers.values().map(|it| it.key));
            self.grants.retain(|key, _| held.contains(key) || linked.contains(key));
            self.left_at.retain(|key, _| self.grants.contains_key(key));
        }
        self.saving = Some(std::mem::take(&mut self.unsaved));
        cx.outputs.extend(self.file(cx.claimant, false).map(Output::Grants));
    }

    /// What the disk should have, unless it has more that is unread.
    pub fn file(&self, claimant: &Claimant, is_final: bool) -> Option<Box<GrantFile>> {
        let (processes, has_twin) = (List(claimant.processes()), claimant.has_twin());
        let grants = List(self.grants.iter().map(|(&key, &grant)| (key, grant)).collect());
        (!self.is_unread).then(|| {
            GrantFile {
                origin: claimant.origin,
                unheard: claimant.unheard,
                processes,
                has_twin,
                is_final,
                grants,
            }
            .into()
        })
    }
}

/// The claim of a process that has sent none.
fn first_claim(holder: Holder) -> Claim {
    Claim {
        holder,
        slot: 0,
        ancestors: List(Vec::new()),
        needs_votes: false,
        last_used: None,
        twin: None,
        had_twin: false,
        has_won: false,
    }
}

/// The grant that a claim gets after the `last`, unless it must wait for a holder that `may_have_lease`.
fn next_grant(
    cx: &Cx,
    last: Option<Grant>,
    claim: &Claim,
    claimed_in: Slot,
    may_have_lease: bool,
) -> Option<Grant> {
    let new = |taken, rival| Grant {
        holder: claim.holder,
        before_votes: None,
        released: None,
        taken,
        rival,
    };
    let mut grant = match last {
        Some(last) if last.holder == claim.holder => last,
        Some(last) => {
            let ancestor = claim.ancestors.0.iter().find(|it| it.0 == last.holder.process);
            let has_ended = last.released.is_some()
                || last.holder.socket == claim.holder.socket
                || ancestor.is_some_and(|it| it.1);
            let said = claim.twin.filter(|it| it.0 == last.holder.process).map(|it| it.1);
            let lease = last.before_votes.map(|_| Lease::Used).or(said).unwrap_or(Lease::Kept);
            let rival = match (has_ended, lease) {
                (false, Lease::Kept) if may_have_lease => return None,
                // Its host has most likely lost power.
                (false, Lease::Kept) if ancestor.is_some() => Rival::None,
                (false, Lease::Kept) => Rival::Lease,
                (true, _) if ancestor.is_some() => Rival::None,
                (true, Lease::Kept) if last.holder.socket == claim.holder.socket => Rival::Replaced,
                (true, _) if last.released.is_some() => Rival::Stopped,
                _ => Rival::Votes,
            };
            let is_inherited = ancestor.is_some() && (has_ended || !cx.members.follows_clock());
            let more = match is_inherited || lease == Lease::Unused {
                true => Taken::default(),
                false => last.released.unwrap_or_else(|| taken_by(cx, last, claim, claimed_in)),
            };
            new(taken::union(last.taken, more), last.rival.max(rival))
        }
        // This node may have lost its disk.
        None if claim.had_twin => new(Taken::default(), Rival::Votes),
        None => new(Taken::default(), Rival::None),
    };
    if claim.needs_votes {
        let (until, early_in) =
            (Some(claim.slot), (claim.last_used > Some(claim.slot)).then_some(claim.slot));
        grant.before_votes.get_or_insert(Taken { until, early_in, lost_in: None });
    }
    if claim.has_won {
        grant.rival = Rival::None;
    }
    grant.taken = taken::corrected(grant.taken, cx.members);
    Some(grant)
}

/// What the `last` holder may have signed by the slot of another's claim.
fn taken_by(cx: &Cx, last: Grant, claim: &Claim, claimed_in: Slot) -> Taken {
    let (present, none) = (Some(claimed_in), Taken::default());
    match last.before_votes {
        _ if last.holder.socket == claim.holder.socket => Taken { lost_in: present, ..none },
        Some(before) if !cx.members.follows_clock() => {
            taken::union(before, Taken { until: present, ..none })
        }
        _ => Taken { early_in: present, ..none },
    }
}
