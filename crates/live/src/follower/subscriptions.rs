//! What a follower asks of each source beyond its seats, so that every block comes with its full margin.
//!
//! Two things leave stripes out. One may have no working seat. And a validator pushes nothing of its own block. Either is
//! made up for in the same way: the stripes are dealt among sources that have them all, or else relays send their whole
//! stripes. After a crash that spares the entry points, which could not carry the crowd.

use super::tree::{FAILING_MISSES, Tree};
use super::upstream::{Origin, Upstream};
use crate::wire::relay::{Cover, Mark, Share, Small, Stripes, Subscription, mark_of};
use crate::{PeerId, PublicKey};

/// So many whole stripes rebuild a block.
const ENOUGH_RELAYS: usize = Stripes::COUNT as usize / 2;

/// The subscriptions that are being drawn up, one for each source.
pub(super) struct Subscriptions<'a> {
    sources: &'a [Upstream],
    /// What each source can be counted on for.
    working: Vec<Share>,
    drafts: Vec<Subscription>,
}

impl<'a> Subscriptions<'a> {
    /// `sponsor` is the validator whose blocks a deputy carries.
    pub fn draw_up(
        tree: &Tree,
        sources: &'a [Upstream],
        mark: Mark,
        sponsor: Option<PublicKey>,
    ) -> Vec<Subscription> {
        let draft = |source: &Upstream| Subscription {
            seated: tree.seated(source.peer) | tree.asked(source.peer),
            limit: tree.limit(source.peer),
            role: tree.role(),
            ..Subscription::default()
        };
        let working = sources.iter().map(|source| tree.working(source)).collect();
        let mut all = Self { sources, working, drafts: sources.iter().map(draft).collect() };
        all.fill_gaps();
        sources.iter().filter(|it| it.is_validator).for_each(|it| all.cover(it, sponsor));
        all.ask_for_headers(mark);
        all.ask_for_small_blocks(mark);
        all.drafts
    }

    fn is_used(&self, source: &Upstream) -> bool {
        self.working[source.peer.index()].seats() > 0
    }

    /// The live sources that pass the first of these tests that any passes.
    fn first_of(&self, tests: &[&dyn Fn(&Upstream) -> bool]) -> Vec<PeerId> {
        let live = || self.sources.iter().filter(|it| it.is_live());
        let passed =
            tests.iter().map(|test| Vec::from_iter(live().filter(|it| test(it)).map(|it| it.peer)));
        passed.into_iter().find(|peers| !peers.is_empty()).unwrap_or_default()
    }

    /// The relays that send only the first part of their stripes.
    fn relays(&self) -> Vec<(PeerId, Stripes)> {
        let parts = self.sources.iter().filter(|it| !it.is_validator).map(|it| {
            (
                it.peer,
                self.working[it.peer.index()].part - self.drafts[it.peer.index()].unseated.whole,
            )
        });
        parts.filter(|it| !it.1.is_empty()).collect()
    }

    /// Deals stripes among `helpers`. With none, relays make up for them. The second part of a stripe is 3/4 of the first.
    fn make_up(&self, missing: Stripes, helpers: &[PeerId]) -> Vec<(PeerId, Share)> {
        if helpers.is_empty() {
            let relays = self.relays().into_iter().take(missing.len() as usize * 4 / 3);
            return relays
                .map(|(peer, whole)| (peer, Share { whole, ..Share::default() }))
                .collect();
        }
        let hands =
            helpers.iter().enumerate().map(|(at, &peer)| (peer, missing.deal(at, helpers.len())));
        hands
            .filter(|it| !it.1.is_empty())
            .map(|(peer, part)| (peer, Share::part_of(part)))
            .collect()
    }

    fn fill_gaps(&mut self) {
        let missing = self.working.iter().fold(Stripes::ALL, |left, it| left - it.stripes());
        let are_few = self.relays().len() < ENOUGH_RELAYS;
        let helpers = self.first_of(&[
            &|it| are_few && it.is_named() && it.misses < FAILING_MISSES,
            &|it| are_few && it.is_validator && self.is_used(it),
            &|it| are_few && it.is_named(),
            &|it| are_few && matches!(it.origin, Origin::Found(_)) && it.offer().is_some(),
        ]);
        for (peer, share) in self.make_up(missing, &helpers) {
            self.drafts[peer.index()].unseated = share;
            self.working[peer.index()].part |= share.part;
        }
    }

    /// Has others send what a validator leaves out when it proposes. The margin covers one stripe.
    fn cover(&mut self, proposer: &Upstream, sponsor: Option<PublicKey>) {
        let others = self.sources.iter().filter(|it| it.peer != proposer.peer);
        let own = self.working[proposer.peer.index()].stripes();
        let missing = others.fold(own, |left, it| left - self.working[it.peer.index()].stripes());
        if missing.len() <= 1 {
            return;
        }
        let are_few = self.relays().len() < ENOUGH_RELAYS;
        let is_other = |it: &Upstream| it.peer != proposer.peer;
        let helpers = self.first_of(&[
            &|it| {
                is_other(it) && self.is_used(it) && (it.is_validator || (are_few && it.is_named()))
            },
            &|it| is_other(it) && are_few && it.is_named(),
            &|it| it.origin == Origin::Deputy && sponsor == Some(proposer.key),
        ]);
        for (peer, share) in self.make_up(missing, &helpers) {
            self.drafts[peer.index()]
                .covers
                .0
                .push(Cover { proposer: mark_of(&proposer.key), share });
        }
    }

    /// Two sources push small blocks whole. A relay takes those of its own stripe, so that the blocks go down its tree.
    fn ask_for_small_blocks(&mut self, mark: Mark) {
        let mut used =
            Vec::from_iter(self.sources.iter().filter(|it| it.is_live() && self.is_used(it)));
        used.sort_by_cached_key(|it| {
            let share = self.working[it.peer.index()];
            // Leaves that all began at one stripe would load only its tree.
            let stripe =
                share.stripes().iter().map(|it| it.wrapping_add(mark[2]) % Stripes::COUNT).min();
            (it.misses > 1, share.whole.is_empty(), stripe)
        });
        if let [first, second, ..] = used[..] {
            for source in self.sources.iter().filter(|it| it.origin != Origin::Deputy) {
                let is_chosen = [first.peer, second.peer].contains(&source.peer);
                self.drafts[source.peer.index()].small =
                    if is_chosen { Small::Whole } else { Small::Announced };
            }
        }
    }

    /// Strangers may all withhold a block, so one named upstream always announces it. With no strangers, all do.
    fn ask_for_headers(&mut self, mark: Mark) {
        let named = self.first_of(&[&Upstream::is_named]);
        let has_strangers = self.sources.iter().any(|it| !it.is_named() && self.is_used(it));
        let chosen = named.get(usize::from(mark[1]) % named.len().max(1));
        for source in self.sources {
            self.drafts[source.peer.index()].wants_headers = match source.origin {
                Origin::Named => !has_strangers || chosen == Some(&source.peer),
                origin => origin == Origin::Deputy,
            };
        }
    }
}
