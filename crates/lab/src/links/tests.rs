//! Each kind of link, fed by hand.

use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;

use super::*;

const MS: Duration = Duration::from_millis(1);
const BPS: u64 = 10_000_000;
/// A millisecond at that rate.
const PACKET_BYTES: usize = 1250;
const FQ_CODEL: Queue = Queue::FqCodel { target: Duration::from_millis(5) };

#[derive(Clone, Copy, Debug)]
struct Sent {
    at: Duration,
    peer: usize,
}

impl Packet for Sent {
    fn wire_bytes(&self) -> usize {
        PACKET_BYTES
    }
}

/// The fate of every packet, in the order in which it was settled.
fn fates(queue: Queue, loss: Loss, sent: impl IntoIterator<Item = Sent>) -> Vec<(Sent, Fate)> {
    let mut link = Downlink::new(BPS, queue, loss);
    let mut rng = ChaCha8Rng::seed_from_u64(1);
    let mut fates = Vec::new();
    for sent in sent {
        link.offer(sent.at, sent.peer, sent, &mut rng, |sent, fate| fates.push((sent, fate)));
    }
    link.advance(Duration::MAX, &mut rng, |sent, fate| fates.push((sent, fate)));
    fates
}

fn steady(peer: usize, packets: u32, gap: Duration) -> impl Iterator<Item = Sent> {
    (0..packets).map(move |packet| Sent { at: packet * gap, peer })
}

fn departure(&(_, fate): &(Sent, Fate)) -> Option<Duration> {
    if let Fate::Delivered(at) = fate { Some(at) } else { None }
}

/// The share of packets lost, and the mean number lost in a row.
fn losses(loss: Loss, gap: Duration) -> (f64, f64) {
    let fates = fates(Queue::DropTail(100 * MS), loss, steady(0, 400_000, gap));
    let lost: Vec<_> = fates.iter().map(|(_, fate)| *fate == Fate::Lost).collect();
    let losses = lost.iter().filter(|lost| **lost).count() as f64;
    let bursts = lost.windows(2).filter(|pair| !pair[0] && pair[1]).count() as f64;
    (losses / lost.len() as f64, losses / bursts)
}

#[test]
fn a_burst_leaves_at_the_rate_and_its_tail_is_dropped() {
    let mut cap = Cap::new(BPS, 100 * MS);
    for packet in 1..=100 {
        assert_eq!(cap.offer(Duration::ZERO, PACKET_BYTES), Some(packet * MS));
    }
    assert_eq!(cap.offer(Duration::ZERO, PACKET_BYTES), None);
    assert_eq!(cap.offer(MS, PACKET_BYTES), Some(101 * MS));
}

#[test]
fn idle_time_earns_no_credit() {
    let mut cap = Cap::new(BPS, 100 * MS);
    assert_eq!(cap.offer(500 * MS, PACKET_BYTES), Some(501 * MS));
    assert_eq!(cap.offer(500 * MS, PACKET_BYTES), Some(502 * MS));
}

#[test]
fn a_new_rate_applies_behind_what_is_queued() {
    let mut cap = Cap::new(BPS, 100 * MS);
    cap.offer(Duration::ZERO, PACKET_BYTES);
    cap.set_rate(BPS / 2);
    assert_eq!(cap.offer(Duration::ZERO, PACKET_BYTES), Some(3 * MS));
}

#[test]
fn a_policer_passes_its_burst_and_then_its_rate_and_delays_nothing() {
    let fates = fates(Queue::Policer(50 * MS), Loss::default(), steady(0, 2001, MS / 2));
    assert_eq!(fates.iter().position(|fate| departure(fate).is_none()), Some(99));
    assert_eq!(fates.iter().filter_map(departure).count(), 50 + 1000);
    assert!(fates.iter().all(|fate| departure(fate).is_none_or(|at| at == fate.0.at + MS / 10)));
}

#[test]
fn fq_codel_lets_a_light_flow_past_a_heavy_one() {
    let mut sent: Vec<_> = steady(0, 2000, MS / 2).chain(steady(1, 100, 10 * MS)).collect();
    sent.sort_by_key(|sent| sent.at);
    let fates = fates(FQ_CODEL, Loss::default(), sent);
    assert_eq!(fates.len(), 2100);
    for fate in fates.iter().filter(|(sent, _)| sent.peer == 1) {
        assert!(departure(fate).is_some_and(|at| at <= fate.0.at + 3 * MS), "{fate:?}");
    }
    let departures: Vec<_> = fates.iter().filter_map(departure).collect();
    assert!(departures.len() < 2100 && departures.windows(2).all(|pair| pair[1] == pair[0] + MS));
}

#[test]
fn fq_codel_shares_evenly_whatever_each_flow_offers() {
    let mut sent: Vec<_> = steady(0, 4000, MS / 4).chain(steady(1, 1000, MS)).collect();
    sent.sort_by_key(|sent| sent.at);
    let fates = fates(FQ_CODEL, Loss::default(), sent);
    let in_time = fates.iter().filter(|fate| departure(fate).is_some_and(|at| at <= 1000 * MS));
    assert!(in_time.filter(|(sent, _)| sent.peer == 1).count().abs_diff(500) <= 2);
}

#[test]
fn codel_waits_an_interval_and_then_drops_ever_sooner() {
    let fates = fates(FQ_CODEL, Loss::default(), steady(0, 1000, Duration::ZERO));
    let drops = fates.windows(2).filter(|pair| pair[1].1 == Fate::Overflowed);
    let drops: Vec<_> = drops.filter_map(|pair| departure(&pair[0])).take(4).collect();
    // The wait reaches its target after 5 ms. Then come 100 ms, and 100 ms over the root of 1, 2, 3.
    assert_eq!(drops, [105 * MS, 205 * MS, 276 * MS, 334 * MS]);
}

#[test]
fn fq_codel_overflows_from_its_longest_flow() {
    let sent = steady(0, 10_241, Duration::ZERO).chain(steady(1, 5, Duration::ZERO));
    let fates = fates(FQ_CODEL, Loss::default(), sent);
    assert!(fates[1..6].iter().all(|(sent, fate)| sent.peer == 0 && *fate == Fate::Overflowed));
}

#[test]
fn loss_has_its_rate_and_its_burst_length() {
    let (rate, in_a_row) = losses(Loss { rate: 0.05, burst: 4.0, ..Loss::default() }, MS);
    assert!((rate - 0.05).abs() < 0.005 && (in_a_row - 4.0).abs() < 0.3, "{rate}, {in_a_row}");
}

#[test]
fn an_outage_lasts_for_a_time_and_so_takes_more_packets_from_a_faster_sender() {
    let loss = Loss { rate: 0.05, burst_ms: Some(20.0), ..Loss::default() };
    for (gap, expected) in [(MS, 20.5), (4 * MS, 5.5), (1000 * MS, 1.05)] {
        let (rate, in_a_row) = losses(loss, gap);
        assert!((rate - 0.05).abs() < 0.005, "{rate} at {gap:?}");
        assert!((in_a_row / expected - 1.0).abs() < 0.1, "{in_a_row} at {gap:?}");
    }
}

#[test]
fn only_loss_after_the_cap_uses_it_up() {
    let busy_for = |place| {
        let loss = Loss { rate: 0.5, place, ..Loss::default() };
        let fates = fates(Queue::DropTail(100 * MS), loss, steady(0, 100, Duration::ZERO));
        fates.iter().filter_map(departure).max().unwrap()
    };
    assert!(busy_for(LossPlace::AfterReceiverCap) > 90 * MS);
    assert!(busy_for(LossPlace::BeforeReceiverCap) < 70 * MS);
}
