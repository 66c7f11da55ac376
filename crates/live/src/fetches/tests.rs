use super::*;
use crate::fixture::*;
use crate::wire::Message;
use crate::{Header, IndexSet, PeerId, Slot};

const OLD: Slot = SLOT - 20;
const HOLDER: PeerId = PeerId(2);

struct Rig {
    world: World,
    recovery: Recovery,
    transfers: Transfers,
}

fn fetches(effects: &Effects) -> Vec<(Slot, Goal)> {
    pick!(effects.signals, Signal::Fetch(id, goal) => (id.slot, goal.clone()))
}

/// Whether each lookup is urgent, and whether it is short of holders.
fn seeks(effects: &Effects) -> Vec<(bool, bool)> {
    pick!(effects.signals, Signal::Seek(_, seek) => (seek.is_urgent, seek.is_short))
}

impl Rig {
    fn new() -> Self {
        let mut world = World::new(16);
        world.link([HOLDER]);
        Self { transfers: Transfers::new(&world.config), recovery: Recovery::new(), world }
    }

    fn admit(&mut self, header: Header) {
        self.world.know(header);
        self.recovery.review_custody(&header);
    }

    fn request(&mut self, header: Header) {
        self.admit(header);
        self.recovery.on_request(&mut self.world.cx, header.id().root, Time::NEVER);
    }

    fn offer(&mut self, header: Header, chunks: IndexSet) {
        self.world.claim(&header, &[(HOLDER, chunks)]);
    }

    /// Every link has been asked, and has had its time.
    fn exhaust(&mut self, header: Header) {
        self.world.wait(ms(1000));
        self.world.claim(&header, &[]);
    }

    fn duty(&self) -> IndexSet {
        self.world.peers.members.duty(OLD, header(OLD).commitment.layout())
    }

    fn plan(&mut self) -> Effects {
        let Self { world, recovery, transfers } = self;
        world.call_with_catalog(|cx, catalog, env| recovery.plan(cx, catalog, transfers, env));
        world.effects()
    }

    /// Whether housekeeping asks peers for a root's headers.
    fn looks_further(&mut self) -> bool {
        let Self { world, recovery, transfers } = self;
        world.wait(ms(5000));
        world.call_with_catalog(|cx, catalog, env| recovery.tend(cx, catalog, transfers, env));
        recovery.check_invariants();
        world.sent().iter().any(|(_, message)| matches!(message, Message::Find(_)))
    }

    fn start(&mut self, header: Header, goal: Goal) {
        self.world.call_with_catalog(|cx, catalog, env| {
            self.transfers.fetch(cx, catalog.get(header.id()).unwrap(), goal, env)
        });
    }
}

#[test]
fn a_clients_fetch_starts_only_when_the_claims_and_the_disk_together_make_k_chunks() {
    let mut rig = Rig::new();
    rig.request(header(OLD));
    assert_eq!(seeks(&rig.plan()), [(true, true)]);
    rig.world.custody.restore(&header(OLD), set(0..10));
    rig.offer(header(OLD), set(5..31));
    assert_eq!(fetches(&rig.plan()), []);
    rig.offer(header(OLD), set(5..32));
    let effects = rig.plan();
    assert_eq!(
        (fetches(&effects), seeks(&effects)),
        (vec![(OLD, Goal::Block)], vec![(true, false)])
    );
    assert_eq!(seeks(&rig.plan()), [(true, true)], "after a failure the claims are in doubt");
}

#[test]
fn custody_fetches_just_the_missing_chunks_of_its_lane_and_then_no_more() {
    let mut rig = Rig::new();
    rig.admit(header(OLD));
    rig.world.custody.restore(&header(OLD), set(0..20));
    assert_eq!(seeks(&rig.plan()), [(false, true)]);
    rig.offer(header(OLD), set(0..64));
    assert_eq!(fetches(&rig.plan()), [(OLD, Goal::Chunks(rig.duty().difference(&set(0..20))))]);
    rig.world.custody.restore(&header(OLD), rig.duty());
    assert!(rig.plan().is_empty() && rig.recovery.gaps.in_view(START, |_| true, |_| 0).is_empty());
    assert!(rig.recovery.attempts.is_empty());
}

#[test]
fn when_nobody_has_the_whole_lane_custody_takes_the_block_or_else_what_there_is() {
    let part = Goal::Chunks(Rig::new().duty().intersection(&set(0..31)));
    for (offered, goal) in
        [(set(0..32), Some(Goal::Block)), (set(0..31), Some(part)), (set(0..0), None)]
    {
        let mut rig = Rig::new();
        rig.admit(header(OLD));
        rig.offer(header(OLD), offered);
        assert_eq!(fetches(&rig.plan()), []);
        rig.exhaust(header(OLD));
        assert_eq!(fetches(&rig.plan()).pop().map(|(_, goal)| goal), goal);
    }
}

#[test]
fn a_lane_is_rebuilt_from_the_nodes_own_disk_if_that_has_k_chunks() {
    for has_lookup in [false, true] {
        let mut rig = Rig::new();
        rig.admit(header(OLD));
        rig.world.custody.restore(&header(OLD), set(0..32));
        if has_lookup {
            rig.offer(header(OLD), set(0..64));
        }
        assert_eq!(fetches(&rig.plan()), [(OLD, Goal::Block)]);
    }
}

#[test]
fn the_nodes_own_disk_goes_first_and_then_clients_and_then_custody() {
    let mut rig = Rig::new();
    rig.request(header(OLD));
    rig.request(header(OLD + 1));
    rig.admit(header(OLD + 2));
    rig.admit(header(OLD + 3));
    rig.offer(header(OLD), set(0..64));
    rig.world.custody.restore(&header(OLD + 1), set(0..64));
    rig.offer(header(OLD + 2), set(0..64));
    assert_eq!(fetches(&rig.plan()), [(OLD + 1, Goal::Block), (OLD, Goal::Block)]);
    assert_eq!(pick!(fetches(&rig.plan()), (slot, _) => *slot), [OLD + 2]);
}

#[test]
fn a_new_link_is_asked_for_the_newest_overdue_roots_that_have_no_header() {
    let mut rig = Rig::new();
    let roots: Vec<_> = (1..=20).map(|slot| header(slot).id().root).collect();
    for &root in &roots {
        rig.recovery.on_request(&mut rig.world.cx, root, Time::NEVER);
        rig.world.wait(NANO);
    }
    rig.admit(header(20));
    let mut finds = |span| {
        rig.world.wait(span);
        let Rig { world, recovery, .. } = &mut rig;
        world.call_with_catalog(|cx, catalog, _| recovery.on_link_up(cx, HOLDER, catalog));
        pick!(world.sent(), (_, Message::Find(root)) => *root)
    };
    assert_eq!(finds(NANO), []);
    assert_eq!(finds(ms(250)), roots[3..19].iter().rev().copied().collect::<Vec<_>>());
}

#[test]
fn clients_go_first_in_order_of_asking_and_then_custody_newest_first_one_at_a_time() {
    let mut rig = Rig::new();
    for slot in OLD..OLD + 4 {
        if slot < OLD + 2 {
            rig.request(header(slot))
        } else {
            rig.admit(header(slot))
        }
        rig.offer(header(slot), set(0..64));
        rig.world.wait(NANO);
    }
    for slot in [OLD, OLD + 1, OLD + 3, OLD + 2] {
        assert_eq!(pick!(fetches(&rig.plan()), (slot, _) => *slot), [slot]);
        assert_eq!(rig.recovery.deadline(), rig.world.now() + PLAN_GAP);
    }
    assert_eq!(fetches(&rig.plan()), []);
    rig.recovery.on_tick(&rig.transfers);
    assert_eq!(rig.recovery.deadline(), Time::NEVER);
}

#[test]
fn a_fetch_that_waits_for_the_window_is_planned_when_there_is_room() {
    let mut rig = Rig::new();
    for slot in [OLD, OLD + 1] {
        rig.request(header(slot));
        rig.offer(header(slot), set(0..64));
    }
    rig.start(header(OLD), Goal::Block);
    let effects = rig.plan();
    assert_eq!(fetches(&effects), []);
    assert_eq!(seeks(&effects), [(true, true)], "meanwhile it looks for more holders");
    rig.recovery.on_tick(&rig.transfers);
    assert_eq!(rig.recovery.deadline(), Time::NEVER);
    rig.world.call(|cx, env| rig.transfers.tick(cx, |_| true, env));
    rig.recovery.on_tick(&rig.transfers);
    assert_eq!(rig.recovery.deadline(), START + PLAN_GAP);
}

#[test]
fn a_fetch_that_failed_is_tried_ever_later_and_sooner_for_a_client() {
    for (is_requested, doublings) in [(true, CLIENT_DOUBLINGS), (false, CUSTODY_DOUBLINGS)] {
        let mut rig = Rig::new();
        if is_requested {
            rig.request(header(OLD));
            rig.world.custody.restore(&header(OLD), rig.duty());
        } else {
            rig.admit(header(OLD));
        }
        rig.offer(header(OLD), set(0..64));
        for failures in 0..40 {
            assert_eq!(fetches(&rig.plan()).len(), 1);
            rig.world.wait(FIRST_RETRY * 2u32.pow(failures.min(doublings)) - NANO);
            assert_eq!(fetches(&rig.plan()), []);
            rig.world.wait(NANO);
        }
    }
}

#[test]
fn bytes_that_were_published_in_several_slots_are_fetched_once_under_the_latest() {
    let mut rig = Rig::new();
    let headers = [OLD, OLD + 1, OLD + 2].map(|slot| header_by(PROPOSER, slot, 9, 0));
    headers.into_iter().for_each(|header| rig.request(header));
    rig.offer(headers[0], set(0..64));
    assert_eq!(fetches(&rig.plan()), [(OLD + 2, Goal::Block)]);
    rig.start(headers[2], Goal::Block);
    rig.world.wait(ms(5000));
    rig.request(header_by(PROPOSER, OLD + 3, 9, 0));
    assert!(rig.plan().signals.is_empty());
}

#[test]
fn an_invalid_block_needs_only_evidence_an_unseated_one_nothing_and_a_client_is_told_what_is_known()
{
    let mut rig = Rig::new();
    let invalid = Sample::invalid(OLD);
    rig.admit(invalid.header);
    rig.admit(header_by(HOLDER, OLD + 1, 9, 0));
    rig.world.catalog.on_verdict(&mut rig.world.cx, invalid.id(), &invalid.verdict());
    assert_eq!(pick!(rig.plan().signals, Signal::Seek(id, _) => *id), [invalid.id()]);
    rig.world.custody.restore(&invalid.header, set(0..32));
    assert!(rig.plan().signals.is_empty());
    rig.world.custody.on_lost(&mut rig.world.cx, invalid.id(), &set(0..1));
    rig.world.effects();
    rig.recovery.on_request(&mut rig.world.cx, invalid.id().root, Time::NEVER);
    assert_eq!(rig.recovery.deadline(), START + PLAN_GAP);
    assert!(matches!(rig.plan().outputs[..], [Output::Answer(_, Answer::Invalid(None))]));
    assert!(!rig.recovery.is_requested(invalid.id().root));
}

#[test]
fn a_root_is_looked_for_further_if_it_is_unknown_or_no_link_has_it_or_fetches_keep_failing() {
    let mut rig = Rig::new();
    rig.recovery.on_request(&mut rig.world.cx, header(OLD).id().root, Time::NEVER);
    assert!(rig.looks_further());
    rig.admit(header(OLD));
    assert!(!rig.looks_further());
    rig.offer(header(OLD), set(0..1));
    assert!(!rig.looks_further());
    rig.exhaust(header(OLD));
    assert!(rig.looks_further());
    rig.offer(header(OLD), set(0..64));
    assert!(!rig.looks_further());

    let mut rig = Rig::new();
    rig.request(header(OLD));
    rig.offer(header(OLD), set(0..64));
    assert_eq!([(); 3].map(|()| rig.looks_further()), [false, true, true]);
}

#[test]
fn a_node_that_has_a_header_and_no_link_dials_strangers() {
    let mut rig = Rig { world: World::new(16), ..Rig::new() };
    rig.request(header(OLD));
    let Rig { world, recovery, transfers } = &mut rig;
    for _ in 0..3 {
        world.wait(ms(5000));
        world.call_with_catalog(|cx, catalog, env| recovery.tend(cx, catalog, transfers, env));
    }
    assert_eq!(pick!(world.effects().signals, Signal::Scout(peer, _) => *peer).len(), 1);
}

#[test]
fn a_plan_looks_at_few_of_the_slots_that_one_root_was_signed_for() {
    let mut rig = Rig::new();
    let config = crate::Config { retained_slots: Some(2000), ..config(ME) };
    rig.world = World::with(config, rig.world.epoch.clone(), SLOT);
    (1..1000)
        .filter(|slot| slot % 100 > 0)
        .for_each(|slot| rig.admit(header_by(PROPOSER, slot, 9, 0)));
    assert!((1..300).contains(&seeks(&rig.plan()).len()));
}

#[test]
fn nothing_is_fetched_for_custody_while_the_disk_refuses_saves() {
    let mut rig = Rig::new();
    rig.admit(header(OLD));
    rig.offer(header(OLD), set(0..64));
    let other = Sample::new(OLD + 1, 32);
    for (result, count) in [(Err(crate::DiskError), 0), (Ok(()), 1)] {
        let World { cx, custody, config, .. } = &mut rig.world;
        custody.save(cx, Box::new(other.header), crate::ToSave::Pieces(other.pieces(&set(0..1))));
        custody.on_saved(cx, other.id(), result, config);
        assert_eq!(fetches(&rig.plan()).len(), count);
    }
}

#[test]
fn a_link_that_offers_a_part_is_kept_while_the_rest_is_sought() {
    let mut rig = Rig::new();
    rig.request(header(OLD));
    rig.offer(header(OLD), set(0..5));
    let kept = |rig: &mut Rig| pick!(rig.plan().signals, Signal::Keep(peer, _) => *peer);
    assert_eq!(kept(&mut rig), []);
    rig.world.wait(OVERDUE);
    assert_eq!(kept(&mut rig), [HOLDER]);
}
