//! Control packets: when each may leave, and who pays for it.
//!
//! Control goes before every piece, so peers must not be able to provoke much of it. Two limits apply:
//!
//! - **The pace.** One token bucket gives control a share of the uplink. Another's block *prepays* the control that
//!   its own pieces and messages need on a link, and that does not wait.
//! - **The cap.** A packet about this node's own block is paid from that block's credit. A packet about no block is
//!   upkeep, and is paid from all credits. A packet about any other block has no cap.
//!
//! The more a peer has lately been sent, the more bytes each limit must have left before that peer is sent more.
//! Greedy peers therefore share the rate among themselves, and never take the bytes that a modest one needs.
//! Followers together have a small share of their own. Beyond it, they need more bytes to be left than any validator does.

use std::time::Duration;

use rustc_hash::FxHashMap;
use swell_codec::Root;

use super::credit::{BURST, WINDOW, release_rate};
use super::tokens::Tokens;
use super::{Egress, FRAGMENT_PART};
use crate::cx::Cx;
use crate::shares::Shares;
use crate::signal::Alias;
use crate::{FollowerId, PeerId, Purpose, Time};

/// Control that is not prepaid may take this share of the uplink while a live block flows.
const BUSY_SHARE: f64 = 0.02;
/// Between blocks it may take this share, which lets a node that was away catch up on headers.
const IDLE_SHARE: f64 = 0.25;

/// A peer's packet needs this many bytes to be left for each that the peer was lately sent. So a
/// peer that has had one header still passes when the bucket is nearly empty.
const LEVEL_PER_BYTE: f64 = 16.0;
/// The level that a peer needs if this node did not choose it, and the most that any peer needs.
const UNASKED_LEVEL: f64 = BURST / 2.0;
const MAX_LEVEL: f64 = BURST * 0.75;
/// Up to this many further bytes break ties in favour of the peer that has been sent less. Otherwise
/// the peer with the lowest number would win every time.
const TURN_BYTES: f64 = 1000.0;
/// No validator's control needs more than this, so whatever needs more never holds that up.
const SPARE_LEVEL: f64 = MAX_LEVEL + TURN_BYTES;
/// Followers keep this share of the least rate of upkeep, or those of a proposer that is always capped would hear nothing.
const FOLLOWERS_SHARE: f64 = 0.25;
/// They may save up so many bytes of it, and owe as many.
const FOLLOWERS_BURST: f64 = 3000.0;
/// A piece beyond its allowance needs more than even the greediest peer's control.
pub(super) const PIECE_LEVEL: f64 = (MAX_LEVEL + BURST) / 2.0;
/// A follower's piece leaves enough for the handshake of another follower, which comes third if that has no name.
pub(super) const FOLLOWER_LEVEL: f64 = UNASKED_LEVEL + 3.0 * HANDSHAKE_BYTES + 1600.0;
/// What a handshake costs if the other end does not answer, which is the worst case.
const HANDSHAKE_BYTES: f64 = 6500.0;
/// The most handshakes under way in each direction while the cap binds. What they may yet repeat must fit in the burst.
const MAX_HANDSHAKES: usize = 8;

/// The control that a piece, or a message about a block, prepays: one acknowledgement.
pub(super) const ACK_BYTES: usize = 96;
/// A prepayment lapses after this long, which is a few delayed acknowledgements.
pub(super) const PREPAID_LIFE: Duration = Duration::from_secs(1);
/// Pieces prepay no more than this, or a peer could save it up and spend it all just before a block.
const MAX_PREPAID_BYTES: usize = 8192;
/// What a peer provokes prepays no acknowledgements beyond this, which is a few of them.
const MAX_PROVOKED_ACK_BYTES: usize = 4 * ACK_BYTES;
/// The prepayment that each peer may provoke in a second, and for how long it is saved up: a few messages
/// for each block. Beyond that, all peers together have this share of the uplink.
const PROVOKED_EACH: (f64, Duration) = (300.0, Duration::from_secs(3));
const PROVOKED_SHARE: f64 = 0.02;

/// What a control packet is about.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Subject {
    /// A block or a blob of the catalog.
    Transfer(Alias),
    /// A root that is only on the disk.
    Stored(Root),
}

/// What blocks will pay for on one link.
#[derive(Default)]
struct Prepaid {
    /// The block that last prepaid control, and the bytes that are left.
    control: (Alias, usize),
    /// The same for what the transport adds to pieces.
    fragments: (Alias, usize),
    /// The subject of the last traffic, and so of a packet that only acknowledges or probes.
    subject: Option<Subject>,
    /// This node's own block, if its first piece has just gone. Its allowance pays for the next control packet.
    header_of: Option<Alias>,
    until: Time,
}

pub(super) struct Control {
    pace: Tokens,
    /// What is left of the followers' share.
    followers: Tokens,
    /// The bytes sent to each peer since `forgotten_at`. There is one entry for each validator at most.
    used: FxHashMap<PeerId, usize>,
    forgotten_at: Time,
    /// One for each link at most.
    links: FxHashMap<PeerId, Prepaid>,
    /// The peer that is being answered, and the prepayments that such peers may be given.
    provoker: Option<PeerId>,
    provoked: Shares,
    /// Until when handshakes leave bytes for the control of a block that is going out.
    pub reserved_until: Time,
    #[cfg(test)]
    pub paced_bytes: u64,
}

impl Control {
    pub fn new(now: Time, uplink: f64) -> Self {
        Self {
            pace: Tokens::new(now, BURST, release_rate(0), BURST),
            followers: Tokens::new(
                now,
                FOLLOWERS_BURST,
                FOLLOWERS_SHARE * release_rate(0),
                FOLLOWERS_BURST,
            ),
            used: FxHashMap::default(),
            forgotten_at: now,
            links: FxHashMap::default(),
            provoker: None,
            provoked: Shares::new(PROVOKED_EACH, (PROVOKED_SHARE * uplink, PREPAID_LIFE)),
            reserved_until: Time::ZERO,
            #[cfg(test)]
            paced_bytes: 0,
        }
    }

    pub fn update(&mut self, now: Time, uplink: f64, is_block_flowing: bool) {
        let share = if is_block_flowing { BUSY_SHARE } else { IDLE_SHARE };
        self.pace.set_rate(now, (share * uplink).max(release_rate(0)));
        self.provoked.common.set_rate(PROVOKED_SHARE * uplink);
        if now - self.forgotten_at >= WINDOW {
            self.used.clear();
            self.forgotten_at = now;
        }
    }

    pub fn on_link_down(&mut self, peer: PeerId) {
        self.links.remove(&peer);
    }

    pub fn peers(&self) -> impl Iterator<Item = PeerId> {
        self.links.keys().copied()
    }

    /// The bytes that a limit must have left for this peer's next packet.
    fn level(&self, peer: PeerId, is_needed: bool) -> f64 {
        let used = self.used.get(&peer).map_or(0.0, |&bytes| bytes as f64);
        if FollowerId::of(peer).is_some() {
            return SPARE_LEVEL + (PIECE_LEVEL - SPARE_LEVEL) * used / (used + BURST);
        }
        let floor = if is_needed { 0.0 } else { UNASKED_LEVEL };
        (floor + used * LEVEL_PER_BYTE).min(MAX_LEVEL) + TURN_BYTES * used / (used + BURST)
    }

    fn spend(&mut self, now: Time, peer: PeerId, bytes: usize) {
        #[cfg(test)]
        {
            self.paced_bytes += bytes as u64;
        }
        self.pace.take(now, bytes);
        if FollowerId::of(peer).is_some() && self.followers.at(now) > -FOLLOWERS_BURST {
            self.followers.take(now, bytes);
        }
        *self.used.entry(peer).or_default() += bytes;
    }

    fn link(&self, now: Time, peer: PeerId) -> Option<&Prepaid> {
        self.links.get(&peer).filter(|link| now < link.until)
    }

    /// A link has carried something about this subject.
    fn renew(&mut self, now: Time, peer: PeerId, subject: Subject) -> &mut Prepaid {
        let link = self.links.entry(peer).or_default();
        if now >= link.until {
            (link.control.1, link.fragments.1) = (0, 0);
        }
        (link.subject, link.until) = (Some(subject), now + PREPAID_LIFE);
        link
    }

    /// Takes `bytes` from one kind of prepayment, if that covers them, and returns the block that made it.
    fn redeem(
        &mut self,
        now: Time,
        peer: PeerId,
        bytes: usize,
        kind: impl Fn(&mut Prepaid) -> &mut (Alias, usize),
    ) -> Option<Alias> {
        let (block, left) = kind(self.links.get_mut(&peer).filter(|link| now < link.until)?);
        *left = left.checked_sub(bytes)?;
        Some(*block)
    }
}

/// A control packet that is due or has gone.
pub(crate) struct ControlPacket {
    pub peer: PeerId,
    /// Its wire bytes, or an upper bound on them.
    pub bytes: usize,
    /// The subjects of its messages. It is `None` if the packet has no message.
    pub subjects: Option<Vec<Subject>>,
}

/// What may be sent.
impl Egress {
    /// When a control packet may go. `is_needed` says that this node chose its peer.
    pub fn control_allowed_at(&self, now: Time, packet: &ControlPacket, is_needed: bool) -> Time {
        let level = self.control.level(packet.peer, is_needed);
        let allowed_at = self.allowed_at_level(now, packet, level);
        if FollowerId::of(packet.peer).is_none() {
            return allowed_at;
        }
        // The follower that has been sent least is first in the share too.
        let turn = FOLLOWERS_BURST * (level - SPARE_LEVEL) / (PIECE_LEVEL - SPARE_LEVEL);
        let in_share_at = self.allowed_at_level(now, packet, UNASKED_LEVEL);
        allowed_at.min(in_share_at.max(self.control.followers.reaches(turn)))
    }

    /// When a control packet may go, if each limit must have so many bytes left.
    fn allowed_at_level(&self, now: Time, packet: &ControlPacket, level: f64) -> Time {
        let is_prepaid = self.prepaid_bytes(now, packet.peer) >= packet.bytes;
        let paced_at = if is_prepaid { Time::ZERO } else { self.control.pace.reaches(level) };
        let capped_at = self.cap.upkeep().map_or(Time::ZERO, |upkeep| {
            let subjects = self.subjects(now, packet, is_prepaid);
            let spares = self.debtors(now, &subjects).into_iter();
            let spares = spares.filter_map(|block| self.cap.credit(block)?.spare(now));
            let limits = spares.chain((subjects.is_empty() && !is_prepaid).then_some(upkeep));
            limits.map(|limit| limit.reaches(level)).fold(Time::ZERO, Time::max)
        });
        let header_of = self.control.links.get(&packet.peer).and_then(|link| link.header_of);
        let header_at = header_of.map_or(Time::NEVER, |it| self.header_allowed_at(now, it, packet));
        paced_at.max(capped_at).min(header_at)
    }

    /// When a packet may go at the cost of this block's allowance. Messages about this node's other blocks
    /// go with it, so their credits must not be in debt.
    fn header_allowed_at(&self, now: Time, block: Alias, packet: &ControlPacket) -> Time {
        let paid = self.debtors(now, &[Subject::Transfer(block)]);
        let mut others = self.debtors(now, packet.subjects.as_deref().unwrap_or_default());
        others.retain(|other| !paid.contains(other));
        let spares = others.into_iter().filter_map(|other| self.cap.credit(other)?.spare(now));
        spares.map(|spare| spare.reaches(0.0)).fold(self.allowed_at(now, block), Time::max)
    }

    /// True if the length and the subjects of a control packet to this peer can change when it may go.
    pub fn depends_on_content(&self, now: Time, peer: PeerId) -> bool {
        self.is_capped() || self.prepaid_bytes(now, peer) > 0
    }

    /// The subjects that can pay for a packet. Items and forfeited credits pay for no control, so theirs is upkeep.
    fn subjects(&self, now: Time, packet: &ControlPacket, is_prepaid: bool) -> Vec<Subject> {
        let last = || self.control.link(now, packet.peer)?.subject.filter(|_| !is_prepaid);
        let mut subjects = packet.subjects.clone().unwrap_or_else(|| Vec::from_iter(last()));
        subjects.retain(|&subject| match subject {
            Subject::Transfer(it) => {
                !self.limits(now, it)
                    || self.credits_of(now, it).any(|(_, it)| it.spare(now).is_some())
            }
            Subject::Stored(_) => true,
        });
        subjects
    }

    /// The blocks whose credits pay for a packet with these subjects, each once.
    fn debtors(&self, now: Time, subjects: &[Subject]) -> Vec<Alias> {
        let transfers = subjects.iter().filter_map(|subject| match *subject {
            Subject::Transfer(transfer) => Some(transfer),
            Subject::Stored(_) => None,
        });
        let credits = transfers.flat_map(|transfer| self.credits_of(now, transfer));
        let mut blocks = Vec::from_iter(credits.map(|(block, _)| block));
        blocks.sort_unstable();
        blocks.dedup();
        blocks
    }

    /// The bytes of control for a peer that others' blocks have prepaid.
    pub fn prepaid_bytes(&self, now: Time, peer: PeerId) -> usize {
        self.control.link(now, peer).map_or(0, |link| link.control.1)
    }

    /// Whether the link to a peer has lately carried anything about a block.
    pub fn is_in_use(&self, now: Time, peer: PeerId) -> bool {
        self.control.link(now, peer).is_some()
    }

    /// How many handshakes may be under way, if the upload is capped at present.
    pub fn affordable_handshakes(&self, now: Time) -> Option<usize> {
        let reserve = if now < self.control.reserved_until { UNASKED_LEVEL } else { 0.0 };
        let count = (self.cap.upkeep()?.at(now) - reserve) / HANDSHAKE_BYTES;
        Some(MAX_HANDSHAKES.min(count as usize))
    }

    /// How many of those may be this node's own dials. One is left for peers, or two nodes that have
    /// both just started could dial each other and never answer.
    pub fn affordable_dials(&self, now: Time) -> Option<usize> {
        self.affordable_handshakes(now).map(|count| count.saturating_sub(1))
    }

    /// The bytes a second that upkeep can count on.
    pub fn upkeep_rate(&self) -> f64 {
        let pace = self.control.pace.rate();
        self.cap.upkeep().map_or(pace, |upkeep| upkeep.rate().min(pace))
    }

    /// The part of that rate which may be spent for followers on the links to validators. It is all while the limits are
    /// full, and falls to the followers' share before a validator's own control would have to wait.
    pub fn spare_rate(&self, now: Time) -> f64 {
        let pace = self.control.pace.at(now);
        let left = self.cap.upkeep().map_or(pace, |upkeep| upkeep.at(now).min(pace));
        let spare = ((left - SPARE_LEVEL) / (BURST - SPARE_LEVEL)).clamp(0.0, 1.0);
        (spare * self.upkeep_rate()).max(self.control.followers.rate())
    }
}

/// Accounting.
impl Egress {
    /// A block has used a link, so it prepays `message_bytes` and one acknowledgement there. A block
    /// that the cap limits prepays nothing, since each of its packets must ask its credit.
    pub fn prepay(&mut self, now: Time, peer: PeerId, block: Alias, message_bytes: usize) {
        let (bytes, is_provoked) = (message_bytes + ACK_BYTES, self.control.provoker == Some(peer));
        let most = if is_provoked { MAX_PROVOKED_ACK_BYTES } else { MAX_PREPAID_BYTES };
        let pays = (message_bytes > 0 || self.prepaid_bytes(now, peer) < most)
            && !self.limits(now, block)
            && (!is_provoked || self.control.provoked.try_spend(now, peer, bytes));
        let link = self.control.renew(now, peer, Subject::Transfer(block));
        if pays {
            link.control = (block, link.control.1 + bytes);
        }
    }

    /// A piece has gone, and prepays its acknowledgement and what the transport may add to it.
    pub(super) fn prepay_for_piece(&mut self, now: Time, peer: PeerId, block: Alias, bytes: usize) {
        self.prepay(now, peer, block, 0);
        let link = self.control.links.entry(peer).or_default();
        link.fragments = (block, link.fragments.1 + bytes / FRAGMENT_PART);
        self.pay_for_header(now, peer, block);
    }

    /// A peer has sent a message about this subject, and so its acknowledgement is about that too.
    pub fn on_message(&mut self, now: Time, peer: PeerId, subject: Subject) {
        self.control.renew(now, peer, subject);
    }

    /// Forgets so many of the bytes that a peer was lately sent. Every limit still pays for all that it is sent.
    pub fn favour(&mut self, peer: PeerId, bytes: usize) {
        self.control.used.entry(peer).and_modify(|used| *used = used.saturating_sub(bytes));
    }

    /// Says whose doing it is, if anybody's, that prepayment is asked for from now on. Prepaid control
    /// goes ahead of every piece, so a peer gets little of it by asking.
    pub fn set_provoker(&mut self, peer: Option<PeerId>) {
        self.control.provoker = peer;
    }

    /// Has the allowance of this node's own block or blob pay for the next control packet to a peer, once.
    ///
    /// Seeds are of no use without their header, so that packet must not wait. An entry can make it a full
    /// packet, but it can cost as much by losing one seed.
    pub fn pay_for_header(&mut self, now: Time, peer: PeerId, block: Alias) {
        if self.caps(now, block) && self.accounts.entry(block).or_default().entries.insert(peer.0) {
            self.control.links.entry(peer).or_default().header_of = Some(block);
        }
    }

    /// Accounts for a packet that has no piece.
    pub fn charge_control(&mut self, cx: &mut Cx, packet: &ControlPacket) {
        let (now, &ControlPacket { peer, bytes, .. }) = (cx.now, packet);
        let header_of = self.control.links.get_mut(&peer).and_then(|link| link.header_of.take());
        let prepayer =
            header_of.or_else(|| self.control.redeem(now, peer, bytes, |link| &mut link.control));
        let subjects = self.subjects(now, packet, prepayer.is_some());
        self.control.links.entry(peer).and_modify(|link| link.subject = None);
        let paid = self.debtors(now, prepayer.map(Subject::Transfer).as_slice());
        let debtors = self.debtors(now, &subjects);
        for &block in debtors.iter().filter(|block| !paid.contains(block)) {
            self.cap.pay_for_control(now, block, bytes);
        }
        if let Some(block) = prepayer.filter(|_| header_of.is_some() || debtors.is_empty()) {
            return self.charge_transfer(cx, block, Purpose::Control, bytes);
        }
        self.control.spend(now, peer, bytes);
        match debtors.first().copied().map(Subject::Transfer).or(subjects.first().copied()) {
            Some(subject) => {
                self.count(cx, Purpose::Control, bytes);
                self.book(subject, bytes);
            }
            None => {
                self.count(cx, Purpose::Upkeep, bytes);
                self.cap.pay_for_upkeep(now, bytes);
            }
        }
    }

    /// Accounts for what the transport has sent by itself. It has limits of its own, so it does not slow the pace.
    pub fn charge_transport(&mut self, cx: &mut Cx, peer: Option<PeerId>, bytes: usize) {
        let (now, control) = (cx.now, &mut self.control);
        let block = peer.and_then(|peer| {
            (control.redeem(now, peer, bytes, |link| &mut link.fragments))
                .or_else(|| control.redeem(now, peer, bytes, |link| &mut link.control))
        });
        if let Some(block) = block {
            return self.charge_transfer(cx, block, Purpose::Control, bytes);
        }
        if let Some(peer) = peer.filter(|_| self.is_capped()) {
            *self.control.used.entry(peer).or_default() += bytes;
        }
        self.count(cx, Purpose::Transport, bytes);
        self.cap.pay_for_upkeep(now, bytes);
    }
}
