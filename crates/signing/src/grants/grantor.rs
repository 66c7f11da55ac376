//! Grants each other validator's key to one process at a time, and syncs that before it says so.
//!
//! [`tenure`](super::tenure) has the rules. A validator also keeps each key's last [`Release`], for its next process.
//! The [`Voter`]'s marks share the grants' file, and its syncs.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use swell_types::wire::List;
use swell_types::wire::claims::{Apart, GapRecord, Mark};
use swell_types::wire::grants::{
    Claim, Grant, GrantFile, Intent, MAX_GRANTS, Release, Rival, Seen, Taken, Terms,
};
use swell_types::wire::signing::Signing;
use swell_types::{Config, Membership, PeerId, PublicKey, Slot, Time};

use super::claimant::Version;
use super::tenure::Case;
use super::{REVOCATION, taken};
use crate::claims::voter::Voter;
use crate::{Cx, Output};

/// An answer waits this long for the disk, since its evidence is needed too.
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

/// Which keys this process may grant. Two quorums share a validator, which keeps nothing apart if that validator has a
/// process on each side of a partition.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) enum Authority {
    /// None, since its twin may be granting them.
    None,
    /// Only those whose askers still have leases from its predecessor, and those that it has renewed so.
    Renewals,
    #[default]
    Full,
}

#[derive(Clone, Debug, Default)]
pub(crate) struct Grantor {
    started_at: Time,
    /// The highest slot that this node has been in. Its chain may be replaying earlier ones.
    pub reached: Slot,
    /// The highest slot of earlier processes.
    pub stopped_in: Option<Slot>,
    authority: Authority,
    /// The keys that it has granted under that authority. Its predecessor's lease was to the same holder.
    renewed: BTreeSet<PublicKey>,
    grants: BTreeMap<PublicKey, Grant>,
    releases: BTreeMap<PublicKey, Release>,
    /// The slots of each key's slices that this process has seen.
    streamed: BTreeMap<PublicKey, Taken>,
    /// When each key's holder last had a lease renewed here.
    left_at: BTreeMap<PublicKey, Time>,
    askers: BTreeMap<PeerId, Asker>,
    /// The links that have brought a release.
    stopped: BTreeSet<PeerId>,
    pub voter: Voter,
    disk: Disk,
}

/// What the disk has of the grants.
#[derive(Clone, Debug, Default)]
struct Disk {
    is_unread: bool,
    /// A later read is of a directory that has replaced the first, and this process's memory is newer than that.
    has_been_read: bool,
    is_failing: bool,
    /// The keys whose grants have changed since the disk was last given the file.
    unsaved: BTreeSet<PublicKey>,
    /// The same for their marks.
    unsaved_marks: BTreeSet<PublicKey>,
    write: Option<Write>,
    /// What the last file said of this disk's own key.
    claimant: Option<Version>,
    /// What it said of the voter's gap.
    gap: Option<GapRecord>,
}

/// A write that is not yet synced.
#[derive(Clone, Debug)]
struct Write {
    keys: BTreeSet<PublicKey>,
    marks: BTreeSet<PublicKey>,
    since: Time,
}

impl Disk {
    fn has(&self, key: &PublicKey) -> bool {
        !self.unsaved.contains(key) && !self.write.iter().any(|it| it.keys.contains(key))
    }

    fn has_marks(&self, key: &PublicKey) -> bool {
        !self.unsaved_marks.contains(key) && !self.write.iter().any(|it| it.marks.contains(key))
    }

    fn hangs(&self, now: Time) -> bool {
        self.write.as_ref().is_some_and(|it| now - it.since >= SYNC_PATIENCE)
    }
}

/// The process at the other end of a link.
#[derive(Clone, Debug)]
struct Asker {
    key: PublicKey,
    claim: Claim,
    seen: Seen,
    /// True while this link's packets renew its lease.
    is_granted: bool,
    /// True once it has been sent its key's last release.
    has_release: bool,
    /// True if an ancestor was the holder when this link began.
    is_heir: bool,
    /// The nonces of the questions that wait for the disk, with their times.
    waiting: Vec<([u8; 16], Time)>,
}

impl Grantor {
    pub fn new(now: Time) -> Self {
        Self { started_at: now, ..Self::default() }
    }

    pub fn on_news(&mut self, news: &GrantNews, config: &Config, members: &Membership) {
        match news {
            GrantNews::Unread => self.disk.is_unread = true,
            GrantNews::Read(file) => {
                self.disk.is_unread = false;
                if !std::mem::replace(&mut self.disk.has_been_read, true) {
                    self.voter.on_start(file.as_deref(), config);
                }
                if let Some(file) = file {
                    self.on_read(file);
                    self.voter.on_read(&file.marks.0, members);
                }
            }
            GrantNews::Saved => (self.disk.write, self.disk.is_failing) = (None, false),
            GrantNews::Failed => self.disk.is_failing = true,
        }
    }

    fn on_read(&mut self, file: &GrantFile) {
        for &(key, grant) in &file.grants.0 {
            if self.grants.len() < MAX_GRANTS && !self.grants.contains_key(&key) {
                self.grants.insert(key, grant);
                self.disk.claimant = None;
            }
        }
        for (key, release) in &file.releases.0 {
            if self.releases.len() < MAX_GRANTS {
                self.releases.entry(*key).or_insert_with(|| release.clone());
            }
        }
    }

    /// A link has begun or ended.
    pub fn on_link(&mut self, now: Time, peer: PeerId) {
        self.stopped.remove(&peer);
        self.voter.on_link(peer);
        self.end_renewal(now, peer);
        self.askers.remove(&peer);
    }

    fn end_renewal(&mut self, now: Time, peer: PeerId) {
        if let Some(asker) = self.askers.get_mut(&peer).filter(|it| it.is_granted) {
            asker.is_granted = false;
            self.left_at.insert(asker.key, now);
            let grant = self.grants.entry(asker.key);
            grant.and_modify(|it| it.heard_in = it.heard_in.max(self.reached));
        }
    }

    /// A process that loses its authority tells its askers, since its packets would go on renewing their leases.
    pub fn set_authority(&mut self, cx: &mut Cx, authority: Authority) {
        if std::mem::replace(&mut self.authority, authority) == authority {
            return;
        }
        self.renewed.clear();
        if authority != Authority::None {
            return;
        }
        let granted = self.askers.iter().filter(|(_, it)| it.is_granted);
        for peer in Vec::from_iter(granted.map(|it| *it.0)) {
            self.end_renewal(cx.now, peer);
            cx.send(peer, Signing::Withdraw);
        }
    }

    /// A link has one process, so nobody can have the disk written by changing names.
    pub fn on_claim(&mut self, cx: &Cx, peer: PeerId, claim: &Claim) {
        let Some(key) = cx.members.key_of(peer) else { return };
        let remote = cx.claimant.paths.get(&peer).map(|it| it.remote);
        let address = remote.filter(|_| remote == claim.address);
        let holder = self.grants.get(&key).map(|it| it.holder.process);
        let new = || Asker {
            key,
            claim: claim.clone(),
            seen: address.map_or(Seen::Translated, |address| Seen::At { address }),
            is_granted: false,
            has_release: false,
            is_heir: claim.ancestors.0.iter().any(|it| Some(it.0) == holder),
            waiting: Vec::new(),
        };
        self.voter.gap.alibi.on_claim(peer, &key, claim);
        let is_first = !self.askers.contains_key(&peer);
        // The key has moved while this node was down, and its new disk knows what the last holder has signed.
        let is_outdated = |it: &Grant| {
            let left_in = it.heard_in.max(self.stopped_in.unwrap_or(self.reached));
            !claim.ancestors.0.iter().any(|ancestor| ancestor.0 == it.holder.process)
                && it.holder != claim.holder
                && taken::is_known(&claim.past, it.holder.process, left_in, cx.members)
        };
        if is_first && self.grants.get(&key).is_some_and(is_outdated) {
            self.voter.presumed.retain(|it| *it != key);
        }
        if is_first && !claim.is_copy && self.voter.pass_to_heir(&key, claim) {
            self.disk.unsaved_marks.insert(key);
        }
        let asker = self.askers.entry(peer).or_insert_with(new);
        if asker.claim.holder == claim.holder {
            asker.claim = Claim { has_won: claim.has_won && asker.is_granted, ..claim.clone() };
        }
    }

    /// Confirms a grant, and withholds from later holders what can be signed in that slot.
    /// A process that may not renew the grant still confirms it, so that the holder can use the rest of its lease.
    pub fn on_confirm(&mut self, cx: &mut Cx, peer: PeerId, slot: Slot) {
        if let Some(asker) = self.askers.get(&peer)
            && let Some(grant) = self.grants.get_mut(&asker.key)
            && (asker.is_granted
                || (self.authority == Authority::None && grant.holder == asker.claim.holder))
        {
            grant.heard_in = grant.heard_in.max(slot);
            let millis = (cx.now - self.started_at).as_millis() as u64;
            cx.send(peer, Signing::Confirmed { slot, millis });
        }
    }

    /// No header shows a stream that has broken off, so later disks of its key must be told of it.
    pub fn on_slice(&mut self, key: PublicKey, slot: Slot, members: &Membership) {
        if self.grants.contains_key(&key) {
            let streamed = self.streamed.entry(key).or_default();
            *streamed = taken::union(*streamed, taken::signed(Some(slot), members));
        }
    }

    /// The link shows who has sent it, so only the next process checks the signature.
    pub fn on_release(&mut self, members: &Membership, peer: PeerId, release: &Release) {
        if let Some(key) = members.key_of(peer)
            && self.releases.len() < MAX_GRANTS
            && self.stopped.insert(peer)
        {
            self.releases.insert(key, release.clone());
            self.voter.on_release(&key, taken::present(members).max(self.reached), members);
            self.disk.unsaved.insert(key);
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
        let terms = self.terms(cx, peer);
        match self.askers.get_mut(&peer).filter(|it| it.waiting.len() < MAX_WAITING) {
            Some(asker) if terms == Terms::Unsaved && !self.disk.is_unread => {
                asker.waiting.push((nonce, cx.now));
                None
            }
            _ => Some(terms),
        }
    }

    /// The questions that need wait no longer.
    pub fn take_due(&mut self, now: Time) -> Vec<(PeerId, [u8; 16])> {
        let mut due = Vec::new();
        for (&peer, Asker { key, waiting, .. }) in &mut self.askers {
            let is_over = |it: &mut (_, Time)| {
                self.disk.is_failing || self.disk.has(key) || now - it.1 >= SYNC_PATIENCE
            };
            due.extend(waiting.extract_if(.., is_over).map(|(nonce, _)| (peer, nonce)));
        }
        due
    }

    /// Grants a key to the process that has asked on this link, if that is safe. The caller must send the terms.
    pub fn terms(&mut self, cx: &Cx, peer: PeerId) -> Terms {
        let asker = self.askers.get_mut(&peer).filter(|it| it.claim.intent != Intent::None);
        let Some(Asker { key, claim, seen, is_granted, is_heir, .. }) = asker else {
            return Terms::Unclaimed;
        };
        let last = self.grants.get(key).copied().or(claim.has_twin.then(Grant::default));
        if self.disk.is_unread
            || (!self.grants.contains_key(key) && self.grants.len() == MAX_GRANTS)
        {
            return Terms::Unsaved;
        } else if claim.intent == Intent::Unguarded && last.is_some_and(|it| it.guard.is_some()) {
            return Terms::Guarded;
        }
        let left_at = self.left_at.get(key).copied();
        let stopped_in = self.stopped_in.unwrap_or(self.reached);
        let left_in = last.map_or(0, |it| it.heard_in).max(left_at.map_or(stopped_in, |_| 0));
        let case = Case {
            members: cx.members,
            claim,
            seen: *seen,
            released: self.releases.get(key).map(|it| &it.past),
            streamed: self.streamed.get(key).copied().unwrap_or_default(),
            reached: self.reached,
            left_in,
            may_have_lease: cx.now - left_at.unwrap_or(self.started_at) < REVOCATION,
        };
        let is_allowed = match self.authority {
            Authority::None => false,
            Authority::Renewals => claim.is_renewal || *is_granted || self.renewed.contains(key),
            Authority::Full => true,
        };
        if !is_allowed && !last.is_some_and(|it| case.shares_guard(&it)) {
            return Terms::InDoubt;
        }
        let Some(mut grant) = case.next(last) else {
            return last.map_or(Terms::Unsaved, |it| Terms::Held {
                process: it.holder.process,
                left_in,
                is_guarded: it.guard.is_some(),
            });
        };
        if Some(grant) != last {
            self.disk.unsaved.insert(*key);
        }
        grant.heard_in = grant.heard_in.max(claim.slot);
        self.grants.insert(*key, grant);
        if self.authority == Authority::Renewals && claim.is_renewal {
            self.renewed.insert(*key);
        }
        let stopped = case.released.and_then(|it| it.released.0.first());
        if !claim.is_copy && claim.ancestors.0.iter().any(|it| Some(&it.0) == stopped) {
            self.releases.remove(key);
        }
        // Once a link has had the grant, what the disk has is safe, and later changes may be forgotten.
        *is_granted |= self.disk.has(key);
        // A full or hung disk must not stop its peers. It moves no key to another host, but grants the others from
        // memory, as if it were then lost. A slow disk looks hung, so there only an heir is spared the wait.
        let is_excused = self.disk.is_failing || (*is_heir && self.disk.hangs(cx.now));
        *is_granted |= is_excused && taken::rival(&grant.offer) <= Rival::Replaced;
        if *is_granted { Terms::Granted { offer: grant.offer } } else { Terms::Unsaved }
    }

    /// Sends a copy of a key's marks. Those of this node's own key are its `claims`.
    pub fn on_ask_marks(&self, cx: &mut Cx, peer: PeerId, key: PublicKey, claims: Vec<Mark>) {
        if !self.disk.is_unread {
            let own = (key == cx.members.key()).then_some(claims);
            cx.send(peer, self.voter.copy(key, own));
        }
    }

    /// Takes the claims to slots that wait, and answers those that the disk has.
    fn vote(&mut self, cx: &mut Cx) {
        if self.disk.is_unread {
            return;
        }
        self.disk.unsaved_marks.extend(self.voter.take_claims(cx.members));
        // A failing or hung disk must not stop other keys, so its process votes from memory, as if the disk were then lost.
        let is_excused = self.disk.is_failing || self.disk.hangs(cx.now);
        self.voter.vote(cx, |key| is_excused || self.disk.has_marks(key));
    }

    /// Gives the disk the file, if that has changed and the last is synced. Sends the votes that need wait no longer.
    pub fn save(&mut self, cx: &mut Cx) {
        self.vote(cx);
        if self.disk.is_unread || self.disk.write.is_some() {
            return;
        }
        let version = cx.claimant.version();
        let gap = self.voter.gap.record();
        let is_saved = std::mem::replace(&mut self.disk.gap, gap) == gap
            && self.disk.unsaved.is_empty()
            && self.disk.unsaved_marks.is_empty();
        if self.disk.claimant.replace(version) == Some(version) && is_saved {
            return;
        }
        // The sets of some keys may yet be given.
        if cx.now - self.started_at >= REVOCATION {
            let held = BTreeSet::from_iter(cx.members.held_keys());
            let linked = BTreeSet::from_iter(self.askers.values().map(|it| it.key));
            self.grants.retain(|key, _| held.contains(key) || linked.contains(key));
            self.releases.retain(|key, _| held.contains(key) || linked.contains(key));
            self.voter.retain(|key| held.contains(key) || linked.contains(key));
            self.left_at.retain(|key, _| self.grants.contains_key(key));
            self.streamed.retain(|key, _| self.grants.contains_key(key));
        }
        let keys = std::mem::take(&mut self.disk.unsaved);
        let marks = std::mem::take(&mut self.disk.unsaved_marks);
        self.disk.write = Some(Write { keys, marks, since: cx.now });
        cx.outputs.extend(self.file(cx.claimant.file(cx.config, false)).map(Output::Grants));
    }

    /// Completes the claimant's file, unless the disk has more that is unread.
    pub fn file(&self, mut file: GrantFile) -> Option<Box<GrantFile>> {
        file.grants = List(self.grants.clone().into_iter().collect());
        file.releases = List(self.releases.clone().into_iter().collect());
        file.marks = Apart(self.voter.table());
        (!self.disk.is_unread).then(|| file.into())
    }
}
