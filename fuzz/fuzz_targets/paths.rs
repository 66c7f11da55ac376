//! No datagram upsets the parsers of path checks and of a sentry's messages. A peer that has a link's keys, and sends
//! any checks from anywhere, joins no address whose nonce it has not seen, and cannot keep the node awake.
#![no_main]
#![allow(dead_code)]

// These modules are private to the node, and depend on nothing else in it but `Route`.
#[path = "../../crates/node/src/transport/multipath/candidate.rs"]
mod candidate;
#[path = "../../crates/node/src/transport/multipath/check.rs"]
mod check;
#[path = "../../crates/node/src/sentry/format.rs"]
mod format;
#[path = "../../crates/node/src/transport/multipath/paths.rs"]
mod paths;

mod socket {
    #[derive(Clone, Copy, Debug, PartialEq, Eq)]
    pub struct Route {
        pub remote: std::net::SocketAddr,
        pub local_ip: Option<std::net::IpAddr>,
    }
}

use std::net::{IpAddr, SocketAddr};
use std::time::Duration;

use check::{Check, Token};
use format::{Header, Message};
use paths::{Paths, Ranks};
use socket::Route;
use swell_protocol::Time;
use swell_protocol::wire::Field;

/// The peer can forge this port's datagrams, and gets none that are sent there.
const VICTIM: u16 = 3;

#[derive(arbitrary::Arbitrary, Debug)]
enum Step {
    Datagram(Vec<u8>),
    Offer(Vec<u8>),
    Ask {
        from: u8,
        number: u32,
        flags: [bool; 2],
        rank: Option<u8>,
        token: u32,
    },
    /// Answers one check that was sent, with the token of another.
    Answer {
        from: u8,
        nth: u8,
        token_of: u8,
        is_joined: bool,
    },
    Send {
        packets: u8,
        is_urgent: bool,
    },
    Surrender(u8),
    Wait {
        millis: u16,
        can_pay: bool,
    },
}

fn route(nth: u8) -> Route {
    let local_ip = [None, Some([10, 0, 0, 1].into())][usize::from(nth >> 7)];
    Route { remote: ([10, 0, 0, 2], u16::from(nth % 16)).into(), local_ip }
}

struct ByPort;

impl Ranks for ByPort {
    fn local(&self, _: Option<IpAddr>) -> u8 {
        0
    }

    fn remote(&self, address: SocketAddr) -> u8 {
        15 - address.port() as u8
    }
}

fn parse(datagram: &[u8]) {
    assert_eq!(Check::open(datagram, &[1; 32]), None);
    if let Some(message) = Message::parse(datagram) {
        assert_eq!(Message::parse(&message.encoded()), Some(message));
    }
    if let Some((header, inner)) = Header::split(datagram) {
        let mut again = Vec::new();
        header.write(&mut again);
        assert_eq!(Header::split(&[&again, inner].concat()), Some((header, inner)));
    }
}

libfuzzer_sys::fuzz_target!(|steps: Vec<Step>| {
    let (mut paths, mut now) = (Paths::new(route(0), [7; 32]), Time::ZERO);
    let mut sent = Vec::<(Route, Check)>::new();
    for step in steps {
        match step {
            Step::Datagram(datagram) => parse(&datagram),
            Step::Offer(all) => paths.offer(now, &Vec::from_iter(all.into_iter().map(route))),
            Step::Ask { from, number, flags: [is_joined, is_alarm], rank, token } => {
                let (token, nonce) = (Token { number: token, secret: [0; 8] }, [0; 8]);
                let check =
                    Check { is_answer: false, is_joined, is_alarm, rank, number, nonce, token };
                let opened = Check::open(&check.seal([0; 8], &[1; 32]), &[1; 32]).unwrap();
                paths.on_question(now, route(from), &opened);
            }
            Step::Answer { from, nth, token_of, is_joined } => {
                let back = |nth: u8| sent.iter().rev().nth(nth.into()).copied();
                let Some(((to, asked), (_, other))) = back(nth).zip(back(token_of)) else {
                    continue;
                };
                let nonce = if to.remote.port() == VICTIM { [0; 8] } else { asked.nonce };
                let answer =
                    Check { is_answer: true, is_joined, nonce, token: other.token, ..asked };
                paths.on_answer(now, route(from), &answer, true);
            }
            Step::Send { packets, is_urgent } => paths.on_sent(now, packets.into(), is_urgent),
            Step::Surrender(nth) => paths.surrender(now, route(nth).remote),
            Step::Wait { millis, can_pay } => {
                now += Duration::from_millis(millis.into());
                paths.choose(now, &ByPort);
                paths.ask(now, |route, check| {
                    sent.extend(can_pay.then_some((route, check)));
                    can_pay
                });
                assert!(paths.deadline() > now);
            }
        }
        assert!(paths.joined().chain([paths.in_use().remote]).all(|it| it.port() != VICTIM));
    }
});
