//! Grants each other validator's key to one process at a time, and syncs that before it says so.
//!
//! [`tenure`](super::tenure) has the rules. A validator also keeps each key's last [`Release`], for its next process.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use swell_types::wire::List;
use swell_types::wire::grants::{
    Annex, Claim, GrantFile, Holder, MAX_GRANTS, Past, Release, Rival, Role, Terms, Trailing,
};
use swell_types::wire::signing::Signing;
use swell_types::{Membership, PeerId, PublicKey, Slot, Time};

use super::authority::Authority;
use super::claimant::{Claimant, Version};
use super::tenure::{Case, Tenure};
use super::{REVOCATION, taken};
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
    pub authority: Authority,
    /// True if another process with this node's key may be running.
    pub has_twin: bool,
    /// True if no other disk can have voted for this node's key since this one first did.
    pub has_all_votes: bool,
    /// When a claim was last refused for want of authority.
    pub refused_at: Option<Time>,
    grants: BTreeMap<PublicKey, Tenure>,
    releases: BTreeMap<PublicKey, Release>,
    /// When each key's holder last had a link here.
    left_at: BTreeMap<PublicKey, Time>,
    askers: BTreeMap<PeerId, Asker>,
    /// The links that have brought a release.
    stopped: BTreeSet<PeerId>,
    is_unread: bool,
    is_failing: bool,
    /// The keys whose grants have changed since the disk was last given the file, and those in the file that it is writing.
    unsaved: BTreeSet<PublicKey>,
    saving: Option<BTreeSet<PublicKey>>,
    /// What that file said of this disk.
    saved_claimant: Option<Version>,
    /// The versions of the [passed slots](Claimant::passed) in that file, and in the last that was synced.
    saved_passed: Option<u64>,
    pub synced_passed: Option<u64>,
}

/// The process at the other end of a link.
#[derive(Clone, Debug)]
struct Asker {
    key: PublicKey,
    claim: Claim,
    since: Time,
    /// True once it has been told of a grant on this link.
    is_granted: bool,
    /// True once it has been given a vote for a told slot.
    has_vote: bool,
    /// True once it has been sent its key's last release.
    has_release: bool,
    /// True if it or an ancestor was the holder before this link.
    was_holder: bool,
    /// The nonces of the questions that wait for the disk, with their times.
    waiting: Vec<([u8; 16], Time)>,
}

impl Grantor {
    pub fn new(now: Time) -> Self {
        Self { started_at: now, ..Self::default() }
    }

    pub fn on_news(&mut self, news: &GrantNews) {
        match news {
            GrantNews::Unread => self.is_unread = true,
            GrantNews::Read(file) => {
                self.is_unread = false;
                file.iter().for_each(|file| self.on_read(file));
            }
            GrantNews::Saved => {
                (self.saving, self.is_failing) = (None, false);
                self.synced_passed = self.saved_passed;
            }
            GrantNews::Failed => self.is_failing = true,
        }
    }

    fn on_read(&mut self, file: &GrantFile) {
        let annex = file.annex.0.as_ref();
        for (index, &(key, grant)) in file.grants.0.iter().enumerate() {
            if self.grants.len() < MAX_GRANTS && !self.grants.contains_key(&key) {
                let succession = annex.and_then(|it| it.successions.0.get(index).copied());
                self.grants.insert(key, Tenure::read(grant, succession.unwrap_or_default()));
                self.saved_claimant = None;
            }
        }
        for (key, release) in annex.iter().flat_map(|it| &it.releases.0) {
            if self.releases.len() < MAX_GRANTS {
                self.releases.entry(*key).or_insert_with(|| release.clone());
            }
        }
    }

    /// A link has begun or ended.
    pub fn on_link(&mut self, now: Time, peer: PeerId) {
        self.stopped.remove(&peer);
        if let Some(asker) = self.askers.remove(&peer).filter(|it| it.is_granted) {
            self.left_at.insert(asker.key, now);
            self.grants
                .entry(asker.key)
                .and_modify(|it| it.heard_in = it.heard_in.max(self.reached));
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
            has_vote: false,
            has_release: false,
            was_holder: self.grants.get(&key).is_some_and(|it| {
                it.holder == claim.holder || claim.ancestors.0.contains(&(it.holder.process, true))
            }),
            waiting: Vec::new(),
        };
        let asker = self.askers.entry(peer).or_insert_with(new);
        if asker.claim.holder == claim.holder {
            asker.claim = Claim { has_won: claim.has_won && asker.is_granted, ..claim.clone() };
        }
    }

    /// No header shows a stream that has broken off, so later disks of its key must be told of it.
    pub fn on_slice(&mut self, key: PublicKey, slot: Slot, members: &Membership) {
        if let Some(tenure) = self.grants.get_mut(&key) {
            tenure.streamed = taken::union(tenure.streamed, taken::signed(Some(slot), members));
        }
    }

    /// The link shows who has sent it, so only the next process checks the signature.
    pub fn on_release(&mut self, members: &Membership, peer: PeerId, release: &Release) {
        if let Some(key) = members.key_of(peer)
            && self.releases.len() < MAX_GRANTS
            && self.stopped.insert(peer)
        {
            self.releases.insert(key, release.clone());
            self.unsaved.insert(key);
        }
    }

    /// Passes a key's last release to a process that lacks it.
    pub fn pass_release(&mut self, cx: &mut Cx, peer: PeerId) {
        if let Some(Asker { key, claim, has_release, .. }) = self.askers.get_mut(&peer)
            && let Some(release) = self.releases.get(key)
            && let Some(last) = release.past.released.0.first()
            && !claim.past.released.0.contains(last)
            && !std::mem::replace(has_release, true)
        {
            cx.send(peer, Signing::Released { release: release.clone() });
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

    /// True once for each link whose process needs votes.
    pub fn begin_vote(&mut self, peer: PeerId) -> bool {
        let asker = self.askers.get_mut(&peer).filter(|it| it.claim.needs_votes);
        asker.is_some_and(|it| !std::mem::replace(&mut it.has_vote, true))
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
        let Asker { key, claim, since, is_granted, was_holder, .. } = self.askers.get_mut(&peer)?;
        let last = self.grants.get(key).copied();
        if self.is_unread || (last.is_none() && self.grants.len() == MAX_GRANTS) {
            return Some(Terms::Unsaved);
        }
        let left_at = self.left_at.get(key).copied();
        let stopped_in = self.stopped_in.unwrap_or(self.reached);
        let left_in = last.map_or(0, |it| it.heard_in).max(left_at.map_or(stopped_in, |_| 0));
        let case = Case {
            members: cx.members,
            claim,
            released: self.releases.get(key).map(|it| &it.past),
            reached: self.reached,
            left_in,
            may_have_lease: cx.now - left_at.unwrap_or(self.started_at) < REVOCATION,
        };
        let next = case.next(last);
        let rival = next.map_or(Rival::Lease, |it| taken::rival(&it.offer));
        let is_moved = last.is_some_and(|it| it.holder.socket != claim.holder.socket);
        let has_twins = claim.needs_votes || claim.had_twin || cx.claimant.has_twin();
        let needed = match has_twins && next.is_some() && rival != Rival::None && is_moved {
            true => Authority::AsOf(*since),
            false if claim.needs_votes || claim.had_twin => Authority::AsOf(Time::ZERO),
            // A spare does not know to whom its twin has granted the key.
            false if self.has_twin => Authority::InDoubt,
            false => Authority::Spare,
        };
        if self.authority < needed {
            self.refused_at = Some(cx.now);
            let is_spare = self.authority == Authority::Spare;
            return Some(if is_spare { Terms::Spare } else { Terms::InDoubt });
        }
        let Some(mut tenure) = next else {
            return last.map(|it| Terms::Held { holder: it.holder, left_in });
        };
        if next != last {
            self.unsaved.insert(*key);
        }
        tenure.heard_in = tenure.heard_in.max(claim.slot);
        self.grants.insert(*key, tenure);
        let stopped = case.released.and_then(|it| it.released.0.first());
        if !claim.is_copy && claim.ancestors.0.iter().any(|it| Some(&it.0) == stopped) {
            self.releases.remove(key);
        }
        // Once a link has had the grant, what the disk has is safe, and later changes may be forgotten.
        *is_granted |= !self.saving.iter().chain([&self.unsaved]).any(|it| it.contains(key));
        // A full disk must not stop its peers. It grants a key that has no twin from memory, as if the disk were then lost.
        *is_granted |= self.is_failing && rival <= Rival::Replaced && needed <= Authority::InDoubt;
        let is_renewal = claim.needs_votes && *was_holder && self.has_all_votes && !self.has_twin;
        let granted = Terms::Granted { offer: tenure.offer, has_twin: self.has_twin, is_renewal };
        Some(if *is_granted { granted } else { Terms::Unsaved })
    }

    /// Gives the disk the file, if that has changed and the last is synced.
    pub fn save(&mut self, cx: &mut Cx) {
        if self.is_unread || self.saving.is_some() {
            return;
        }
        let version = cx.claimant.version();
        if self.saved_claimant.replace(version) == Some(version) && self.unsaved.is_empty() {
            return;
        }
        // The sets of some keys may yet be given.
        if cx.now - self.started_at >= REVOCATION {
            let held = BTreeSet::from_iter(cx.members.held_keys());
            let linked = BTreeSet::from_iter(self.askers.values().map(|it| it.key));
            self.grants.retain(|key, _| held.contains(key) || linked.contains(key));
            self.releases.retain(|key, _| held.contains(key) || linked.contains(key));
            self.left_at.retain(|key, _| self.grants.contains_key(key));
        }
        self.saved_passed = Some(cx.claimant.passed.version);
        self.saving = Some(std::mem::take(&mut self.unsaved));
        cx.outputs.extend(self.file(cx.claimant, false).map(Output::Grants));
    }

    /// What the disk should have, unless it has more that is unread.
    pub fn file(&self, claimant: &Claimant, is_final: bool) -> Option<Box<GrantFile>> {
        let (grants, successions): (Vec<_>, _) = self.grants.values().map(Tenure::stored).unzip();
        let annex = Annex {
            guard: claimant.guard,
            host: claimant.host,
            role: claimant.role,
            past: claimant.past.clone(),
            successions: List(successions),
            releases: List(self.releases.clone().into_iter().collect()),
            passed: Trailing(
                Some(List(claimant.passed.spans.clone())).filter(|it| !it.0.is_empty()),
            ),
        };
        let file = GrantFile {
            origin: claimant.origin,
            unheard: claimant.unheard,
            processes: List(claimant.processes()),
            has_twin: claimant.has_twin(),
            is_final,
            grants: List(self.grants.keys().copied().zip(grants).collect()),
            annex: Trailing(Some(annex)),
        };
        (!self.is_unread).then(|| file.into())
    }
}

/// The claim of a process that has sent none.
fn first_claim(holder: Holder) -> Claim {
    Claim {
        holder,
        slot: 0,
        is_slot_known: false,
        role: Role::New,
        is_copy: false,
        past: Past::default(),
        ancestors: List(Vec::new()),
        needs_votes: false,
        last_used: None,
        twin: None,
        had_twin: false,
        has_won: false,
    }
}
