use swell_codec::Layout;

use super::*;
use crate::fixture::*;

#[test]
fn a_key_is_written_as_hex_and_its_secret_is_never_shown() {
    let secret = key(ME);
    let public = secret.public();
    assert_eq!(SecretKey::from_bytes(secret.to_bytes()).public(), public);
    assert_eq!(public.to_string().parse(), Ok(public));
    assert!("00".parse::<PublicKey>().is_err());
    assert_eq!(format!("{public:?}"), public.to_string()[..12]);
    assert_eq!(format!("{secret:?}"), format!("SecretKey(of {public})"));
}

#[test]
fn a_roster_names_the_entry_that_is_wrong() {
    let error = |change: &dyn Fn(&mut Validator)| {
        let mut list = validators(0..2);
        list[0].stake = 0;
        change(&mut list[1]);
        Roster::new(list).err()
    };
    assert_eq!(error(&|entry| entry.address = Some("[::1]:9".into())), None);
    assert_eq!(error(&|entry| entry.stake = 0), Some(RosterError::NoStake));
    assert_eq!(error(&|entry| entry.key = key(ME).public()), Some(RosterError::RepeatedKey(1)));
    assert_eq!(error(&|entry| entry.up_mbps = Some(f64::NAN)), Some(RosterError::BadRate(1)));
    for address in ["host", ":9", "host:0", "host:65536"] {
        let found = error(&|entry| entry.address = Some(address.into()));
        assert_eq!(found, Some(RosterError::BadAddress(1)));
    }
}

#[test]
fn turns_are_drawn_in_proportion_to_stake() {
    let mut list = validators(0..3);
    list[0].stake = 0;
    list[2].stake = 3;
    let schedule = StakeWeighted::new(&Roster::new(list).unwrap(), [0; 32]);
    let turns = |position| (0..1000).filter(|&s| schedule.proposer(s) == Some(position)).count();
    assert!(turns(0) == 0 && (700..800).contains(&turns(2)));
    assert_eq!(Listed(Vec::new()).proposer(5), None);
}

#[test]
fn a_validator_keeps_its_number_from_epoch_to_epoch_and_newcomers_get_the_next() {
    let mut world = World::new(4);
    let next = world.add_epoch(SLOT, [validators(9..10), validators(2..4)].concat(), 0);
    let numbers = [1, 3, 9].map(|number| next.find(&key(PeerId(number)).public()));
    assert_eq!(numbers, [None, Some(PeerId(3)), Some(PeerId(4))]);
    assert_eq!(next.proposer(SLOT), Some(PeerId(4)));
    assert_eq!([1, 4, 99].map(|peer| next.stake(PeerId(peer))), [0, 1, 0]);
}

#[test]
fn the_lanes_carry_each_chunk_once_and_either_of_two_keeps_enough_to_rebuild_the_block() {
    for (size, k) in [(8, 32), (8, 1001), (8, 1025), (16, 1001)] {
        let layout = Layout::of(k * 1408).unwrap();
        let epoch = epoch(validators(0..size));
        let lanes = epoch.lanes();
        let carried = Vec::from_iter((0..lanes.count()).map(|lane| lanes.chunks(lane, layout)));
        assert_eq!(sorted(carried.iter().flat_map(|chunks| chunks.iter())), sorted(0..layout.n()));
        for (lane, chunks) in carried.iter().enumerate() {
            assert!(chunks.iter().all(|index| lanes.lane_of_group(layout.group_of(index)) == lane));
            let least = if lanes.count() == 2 { layout.k() } else { 0 };
            let kept = lanes.custody(lane, layout);
            assert!(chunks.is_subset(&kept) && kept.len() == chunks.len().max(least));
        }
    }
}

#[test]
fn a_lone_lane_keeps_the_block_and_enough_parity_to_mend_damage() {
    for (size, k, kept) in [(4, 1000, 1200), (4, 500, 692), (2, 32, 64), (1, 1000, 2000)] {
        let layout = Layout::of(k * 1408).unwrap();
        assert_eq!(epoch(validators(0..size)).lanes().custody(0, layout), (0..kept).into());
    }
}

#[test]
fn a_whole_block_is_kept_with_a_fifth_more_at_most_among_any_number_of_validators() {
    let layout = Layout::of(16_000_000).unwrap();
    let originals = crate::IndexSet::from(0..layout.k());
    for size in 1..=30 {
        let epoch = epoch(validators(0..size));
        for lane in 0..epoch.lanes().count() {
            let kept = epoch.lanes().whole_custody(lane, layout);
            let carried = epoch.lanes().chunks(lane, layout).difference(&originals);
            let parity = kept.difference(&originals);
            assert!(originals.is_subset(&kept) && parity.is_subset(&carried));
            assert_eq!(parity.len(), carried.len().min(layout.k() / 5), "{size} validators");
        }
    }
}

#[test]
fn each_subscriber_has_its_own_order_of_a_lane_and_every_member_is_first_for_its_share() {
    let epoch = epoch(validators(0..256));
    let lanes = epoch.lanes();
    let orders: Vec<_> = (0..256).map(|peer| lanes.order(PeerId(peer), 0)).collect();
    for (order, subscriber) in orders.iter().zip((0..).map(PeerId)) {
        assert!(order.iter().map(|&member| lanes.priority(subscriber, member)).eq(0..16));
    }
    for member in lanes.members(0) {
        assert!((4..32).contains(&orders.iter().filter(|order| order[0] == *member).count()));
    }
    assert_eq!(lanes.priority(PeerId(999), PeerId(0)), usize::MAX);
}
