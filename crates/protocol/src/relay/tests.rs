use swell_types::fixture::{ME, SLOT, START, config, epoch, ms, validators};

use super::*;

const PAGE: Cost = Cost { price: 1, bytes: 3000 };

/// The pages that each of three validators gets in ten seconds, if each wants them without end.
fn pages_sent(spare_rate: f64, backlog: usize) -> Vec<usize> {
    let config = config(ME);
    let members = Membership::new(START, &config, epoch(validators(0..4)), SLOT);
    let link = |peer| Link { peer, is_live: true, is_contact: true, rtt: None, backlog };
    let all = Vec::from_iter((1..4).map(PeerId).map(link));
    let (links, mut relay) =
        (Links { all, spare_rate, ..Links::default() }, Relay::new(4, Precedence::ByTurns));
    let mut sent = vec![0; 3];
    for step in 0..400 {
        let node = Node { now: START + ms(25 * step), config: &config, members: &members };
        for link in &links.all {
            relay.on_want(node, link.peer, BTreeMap::from([(members.key(), ())]));
        }
        relay.on_tick(node, &links, &BTreeSet::new(), |_| true);
        relay.serve(node.now, |_| Some(((), PAGE)), |peer, _, ()| sent[peer.index() - 1] += 1);
    }
    sent
}

#[test]
fn validators_share_the_spare_upkeep_evenly_and_get_no_more() {
    let sent = pages_sent(21_000.0, 0);
    let most = (SHARE * 21_000.0 * 10.0) as usize / PAGE.bytes;
    assert!((most - 2..=most + 1).contains(&sent.iter().sum()), "{sent:?}");
    assert!(sent.iter().all(|it| it.abs_diff(sent[0]) <= 1), "{sent:?}");
    assert_eq!(pages_sent(0.0, 0).iter().sum::<usize>(), 1);
}

#[test]
fn a_validators_link_keeps_most_of_its_window_and_allowance() {
    assert_eq!(pages_sent(1e9, VALIDATORS_MAX_BACKLOG), [0; 3]);
    assert!(pages_sent(1e9, 0).iter().all(|&it| it as f64 <= 10.5 * VALIDATORS_PRICE_PER_S));
}

/// The upload carries one copy of a log and a fifth more, and the validator that asked second asks again and again.
#[test]
fn a_scarce_upload_keeps_one_copy_of_a_log_whole() {
    let config = config(ME);
    let members = Membership::new(START, &config, epoch(validators(0..4)), SLOT);
    let link = |peer| Link { peer, is_live: true, is_contact: true, rtt: None, backlog: 0 };
    let (all, key) = (Vec::from_iter((1..4).map(PeerId).map(link)), members.key());
    let links = Links { all, spare_rate: 1.2 * PAGE.bytes as f64 / SHARE, ..Links::default() };
    let mut relay = Relay::new(4, Precedence::BySeniority);
    for step in 0..2400 {
        let node = Node { now: START + ms(25 * step), config: &config, members: &members };
        if step < 3 || step % 40 == 0 {
            let peer = PeerId([3, 1, 2].get(step as usize).copied().unwrap_or(1));
            relay.on_want(node, peer, BTreeMap::from([(key, 0)]));
        }
        relay.on_tick(node, &links, &BTreeSet::new(), |_| true);
        let (written, next) = (step / 40, |child: &Child<u64>| child.wanted[&key] + 1);
        let page = |child: &Child<u64>| (next(child) <= written).then(|| (next(child), PAGE));
        relay.serve(node.now, page, |_, child, number| _ = child.wanted.insert(key, number));
        assert!(relay.sent(PeerId(3), &key).is_some_and(|sent| sent + 2 >= written));
    }
}

#[test]
fn a_follower_keeps_the_source_that_is_bringing_a_log_and_tries_all_others() {
    let author = swell_types::fixture::key(PeerId(9)).public();
    let config = Config { upstreams: vec![author], ..config(PeerId(500)) };
    let members = Membership::new(START, &config, epoch(validators(0..10)), SLOT);
    let link = |peer| Link { peer, is_live: true, is_contact: true, rtt: None, backlog: 0 };
    let links = Links { of_trees: (1..6).map(PeerId).map(link).collect(), ..Links::default() };
    let (mut relay, mut tried) = (Relay::<()>::new(4, Precedence::BySeniority), BTreeSet::new());
    let mut bringer = None;
    for turn in 0..6 {
        let node = Node { now: START + PATIENCE * turn, config: &config, members: &members };
        relay.on_tick(node, &links, &BTreeSet::from([author]), |_| false);
        let asked = Vec::from_iter(relay.asked.keys().copied());
        let bringer = *bringer.get_or_insert(asked[0]);
        assert!(asked.contains(&bringer) && asked.len() == RELAYS, "{asked:?}");
        relay.on_progress(bringer);
        tried.extend(asked);
    }
    assert_eq!(tried.len(), 5);
}
