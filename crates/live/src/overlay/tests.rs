//! The rig for an overlay's tests, and the tests of whom it links to.

use super::*;
use crate::Validator;
use crate::fixture::*;

pub struct Rig {
    pub world: World,
    /// A lane that is not this node's, and its members.
    pub lane: usize,
    pub members: Vec<PeerId>,
}

pub fn dialled(effects: &Effects) -> Vec<PeerId> {
    sorted(pick!(effects.signals, Signal::Connect(peer, _) => *peer))
}

impl Rig {
    /// Everybody is a contact, and is linked.
    pub fn mesh(size: u32) -> Self {
        Self::of(World::linked(size))
    }

    /// A network that counts as large, so that contacts are picked. Nobody is linked.
    pub fn large(validators: Vec<Validator>) -> Self {
        let mut all = crate::Tuning::default();
        all.overlay.entries = (validators.len() - 1) as f64;
        Self::of(World::tuned(config(ME), all, epoch(validators), SLOT))
    }

    pub fn of(world: World) -> Self {
        let lane = world.far_lane();
        Self { members: world.members(lane), lane, world }
    }

    pub fn overlay(&self) -> &Overlay {
        self.world.overlays.of(&self.world.epoch)
    }

    pub fn contacts(&self) -> &Contacts {
        self.overlay().contacts()
    }

    pub fn change<T>(&mut self, change: impl FnOnce(&mut Overlay, &mut Cx, &View) -> T) -> T {
        let World { overlays, cx, peers, .. } = &mut self.world;
        change(overlays.named(0).unwrap(), cx, &peers.for_overlay())
    }

    pub fn tend(&mut self, turn: Turn) -> Effects {
        self.world.tend_overlays(turn);
        self.world.effects()
    }

    /// Housekeeping, after which every dial succeeds and every subscription is accepted.
    fn tend_and_answer(&mut self, turn: Turn) {
        let effects = self.tend(turn);
        let mut dials = sorted(dialled(&effects));
        dials.dedup();
        self.world.link(dials);
        for peer in pick!(effects.sent(), (peer, Message::Subscribe { .. }) => *peer) {
            let World { overlays, cx, peers, .. } = &mut self.world;
            overlays.on_subscribed(cx, peer, 0, true, &peers.for_overlay());
        }
    }

    /// The lane's sample after so many seconds more.
    fn sample_after(&mut self, seconds: usize, turn: Turn) -> Vec<PeerId> {
        for _ in 0..seconds {
            self.world.wait(ms(1000));
            self.tend_and_answer(turn);
        }
        self.contacts().sample(self.world.now(), self.lane).collect()
    }

    pub fn survey(&mut self) {
        self.change(|overlay, cx, peers| overlay.contacts.survey(cx.now, peers));
    }

    /// The report of a member that is like this node, in a lane of four such.
    pub fn usual_load(&self) -> Load {
        let uplink_kb_per_s = (self.world.peers.capacity.uplink() / 1e3) as u32;
        let lane_kb_per_s = 4 * uplink_kb_per_s;
        let downlink_kb_per_s = uplink_kb_per_s;
        Load {
            epoch: 0,
            subscribers: 0,
            uplink_kb_per_s,
            lane_kb_per_s,
            downlink_kb_per_s,
            backlog_ms: 0,
        }
    }

    /// A member sends the usual report with a change.
    pub fn report(&mut self, peer: PeerId, change: impl FnOnce(&mut Load)) {
        let mut load = self.usual_load();
        change(&mut load);
        self.world.overlays.on_load(peer, load);
    }

    pub fn unlink(&mut self, peer: PeerId) {
        self.world.peers.links.on_disconnected(&mut self.world.cx, peer);
        self.world.overlays.on_link_down(peer);
        self.world.effects();
    }
}

#[test]
fn of_two_standing_contacts_the_lower_key_dials_first_unless_it_cannot_reach_the_other() {
    let everybody = sorted((1..16).map(PeerId));
    let higher = pick!(everybody, peer if key(*peer).public() > key(ME).public() => *peer);
    assert!(higher.len() < 15);
    let mut rig = Rig::of(World::new(16));
    let mut dials_after = |wait| {
        rig.world.wait(wait);
        rig.change(|overlay, cx, peers| {
            (0..4).for_each(|lane| _ = overlay.link_standing(cx, lane, peers))
        });
        dialled(&rig.world.effects())
    };
    assert_eq!([DIAL_PATIENCE - NANO, NANO].map(&mut dials_after), [higher, everybody.clone()]);

    let mut list = validators(0..16);
    list[0].address = None;
    let mut dials = dialled(&Rig::of(World::with(config(ME), epoch(list), SLOT)).tend(Turn::Far));
    dials.dedup();
    assert_eq!(dials, everybody);
}

#[test]
fn a_dead_mate_is_always_dialled_again_and_other_dead_contacts_before_this_nodes_turn() {
    let mut rig = Rig::mesh(16);
    let [mate, other] = [rig.world.mates()[0], rig.members[0]];
    rig.world.subscribe();
    let other = if rig.world.provider(rig.lane) == other { rig.members[1] } else { other };
    rig.unlink(mate);
    rig.unlink(other);
    rig.world.wait(ms(9000));
    assert_eq!(dialled(&rig.tend(Turn::Far)), [mate]);
    assert_eq!(dialled(&rig.tend(Turn::Near)), sorted([mate, other]));
}

#[test]
fn a_node_in_a_large_network_keeps_a_few_contacts_in_each_lane_and_more_for_its_turn() {
    let mut rig = Rig::large(validators(0..64));
    let contacts = |rig: &Rig| rig.contacts().of_lane(rig.lane).count();
    assert_eq!(rig.sample_after(20, Turn::Far), []);
    let usual = contacts(&rig);
    let wanted = Tuning::default().contacts as usize;
    assert!((wanted..=wanted + 2).contains(&usual), "{usual}");
    assert!(rig.world.mates().iter().all(|&mate| rig.world.peers.links.is_live(mate)));
    for turn in [Turn::Near, Turn::Next] {
        assert_eq!(rig.sample_after(20, turn).len(), 55 / 8);
    }
    assert_eq!(rig.sample_after(20, Turn::Far), []);
    assert!(contacts(&rig) <= usual);
}

#[test]
fn a_node_looks_further_while_its_provider_and_its_standby_are_overloaded() {
    let [usual, searching] = [8, 16].map(|subscribers| {
        let mut rig = Rig::large(validators(0..64));
        rig.sample_after(20, Turn::Far);
        for _ in 0..6 {
            for peer in Vec::from_iter(rig.contacts().of_lane(rig.lane)) {
                rig.report(peer, |load| load.subscribers = subscribers);
            }
            rig.sample_after(1, Turn::Far);
        }
        rig.contacts().of_lane(rig.lane).count()
    });
    assert!(usual <= 3 && searching == 6, "{usual}, {searching}");
}

#[test]
fn a_node_whose_turn_can_be_a_surprise_keeps_a_sample_at_all_times() {
    let mut rig = Rig::large(validators(0..64));
    let turns = [Turn::Unknown, Turn::Near, Turn::Unknown];
    assert_eq!(turns.map(|turn| rig.sample_after(12, turn).len()), [3, 55 / 8, 3]);
}

#[test]
fn a_proposer_draws_more_entries_where_each_would_have_too_much_to_copy() {
    let mut all = crate::Tuning::default();
    all.overlay.entries = 16.0;
    // Each of the eight lanes copies one block.
    all.overlay.max_copies = 0.25;
    let mut rig = Rig::of(World::tuned(config(ME), all, epoch(validators(0..64)), SLOT));
    assert_eq!(rig.sample_after(20, Turn::Near).len(), 4);
}

#[test]
fn a_member_that_never_fails_does_not_keep_its_seat_in_the_sample_for_ever() {
    let mut rig = Rig::large(validators(0..64));
    let first = rig.sample_after(5, Turn::Unknown)[0];
    assert!((0..300).any(|_| !rig.sample_after(10, Turn::Unknown).contains(&first)));
}

#[test]
fn while_no_dial_can_go_out_those_who_have_dialled_in_are_not_drawn_either() {
    let mut rig = Rig::large(validators(0..64));
    rig.world.link(rig.members[..3].to_vec());
    rig.world.peers.links.limit_dials(Some(0));
    assert_eq!(rig.sample_after(5, Turn::Next), []);
}

#[test]
fn a_member_gains_no_seat_in_the_sample_by_dialling_in_or_by_being_near() {
    let mut rig = Rig::large(validators(0..64));
    let suitor = rig.members[0];
    rig.world.link([suitor]);
    rig.world.measure(suitor, ms(1));
    let lane = rig.lane;
    let mut seats = 0;
    for _ in 0..400 {
        seats += rig.change(|overlay, cx, peers| {
            let epoch = overlay.contacts.epoch().clone();
            let mut contacts = Contacts::new(epoch, overlay.contacts.cost().tuning, peers);
            contacts.keep(cx, suitor, peers);
            contacts.draw(cx, lane, 1, &mut 1, peers);
            contacts.sample(cx.now, lane).filter(|&peer| peer == suitor).count()
        });
    }
    assert!((25..75).contains(&seats), "it is one of 8, and had {seats} seats of 400");
}

#[test]
fn the_mates_of_a_single_lane_share_the_downlink() {
    let mut rig = Rig { world: World::linked(5), lane: 0, members: Vec::new() };
    let signals = rig.tend(Turn::Far).signals;
    assert_eq!(pick!(signals, Signal::Grant(_, Demand::Standing(share)) => *share), [0.25; 4]);
}

#[test]
fn providers_and_mates_are_granted_their_lanes_share_and_nobody_else_is() {
    let mut rig = Rig::mesh(16);
    rig.world.subscribe();
    let signals = rig.tend(Turn::Far).signals;
    let grants = pick!(signals, Signal::Grant(peer, Demand::Standing(share)) => (*peer, *share));
    assert_eq!(grants.len(), 3 + 3);
    for (peer, share) in grants {
        let is_mate = rig.world.lane_of(peer) == rig.world.lane_of(ME);
        assert_near(share, if is_mate { Tuning::default().mate_share } else { 1.0 } / 4.0);
    }
}

#[test]
fn a_report_for_an_epoch_that_is_yet_to_be_told_is_kept_for_it_while_the_link_lasts() {
    let mut rig = Rig::mesh(16);
    for (peer, epoch) in [(2, SLOT + 5), (3, SLOT + 6), (4, SLOT + 5)] {
        rig.report(PeerId(peer), |load| *load = Load { epoch, subscribers: 7, ..*load });
    }
    rig.unlink(PeerId(4));
    let next = rig.world.add_epoch(SLOT + 5, validators(0..16), 1);
    let contacts = rig.world.overlays.of(&next).contacts();
    assert_eq!([2, 3, 4].map(|peer| contacts.subscribers(PeerId(peer))), [7, 0, 0]);
    assert_eq!(rig.contacts().subscribers(PeerId(2)), 0);
}

#[test]
fn an_epoch_that_is_over_gives_up_its_subscriptions_and_is_no_longer_reported_on() {
    let mut rig = Rig::mesh(16);
    rig.world.subscribe();
    let provider = rig.world.provider(rig.lane);
    rig.world.add_epoch(SLOT + 1, validators(0..16), 1);
    let reported = |rig: &mut Rig| {
        let World { overlays, cx, peers, .. } = &mut rig.world;
        let is_active = |epoch| peers.members.is_active(epoch);
        overlays.report_to(cx, provider, is_active, &peers.for_overlay());
        pick!(rig.world.sent(), (_, Message::Load(load)) => load.epoch)
    };
    assert_eq!(reported(&mut rig), [0, SLOT + 1]);
    rig.world.begin_slot(SLOT + 50);
    assert_eq!(reported(&mut rig), [SLOT + 1]);
    assert!(rig.tend(Turn::Far).sent().contains(&(provider, Message::Unsubscribe(0))));
    assert_eq!(rig.overlay().provider(rig.lane), None);
    rig.world.peers.members.prune(SLOT + 1);
    rig.world.overlays.prune(|epoch| rig.world.peers.members.has_epoch(epoch));
    rig.world.overlays.on_subscribe(
        &mut rig.world.cx,
        provider,
        0,
        u16::MAX,
        &rig.world.peers.for_overlay(),
    );
    assert_eq!(rig.world.sent(), [(provider, Message::Subscribed { epoch: 0, accepted: false })]);
}

impl Rig {
    /// Sixteen that are not linked. This node has no address, unless it `has_address`.
    fn unlinked(has_address: bool) -> Self {
        let mut list = validators(0..16);
        list[ME.index()].address.take_if(|_| !has_address);
        Self::of(World::with(config(ME), epoch(list), SLOT))
    }

    fn fail_dial(&mut self, peer: PeerId) {
        let World { cx, peers, .. } = &mut self.world;
        peers.links.on_disconnected(cx, peer);
        self.world.wait(ms(5000));
    }
}

#[test]
fn a_node_with_no_address_dials_again_every_peer_that_seems_down() {
    for has_address in [false, true] {
        let mut rig = Rig::unlinked(has_address);
        let far = rig.members[0];
        rig.fail_dial(far);
        assert_eq!(dialled(&rig.tend(Turn::Far)).contains(&far), !has_address);
    }
}

#[test]
fn a_leaver_with_no_address_dials_all_of_a_small_set() {
    let mut rig = Rig::unlinked(false);
    rig.world.add_epoch(SLOT + 1, validators(20..36), 0);
    assert_eq!(
        BTreeMap::from_iter(dialled(&rig.tend(Turn::Far)).into_iter().map(|it| (it, ()))).len(),
        15 + 16
    );
}

#[test]
fn the_peer_that_was_tried_longest_ago_is_dialled_first() {
    for failed in [Vec::from_iter((1..16).map(PeerId)), Vec::from_iter((1..16).rev().map(PeerId))] {
        let mut rig = Rig::unlinked(true);
        failed.iter().for_each(|&peer| rig.fail_dial(peer));
        let (mates, signals) = (rig.world.mates(), rig.tend(Turn::Near).signals);
        let order = pick!(signals, Signal::Connect(peer, _) if mates.contains(peer) => *peer);
        assert_eq!(order, pick!(failed, peer if mates.contains(peer) => *peer));
    }
}

#[test]
fn among_many_lanes_peers_that_dial_in_cost_a_proposer_one_draw_and_no_more() {
    for (visitors, drawn) in [(0, 3), (MAX_PLANNED_LINKS as u32, 2), (1000, 2)] {
        let mut rig = Rig::of(World::new(4000));
        rig.world.link((10..10 + visitors).map(PeerId));
        rig.world.wait(CROWDED_START.1);
        assert_eq!(rig.sample_after(12, Turn::Next).len(), drawn);
    }
}
