//! A follower's view, which it has from its upstreams. One honest upstream is enough.
//!
//! Followers may follow each other in a ring. As in path-vector routing, each summary lists the followers
//! that have passed it on, and those ignore it. Every summary that counts therefore began at a validator.

use std::time::Duration;

use swell_types::seam::Report;
use swell_types::wire::Control;
use swell_types::wire::lookup::{Lookup, MAX_PATH, Setup, Summary};
use swell_types::{Membership, PeerId, PublicKey, Slot, Time};

use super::agreement::{Agreement, Pace};
use super::{Local, POLL_GAP, Poll, Testimony, setup};
use crate::cx::Cx;
use crate::links;

/// What one upstream has said.
#[derive(Clone, Debug, Default)]
struct Upstream {
    /// These two end with the link.
    setup: Option<Setup>,
    summary: Option<Summary>,
    heard_at: Time,
    /// This node's own slot at `heard_at`.
    own_slot: Slot,
    /// True if its last summary came through this node, so that it has nothing of its own to say.
    is_loop: bool,
    proven: Slot,
    poll: Option<Poll>,
    polled_at: Time,
}

#[derive(Clone, Debug)]
pub struct Upstreams {
    upstreams: Vec<Upstream>,
    /// This node's entry in a summary's path.
    mark: [u8; 8],
    /// The position of the upstream whose summary is passed on.
    best: Option<usize>,
    agreement: Agreement,
    pub testimony: Option<Testimony>,
}

impl Upstreams {
    pub fn new(count: usize, key: PublicKey, now: Time) -> Self {
        Self {
            upstreams: vec![Upstream::default(); count],
            mark: *key.0.first_chunk().expect("it has 32"),
            best: None,
            agreement: Agreement::new(count, now),
            testimony: None,
        }
    }

    pub fn setups(&self) -> impl Iterator<Item = &Setup> {
        self.upstreams.iter().filter_map(|upstream| upstream.setup.as_ref())
    }

    pub fn on_report(&mut self, cx: &mut Cx, local: Local, setup: &Setup, report: &Report) {
        match *report {
            Report::LinkUp(peer) => self.poll(cx, local, peer, Duration::ZERO),
            Report::LinkDown(peer) => {
                if let Some(upstream) = self.upstreams.get_mut(peer.index()) {
                    (upstream.setup, upstream.summary) = (None, None);
                }
            }
            Report::Tick(_) => {
                for link in cx.sources().filter(|link| links::has_room(link)) {
                    self.poll(cx, local, link.peer, POLL_GAP);
                }
            }
            Report::Message(peer, ref message) => {
                if let Control::Lookup { message } = &**message {
                    self.on_message(cx.now, cx.members, peer, message);
                }
            }
            _ => {}
        }
        self.review(cx, local, setup);
    }

    /// Polls an upstream unless that was done within `gap`. The nonce is the time of asking.
    fn poll(&mut self, cx: &mut Cx, local: Local, peer: PeerId, gap: Duration) {
        let upstream = self.upstreams.get_mut(peer.index());
        if let Some(upstream) = upstream.filter(|it| cx.now - it.polled_at >= gap) {
            upstream.polled_at = cx.now;
            let is_urgent = local.awaits_poll.is_some();
            cx.send(peer, Lookup::Poll { nonce: cx.now.as_nanos(), is_urgent });
        }
    }

    fn on_message(&mut self, now: Time, members: &Membership, peer: PeerId, message: &Lookup) {
        let Some(upstream) = self.upstreams.get_mut(peer.index()) else { return };
        match message {
            Lookup::Setup { setup } => upstream.setup = Some(setup.clone()),
            Lookup::Summary { nonce, summary } => {
                let path = &summary.path.0;
                upstream.is_loop = path.len() >= MAX_PATH || path.contains(&self.mark);
                if upstream.is_loop {
                    upstream.summary = None;
                    return;
                }
                let sent_at = nonce.filter(|&nonce| nonce <= upstream.polled_at.as_nanos());
                let poll = sent_at.zip(summary.poll).and_then(|(sent_at, (age_ms, reached))| {
                    let asked_at = sent_at.checked_sub(age_ms.checked_mul(1_000_000)?)?;
                    Some(Poll {
                        asked_at: Time::from_nanos(asked_at),
                        reached,
                        lead: summary.lead,
                        claimed: summary.slot,
                    })
                });
                if summary.lead > *members.calendar().live(summary.slot).end() {
                    // An upstream does not say for how long the validator that leads had been silent.
                    let silence = Time::ZERO..Time::NEVER;
                    self.testimony = Some(Testimony { silence, reached: summary.lead });
                }
                (upstream.poll, upstream.heard_at) = (poll.or(upstream.poll), now);
                upstream.own_slot = members.slot();
                (upstream.summary, upstream.proven) = (Some(summary.clone()), summary.proven);
            }
            _ => {}
        }
    }

    /// Silence changes no conclusion, except that the node is then partitioned.
    pub fn review(&mut self, cx: &mut Cx, local: Local, own: &Setup) {
        let last_live = *cx.members.live_slots().end();
        let heard = self.upstreams.iter().enumerate().filter_map(|(at, upstream)| {
            let summary = upstream.summary.as_ref();
            let summary = summary.filter(|_| cx.is_live(PeerId(at as u32)))?;
            let is_compatible = setup::is_compatible(own, upstream.setup.as_ref()?);
            Some((at, summary, is_compatible && summary.is_caught_up))
        });
        let heard = Vec::from_iter(heard);
        let slot_now = |at: usize, summary: &Summary| {
            let passed = cx.now - self.upstreams[at].heard_at;
            summary.slot.saturating_add(passed.div_duration_f64(cx.config.slot_duration) as u64)
        };
        let supports = |&(at, it, is_sound): &(_, &Summary, bool)| {
            let is_clock_ahead =
                cx.members.follows_clock() && super::is_before_live(cx.members, slot_now(at, it));
            is_sound && it.slot <= last_live && !is_clock_ahead
        };
        let best =
            heard.iter().min_by_key(|it| (!supports(it), it.1.lacks_headers, it.1.path.0.len()));
        self.best = best.map(|it| it.0);

        let mut new = cx.view;
        new.is_partitioned = !best.is_some_and(|it| supports(it) && !it.1.lacks_headers);
        let lags = |it: &(_, &Summary, _)| super::is_before_live(cx.members, slot_now(it.0, it.1));
        new.leads_upstreams = !heard.is_empty() && heard.iter().all(lags);
        if let Some(least) = heard.iter().map(|it| it.1.slot).min() {
            (new.latest, new.least) = (least, Some(least));
            new.is_supported = heard.iter().any(supports);
            new.is_ahead = heard.iter().all(|&(at, it, _)| {
                super::is_a_jump_behind(cx.members, it.slot, self.upstreams[at].own_slot)
            });
            new.aged = heard.iter().map(|it| it.1.aged).min().unwrap_or(0);
        } else if self.upstreams.iter().any(|it| it.is_loop && it.setup.is_some()) {
            new.is_supported = false;
        }
        if heard.is_empty() || !cx.members.follows_clock() {
            new.aged = new.aged.max(cx.config.retained_for().map_or(Slot::MAX, |_| local.aged));
        }
        let sound = || heard.iter().filter(|it| it.2);
        let unsound = heard.iter().map(|it| slot_now(it.0, it.1)).max().unwrap_or(Slot::MAX);
        new.supported =
            sound().map(|it| slot_now(it.0, it.1)).max().unwrap_or(unsound.min(local.lasting));
        // A chain can tell an upstream a false slot after that has caught up, so its peers must have named the slot too.
        let backed = Vec::from_iter(sound().map(|&(at, it, _)| match cx.members.follows_clock() {
            true => (at, slot_now(at, it)),
            false => (at, it.slot.min(it.proven)),
        }));
        let (calendar, slot_duration) = (cx.members.calendar(), cx.config.slot_duration);
        let pace = Pace { calendar, slot_duration, term: local.archive_time };
        new.agreed = self.agreement.review(cx.now, pace, &backed);
        new.proven =
            self.upstreams.iter().filter(|it| !it.is_loop).map(|it| it.proven).min().unwrap_or(0);
        let polls = heard.iter().filter_map(|it| self.upstreams[it.0].poll).chain(new.poll);
        new.poll = polls.max_by_key(|poll| poll.asked_at);
        new.reached = new.poll.map_or(0, |poll| poll.reached);

        let mut rosters = setup::count(own, self.setups());
        (rosters.outvoted, rosters.outvoted_on_settings) = match rosters.heard {
            0 => (new.rosters.outvoted, new.rosters.outvoted_on_settings),
            all => (rosters.differing == all, !self.setups().any(|it| setup::accepts(own, it))),
        };
        new.rosters = rosters;
        cx.env.view = new;
    }

    /// Makes this node's summary rest on that of its best upstream alone.
    pub fn pass_on(&self, summary: &mut Summary) {
        let best = self.best.and_then(|at| self.upstreams[at].summary.clone()).unwrap_or_default();
        summary.is_caught_up &= best.is_caught_up;
        (summary.proven, summary.aged, summary.path) = (best.proven, best.aged, best.path);
        summary.path.0.push(self.mark);
    }
}
