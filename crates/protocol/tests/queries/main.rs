//! The reply to each kind of query, its time, and the reasons for "ask again" and for not being ready.

mod net;

use std::time::Duration;

use net::{FIRST_SLOT, HOP, Net, block};
use swell_codec::Root;
use swell_protocol::custody::DiskNews;
use swell_protocol::fixture::{PROPOSER, key, ms};
use swell_protocol::*;

macro_rules! assert_matches {
    ($value:expr, $pattern:pat $(if $guard:expr)?) => {
        match $value {
            $pattern $(if $guard)? => {}
            ref other => panic!("{other:?} is not {}", stringify!($pattern)),
        }
    };
}

const LONG: Duration = ms(60_000);

fn absent(number: usize) -> Root {
    let mut bytes = [7; 32];
    bytes[..8].copy_from_slice(&(number as u64).to_be_bytes());
    Root::from_bytes(bytes)
}

fn get(root: Root) -> Query {
    Query::Block(BlockQuery::new(root, None))
}

fn stream(slot: Slot, has_slices: bool) -> Query {
    Query::StreamEnd(StreamQuery { slot, proposer: None, has_slices })
}

fn certificate(root: Root) -> Query {
    Query::Certificate(BlockName::Latest(root), Threshold::OneThird)
}

fn list(net: &mut Net, slot: Slot) -> SlotBlocks {
    match net.answer(Query::SlotBlocks(slot), LONG).0 {
        Reply::SlotBlocks(list) => *list,
        reply => panic!("{reply:?}"),
    }
}

/// Each of the five kinds, about something that the node lacks.
fn all_kinds() -> [Query; 5] {
    let (root, slot) = (absent(0), 1);
    [
        get(root),
        Query::Header(BlockName::Latest(root)),
        Query::SlotBlocks(slot),
        stream(slot, false),
        certificate(root),
    ]
}

fn assert_all_retry(net: &mut Net, reason: Reason) {
    for query in all_kinds() {
        assert_matches!((query, net.answer(query, ms(100)).0), (_, Reply::Retry(it)) if it == reason);
    }
}

#[test]
fn a_get_is_missing_at_its_deadline_and_not_before() {
    let net = &mut Net::ready(3);
    for timeout in [ms(0), ms(37), ms(4500)] {
        assert_matches!(net.answer(get(absent(0)), timeout), (Reply::Missing, took) if took == timeout);
    }
}

#[test]
fn all_who_wait_for_a_block_hear_as_soon_as_it_has_come() {
    let (net, root) = (&mut Net::ready(3), block(1).commitment().root());
    let [first, second, reader, gatherer, other] =
        [get(root), get(root), stream(FIRST_SLOT, false), certificate(root), get(absent(0))]
            .map(|it| net.ask(it, LONG));
    // By now, a query that only looked from time to time would be late.
    net.run(ms(3100));
    let published = net.now;
    net.publish(FIRST_SLOT, 1);
    net.run(ms(200));
    for id in [first, second, reader] {
        assert_matches!(&net.replies[&id].1, Reply::Verdict(it, Answer::Available(_)) if *it == root);
        assert_eq!(net.replies[&id].0, net.replies[&first].0);
    }
    assert!(net.replies[&first].0 - published < ms(100));
    assert_matches!(&net.replies[&gatherer].1, Reply::Certificate(it) if it.header().id().root == root);
    assert!(!net.replies.contains_key(&other));
}

#[test]
fn a_long_get_keeps_the_search_going() {
    let (net, old) = (&mut Net::ready(3), block(1));
    let id = net.ask(get(old.commitment().root()), LONG);
    net.run(ms(30_000));
    net.tell(2, custody::Input::Supply(old, 0));
    net.run(ms(5000));
    assert_matches!(net.replies[&id].1, Reply::Verdict(_, Answer::Available(_)));
}

#[test]
fn a_cancelled_get_has_no_reply_and_ends_its_search() {
    let (net, old) = (&mut Net::ready(3), block(1));
    let root = old.commitment().root();
    let id = net.ask(get(root), ms(20_000));
    net.tell(0, Input::Cancel(id));
    net.run(ms(10_000));
    net.tell(2, custody::Input::Supply(old, 0));
    net.run(ms(15_000));
    assert!(net.replies.is_empty() && net.swarms[0].commitment(root).is_none());
}

#[test]
fn made_up_roots_leave_places_for_a_block_that_the_node_has() {
    let net = &mut Net::ready(3);
    let root = net.publish(FIRST_SLOT, 1);
    net.run(ms(500));
    let ids = Vec::from_iter((0..MAX_QUERIES).map(|it| net.ask(get(absent(it)), ms(500))));
    assert_eq!(net.replies.len(), MAX_QUERIES / 4);
    assert!(net.replies.values().all(|it| matches!(it.1, Reply::Busy(QueryLimit::Pending))));
    assert_matches!(net.answer(get(root), LONG), (Reply::Verdict(..), Duration::ZERO));
    assert_eq!(list(net, FIRST_SLOT).blocks.len(), 1);
    net.run(ms(500));
    // A root that nobody has looked for is not called missing.
    assert_matches!(net.replies[&ids[0]].1, Reply::Missing);
    assert_matches!(net.replies[&ids[1000]].1, Reply::Busy(QueryLimit::Searches));
    net.run(ms(2000));
    assert_matches!(net.answer(get(absent(1000)), ms(0)).0, Reply::Missing);
}

#[test]
fn a_list_names_each_proposer_as_unheard_until_its_header_has_come() {
    let (net, proposer) = (&mut Net::ready(3), key(PROPOSER).public());
    let empty = list(net, FIRST_SLOT);
    assert_eq!(
        (empty.blocks, empty.unheard, empty.knows_all_proposers),
        (vec![], vec![proposer], true)
    );
    let root = net.publish(FIRST_SLOT, 1);
    net.run(ms(500));
    let full = list(net, FIRST_SLOT);
    assert_eq!(
        (full.blocks[0].root, full.blocks[0].equivocated, full.unheard),
        (root, false, vec![])
    );
}

#[test]
fn a_header_is_the_latest_unless_its_slot_is_named() {
    let net = &mut Net::ready(3);
    let root = net.publish(FIRST_SLOT, 1);
    net.advance(FIRST_SLOT + 1);
    net.publish(FIRST_SLOT + 1, 1);
    net.run(ms(500));
    let mut slot_of = |name| match net.answer(Query::Header(name), LONG) {
        (Reply::Header(header), Duration::ZERO) => Some(header.slot),
        (Reply::Missing, Duration::ZERO) => None,
        other => panic!("{other:?}"),
    };
    assert_eq!(slot_of(BlockName::Latest(root)), Some(FIRST_SLOT + 1));
    assert_eq!(slot_of(BlockName::InSlot(root, FIRST_SLOT, None)), Some(FIRST_SLOT));
    assert_eq!(slot_of(BlockName::InSlot(root, FIRST_SLOT - 1, None)), None);
    assert_eq!(slot_of(BlockName::InSlot(root, FIRST_SLOT, Some(key(PeerId(2)).public()))), None);
}

#[test]
fn questions_that_follow_a_leap_share_one_reading_of_the_lists() {
    let net = &mut Net::ready(3);
    net.advance(FIRST_SLOT + 10);
    let asked = net.now;
    let ids = Vec::from_iter(
        (0..2000).map(|it| net.ask(Query::Header(BlockName::Latest(absent(it))), LONG)),
    );
    assert!(net.replies.is_empty());
    net.run(ms(500));
    let answered = net.replies[&ids[0]].0;
    assert!(answered - asked >= 2 * HOP);
    assert!(ids.iter().all(|id| matches!(net.replies[id], (at, Reply::Missing) if at == answered)));
}

#[test]
fn only_a_withdrawal_abandons_a_stream() {
    let net = &mut Net::ready(3);
    net.write(FIRST_SLOT, live::Cut::Soon);
    let id = net.ask(stream(FIRST_SLOT, true), LONG);
    net.run(ms(3100));
    assert!(net.replies.is_empty());
    net.write(FIRST_SLOT, live::Cut::Abandon);
    net.run(ms(200));
    assert_matches!(net.replies[&id].1, Reply::Withdrawn);

    for slot in FIRST_SLOT + 1..FIRST_SLOT + 6 {
        net.advance(slot);
        net.run(ms(100));
    }
    assert_matches!(net.answer(stream(FIRST_SLOT, false), LONG).0, Reply::Withdrawn);
    assert_matches!(
        net.answer(stream(FIRST_SLOT + 1, false), LONG),
        (Reply::Missing, Duration::ZERO)
    );
    let late = net.answer(stream(FIRST_SLOT + 1, true), LONG);
    assert_matches!(late, (Reply::Missing, took) if (ms(12_000)..ms(13_000)).contains(&took));
}

#[test]
fn a_certificate_of_an_unannounced_block_is_missing_at_the_deadline() {
    let reply = Net::ready(3).answer(certificate(absent(0)), ms(700));
    assert_matches!(reply, (Reply::Missing, took) if took == ms(700));
}

#[test]
fn a_node_that_has_heard_nobody_names_the_quorum() {
    let net = &mut Net::unlinked(3);
    net.run(ms(30_000));
    assert_eq!(net.swarms[0].readiness(net.now), Err(Reason::NoQuorum));
    assert_all_retry(net, Reason::NoQuorum);
}

#[test]
fn a_get_that_began_before_the_node_had_caught_up_is_not_missing() {
    let net = &mut Net::unlinked(3);
    let id = net.ask(get(absent(0)), ms(5000));
    net.link();
    net.run(ms(5000));
    assert!(net.swarms[0].is_ready());
    assert_matches!(net.replies[&id].1, Reply::Retry(_));
}

#[test]
fn a_node_that_is_cut_off_names_the_quorum_and_still_gives_what_it_has() {
    let net = &mut Net::ready(3);
    let root = net.publish(FIRST_SLOT, 1);
    net.run(ms(500));
    net.is_cut = true;
    net.run(ms(10_000));
    // The key's grants run out meanwhile, which is only a symptom.
    for _ in 0..30 {
        assert_eq!(net.swarms[0].readiness(net.now), Err(Reason::NoQuorum));
        net.run(ms(1000));
    }
    assert_matches!(
        net.answer(Query::SlotBlocks(1), LONG),
        (Reply::Retry(Reason::NoQuorum), Duration::ZERO)
    );
    assert_eq!(list(net, FIRST_SLOT).blocks[0].root, root);
    assert_matches!(
        net.answer(Query::Header(BlockName::InSlot(root, FIRST_SLOT, None)), LONG).0,
        Reply::Header(_)
    );
}

#[test]
fn a_node_that_is_behind_says_so() {
    let net = &mut Net::ready(3);
    (1..3).for_each(|node| net.tell(node, Input::Slot(60)));
    net.run(ms(10_000));
    assert_eq!(net.swarms[0].readiness(net.now), Err(Reason::Behind));
    assert_all_retry(net, Reason::Behind);
}

#[test]
fn a_get_whose_deadline_passes_in_a_pause_is_not_missing() {
    let net = &mut Net::ready(3);
    let id = net.ask(get(absent(0)), ms(1000));
    net.now += ms(20_000);
    assert_eq!(net.swarms[0].readiness(net.now), Err(Reason::Paused));
    net.run(ms(1));
    assert_matches!(net.replies[&id].1, Reply::Retry(_));
}

#[test]
fn the_drivers_faults_withhold_negative_replies_and_readiness() {
    let net = &mut Net::ready(3);
    net.tell(0, Input::Faults(Faults { lacked_slots: vec![0..=2], ..Faults::default() }));
    assert_all_retry(net, Reason::LacksSet);
    for (faults, readiness) in [
        (Faults { lacked_slots: vec![5..=Slot::MAX], ..Faults::default() }, Err(Reason::LacksSet)),
        (Faults { is_set_disputed: true, ..Faults::default() }, Err(Reason::SetDisputed)),
        (Faults { has_file_fault: true, ..Faults::default() }, Err(Reason::FileFault)),
        (Faults { is_disk_stalled: true, ..Faults::default() }, Err(Reason::DiskSlow)),
        (Faults::default(), Ok(())),
    ] {
        net.tell(0, Input::Faults(faults));
        assert_eq!(net.swarms[0].readiness(net.now), readiness);
    }
    assert_matches!(net.answer(get(absent(0)), ms(0)).0, Reply::Missing);
}

#[test]
fn an_unread_disk_has_the_grace_and_is_then_named() {
    let net = &mut Net::ready(3);
    net.tell(0, DiskNews::Unread(true));
    assert_all_retry(net, Reason::Unreadable);
    assert_eq!(net.answer(get(absent(0)), ms(100)).1, ms(100) + BlockQuery::GRACE);
}

#[test]
fn an_archive_denies_no_block_that_only_the_feeds_log_still_names() {
    let net = &mut Net::ready(3);
    let lost = BlockId::unsigned(3, absent(0));
    let report = |net: &mut Net, lost_blocks| {
        net.tell(0, Input::Faults(Faults { lost_blocks, ..Faults::default() }));
    };
    report(net, LostBlocks::Unread);
    assert_matches!(net.answer(get(lost.root), ms(0)).0, Reply::Missing);
    net.tell(0, DiskNews::Archived(10_000));
    assert_matches!(net.answer(get(absent(1)), ms(0)).0, Reply::Retry(Reason::Unreadable));
    report(net, LostBlocks::from_iter([lost]));
    assert_matches!(net.answer(get(lost.root), ms(0)).0, Reply::Retry(Reason::Unreadable));
    assert_eq!(net.swarms[0].cause_of_loss(net.now, lost.root), Some(Reason::Unreadable));
    assert_matches!(net.answer(get(absent(1)), ms(0)).0, Reply::Missing);
    report(net, LostBlocks::default());
    assert_matches!(net.answer(get(lost.root), ms(0)).0, Reply::Missing);
}

#[test]
fn an_emptied_node_refuses_none_of_its_own_blocks_while_it_reads_lists() {
    let (net, last) = (&mut Net::ready(3), FIRST_SLOT + 80);
    for slot in FIRST_SLOT + 1..=last {
        net.advance(slot);
        net.run(ms(50));
        net.publish(slot, slot as u8);
        net.run(ms(200));
    }
    net.swarms[1] = net::start(net.now, 1, 3, last);
    for (node, peer) in [(0, 1), (0, 2), (2, 0), (2, 1)] {
        net.tell(node, live::Input::Disconnected(PeerId(peer)));
    }
    net.link();
    let mut refusals = Vec::new();
    for _ in 0..3000 {
        net.run(ms(1));
        let refusal = |slot| net.swarms[1].may_publish(net.now, slot, 5000, None).err();
        refusals = Vec::from_iter((FIRST_SLOT..last).map(refusal));
        let is_final = |it: &_| matches!(it, Some(PublishError::WrongTime { .. }));
        assert!(!refusals[1..].iter().any(is_final), "{refusals:?}");
    }
    assert_matches!(refusals[0], Some(PublishError::WrongTime { .. }));
}
