//! A follower that hears its one named upstream only through a stranger.

use swell_types::fixture::{PROPOSER, SLOT, START, config, epoch, header, key, ms, validators};
use swell_types::wire::bulletins::{Change, Head};
use swell_types::wire::lookup::Lookup;
use swell_types::wire::repair::{Items, Repair, Sequel};
use swell_types::{Header, Slot};

use super::*;

const STRANGER: PeerId = PeerId(1);
const CLOCK_MS: u64 = 1_000_000;
const LOG: u64 = 7;

struct Rig {
    now: Time,
    members: Membership,
    custody: Custody,
    bulletins: Bulletins,
    /// What a validator of this network tells a new follower.
    notes: Vec<Lookup>,
    /// The headers of each list that the stand-in has ended.
    lists: Vec<Vec<Header>>,
}

impl Rig {
    fn new() -> Self {
        let (set, upstreams) = (epoch(validators(0..4)), vec![key(PROPOSER).public()]);
        let theirs = Membership::new(START, &config(PROPOSER), set.clone(), SLOT);
        let notes = Custody::new(config(PROPOSER), &theirs, START).briefing(START, &theirs).0;
        let own =
            Config { upstreams, is_public: true, started_unix_ms: CLOCK_MS, ..config(PeerId(9)) };
        let members = Membership::new(START, &own, set, SLOT);
        let (custody, bulletins) =
            (Custody::new(own.clone(), &members, START), Bulletins::new(own, START));
        let mut rig = Self { now: START, members, custody, bulletins, notes, lists: Vec::new() };
        rig.wait(250);
        rig
    }

    fn report(&mut self, report: Report) {
        let Self { now, members, custody, bulletins, .. } = self;
        bulletins.on_report(*now, members, custody, &report);
        loop {
            while let Some(output) = custody.poll_output() {
                if let crate::custody::Output::Live(crate::seam::Command::Send(peer, it)) = output {
                    bulletins.intercept(*now, peer, &it);
                }
            }
            bulletins.run_timers(*now, members, custody);
            let Some(report) = bulletins.poll_report() else { return };
            if let Report::Message(_, message) = &report
                && let Control::Repair { message: Repair::Page { items, sequel, .. } } = &**message
                && let (Items::Blocks { headers, .. }, Sequel::End) = (items, sequel)
            {
                self.lists.push(headers.0.iter().map(|it| it.0).collect());
            }
            custody.on_report(*now, members, &report);
        }
    }

    fn wait(&mut self, millis: u64) {
        for _ in 0..millis / 250 {
            self.now += ms(250);
            let link =
                Link { peer: STRANGER, is_live: true, is_contact: false, rtt: None, backlog: 0 };
            self.report(Report::Tick(Links { of_trees: vec![link], ..Links::default() }));
        }
    }

    /// A bulletin that the upstream signs so much later than now, by this node's clock.
    fn signed(&self, later_ms: i64, body: Body) -> Bulletin {
        let time_ms = self.bulletins.clock.unix_ms(self.now).saturating_add_signed(later_ms);
        Bulletin::sign(&config(PROPOSER).chain, &key(PROPOSER), LOG, time_ms, body)
    }

    fn head(&self, later_ms: i64, pages: std::ops::Range<u64>) -> Bulletin {
        let summary = swell_types::wire::lookup::Summary {
            slot: SLOT,
            is_caught_up: true,
            ..Default::default()
        };
        let (first, next, notes) = (pages.start, pages.end, List(self.notes.clone()));
        let head = Box::new(Head { first, next, end: Sequel::End, summary, notes });
        self.signed(later_ms, Body::Head { head })
    }

    fn page(&self, number: u64, listed: Slot, gone: Slot) -> Bulletin {
        let listed = Change::Listed { header: header(listed), state: 60_000, set: 0 };
        let changes = List(vec![listed, Change::Gone { block: header(gone).id() }]);
        self.signed(0, Body::Page { number, changes })
    }

    /// The stranger passes these on, and a tick follows.
    fn hear(&mut self, bulletins: impl IntoIterator<Item = Bulletin>) {
        for bulletin in bulletins {
            let message = Message::Next { bulletin: Box::new(bulletin) };
            self.report(Report::Message(STRANGER, Box::new(message.into())));
        }
        self.wait(250);
    }

    fn knows_headers(&self) -> bool {
        self.custody.knows_headers(self.now, &self.members, Slot::MAX).is_ok()
    }
}

#[test]
fn fresh_heads_let_custody_catch_up_until_they_stop() {
    let mut rig = Rig::new();
    for _ in 0..16 {
        rig.hear([rig.head(0, 0..0)]);
    }
    assert!(rig.knows_headers());
    rig.wait(SILENCE.as_millis() as u64);
    assert!(!rig.knows_headers() && !rig.bulletins.stand_in());
}

#[test]
fn a_head_that_is_old_early_or_forged_counts_for_nothing() {
    for (later_ms, is_forged, counts) in
        [(-5000, false, true), (-6000, false, false), (1500, false, false), (0, true, false)]
    {
        let mut rig = Rig::new();
        let mut head = rig.head(later_ms, 0..0);
        head.time_ms += u64::from(is_forged);
        rig.hear([head]);
        assert_eq!(rig.bulletins.stand_in(), counts, "{later_ms} ms");
    }
}

#[test]
fn a_head_counts_only_with_all_its_pages_in_order() {
    let mut rig = Rig::new();
    let pages = [rig.page(3, SLOT - 2, 1), rig.page(4, SLOT - 1, SLOT - 2)];
    rig.hear([rig.head(0, 3..5), pages[1].clone(), pages[0].clone()]);
    assert!(!rig.bulletins.stand_in());
    let asked = std::iter::from_fn(|| rig.bulletins.poll_message()).last();
    let authors = List(vec![(
        key(PROPOSER).public(),
        swell_types::wire::bulletins::Bookmark { log: LOG, next: 4 },
    )]);
    assert_eq!(asked, Some((STRANGER, Message::Want { authors })));
    rig.hear([pages[1].clone()]);
    for _ in 0..8 {
        rig.hear([rig.head(0, 3..5)]);
    }
    assert_eq!(rig.lists[0], [header(SLOT - 1)]);
}

#[test]
fn no_list_is_given_from_a_head_that_may_be_older_than_the_question() {
    let mut rig = Rig::new();
    rig.hear([rig.head(0, 0..0)]);
    let held_back = Vec::from_iter((1..=4).map(|nth| rig.head(200 * nth, 0..0)));
    for head in held_back {
        rig.wait(750);
        rig.hear([head]);
        assert!(rig.bulletins.stand_in() && rig.lists.is_empty() && !rig.knows_headers());
    }
    rig.hear([rig.head(0, 0..0)]);
    assert!(!rig.lists.is_empty());
}

#[test]
fn a_term_with_no_time_keeps_its_heights_as_its_page_ages() {
    let (header, state) = (header(SLOT), 300 << 32);
    let mut rig = Rig::new();
    let changes = List(vec![Change::Listed { header, state, set: 0 }]);
    rig.hear([rig.head(0, 0..1), rig.signed(0, Body::Page { number: 0, changes })]);
    let listing = rig.bulletins.authors[&key(PROPOSER).public()].log.listing().unwrap();
    assert_eq!(listing.entries[&header.id()].state_at(CLOCK_MS + 60_000).pack(), state);
}

#[test]
fn a_log_that_is_passed_on_may_be_as_long_as_a_named_upstreams() {
    let rig = Rig::new();
    let most = |author| rig.bulletins.most_pages(&rig.members, &key(author).public());
    assert_eq!(most(PeerId(2)), most(PROPOSER));
}
