//! A process signs a slot only after most of its voters have synced its claim, and they give each slot to one process.

use swell_types::wire::claims::{MAX_MARKS, Mark};
use swell_types::wire::{Features, List};

use super::gaps::unlink;
use super::grants::running;
use super::*;

impl Net {
    /// No vote names a rival, so only the grants and the evidence refuse a slot, as beside voters of the last release.
    pub fn without_marks(mut self) -> Self {
        self.tamper = Box::new(|_, message| {
            if let Signing::Vote { rivals, .. } = message {
                rivals.0.clear();
            }
        });
        self
    }

    /// A new host starts beside these voters, and waits out every lease.
    fn succeed(&mut self, voters: impl IntoIterator<Item = usize>) {
        self.move_key();
        self.begin(self.slot);
        self.link(0, voters);
        self.run(30.0);
    }

    /// Has node 0's link bring a claim to validator 1, and gives the rivals in the vote, if one comes.
    fn claim(&mut self, process: u8, slot: Slot) -> Option<Vec<Mark>> {
        let mark = Mark { process: [process; 8], second_guard: None, first: slot, early_in: slot };
        let claim = Signing::ClaimSlots { mark, heir_of: List(Vec::new()), trusts_guard: false };
        self.report(1, Report::Message(PeerId(0), Box::new(claim.into())));
        let mut vote = None;
        while let Some(output) = self.nodes[1].poll_output() {
            match output {
                Output::Grants(file) => self.nodes[1].save(self.now, file),
                Output::Live(Command::Send(_, control)) => {
                    if let Control::Signing { message: Signing::Vote { rivals, .. } } = *control {
                        vote = Some(rivals.0);
                    }
                }
                _ => {}
            }
        }
        vote
    }
}

#[test]
fn voters_that_restart_still_refuse_the_slots_of_a_host_that_was_ahead_of_them() {
    let mut net = running();
    net.tell(0, 14);
    net.deliver(0);
    assert!(net.signs(15));
    (1..4).for_each(|voter| net.resume(voter, 10));
    net.succeed(1..4);
    net.begin(15);
    assert_eq!([15, 16].map(|it| net.signs(it)), [false, true]);
    assert!(net.nodes[0].signer.is_used(&net.nodes[0].members, 15));
}

#[test]
fn no_vote_is_given_before_the_sync_unless_the_disk_hangs() {
    let mut net = running();
    (1..3).for_each(|voter| net.nodes[voter].is_stalled = true);
    net.begin(12);
    net.run(0.5);
    assert!(!net.signs(12));
    net.run(1.0);
    assert!(net.signs(12));
}

#[test]
fn no_vote_is_given_while_the_marks_are_unread() {
    let mut net = Net::new(4);
    net.report(1, Report::LinkUp(PeerId(0)));
    let Node { signer, members, .. } = &mut net.nodes[1];
    signer.on_grant_news(net.now, members, &GrantNews::Unread);
    assert_eq!(net.claim(1, 10), None);
}

#[test]
fn many_claims_to_false_slots_leave_the_slots_before_them_free() {
    let mut net = Net::new(4);
    net.report(1, Report::LinkUp(PeerId(0)));
    let mut claim = |process, slot| {
        net.report(1, Report::Tick(Links::default()));
        net.claim(process, slot).unwrap()
    };
    claim(1, 10);
    (0..3 * MAX_MARKS as Slot).for_each(|turn| _ = claim(2, 1_000_000 + 8 * turn));
    assert!(claim(3, 20).is_empty() && claim(3, 900_000).is_empty());
}

#[test]
fn a_crash_loop_keeps_the_told_slot() {
    let mut net = running();
    for _ in 0..40 {
        net.restart(0);
        net.nodes[0].signer.on_standing(seam::Standing { is_behind: true, ..Default::default() });
        net.link(0, 1..4);
        net.run(1.0);
    }
    net.restart(0);
    net.begin(10);
    net.link(0, 1..4);
    net.run(1.0);
    assert!(net.signs(10));
}

#[test]
fn a_voter_that_withholds_its_votes_or_invents_rivals_takes_no_turn() {
    for invents in [false, true] {
        let mut net = running();
        net.tamper = Box::new(move |from, message| match message {
            Signing::Vote { mark, rivals } if from == 3 && invents => {
                rivals.0.push(Mark { process: [9; 8], first: 0, early_in: Slot::MAX, ..*mark })
            }
            Signing::Vote { .. } if from == 3 => *message = Signing::Kept,
            _ => {}
        });
        for slot in 11..40 {
            net.begin(slot);
            assert!(net.signs(slot), "{slot}");
        }
    }
}

#[test]
fn a_voter_of_an_earlier_release_counts_only_while_it_is_linked() {
    let mut net = Net::new(4);
    net.link(0, 1..4);
    net.run(1.0);
    net.deaf = (1..4).collect();
    for slot in [11, 12] {
        net.run(6.0);
        net.begin(slot);
    }
    assert!(!net.signs(12));
    let link =
        |it| Link { peer: PeerId(it), is_live: true, is_contact: true, rtt: None, backlog: 0 };
    let features = vec![(PeerId(1), Features::default()), (PeerId(2), Features::default())];
    let links = Links { all: (1..4).map(link).collect(), features, ..Links::default() };
    net.report(0, Report::Tick(links));
    assert!(net.signs(12));
    unlink(&mut net, [2]);
    assert!(!net.signs(12));
}

#[test]
fn an_emptied_directory_keeps_its_told_slot_only_beside_the_same_second_guard_file() {
    for (first, second, signs) in
        [(Some(1), Some(1), true), (Some(1), Some(2), false), (None, None, false)]
    {
        let mut net = Net::with(4, 4, false);
        for file in [first, second] {
            net.wipe(0);
            let socket = net.nodes[0].config.socket;
            let second_guard = file.map(|it| [it; 4]);
            net.nodes[0] =
                net.configured(0, |it| (it.socket, it.second_guard) = (socket, second_guard));
            net.begin(10);
            net.link(0, 1..4);
            net.run(12.0);
        }
        assert_eq!(net.signs(10), signs, "{first:?} {second:?}");
    }
}

#[test]
fn a_large_sets_key_dials_its_voters_and_signs_with_30_percent_offline() {
    let mut net = Net { reachable: |it| it % 10 >= 3, ..Net::new(300) };
    net.run(30.0);
    net.begin(20);
    assert!(net.signs(20), "the links were made before the turn");
    net.reachable = |_| false;
    let linked = Vec::from_iter(net.links.iter().filter(|it| it.0 == 0).map(|it| it.1));
    unlink(&mut net, linked.into_iter().skip(40));
    net.begin(22);
    assert!(!net.signs(22), "40 are no majority of the voters");
}

#[test]
fn a_voter_keeps_few_marks_and_forgets_no_slot() {
    let mut net = Net::new(4);
    net.links.extend([(0, 1), (1, 0)]);
    net.report(1, Report::LinkUp(PeerId(0)));
    let mut claim = |process, slot| {
        net.report(1, Report::Tick(Links::default()));
        net.claim(process, slot).unwrap()
    };
    assert!(claim(1, 1_000_000).is_empty());
    let slots = || (1..=3 * MAX_MARKS as u8).map(|it| (it, 10 * Slot::from(it)));
    slots().for_each(|(process, slot)| assert!(claim(process, slot).is_empty(), "{slot}"));
    slots().for_each(|(_, slot)| assert!(!claim(100, slot).is_empty(), "{slot}"));
    assert!(!claim(100, 1_000_000).is_empty());
    assert!(net.nodes[1].grants.as_ref().unwrap().marks.0.0[0].1.0.len() <= MAX_MARKS);
}

#[test]
fn a_flood_of_claims_causes_few_writes() {
    let mut net = Net::new(4);
    net.report(1, Report::LinkUp(PeerId(0)));
    assert_eq!((1..50).filter_map(|it| net.claim(it, 10)).count(), 2);
}

#[test]
fn the_vote_of_a_peer_with_a_set_that_the_claimant_lacks_does_not_count() {
    let mut net = running();
    let own = (0, net.epoch.fingerprint());
    for (sets, signs) in [
        (vec![own, (11, 7)], [true, false]),
        (vec![(0, 7)], [false, false]),
        (vec![own], [true, true]),
    ] {
        let setup =
            wire::lookup::Setup { sets: List(sets), told: 0, timing: 0, max_block_bytes: 0 };
        let message = wire::lookup::Lookup::Setup { setup };
        let control = Box::new(Control::Lookup { message });
        (2..4).for_each(|peer| net.report(0, Report::Message(PeerId(peer), control.clone())));
        assert_eq!([10, 11].map(|slot| net.signs(slot)), signs);
    }
}

#[test]
fn a_snapshot_from_before_a_block_that_peers_show_gives_up_the_told_slots_of_its_start() {
    for (last_signed, signs) in [(2, [false, false, true]), (3, [true; 3])] {
        let mut net = running();
        let snapshot = net.nodes[0].clone();
        net.wipe(0);
        net.nodes[0] = net.configured(0, |it| {
            (it.socket, it.last_signed) = (snapshot.config.socket, Some(last_signed))
        });
        net.nodes[0].read_disk_of(&snapshot, net.now);
        net.begin(10);
        net.link(0, 1..4);
        net.run(12.0);
        assert_eq!([10, 11, 12].map(|slot| net.signs(slot)), signs);
    }
}
