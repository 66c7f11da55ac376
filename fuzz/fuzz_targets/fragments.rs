//! Fragments that are lost, repeated and reordered join into packets that were sent, or into none;
//! and no datagram at all upsets the parser or the reassembly.
#![no_main]

// These modules are private to the node, and depend on nothing else in it.
#[path = "../../crates/node/src/transport/fragments.rs"]
mod fragments;
#[path = "../../crates/node/src/transport/frame.rs"]
mod frame;

use bytes::Bytes;
use fragments::{BASE_FRAME_BYTES, Fragments, Joined};
use frame::Frame;
use swell_protocol::wire::MAX_PACKET_BYTES;

#[derive(arbitrary::Arbitrary, Debug)]
enum Step {
    Send {
        len: u16,
        extra_frame_bytes: u8,
    },
    Deliver {
        nth: u8,
        again: bool,
    },
    /// Bytes from a hostile peer, on a connection of its own.
    Junk(Vec<u8>),
}

libfuzzer_sys::fuzz_target!(|steps: Vec<Step>| {
    let [mut sender, mut receiver, mut victim]: [Fragments; 3] = Default::default();
    let (mut sent, mut in_flight) = (Vec::new(), Vec::<Bytes>::new());
    for step in steps.into_iter().take(128) {
        match step {
            Step::Send { len, extra_frame_bytes } => {
                // Each packet starts with its number, and no two of its fragments are alike.
                let (nth, last) = (sent.len(), usize::from(len) % MAX_PACKET_BYTES);
                let packet = Bytes::from_iter((0..=last).map(|at| (nth + at % 251) as u8));
                let limit = BASE_FRAME_BYTES + usize::from(extra_frame_bytes);
                for fragment in sender.split(&packet, limit) {
                    let frame = Frame::Fragment(fragment).encode();
                    assert!(frame.len() <= limit);
                    in_flight.push(frame);
                }
                sent.push(packet);
            }
            Step::Deliver { nth, again } if !in_flight.is_empty() => {
                let at = usize::from(nth) % in_flight.len();
                let frame = if again { in_flight[at].clone() } else { in_flight.remove(at) };
                let Ok(Frame::Fragment(fragment)) = Frame::decode(frame) else {
                    panic!("a fragment does not survive the wire")
                };
                let joined = receiver.join(fragment).expect("an honest peer would be blamed");
                if let Joined::Packet(packet) = joined {
                    assert!(sent.contains(&packet));
                }
            }
            Step::Deliver { .. } => {}
            Step::Junk(bytes) => {
                let Ok(frame) = Frame::decode(bytes.into()) else { continue };
                assert_eq!(Frame::decode(frame.clone().encode()).as_ref(), Ok(&frame));
                if let Frame::Fragment(fragment) = frame {
                    victim.join(fragment).ok();
                }
            }
        }
    }
});
