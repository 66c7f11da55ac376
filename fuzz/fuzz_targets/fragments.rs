//! Fragments that are lost, repeated and reordered join into packets that were sent, or into none;
//! and no datagram at all upsets either direction of a path.
#![no_main]

// The module is private to the node, and depends on nothing else in it.
#[allow(dead_code, reason = "trials of a path are not fuzzed")]
#[path = "../../crates/node/src/transport/path.rs"]
mod path;

use std::time::Duration;

use bytes::Bytes;
use path::{NARROW_BYTES, Path, Received};
use swell_protocol::Time;
use swell_protocol::wire::MAX_PACKET_BYTES;

const WIDE_BYTES: usize = 1_440;

#[derive(arbitrary::Arbitrary, Debug)]
enum Step {
    Send {
        len: u16,
    },
    Deliver {
        nth: u8,
        again: bool,
    },
    /// Bytes from a hostile receiver, which reach the sender.
    Junk(Vec<u8>),
    Wait {
        ms: u16,
    },
}

libfuzzer_sys::fuzz_target!(|steps: Vec<Step>| {
    let (mut sender, mut receiver) = (Path::new(WIDE_BYTES), Path::new(WIDE_BYTES));
    let (mut now, mut sent, mut in_flight) = (Time::ZERO, Vec::new(), Vec::<Bytes>::new());
    // The length that the sender last asked about, until that is answered.
    let mut open_question = None;
    for step in steps.into_iter().take(128) {
        match step {
            Step::Send { len } => {
                // Each packet starts with its number, and no two of its fragments are alike.
                let nth = sent.len();
                let bytes =
                    (0..=usize::from(len) % MAX_PACKET_BYTES).map(|at| (nth + at % 251) as u8);
                let packet: Bytes = bytes.collect();
                let limit = sender.limit(now, packet.len());
                assert!([NARROW_BYTES, WIDE_BYTES].contains(&limit));
                let parts = if packet.len() <= limit {
                    vec![packet.clone()]
                } else {
                    sender.split(&packet, limit)
                };
                assert!(parts.iter().all(|part| part.len() <= limit));
                let question = sender.question(now, packet.len().min(limit));
                open_question = question.as_ref().map(|frame| frame.slice(1..)).or(open_question);
                in_flight.extend(parts.into_iter().chain(question));
                sent.push(packet);
            }
            Step::Deliver { nth, again } if !in_flight.is_empty() => {
                let at = usize::from(nth) % in_flight.len();
                let datagram = if again { in_flight[at].clone() } else { in_flight.remove(at) };
                match receiver.receive(now, datagram).expect("an honest peer would be blamed") {
                    Received::Packet(packet) => assert!(sent.contains(&packet)),
                    Received::Reply(reply) => {
                        // Only the first answer to the last question counts.
                        let counts = open_question.take_if(|asked| *asked == reply[1..]).is_some();
                        let received = sender.receive(now, reply).expect("an answer is no offence");
                        assert_eq!(matches!(received, Received::Answer { .. }), counts);
                    }
                    Received::Answer { .. } => panic!("the receiver asked nothing"),
                    Received::Displaced | Received::Noted => {}
                }
            }
            Step::Deliver { .. } => {}
            Step::Junk(bytes) => {
                if let Ok(Received::Answer { .. }) = sender.receive(now, bytes.into()) {
                    assert!(open_question.take().is_some(), "an answer to no question counts");
                }
            }
            Step::Wait { ms } => now += Duration::from_millis(ms.into()),
        }
    }
});
