use super::*;
use crate::fixture::{START, ms, sorted};

const INTAKE: Intake = Intake { grant: 1500.0, own_queue: Duration::ZERO };

fn receive(inbound: &mut Inbound, number: u16) -> Sample {
    inbound.receive(START, Stamp { number, ticks: 0, urgent: false }, 100)
}

/// The packets that the next acknowledgement reports.
fn reported(inbound: &mut Inbound) -> Vec<u16> {
    let ack = inbound.ack(START, INTAKE).unwrap();
    let bits = (0..8 * ack.earlier.len()).filter(|bit| ack.earlier[bit / 8] >> (bit % 8) & 1 == 1);
    sorted(bits.map(|bit| ack.newest.wrapping_sub(1 + bit as u16)).chain([ack.newest]))
}

#[test]
fn exactly_the_packets_that_came_are_reported_whatever_their_gaps_and_order() {
    let orders: [&[u16]; 6] = [
        &[0, 2, 1, 2, 9, 4],
        &[3, 100, 140, 250, 5],
        &[0, 1, 129, 130],
        &[0, 5, 140, 200],
        &[7],
        &[0, 256],
    ];
    for order in orders {
        let mut inbound = Inbound::default();
        for &number in order {
            receive(&mut inbound, number);
        }
        let mut expected = sorted(order.iter().copied());
        expected.dedup();
        assert_eq!(reported(&mut inbound), expected);
        receive(&mut inbound, 600);
        receive(&mut inbound, 1);
        assert_eq!(reported(&mut inbound), [600], "the bitmap reaches no further back");
    }
}

#[test]
fn each_packet_is_reported_several_times_and_then_no_more_unless_it_came_late() {
    let mut inbound = Inbound::default();
    let mut reports = |numbers: std::ops::Range<u16>, watched| {
        for number in numbers {
            receive(&mut inbound, number);
        }
        reported(&mut inbound).contains(&watched)
    };
    let times = (0..8).filter(|batch| reports(batch * 17 + 1..batch * 17 + 18, 1)).count();
    assert_eq!(times, REPORTS);
    assert!(reports(0..1, 0));
}

#[test]
fn an_acknowledgement_is_held_unless_it_is_urgent_or_shows_a_loss_or_covers_much() {
    let mut inbound = Inbound::default();
    for number in 0..ACK_EVERY as u16 {
        assert_eq!(inbound.ack_due(), (number > 0).then_some(START + ACK_DELAY));
        assert_eq!(receive(&mut inbound, number).lost, 0);
    }
    assert_eq!(inbound.ack_due(), Some(START));
    let ack = inbound.ack(START + TICK * 7, INTAKE).unwrap();
    assert_eq!((ack.held_ticks, ack.grant_kb_per_s, inbound.ack_due()), (7, 2, None));
    assert_eq!(receive(&mut inbound, ACK_EVERY as u16 + 2).lost, 2);
    assert_eq!(inbound.ack_due(), Some(START + REORDERING));

    let mut inbound = Inbound::default();
    inbound.receive(START, Stamp { number: 0, ticks: 0, urgent: true }, 100);
    assert_eq!(inbound.ack_due(), Some(START));
}

#[test]
fn the_queue_is_the_delay_beyond_the_least_of_late_whatever_the_senders_clock() {
    for skew in [0, 30_000, 65_500] {
        let mut inbound = Inbound::default();
        let mut queue = |at: Duration, delay: u16| {
            let ticks = ticks(START + at).wrapping_sub(skew).wrapping_sub(delay);
            inbound.receive(START + at, Stamp { number: 0, ticks, urgent: false }, 100).queue
        };
        assert_eq!([queue(ms(0), 50), queue(ms(10), 20)], [Duration::ZERO; 2]);
        assert_eq!(queue(ms(20), 100), TICK * 80);
        assert_eq!(queue(BASELINE_LIFE, 100), TICK * 80);
        assert_eq!(queue(BASELINE_LIFE * 2, 100), Duration::ZERO, "the route has changed");
        assert_eq!(queue(BASELINE_LIFE * 2, 200), TICK * 100);
        let ack = inbound.ack(START, Intake { own_queue: TICK * 60, ..INTAKE }).unwrap();
        assert_eq!(u128::from(ack.queue_ms), (TICK * 40).as_millis());
    }
}
