//! What a follower learns from its upstreams' lists, and what it says until it has read them.

mod archives;
mod supplies;

use std::collections::VecDeque;

use swell_types::seam::{Command, Link, Links};
use swell_types::wire::Control;
use swell_types::wire::lookup::Lookup;
use swell_types::{Checked, DiskError, FollowerId, Membership, PinRecord, PublicKey, Slot};

use super::super::drains::lowered::lower;
use super::super::expiry::{named_and_published, without_schedule};
use super::unjudged::published_to_those_told;
use super::*;
use crate::{Custody, DiskJob, DiskNews, Output};

/// Followers are numbered from here on.
const FIRST: usize = 100;

struct Follower {
    custody: Custody,
    members: Membership,
    upstreams: Vec<usize>,
    links: Links,
    /// Whether each supply has succeeded.
    recorded: Vec<bool>,
    /// The records that its disk has synced. It is absent while those syncs fail.
    records: Option<Vec<(PublicKey, PinRecord)>>,
}

/// Validators, and followers that get each block as soon as they fetch it.
struct Tree {
    net: Net,
    followers: Vec<Follower>,
    mail: VecDeque<(usize, Report)>,
    /// May change each message on a follower's link, and says whether it arrives.
    alter: fn(&mut Control) -> bool,
}

fn connection(follower: usize) -> PeerId {
    FollowerId((follower - FIRST).try_into().unwrap()).connection()
}

impl Tree {
    fn new(net: Net) -> Self {
        Self { net, followers: Vec::new(), mail: VecDeque::new(), alter: |_| true }
    }

    /// Starts a follower, and links it to those of its upstreams that run.
    fn follow(&mut self, upstreams: &[usize]) -> usize {
        self.follow_with(upstreams, |_| {})
    }

    fn follow_with(&mut self, upstreams: &[usize], configure: fn(&mut Config)) -> usize {
        let (net, node) = (&mut self.net, FIRST + self.followers.len());
        let mut config = net.config(node);
        config.upstreams = upstreams.iter().map(|&it| net.config(it).key.public()).collect();
        configure(&mut config);
        let mut members = Membership::new(net.now, &config, net.sets[0].clone(), net.slot);
        net.sets[1..].iter().for_each(|set| _ = members.add_epoch(set));
        let (custody, links) = (Custody::new(config, &members, net.now), Links::default());
        self.followers.push(Follower {
            custody,
            members,
            upstreams: upstreams.into(),
            links,
            recorded: Vec::new(),
            records: Some(Vec::new()),
        });
        for (&upstream, number) in upstreams.iter().zip(0..) {
            if upstream < FIRST && !net.is_running(upstream) {
                continue;
            }
            for (end, peer) in [(upstream, connection(node)), (node, PeerId(number))] {
                let link = Link { peer, is_live: true, is_contact: true, rtt: None, backlog: 0 };
                match end.checked_sub(FIRST) {
                    Some(nth) => self.followers[nth].links.all.push(link),
                    None => _ = net.nodes[end].followers.insert(peer, Vec::new()),
                }
                self.mail.push_back((end, Report::LinkUp(peer)));
            }
        }
        self.run(10);
        node
    }

    fn run(&mut self, seconds: u32) {
        (0..4 * seconds).for_each(|_| self.tick());
    }

    fn tick(&mut self) {
        self.net.tick();
        for (it, node) in self.followers.iter_mut().zip(FIRST..) {
            it.members.begin_slot(self.net.now, self.net.slot);
            it.custody.on_chain(self.net.now, &it.members);
            self.mail.push_back((node, Report::Tick(it.links.clone())));
        }
        self.deliver();
    }

    fn deliver(&mut self) {
        loop {
            self.collect();
            let Some((node, report)) = self.mail.pop_front() else { return };
            match node.checked_sub(FIRST).map(|nth| &mut self.followers[nth]) {
                Some(it) => it.custody.on_report(self.net.now, &it.members, &report),
                None => self.net.report(node, report),
            }
        }
    }

    fn collect(&mut self) {
        let mut sent = Vec::new();
        for (node, it) in self.net.nodes.iter_mut().enumerate() {
            for (&to, messages) in &mut it.followers {
                sent.extend(messages.drain(..).map(|message| (node, to, Box::new(message))));
            }
        }
        for (it, node) in self.followers.iter_mut().zip(FIRST..) {
            while let Some(output) = it.custody.poll_output() {
                match output {
                    Output::Live(Command::Send(to, message)) => sent.push((node, to, message)),
                    Output::Live(Command::Fetch(fetch)) => {
                        self.mail.push_back((node, self.net.verdict(fetch.commitment.root())));
                    }
                    Output::Recorded(_, is_kept) => it.recorded.push(is_kept),
                    Output::Disk(DiskJob::Pins { records, is_all: false }) => {
                        let apart = records.iter().filter(|it| it.0 == crate::APART);
                        let roots = Vec::from_iter(apart.map(|it| it.1.commitment.root()));
                        let outcome = it.records.as_mut().map(|it| it.extend(records));
                        if outcome.is_some() {
                            let news = Input::Disk(DiskNews::KeptApart(roots));
                            it.custody.handle(self.net.now, &it.members, news);
                        }
                        let news = Input::Disk(DiskNews::PinsSaved(outcome.ok_or(DiskError)));
                        it.custody.handle(self.net.now, &it.members, news);
                    }
                    Output::Disk(DiskJob::Save(save)) => {
                        let news = Input::Disk(DiskNews::Saved(save.id, Ok(())));
                        it.custody.handle(self.net.now, &it.members, news);
                    }
                    _ => {}
                }
            }
        }
        sent.retain_mut(|(.., message)| (self.alter)(message));
        for (node, to, message) in sent {
            let (to, from) = match FollowerId::of(to).map(|id| id.0 as usize) {
                Some(nth) => {
                    let number = self.followers[nth].upstreams.iter().position(|&it| it == node);
                    (FIRST + nth, PeerId(number.unwrap() as u32))
                }
                None => (self.followers[node - FIRST].upstreams[to.index()], connection(node)),
            };
            self.mail.push_back((to, Report::Message(from, message)));
        }
    }

    fn input(&mut self, node: usize, input: Input) {
        let it = &mut self.followers[node - FIRST];
        it.custody.handle(self.net.now, &it.members, input);
        self.deliver();
    }

    /// The slot of the header that a client gets.
    fn header(&mut self, node: usize, root: Root) -> Result<Option<Slot>, Absence> {
        self.net.pause(Duration::from_millis(1));
        let asked_at = self.net.now;
        for _ in 0..8 {
            let Follower { custody, members, .. } = &self.followers[node - FIRST];
            if !custody.needs_check(self.net.now, members, asked_at) {
                return Ok(custody.header(self.net.now, members, root, None)?.map(|it| it.slot));
            }
            self.input(node, Input::ReadLists);
            self.tick();
        }
        Err(Absence::CatchingUp)
    }
}

#[test]
fn a_follower_takes_a_longer_term_from_the_upstreams_that_are_up() {
    let mut tree = Tree::new(Net::new(4, 0, |config| config.retained_slots = Some(2000)));
    let root = published(&mut tree.net, 0..4);
    lower(&mut tree.net, only_slots_count);
    tree.net.advance(200);
    tree.net.run(10);
    tree.net.stop(3);
    let node = tree.follow(&[0, 1, 2, 3]);
    assert_eq!(tree.header(node, root), Ok(Some(1)));
}

#[test]
fn a_follower_behind_a_leaver_reads_lists_before_it_answers() {
    let mut tree = Tree::new(Net::new(5, 0, by_default));
    tree.net.replace_sets(&[(0, 0..5), (10, 0..4)], false);
    tree.net.advance(20);
    tree.net.stop(3);
    let sentry = tree.follow(&[4]);
    for node in [tree.follow(&[3, 4]), tree.follow(&[sentry])] {
        let root = published(&mut tree.net, 0..3);
        assert_eq!(tree.header(node, root), Ok(Some(21)));
        assert_eq!(tree.header(node, unknown()), Ok(None));
    }
}

#[test]
fn a_follower_does_not_go_by_a_cut_off_upstream_while_the_other_refills() {
    let mut tree = Tree::new(Net::new(7, 0, by_default));
    split(&mut tree.net, 5..7);
    let root = published(&mut tree.net, 0..5);
    tree.net.advance(10);
    tree.net.run(5);
    (0..5).for_each(|node| tree.net.nodes[node].withholds = true);
    tree.net.wipe(1);
    let node = tree.follow(&[1, 6]);
    assert_eq!(tree.header(node, root), Err(Absence::CatchingUp));
    (0..5).for_each(|node| tree.net.nodes[node].withholds = false);
    tree.run(5);
    assert_eq!(tree.header(node, root), Ok(Some(1)));
    split(&mut tree.net, 0..0);
    tree.run(10);
    assert_eq!(tree.header(node, unknown()), Ok(None));
}

#[test]
fn a_follower_hears_of_a_header_whose_block_its_upstream_lacks() {
    let mut tree = Tree::new(Net::new(4, 0, by_default));
    (0..3).for_each(|node| tree.net.nodes[node].withholds = true);
    let root = published(&mut tree.net, 0..3);
    let header = Checked::sign(&tree.net.config(0), 1, tree.net.commitment(root));
    tree.net.report(3, Report::Header(Box::new(header)));
    let node = tree.follow(&[3]);
    assert_eq!(tree.header(node, root), Ok(Some(1)));
}

#[test]
fn a_follower_gives_the_header_that_it_has_while_it_cannot_judge_a_later_one() {
    let mut tree = Tree::new(without_schedule(4));
    tree.net.stop(3);
    let (node, key) = (tree.follow(&[2, 3]), tree.net.config(0).key.public());
    tree.followers[0].members.name(1, key);
    let root = named_and_published(&mut tree.net, 0..3);
    tree.run(5);
    assert_eq!(tree.header(node, root), Ok(Some(1)));
    tree.net.advance(1);
    published_to_those_told(&mut tree.net, root, 3);
    tree.net.advance(10);
    tree.run(5);
    assert_eq!(tree.header(node, root), Ok(Some(1)));
    let Follower { custody, members, .. } = &tree.followers[0];
    assert_eq!(custody.header(tree.net.now, members, root, Some(2)), Err(crate::Lag::Unjudged));
}

#[test]
fn a_follower_does_not_deny_a_header_that_its_upstream_cannot_judge() {
    let mut tree = Tree::new(without_schedule(4));
    tree.net.stop(3);
    let root = named_and_published(&mut tree.net, 0..3);
    tree.net.advance(10);
    let sentry = tree.follow(&[2, 3]);
    let node = tree.follow(&[sentry]);
    assert_eq!(tree.header(node, root), Err(Absence::CatchingUp));
}

#[test]
fn a_follower_does_not_deny_a_header_over_its_limit_that_one_upstream_lists() {
    let mut tree = Tree::new(Net::new(7, 0, |config| {
        let first = swell_types::SecretKey::from_bytes(*blake3::hash(&[0; 8]).as_bytes());
        config.max_block_bytes = if config.key.public() == first.public() { 9000 } else { 1000 };
    }));
    let root = tree.net.block(5000);
    tree.net.publish(root, [0]);
    tree.net.advance(10);
    let node = tree.follow(&[0, 2]);
    tree.run(15);
    assert_eq!(tree.header(node, root), Err(Absence::CatchingUp));
}

#[test]
fn a_follower_refuses_its_upstreams_unnamed_header_once_its_chain_names_another() {
    let mut tree = Tree::new(without_schedule(4));
    let sentry = tree.follow(&[3]);
    let node = tree.follow(&[sentry]);
    tree.net.advance(5);
    let root = named_and_published(&mut tree.net, 0..1);
    tree.net.advance(10);
    tree.run(15);
    assert_eq!([sentry, node].map(|node| tree.header(node, root)), [Err(Absence::CatchingUp); 2]);
    let other = tree.net.config(1).key.public();
    tree.followers.iter_mut().for_each(|it| _ = it.members.name(6, other));
    assert_eq!([sentry, node].map(|node| tree.header(node, root)), [Ok(None); 2]);
}

#[test]
fn a_follower_does_not_go_by_an_upstream_that_has_fallen_behind() {
    let mut tree = Tree::new(Net::new(6, 0, by_default));
    tree.net.replace_sets(&[(0, 0..6), (3, 0..5)], false);
    tree.net.advance(10);
    let node = tree.follow(&[5, 2]);
    for slot in 12..30 {
        tree.net.slot = slot;
        [0, 1, 3, 4, 5].into_iter().for_each(|it| tree.net.tell(it, slot));
        tree.run(1);
    }
    let root = published(&mut tree.net, [0, 1, 3, 4]);
    assert_eq!(tree.header(node, root), Ok(Some(29)));
}

#[test]
fn a_follower_has_the_headers_of_its_upstreams_unnoticed_cut_within_seconds() {
    for depth in 0..2 {
        let mut tree = Tree::new(Net::new(4, 0, by_default));
        let node = (0..=depth).fold(3, |upstream, _| tree.follow(&[upstream]));
        tree.net.nodes[3].delayed_mail = Some(Vec::new());
        let root = published(&mut tree.net, 0..3);
        tree.run(2);
        tree.net.release(3);
        tree.run(6);
        assert_eq!([root, unknown()].map(|it| tree.header(node, it)), [Ok(Some(1)), Ok(None)]);
    }
}

#[test]
fn a_follower_whose_chain_lags_denies_no_header_of_a_later_slot() {
    let mut tree = Tree::new(Net::new(4, 0, by_default));
    let node = tree.follow(&[3]);
    tree.net.advance(8);
    let root = published(&mut tree.net, 0..4);
    tree.net.nodes[3].followers.values_mut().for_each(Vec::clear);
    tree.net.pause(Duration::from_millis(1));
    // A new link has its list read.
    tree.mail.push_back((node, Report::LinkUp(PeerId(0))));
    tree.deliver();
    let Follower { custody, members, .. } = &tree.followers[0];
    assert_eq!(custody.header(tree.net.now, members, root, None), Err(crate::Lag::NotCaughtUp));
    tree.run(5);
    assert_eq!(tree.header(node, root), Ok(Some(9)));
}

#[test]
fn a_follower_takes_a_block_over_its_limit_that_all_its_upstreams_list() {
    let mut tree = Tree::new(Net::new(4, 0, by_default));
    let root = published(&mut tree.net, 0..4);
    tree.net.configure = |config| config.max_block_bytes = 10;
    (0..4).for_each(|node| tree.net.restart(node));
    tree.net.advance(10);
    let node = tree.follow(&[1, 2]);
    assert_eq!(tree.header(node, root), Ok(Some(1)));
}

#[test]
fn a_follower_gives_a_past_header_while_its_upstream_refills() {
    let mut tree = Tree::new(Net::new(4, 0, by_default));
    let root = published(&mut tree.net, 0..4);
    let node = tree.follow(&[3]);
    tree.net.advance(1);
    (0..3).for_each(|it| tree.net.nodes[it].withholds = true);
    tree.net.delete_directory(3);
    tree.tick();
    assert!(!is_ready(&tree.net, 3));
    assert_eq!(tree.header(node, root), Ok(Some(1)));
    assert_eq!(tree.header(node, unknown()), Ok(None));
}

#[test]
fn a_follower_answers_beside_an_upstream_that_hears_no_validator() {
    for upstreams in [[2, 3], [3, 2]] {
        let mut tree = Tree::new(Net::new(4, 0, by_default));
        let sentry = tree.follow(&upstreams);
        let node = tree.follow(&[sentry]);
        tree.net.nodes[3].delayed_mail = Some(Vec::new());
        assert_eq!(tree.header(node, unknown()), Ok(None));
    }
}

#[test]
fn a_follower_gets_a_header_that_one_upstream_omits_from_the_other() {
    let mut tree = Tree::new(Net::new(4, 0, by_default));
    // Node 3 stands for a liar: it never lists the block, and says that it has caught up.
    tree.net.tamper = |_, ends, message| {
        if let (3, Control::Repair { message: Repair::Page { items, .. } }) = (ends.1, message)
            && let swell_types::wire::repair::Items::Blocks { headers, .. } = items
        {
            headers.0.clear();
        }
        ends
    };
    let root = published(&mut tree.net, 0..3);
    let nodes = [tree.follow(&[3]), tree.follow(&[3, 2])];
    assert_eq!(nodes.map(|node| tree.header(node, root)), [Ok(None), Ok(Some(1))]);
}

#[test]
fn with_an_upstream_down_a_follower_gives_an_unnamed_header_once_it_has_the_certificate() {
    let mut tree = Tree::new(without_schedule(4));
    tree.net.stop(3);
    let root = named_and_published(&mut tree.net, 0..3);
    tree.net.advance(10);
    let node = tree.follow(&[0, 1, 2, 3]);
    let (now, Follower { custody, members, .. }) = (tree.net.now, &mut tree.followers[0]);
    let [header] = custody.unjudged_copies(now, members)[..] else { panic!("it has no doubt") };
    custody.handle(now, members, crate::Input::Certified(Box::new(header)));
    assert_eq!(custody.unjudged_copies(now, members), []);
    assert_eq!(tree.header(node, root), Ok(Some(1)));
}

#[test]
fn a_follower_names_the_slots_that_it_cannot_judge_even_if_their_listers_have_gone() {
    let mut tree = Tree::new(without_schedule(4));
    tree.net.stop(3);
    named_and_published(&mut tree.net, 0..3);
    tree.net.advance(10);
    let nodes = [tree.follow(&[0, 1, 2]), tree.follow(&[0, 1, 2, 3])];
    let unjudged = |tree: &Tree| {
        let followers = nodes.map(|node| &tree.followers[node - FIRST]);
        let lacking =
            followers.map(|it| it.custody.lacking(tree.net.now, &it.members, false, |_| false));
        lacking.map(|it| Vec::from_iter(it.unjudged))
    };
    assert_eq!(unjudged(&tree), [vec![], vec![1]]);
    (0..3).for_each(|node| tree.net.stop(node));
    tree.run(150);
    assert_eq!(unjudged(&tree), [vec![], vec![1]]);
}

#[test]
fn a_follower_doubts_an_unnamed_header_for_as_long_as_it_owes_the_block() {
    let mut tree = Tree::new(without_schedule(4));
    tree.net.configure = only_slots_count;
    (0..3).for_each(|node| tree.net.restart(node));
    tree.net.stop(3);
    let root = named_and_published(&mut tree.net, 0..3);
    tree.net.advance(10);
    let node = tree.follow(&[2, 3]);
    let key = swell_types::ClaimKey::Copied(1, tree.net.config(0).key.public());
    let longer = crate::Promise { slots: 2000, ..Default::default() };
    tree.input(node, Input::Disk(DiskNews::Promised(root, vec![(key, longer, Duration::ZERO)])));
    for _ in 0..15 {
        tree.net.advance(10);
        tree.run(2);
    }
    assert_eq!(tree.header(node, root), Err(Absence::CatchingUp));
}

#[test]
fn a_follower_accepts_a_longer_retentions_unnamed_header_once_all_upstreams_list_it() {
    let mut tree = Tree::new(without_schedule(4));
    tree.net.configure = |config| config.retained_slots = Some(2000);
    (0..4).for_each(|node| tree.net.restart(node));
    let root = named_and_published(&mut tree.net, 0..4);
    lower(&mut tree.net, only_slots_count);
    tree.net.advance(200);
    tree.net.cut(3);
    tree.net.wipe(3);
    let node = tree.follow(&[2, 3]);
    assert_eq!(tree.header(node, root), Err(Absence::CatchingUp));
    tree.net.nodes[3].is_cut_off = false;
    tree.run(40);
    assert_eq!(tree.header(node, root), Ok(Some(1)));
}

#[test]
fn a_follower_gets_the_header_of_a_round_that_its_upstream_has_skipped() {
    let mut tree = Tree::new(without_schedule(20));
    let (node, root) = (tree.follow(&[19]), tree.net.block(100));
    published_to_those_told(&mut tree.net, root, 19);
    tree.net.advance(3);
    tree.run(5);
    assert_eq!(tree.header(node, root), Ok(Some(1)));
}

#[test]
fn the_block_of_a_proposer_that_was_cut_off_or_lagged_reaches_everybody_however_late() {
    for (count, is_cut_off) in [(4, true), (4, false), (140, true)] {
        let mut tree = Tree::new(Net::new(count, 0, by_default));
        let far = (1..count).find(|it| !tree.net.linked(0).contains(it)).unwrap_or(3);
        let sentry = tree.follow(&[far]);
        let (node, root) = (tree.follow(&[sentry]), tree.net.block(100));
        tree.net.nodes[0].is_cut_off = is_cut_off;
        tree.net.slot = 7;
        (1..count).for_each(|node| tree.net.tell(node, 7));
        tree.run(5);
        assert_eq!(tree.header(node, root), Ok(None));
        tree.net.nodes[0].is_cut_off = false;
        tree.run(31);
        tree.net.slot = 1;
        tree.net.publish(root, [0]);
        tree.net.advance(6);
        tree.run(12);
        assert_eq!([sentry, node].map(|it| tree.header(it, root)), [Ok(Some(1)); 2], "{count}");
    }
}

#[test]
fn a_follower_does_not_wait_twice_for_an_upstream_that_ends_no_list() {
    let mut tree = Tree::new(Net::new(4, 0, by_default));
    tree.net.cut(3);
    tree.net.wipe(3);
    let node = tree.follow(&[1, 3]);
    // The leap makes the follower read its upstreams' lists again.
    tree.net.advance(10);
    tree.run(1);
    assert_eq!(tree.header(node, unknown()), Ok(None));
}

#[test]
fn a_follower_that_starts_during_a_replay_hears_of_true_deletions_and_of_no_false_one() {
    for (deleted, heard) in [(150, 150), (1_000_000, 0)] {
        let mut tree = Tree::new(Net::new(4, 0, only_slots_count));
        for _ in 0..25 {
            tree.net.advance(10);
            tree.net.run(1);
        }
        tree.net.slot = 10;
        for node in 0..4 {
            tree.net.restart(node);
            tree.net.input(node, Input::Disk(DiskNews::DeletedBefore(deleted)));
        }
        // An upstream's last poll is often older than a new follower, which then cannot use it.
        tree.alter = |message| {
            if let Control::Lookup { message: Lookup::Summary { summary, .. } } = message {
                summary.poll = None;
            }
            true
        };
        tree.run(10);
        let relay = tree.follow(&[0, 1]);
        for node in [relay, tree.follow(&[relay])] {
            let Follower { custody, members, .. } = &tree.followers[node - FIRST];
            assert_eq!(custody.retained(tree.net.now, members).deleted_before, heard);
        }
    }
}
