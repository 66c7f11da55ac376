use crate::fixture::control;
use bytes::Bytes;

use super::*;
use crate::fixture::{NANO, PACKET_BYTES, START, header, ms};
use crate::wire::{Hop, PieceId, TICK};

const INTAKE: Intake = Intake { grant: 1e6, own_queue: Duration::ZERO };

fn carry(link: &mut Link, now: Time, bytes: usize) -> Packet {
    let bytes = Bytes::from(vec![0; bytes]);
    link.carry(
        now,
        Piece { alias: 1, id: PieceId::Chunk(0), hop: Hop::Relay, bytes, hashed: None },
        || INTAKE,
    )
}

fn poll(link: &mut Link, now: Time) -> Option<Packet> {
    link.poll(now, INTAKE, &mut Vec::new())
}

fn ack(link: &mut Link, now: Time, ack: Ack) -> (Sample, usize) {
    let mut lost = Vec::new();
    let sample = link.acknowledged(now, &ack, &mut lost);
    (sample.unwrap_or_default(), lost.len())
}

fn receive(link: &mut Link, now: Time, number: u16, wire_bytes: usize) {
    let stamp = Stamp { number, ticks: ticks(now), urgent: false };
    link.receive(now, stamp, wire_bytes, Vec::new()).unwrap();
}

/// A link whose first packet, sent at the start, was acknowledged after `rtt`.
fn measured(rtt: Duration) -> Link {
    let mut link = Link::new(START, PACKET_BYTES);
    carry(&mut link, START, 0);
    ack(&mut link, START + rtt, Ack::default());
    link
}

#[test]
fn a_run_is_acknowledged_as_its_packets_are_after_a_gap_a_repeat_or_a_wrap() {
    let runs = [(u16::MAX, 5), (4, 2), (6, 32), (50, 31), (40, 20), (80, 9), (70, 3), (30_000, 9)];
    let [mut singly, mut at_once] = [(); 2].map(|()| Link::new(START, PACKET_BYTES));
    for (first, count) in runs.into_iter().chain([(60_000, 30), (65_530, 32)]) {
        let mut packets = (0..count).map(|nth| {
            let mut packet = carry(&mut Link::new(START, PACKET_BYTES), START, 100);
            packet.stamp.as_mut().unwrap().number = first.wrapping_add(nth);
            packet.piece.as_mut().unwrap().id = PieceId::Chunk(nth);
            packet
        });
        let mut expected = (0, 0, 0);
        for it in packets.clone() {
            let (it, _) =
                singly.receive(START, it.stamp.unwrap(), it.wire_bytes(), vec![]).unwrap();
            expected = (expected.0 + it.bytes, expected.1 + it.arrived, expected.2 + it.lost);
        }
        let mut run =
            crate::wire::OpenRun::of(&mut packets.next().unwrap(), &mut packets.next().unwrap())
                .unwrap();
        assert!(packets.all(|mut packet| run.try_push(&mut packet)));
        let Sample { bytes, arrived, lost, .. } = at_once.receive_run(START, &run.hash());
        assert_eq!(((bytes, arrived, lost), at_once.due()), (expected, singly.due()));
        assert_eq!(poll(&mut at_once, START), poll(&mut singly, START));
    }
}

#[test]
fn pieces_go_at_the_granted_rate_which_has_a_floor() {
    for (grant_kb_per_s, rate) in [(100, 1e5), (0, MIN_GRANT)] {
        let mut link = Link::new(START, PACKET_BYTES);
        ack(&mut link, START, Ack { grant_kb_per_s, ..Ack::default() });
        let bytes: usize = (0..10).map(|_| carry(&mut link, START, 1000).wire_bytes()).sum();
        let taken = link.ready_at().unwrap() + GRANT_CREDIT - START;
        crate::fixture::assert_near(taken.as_secs_f64(), bytes as f64 / rate);
    }
}

#[test]
fn a_repeated_packet_has_only_its_own_messages_and_delays_no_acknowledgement() {
    let mut link = Link::new(START, PACKET_BYTES);
    for keep in [true, false] {
        link.repeat_next();
        link.send(Message::Keep(keep));
        let [first, copy] = [(); 2].map(|_| poll(&mut link, START).unwrap().messages);
        assert!(first.len() == 1 && first == copy && poll(&mut link, START).is_none());
    }
    ack(&mut link, START + ms(1), Ack::default());
    assert_eq!(link.backlog(), 1);
}

#[test]
fn a_header_waits_behind_no_copy_of_an_earlier_one() {
    let mut link = Link::new(START, PACKET_BYTES);
    for alias in 0..2 {
        let announce = Message::Announce(alias, Box::new(header(alias.into())));
        link.repeat_next();
        link.send(announce.clone());
        assert_eq!(poll(&mut link, START).unwrap().messages, [(alias, announce)]);
    }
}

#[test]
fn where_blocks_are_many_routine_messages_share_an_acknowledgement_until_a_loss() {
    let is_urgent = |link: &mut Link, at_ms, message| {
        link.send(message);
        poll(link, START + ms(at_ms)).unwrap().stamp.unwrap().urgent
    };
    let stop = || Message::Stop(crate::BlockId::of_root(swell_codec::Root::from_bytes([1; 32])));
    for scale in [1, 4] {
        let mut link = measured(ms(40));
        link.set_scale(scale);
        let urgent = [100, 120, 150].map(|at_ms| is_urgent(&mut link, at_ms, stop()));
        assert_eq!(urgent, [true, scale == 1, true]);
        assert!(is_urgent(&mut link, 160, Message::Keep(true)));
        let only_the_last = Ack { newest: 4, earlier: vec![0], ..Ack::default() };
        assert!(ack(&mut link, START + ms(200), only_the_last).0.lost > 0);
        assert!(is_urgent(&mut link, 200, stop()));
    }
}

#[test]
fn a_link_takes_no_piece_whose_number_would_be_ambiguous() {
    let mut link = Link::new(START, PACKET_BYTES);
    assert_eq!(fill(&mut link, u32::MAX, ms(100)), MAX_IN_FLIGHT);
}

#[test]
fn a_window_holds_what_the_grant_keeps_on_the_path_and_a_part_of_the_receivers_buffer() {
    for (rtt, on_path) in [(Duration::ZERO, 0), (ms(1), 1000)] {
        let mut link = Link::new(START, PACKET_BYTES);
        assert_eq!(fill(&mut link, 1_408_001, rtt), DEFAULT_PACKETS + on_path);
    }
}

/// Has the link measure its round trip and hear of a grant, and says how many pieces it then takes.
fn fill(link: &mut Link, grant_kb_per_s: u32, rtt: Duration) -> usize {
    carry(link, START, 0);
    ack(link, START + rtt, Ack { grant_kb_per_s, ..Ack::default() });
    std::iter::from_fn(|| link.ready_at().map(|_| carry(link, START + rtt, 0))).count()
}

#[test]
fn an_acknowledgement_settles_each_piece_once_and_none_that_was_never_sent() {
    let mut link = Link::new(START, PACKET_BYTES);
    let wire_bytes = (0..4).map(|_| carry(&mut link, START, 100).wire_bytes()).max().unwrap();
    assert_eq!(ack(&mut link, START, Ack { newest: 4, ..Ack::default() }).0.arrived, 0);
    let report =
        Ack { newest: 3, earlier: vec![0b101], queue_ms: 9, held_ticks: 40, ..Ack::default() };
    let (sample, lost) = ack(&mut link, START, report.clone());
    assert_eq!((sample.arrived, sample.lost, lost), (3, 1, 1));
    assert_eq!((sample.bytes, sample.queue), (3 * wire_bytes, ms(9)));
    assert_eq!(ack(&mut link, START, report).0.arrived, 0);
}

#[test]
fn a_peer_cannot_seem_nearer_by_claiming_to_have_held_its_acknowledgement() {
    let mut link = Link::new(START, PACKET_BYTES);
    assert_eq!(link.rtt(), None);
    carry(&mut link, START, 0);
    ack(&mut link, START + ms(100), Ack { held_ticks: 200, ..Ack::default() });
    assert_eq!(link.rtt(), Some(ms(100)));
    assert_eq!(link.recent_rtt(), Some(ms(100) - TICK * 200));
}

#[test]
fn the_timeout_follows_the_round_trip_and_allows_for_its_spread() {
    let after = |rtts: [u64; 2]| {
        let mut link = measured(ms(500));
        for newest in 1..=60 {
            let now = START + ms(1000) * newest.into();
            carry(&mut link, now, 0);
            let rtt = ms(rtts[usize::from(newest % 2)]);
            ack(&mut link, now + rtt, Ack { newest, ..Ack::default() });
        }
        assert_eq!(link.rtt(), Some(ms(rtts[0])));
        assert!((ms(90)..ms(110)).contains(&link.recent_rtt().unwrap()));
        link.outbound.timeout()
    };
    assert!((ms(110)..ms(150)).contains(&after([100, 100])));
    assert!((ms(200)..ms(400)).contains(&after([50, 150])));
    assert!(measured(ms(100)).outbound.timeout() < ms(200));
}

#[test]
fn a_probe_waits_for_a_held_acknowledgement_of_pieces_but_not_of_messages() {
    let mut link = measured(ms(100));
    let now = START + ms(1000);
    let timeout = link.outbound.timeout();
    carry(&mut link, now, 0);
    carry(&mut link, now, 0);
    link.probe(now);
    assert_eq!(link.due(), now + timeout + ACK_DELAY);
    link.send(Message::Keep(true));
    assert!(poll(&mut link, now).unwrap().stamp.unwrap().urgent);
    assert_eq!(link.due(), now + timeout);
    ack(&mut link, now + ms(100), Ack { newest: 1, ..Ack::default() });
    let due = now + link.outbound.timeout();
    assert_eq!(poll(&mut link, due.before(NANO)), None);
    assert_eq!(poll(&mut link, due).unwrap().messages, [(0, Message::Keep(true))]);
}

#[test]
fn probes_back_off_and_silence_takes_both_several_of_them_and_some_time() {
    for rtt in [ms(1), ms(200)] {
        let mut link = measured(rtt);
        let first = START + ms(1000);
        link.probe(first);
        let mut gaps = Vec::new();
        for unanswered in 0..100 {
            let now = link.due();
            poll(&mut link, now).unwrap();
            let is_silent = unanswered >= SILENT_PROBES && now - first >= SILENT_AFTER;
            assert_eq!(link.silent_since(), is_silent.then_some(first));
            assert_eq!(link.ready_at().is_none(), is_silent);
            gaps.push(link.due() - now);
        }
        assert!(gaps.is_sorted() && gaps[0] < gaps[1] && gaps[1] < gaps[0] * 2);
        assert_eq!((gaps[0], gaps[99]), (link.outbound.timeout(), MAX_PROBE_GAP));
        link.send(Message::Keep(true));
        let now = link.due();
        assert_eq!(poll(&mut link, now).unwrap().messages, [], "a silent link only probes");
    }
}

#[test]
fn messages_fill_packets_without_overfilling_them() {
    let large = Message::Announce(1, Box::new(header(1)));
    let huge = Message::Holding(header(1).id(), (0..24_000).step_by(2).collect());
    for (message, packet_bytes) in (400..600).map(|bytes| (&large, bytes)).chain([(&huge, 500)]) {
        let mut link = Link::new(START, packet_bytes);
        receive(&mut link, START, 300, 100);
        assert!((0..5).all(|_| link.send(message.clone())));
        let packet = poll(&mut link, START).unwrap();
        assert!(packet.encoded_len() <= packet_bytes || packet.messages.len() == 1);
        assert!(packet.encoded_len() + message.encoded_len() + ACK_BYTES > packet_bytes);
    }
    let mut link = Link::new(START, PACKET_BYTES);
    assert!((0..20).all(|_| link.send(Message::Keep(true))));
    assert_eq!(poll(&mut link, START).unwrap().messages.len(), Packet::MAX_MESSAGES);
}

#[test]
fn an_acknowledgement_that_is_nearly_due_rides_on_a_piece_if_there_is_room() {
    let mut link = Link::new(START, PACKET_BYTES);
    receive(&mut link, START, 0, 100);
    assert!(carry(&mut link, START + ACK_DELAY / 2, 100).ack.is_none());
    let now = START + ACK_DELAY / 2 + NANO;
    assert!(carry(&mut link, now, PACKET_BYTES - 15).ack.is_none());
    assert!(carry(&mut link, now, PACKET_BYTES - ACK_BYTES).ack.is_some());
}

#[test]
fn a_new_grant_is_hurried_only_if_the_old_one_holds_the_peer_back_or_lets_it_send_too_much() {
    let is_hurried = |used: f64, grant: f64| {
        let mut link = Link::new(START, PACKET_BYTES);
        receive(&mut link, START, 0, 100);
        let granted_at = START + ACK_DELAY;
        poll(&mut link, granted_at).unwrap();
        let now = granted_at + ms(200);
        receive(&mut link, now, 1, (used * INTAKE.grant / 5.0) as usize);
        link.review_grant(now, grant * INTAKE.grant);
        link.due() <= now
    };
    let step = GRANT_STEP * 1.01;
    assert!(is_hurried(0.9, step) && is_hurried(1.0, 1.0 / step));
    assert!(!is_hurried(0.9, GRANT_STEP * 0.99) && !is_hurried(1.0, 1.01 / GRANT_STEP));
    assert!(!is_hurried(0.3, 2.0) && !is_hurried(0.3, 0.5) && !is_hurried(2.0, 1.0));
}

#[test]
fn a_new_link_takes_an_overtaken_packet_for_no_loss_and_soon_finds_a_real_one() {
    for (is_overtaken, losses) in [(true, 0), (false, 1)] {
        let [mut sender, mut receiver] = [(); 2].map(|()| Link::new(START, PACKET_BYTES));
        let mut stamps = [(); 4].map(|()| carry(&mut sender, START, 100).stamp.unwrap());
        stamps[2].urgent = true;
        // A queue has spread the burst out. Packet 1 comes last, or never.
        let arrivals = [(0, 0), (2, 2), (6, 3), (7, 1)];
        let mut lost = 0;
        for at in 0..20 {
            let now = START + ms(at);
            for &(_, nth) in
                arrivals.iter().filter(|&&(t, nth)| t == at && (nth != 1 || is_overtaken))
            {
                receiver.receive(now, stamps[nth], 100, Vec::new());
            }
            if let Some(packet) = poll(&mut receiver, now) {
                lost += ack(&mut sender, now, *packet.ack.unwrap()).1;
            }
        }
        assert_eq!((lost, sender.outbound.in_flight()), (losses, 0));
    }
}

#[test]
fn an_announcement_overtakes_background_messages_and_has_a_packet_to_itself() {
    let mut link = Link::new(START, PACKET_BYTES);
    let background = Vec::from_iter((0..300).map(|nth| Message::Control(control(nth))));
    assert!(background.iter().all(|message| link.send(message.clone())));
    let mut sent = poll(&mut link, START).unwrap().messages;
    let announce = Message::Announce(1, Box::new(header(1)));
    for number in [16, 24] {
        assert!(link.send(announce.clone()));
        assert_eq!(poll(&mut link, START).unwrap().messages, [(number, announce.clone())]);
        sent.extend(std::iter::from_fn(|| poll(&mut link, START)).flat_map(|it| it.messages));
    }
    assert!(sent.iter().map(|(_, message)| message).eq(&background[..23]));
    assert_eq!((link.backlog(), link.live_backlog()), (302, 25));
}

#[test]
fn a_window_counts_the_datagrams_of_a_long_chunk() {
    let mut link = Link::new(START, PACKET_BYTES);
    let sent =
        (1..).find(|_| carry(&mut link, START, 5000).piece.is_some() && link.is_window_full());
    assert_eq!(sent, Some(DEFAULT_PACKETS / 4));
    ack(&mut link, START, Ack::default());
    assert!(!link.is_window_full());
    carry(&mut link, START, 5000);
    assert!(link.is_window_full());
}
