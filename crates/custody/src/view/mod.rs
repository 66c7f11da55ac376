//! What peers have said of their slots, validator sets and settings, and what follows from it.
//!
//! A validator polls its [`peers`] for as long as it runs, and [`tally`] weighs their answers by stake.
//! A follower polls its [`upstreams`], which pass on a validator's view. Both produce the same
//! [`View`], so no other module knows the difference.

mod agreement;
mod contested;
mod notes;
mod pace;
mod peers;
mod reach;
mod relay;
mod setup;
mod survey;
mod tally;
mod unknown_sets;
mod upstreams;

use std::ops::Range;
use std::time::Duration;

use swell_types::seam::{Report, Standing};
use swell_types::wire::Control;
use swell_types::wire::lookup::{Lookup, Setup, Summary};
use swell_types::{Config, Membership, PeerId, Slot, Time, quorum};

use self::peers::Peers;

use self::unknown_sets::UnknownSets;
use self::upstreams::Upstreams;
use crate::cx::Cx;
pub use crate::cx::{Poll, View};
use crate::links::{has_room, is_follower};

/// An idle validator polls one link this often. A follower polls each upstream this often.
const POLL_GAP: Duration = Duration::from_millis(1500);

/// A validator that claims to be up to so many retentions ahead of the others may be right.
pub const MAX_LEAD_RETENTIONS: u64 = 10;

/// What one peer's answer says of how far the chain has come.
#[derive(Clone, Debug)]
pub struct Testimony {
    /// From the last poll that the peer had answered, until this answer.
    pub silence: Range<Time>,
    pub reached: Slot,
}

/// What the view needs from this node's ledger.
#[derive(Clone, Copy, Debug, Default)]
pub struct Local {
    /// The highest slot that this disk has ever reached.
    pub reached: Slot,
    /// Slots before this one have had the promised time, by this node's own running time.
    pub aged: Slot,
    /// A slot that this node reached a retention ago. With a wall clock it has no limit, since no term is
    /// then shorter than its time.
    pub lasting: Slot,
    /// The running time of a follower's own term.
    pub archive_time: Duration,
    /// True if repair has compared this node's headers with its peers'.
    pub knows_headers: bool,
    /// The ledger waits for a poll that is asked at this time or later.
    pub awaits_poll: Option<Time>,
}

/// True if a peer that is likely to be in `slot` has yet to reach this node's live slots. The guess may be one too low.
fn is_before_live(members: &Membership, slot: Slot) -> bool {
    slot.saturating_add(1) < *members.live_slots().start()
}

/// True if a peer has named `slot` when the chain had told this node `own`, which is a jump beyond it, and the node is still that far.
fn is_a_jump_behind(members: &Membership, slot: Slot, own: Slot) -> bool {
    let calendar = members.calendar();
    !members.follows_clock()
        && slot < calendar.before(own.min(members.slot()), calendar.retained() / 4)
}

#[derive(Clone, Debug)]
enum Source {
    Peers(Box<Peers>),
    Upstreams(Box<Upstreams>),
}

/// Keeps one node's [`View`] up to date, and passes it on to followers.
#[derive(Clone, Debug)]
pub struct Monitor {
    /// This node's own setup, as last sent to its links.
    setup: Setup,
    source: Source,
    unknown_sets: UnknownSets,
    /// The summary that was current at the last event. Followers hear at once when its kind changes.
    summary: Summary,
    /// A follower waits for a poll that is asked at this time or later.
    follower_awaits_poll: Option<Time>,
}

impl Monitor {
    pub fn new(config: &Config, members: &Membership, now: Time) -> Self {
        let setup = setup::of(config, members);
        let source = match config.upstreams.len() {
            0 => Source::Peers(Box::new(Peers::new(members, now))),
            count => Source::Upstreams(Box::new(Upstreams::new(count, members.key(), now))),
        };
        Self {
            setup,
            source,
            unknown_sets: UnknownSets::new(config),
            summary: Summary::default(),
            follower_awaits_poll: None,
        }
    }

    /// What the live path and the signer need to know of the view. Unless the node `is_awake`, that is from before a pause.
    pub fn standing(&self, view: &View, members: &Membership, is_awake: bool) -> Standing {
        let (is_behind, is_outvoted) = (view.is_behind(members), view.rosters.outvoted);
        let confirmed_epoch = view.confirmed_epoch.filter(|_| is_behind || is_outvoted);
        Standing {
            is_behind,
            is_clock_ahead: view.is_clock_ahead,
            is_outvoted,
            confirmed_epoch,
            unknown_set_from: view.unknown_set_from,
            is_set_named: (is_awake && view.is_sure_of_set(members)) || confirmed_epoch.is_some(),
            ..self.unknown_sets.standing()
        }
    }

    /// The first slot and the fingerprint of each peer's current validator set.
    pub fn epochs_of_peers(&self) -> Vec<(Slot, u64)> {
        let current = |setup: &Setup| setup.sets.0.first().copied();
        match &self.source {
            Source::Peers(peers) => peers.setups().filter_map(current).collect(),
            Source::Upstreams(upstreams) => upstreams.setups().filter_map(current).collect(),
        }
    }

    pub fn withdrawals(&self) -> &[(Slot, u64)] {
        self.unknown_sets.withdrawals()
    }

    /// Takes a tick, a change of links, or a message.
    pub fn on_report(&mut self, cx: &mut Cx, mut local: Local, report: &Report) {
        let answered = cx.view.poll.map(|poll| poll.asked_at);
        self.follower_awaits_poll.take_if(|since| answered >= Some(*since));
        let waits = local.awaits_poll.filter(|&since| answered < Some(since));
        local.awaits_poll = waits.into_iter().chain(self.follower_awaits_poll).min();

        // A peer must have the past sets before any answer that lets it catch up.
        self.unknown_sets.on_report(cx, report);
        match report {
            Report::LinkUp(peer) if is_follower(*peer) => {
                cx.send(*peer, Lookup::Setup { setup: self.setup.clone() });
            }
            Report::Message(peer, message) if is_follower(*peer) => {
                if let Control::Lookup { message: Lookup::Poll { nonce, is_urgent } } = **message {
                    self.follower_awaits_poll =
                        self.follower_awaits_poll.or(is_urgent.then_some(cx.now));
                    let summary = self.summarise(cx, local);
                    cx.send(*peer, Lookup::Summary { nonce: Some(nonce), summary });
                }
            }
            _ => match &mut self.source {
                Source::Peers(peers) => {
                    peers.on_report(cx, local, &self.setup, report);
                    if let Some((signer, setup)) = peers.relayed.take() {
                        self.unknown_sets.on_setup(cx, signer, &setup);
                    }
                }
                Source::Upstreams(upstreams) => upstreams.on_report(cx, local, &self.setup, report),
            },
        }
        self.tell_followers(cx, local);
    }

    /// Greets a follower as if it had just linked, and gives the answer to its poll.
    pub fn brief(&self, cx: &mut Cx, local: Local, follower: PeerId) -> Summary {
        self.unknown_sets.greet(cx, follower);
        cx.send(follower, Lookup::Setup { setup: self.setup.clone() });
        self.summarise(cx, local)
    }

    /// The answer that the last message has brought, if any.
    pub fn take_testimony(&mut self) -> Option<Testimony> {
        match &mut self.source {
            Source::Peers(peers) => peers.testimony.take(),
            Source::Upstreams(upstreams) => upstreams.testimony.take(),
        }
    }

    /// A header from beyond the live slots suggests that this node is behind.
    pub fn on_future_header(&mut self) {
        if let Source::Peers(peers) = &mut self.source {
            peers.poll_soon(1);
        }
    }

    /// The slot, a proposer or a validator set has changed.
    pub fn on_chain(&mut self, cx: &mut Cx, local: Local) {
        self.unknown_sets.on_chain(cx);
        let setup = setup::of(cx.config, cx.members);
        let has_new_setup = setup != self.setup;
        if has_new_setup {
            self.setup = setup;
            for link in &cx.links.all {
                cx.send(link.peer, Lookup::Setup { setup: self.setup.clone() });
            }
        }
        match &mut self.source {
            Source::Peers(peers) => peers.on_chain(cx, local, &self.setup, has_new_setup),
            Source::Upstreams(upstreams) => upstreams.review(cx, local, &self.setup),
        }
        self.tell_followers(cx, local);
    }

    fn summarise(&self, cx: &Cx, local: Local) -> Summary {
        let view = cx.view;
        // The age is rounded up, so that a poll never seems newer to a follower than it is.
        let with_age = |it: Poll| ((cx.now - it.asked_at).as_millis() as u64 + 1, it.reached);
        let mut summary = Summary {
            slot: cx.members.slot(),
            is_caught_up: view.is_caught_up(cx.members) && !view.has_left,
            lacks_headers: !local.knows_headers
                || cx.may_miss_blocks()
                || view.unknown_set_from.is_some_and(|first| first <= cx.members.slot()),
            proven: view.proven,
            aged: view.aged,
            poll: view.poll.map(with_age),
            lead: view.poll.map_or(0, |poll| poll.lead),
            path: Default::default(),
        };
        match &self.source {
            Source::Peers(_) if quorum::is_own(cx.members) => summary.proven = cx.frontier(),
            Source::Peers(_) => {}
            Source::Upstreams(upstreams) => upstreams.pass_on(&mut summary),
        }
        summary
    }

    fn tell_followers(&mut self, cx: &mut Cx, local: Local) {
        let new = self.summarise(cx, local);
        let old = std::mem::replace(&mut self.summary, new);
        let new = &self.summary;
        let is_as_before = (old.is_caught_up, old.lacks_headers, &old.path)
            == (new.is_caught_up, new.lacks_headers, &new.path)
            && cx.members.calendar().live(old.slot).contains(&new.slot);
        if is_as_before {
            return;
        }
        // A follower whose link is clogged learns of the change from its next poll.
        for link in cx.links.all.iter().filter(|link| is_follower(link.peer) && has_room(link)) {
            cx.send(link.peer, Lookup::Summary { nonce: None, summary: new.clone() });
        }
    }
}
