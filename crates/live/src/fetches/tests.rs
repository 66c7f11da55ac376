use super::plan::{CLIENT_DOUBLINGS, FIRST_RETRY, REPAIR_DOUBLINGS};
use super::*;
use crate::fixture::*;
use crate::signal::Signal;
use crate::{Header, IndexSet, PeerId, Slot};

const OLD: Slot = SLOT - 20;
const HOLDER: PeerId = PeerId(2);

struct Rig {
    world: World,
    orders: Fetches,
    transfers: Transfers,
}

fn fetches(effects: &Effects) -> Vec<(Slot, Goal)> {
    let slot_of = |root| (OLD..SLOT).find(|&slot| header(slot).id().root == root).unwrap();
    pick!(effects.signals, Signal::Fetch(root, goal) => (slot_of(*root), goal.clone()))
}

/// Whether each lookup is urgent, and whether it is short of holders.
fn seeks(effects: &Effects) -> Vec<(bool, bool)> {
    pick!(effects.signals, Signal::Seek(_, seek) => (seek.is_urgent, seek.is_short))
}

impl Rig {
    fn new() -> Self {
        // The downlink carries one block in a tick, so that each plan starts one.
        let remembered = Some(crate::LinkRates { up: 1e6, down: 6e4 });
        let config = crate::Config { remembered, ..config(ME) };
        let mut world = World::with(config, epoch(validators(0..16)), SLOT);
        world.link([HOLDER]);
        Self {
            transfers: Transfers::new(&world.config, &Default::default()),
            orders: Fetches::new(),
            world,
        }
    }

    fn order(&mut self, header: Header, goal: Goal, priority: Priority) {
        let (commitment, holders) = (header.commitment, Vec::new());
        self.orders.insert(Fetch { commitment, header: Some(header), goal, holders, priority });
    }

    fn repair(&mut self, header: Header) {
        self.order(header, Goal::Chunks(self.duty()), Priority::Repair);
    }

    fn request(&mut self, header: Header) {
        self.order(header, Goal::Block, Priority::Client(self.world.now()));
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
        let Self { world, orders, transfers } = self;
        world.call(|cx, env| orders.plan(cx, transfers, env));
        world.effects()
    }

    fn start(&mut self, header: Header, goal: Goal) {
        self.world.know(header);
        self.world.call(|cx, env| {
            self.transfers.fetch(cx, env.catalog.get(header.id()).unwrap(), goal, env)
        });
    }
}

#[test]
fn a_clients_fetch_starts_only_when_the_claims_and_the_disk_together_make_k_chunks() {
    let mut rig = Rig::new();
    rig.request(header(OLD));
    assert_eq!(seeks(&rig.plan()), [(true, true)]);
    rig.world.store(&header(OLD), set(0..10));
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
    rig.repair(header(OLD));
    rig.world.store(&header(OLD), set(0..20));
    assert_eq!(seeks(&rig.plan()), [(false, true)]);
    rig.offer(header(OLD), set(0..64));
    assert_eq!(fetches(&rig.plan()), [(OLD, Goal::Chunks(rig.duty().difference(&set(0..20))))]);
    rig.world.store(&header(OLD), rig.duty());
    rig.orders.on_stored(header(OLD).id().root, &rig.duty());
    assert!(rig.plan().is_empty() && rig.orders.iter().next().is_none());
}

#[test]
fn when_nobody_has_the_whole_lane_custody_takes_the_block_or_else_what_there_is() {
    let part = Goal::Chunks(Rig::new().duty().intersection(&set(0..31)));
    for (offered, goal) in
        [(set(0..32), Some(Goal::Block)), (set(0..31), Some(part)), (set(0..0), None)]
    {
        let mut rig = Rig::new();
        rig.repair(header(OLD));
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
        rig.repair(header(OLD));
        rig.world.store(&header(OLD), set(0..32));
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
    rig.repair(header(OLD + 2));
    rig.repair(header(OLD + 3));
    rig.offer(header(OLD), set(0..64));
    rig.world.store(&header(OLD + 1), set(0..64));
    rig.offer(header(OLD + 2), set(0..64));
    assert_eq!(fetches(&rig.plan()), [(OLD + 1, Goal::Block), (OLD, Goal::Block)]);
    assert_eq!(pick!(fetches(&rig.plan()), (slot, _) => *slot), [OLD + 2]);
}

#[test]
fn clients_go_first_in_order_of_asking_and_then_custody_newest_first_one_at_a_time() {
    let mut rig = Rig::new();
    for slot in OLD..OLD + 4 {
        if slot < OLD + 2 {
            rig.request(header(slot))
        } else {
            rig.repair(header(slot))
        }
        rig.offer(header(slot), set(0..64));
        rig.world.wait(NANO);
    }
    for slot in [OLD, OLD + 1, OLD + 3, OLD + 2] {
        assert_eq!(pick!(fetches(&rig.plan()), (slot, _) => *slot), [slot]);
        assert_eq!(rig.orders.deadline(), rig.world.now() + PLAN_GAP);
    }
    assert_eq!(fetches(&rig.plan()), []);
    rig.orders.on_tick(rig.world.now(), &rig.transfers);
    assert_eq!(rig.orders.deadline(), Time::NEVER);
}

#[test]
fn roots_that_were_asked_for_together_start_in_the_order_in_which_they_expire() {
    let mut rig = Rig::new();
    for slot in [OLD + 1, OLD + 2, OLD] {
        rig.request(header(slot));
        rig.offer(header(slot), set(0..64));
    }
    rig.world.wait(NANO);
    for slot in OLD..OLD + 3 {
        assert_eq!(pick!(fetches(&rig.plan()), (slot, _) => *slot), [slot]);
    }
}

#[test]
fn a_root_that_cannot_come_in_time_goes_last_once_another_has_expired() {
    for has_lost_one in [false, true] {
        let mut rig = Rig::new();
        let members = &rig.world.peers.members;
        let (oldest, slot_time) =
            (members.calendar().oldest_for_clients(SLOT), members.slot_duration());
        rig.orders.expiry.on_fetched(8 * slot_time);
        for slot in [oldest + 1, OLD] {
            rig.request(header(slot));
            rig.offer(header(slot), set(0..64));
        }
        if has_lost_one {
            rig.request(header(oldest - 1));
        }
        let first = header(if has_lost_one { OLD } else { oldest + 1 }).id().root;
        assert_eq!(pick!(rig.plan().signals, Signal::Fetch(root, _) => *root), [first]);
    }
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
    rig.orders.on_tick(rig.world.now(), &rig.transfers);
    assert_eq!(rig.orders.deadline(), Time::NEVER);
    rig.world.call(|cx, env| rig.transfers.tick(cx, |_| true, env));
    rig.orders.on_tick(rig.world.now(), &rig.transfers);
    assert_eq!(rig.orders.deadline(), START + PLAN_GAP);
}

#[test]
fn a_fetch_that_failed_is_tried_ever_later_and_sooner_for_a_client() {
    for (is_requested, doublings) in [(true, CLIENT_DOUBLINGS), (false, REPAIR_DOUBLINGS)] {
        let mut rig = Rig::new();
        if is_requested {
            rig.request(header(OLD));
            rig.world.store(&header(OLD), rig.duty());
        } else {
            rig.repair(header(OLD));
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
fn a_root_that_is_coming_under_one_slot_is_not_fetched_for_another() {
    let mut rig = Rig::new();
    rig.request(header(OLD));
    rig.offer(header(OLD), set(0..64));
    rig.start(header_by(PROPOSER, OLD + 1, OLD, 0), Goal::Block);
    assert!(rig.plan().signals.is_empty());
}

#[test]
fn progress_is_reported_when_it_changes() {
    let mut rig = Rig::new();
    rig.request(header(OLD));
    rig.world.store(&header(OLD), set(0..10));
    rig.offer(header(OLD), set(5..20));
    for expected in [vec![Progress { checked: 12, offered: 20, is_queued: false }], vec![]] {
        rig.world.call(|cx, env| rig.orders.report_progress(cx, |_| (set(9..12), false), env));
        assert_eq!(pick!(rig.world.effects().reports, Report::Progress(_, it) => *it), expected);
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
