use swell_types::fixture::{ME, SLOT, START, config, epoch, ms, validators};

use super::*;

const PAGE: Cost = Cost { price: 1, bytes: 3000 };

/// The pages that each of three validators gets in ten seconds, if each wants them without end.
fn pages_sent(spare_rate: f64, backlog: usize) -> Vec<usize> {
    let config = config(ME);
    let members = Membership::new(START, &config, epoch(validators(0..4)), SLOT);
    let link = |peer| Link { peer, is_live: true, is_contact: true, rtt: None, backlog };
    let all = Vec::from_iter((1..4).map(PeerId).map(link));
    let (links, mut relay) = (Links { all, spare_rate, ..Links::default() }, Relay::new(4));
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
