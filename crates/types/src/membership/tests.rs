use super::*;
use crate::RETAINED_SLOTS;
use crate::fixture::*;

fn in_slot(slot: Slot) -> World {
    World::with(config(ME), epoch(validators(0..16)), slot)
}

fn first_slots(world: &World) -> Vec<Slot> {
    world.members.epochs().iter().map(|epoch| epoch.first_slot()).collect()
}

#[test]
fn the_slot_goes_back_only_by_the_leeway_or_more() {
    let mut members = World::new(4).members;
    let leeway = members.leeway();
    assert!(!members.begin_slot(START, SLOT) && !members.begin_slot(START, SLOT + 1 - leeway));
    assert_eq!(members.live_slots(), SLOT - leeway..=SLOT + leeway);
    assert!(members.begin_slot(START, SLOT - leeway));
    assert!(members.begin_slot(START, SLOT + 7));
    assert_eq!(members.slot(), SLOT + 7);
    assert!(members.oldest_slot() + RETAINED_SLOTS + leeway <= members.slot());
    assert!(members.oldest_slot() + 2 * RETAINED_SLOTS > members.slot());
}

#[test]
fn the_leeway_spans_three_seconds_and_at_least_two_slots() {
    let leeway = |millis| Config { slot_duration: ms(millis), ..config(ME) }.leeway();
    assert_eq!([6000, 500, 100, 0].map(leeway), [2, 6, 30, 60]);
}

#[test]
fn the_first_and_the_last_slot_overflow_nothing() {
    for slot in [0, Slot::MAX] {
        let members = in_slot(slot).members;
        assert!(members.live_slots().contains(&slot) && members.is_active(0));
        assert_eq!(members.turn(START + ms(9000), 0, |_| true), Turn::Far);
        assert_eq!(members.next_turn(|_| false).is_some(), slot == 0);
        assert_eq!(members.could_have_published(ms(6000)), slot == 0);
    }
}

#[test]
fn an_epoch_is_taken_only_if_it_is_later_than_all_others() {
    let mut world = World::new(4);
    let next = world.add_epoch(SLOT + 5, validators(0..4), 2);
    let members = &mut world.members;
    assert!(!members.add_epoch(&next) && !members.add_epoch(&world.epoch));
    assert_eq!(members.proposers(SLOT + 4), [key(PROPOSER).public()]);
    assert_eq!(members.proposers(SLOT + 5), [key(PeerId(2)).public()]);
    assert_eq!(members.current_epoch().first_slot(), 0);
    members.begin_slot(START, SLOT + 5);
    assert_eq!(members.current_epoch().first_slot(), SLOT + 5);
    members.check_invariants();
}

#[test]
fn a_validator_that_has_left_may_connect_until_its_last_slot_expires() {
    let mut world = World::new(6);
    world.add_epoch(SLOT + 1, validators(0..4), 1);
    world.begin_slot(SLOT + config(ME).calendar().kept());
    assert!(world.members.admits(PeerId(5)));
    assert!(!world.members.admits(ME) && !world.members.admits(PeerId(6)));

    world.begin_slot(SLOT + config(ME).calendar().kept() + 1);
    assert_eq!(first_slots(&world), [SLOT + 1]);
    let members = &mut world.members;
    assert!(!members.admits(PeerId(5)) && members.admits(PeerId(3)));
    members.prune(SLOT);
    assert!(members.has_epoch(0), "a clock that is put right needs it again");
    assert_eq!(members.key_of(PeerId(5)), Some(key(PeerId(5)).public()));
    members.prune(SLOT + 1);
    assert!(!members.has_epoch(0) && members.has_epoch(SLOT + 1));
    assert_eq!(members.key_of(PeerId(5)), None);
}

#[test]
fn an_epoch_is_active_while_it_has_live_slots_or_follows_one_that_has() {
    let mut world = World::new(4);
    let firsts = [0, 1100, 1200, 1300];
    for &first in &firsts[1..] {
        world.add_epoch(first, validators(0..4), 1);
    }
    let leeway = world.members.leeway();
    let mut active_in = |slot| {
        world.begin_slot(slot);
        firsts.map(|first| world.members.is_active(first))
    };
    assert_eq!(active_in(1099 - leeway), [true, true, false, false]);
    assert_eq!(active_in(1100 - leeway), [true, true, true, false]);
    assert_eq!(active_in(1099 + leeway), [true, true, true, false]);
    assert_eq!(active_in(1100 + leeway), [false, true, true, false]);
}

#[test]
fn a_node_has_a_duty_only_in_the_epochs_that_list_it() {
    let mut world = World::with(config(ME), epoch(validators(1..17)), SLOT);
    let layout = header(SLOT).commitment.layout();
    assert_eq!(world.members.me(), None);
    let joined = world.add_epoch(SLOT + 1, validators(0..16), 1);
    world.add_epoch(SLOT + 2, validators(1..17), 1);
    let members = &world.members;
    let me = members.me().unwrap();
    assert_eq!(members.key_of(me), Some(members.key()));
    let lane = joined.lanes().lane_of(me).unwrap();
    assert_eq!(members.duty(SLOT + 1, layout), joined.lanes().custody(lane, layout));
    assert!(members.duty(SLOT, layout).is_empty() && members.duty(SLOT + 2, layout).is_empty());
}

#[test]
fn a_key_that_lost_its_slot_to_a_late_epoch_still_was_its_proposer() {
    let mut world = World::new(4);
    world.add_epoch(SLOT, validators(0..4), 2);
    let was = |slot, peer| world.members.was_proposer(slot, key(PeerId(peer)).public());
    assert!(was(SLOT, 1) && was(SLOT, 2));
    assert!(!was(SLOT, 3) && !was(SLOT - 1, 2));
}

#[test]
fn a_turn_is_next_from_the_middle_of_the_slot_before_to_the_middle_of_its_own() {
    let half = config(ME).slot_duration / 2;
    let turns = |slot| {
        let members = in_slot(slot).members;
        [half - NANO, half].map(|into| members.turn(START + into, 0, |_| false))
    };
    assert_eq!(turns(MY_SLOT - NEAR_SLOTS), [Turn::Far, Turn::Far]);
    assert_eq!(turns(MY_SLOT - 2), [Turn::Near, Turn::Near]);
    assert_eq!(turns(MY_SLOT - 1), [Turn::Near, Turn::Next]);
    assert_eq!(turns(MY_SLOT), [Turn::Next, Turn::Near]);
    assert_eq!(turns(MY_SLOT + 1), [Turn::Far, Turn::Far]);
    let members = in_slot(MY_SLOT).members;
    assert_eq!(members.turn(START, 0, |slot| slot == MY_SLOT), Turn::Far);
    assert_eq!(members.turn(START, 77, |_| false), Turn::Far, "it is not that epoch's slot");
}

#[test]
fn a_turn_can_be_a_surprise_unless_slots_are_long_and_follow_the_clock_and_the_next_is_named() {
    let turn = |change: fn(&mut Config), epoch| {
        let mut config = Config { slots_follow_clock: true, ..config(ME) };
        change(&mut config);
        Membership::new(START, &config, epoch, SLOT).turn(START, 0, |_| false)
    };
    let scheduled = || epoch(validators(0..16));
    assert_eq!(turn(|_| {}, scheduled()), Turn::Far);
    assert_eq!(turn(|config| config.slots_follow_clock = false, scheduled()), Turn::Unknown);
    assert_eq!(turn(|config| config.slot_duration = ms(400), scheduled()), Turn::Unknown);
    let told = Epoch::first(0, scheduled().roster().clone(), [1; 32], Arc::new(crate::Told));
    assert_eq!(turn(|_| {}, Arc::new(told)), Turn::Unknown);
}

#[test]
fn the_next_turn_skips_used_slots_and_follows_new_slots_and_epochs() {
    let mut world = in_slot(MY_SLOT);
    assert_eq!(world.members.next_turn(|_| false), Some(MY_SLOT));
    assert_eq!(world.members.next_turn(|slot| slot == MY_SLOT), Some(MY_SLOT + 100));
    assert_eq!(world.members.next_turn(|slot| slot <= MY_SLOT + 100), Some(MY_SLOT + 200));
    world.begin_slot(MY_SLOT + 101);
    assert_eq!(world.members.next_turn(|_| false), Some(MY_SLOT + 200));
    world.add_epoch(MY_SLOT + 150, validators(0..4), 0);
    assert_eq!(world.members.next_turn(|_| false), Some(MY_SLOT + 150));
}

#[test]
fn a_node_could_have_published_for_any_slot_that_it_would_have_taken_in_that_time() {
    let Config { slot_duration, .. } = config(ME);
    let off_by = config(ME).leeway() - 1;
    let could = |&slot: &Slot| in_slot(slot).members.could_have_published(slot_duration * 3);
    let slots = sorted((MY_SLOT - 10..MY_SLOT + 10).filter(could));
    assert_eq!(slots, sorted(MY_SLOT - off_by..=MY_SLOT + off_by + 3));
}

#[test]
fn by_default_blocks_are_retained_for_ten_minutes_and_for_a_hundred_slots_at_least() {
    let retained = |millis, given| Config::retention(ms(millis), given);
    assert_eq!(
        [100, 700, 6000, 12_000].map(|millis| retained(millis, None)),
        [6000, 858, 100, 100]
    );
    assert_eq!([retained(100, Some(150)), retained(1, None)], [150, *Config::RETENTIONS.end()]);
}

#[test]
fn distance_is_counted_in_heights_and_nothing_overflows() {
    let calendar = Config { rounds_per_height: 10.try_into().unwrap(), ..config(ME) }.calendar();
    assert_eq!([59, 60, 39].map(|slot| calendar.distance(50, slot)), [0, 1, 2]);
    assert_eq!((calendar.live(57), calendar.until(57, 1)), (30..=79, 57..=69));
    assert_eq!((calendar.oldest(2007), calendar.following(57, 1)), (960, [58, 60]));
    assert_eq!((*calendar.live(0).start(), *calendar.live(Slot::MAX).end()), (0, Slot::MAX));
}
