//! One of a trusting follower's three upstreams, and a child, send any bytes as tips. The upstream may sign them.
//! Any text is refused, or is a cursor that survives a round trip.
#![no_main]

use std::sync::Arc;
use std::time::Duration;

use arbitrary::Arbitrary;
use swell_protocol::seam::{Link, Links, Report};
use swell_protocol::tips::{Input, Order, Output, Tips};
use swell_protocol::wire::tips::{Tip, Tips as Message};
use swell_protocol::wire::{Field, MAX_PACKET_BYTES};
use swell_protocol::{
    ChainId, Config, Epoch, FollowerId, Membership, PeerId, Roster, SecretKey, Time, Told,
    Validator,
};

#[derive(Arbitrary, Debug)]
enum Step<'a> {
    Upstream { bytes: &'a [u8], is_signed: bool },
    Child(&'a [u8]),
    Tick(u8),
    Cursor(&'a str),
}

fn key(number: u8) -> SecretKey {
    SecretKey::from_bytes([number; 32])
}

// With `is_alone`, that upstream is the only one, and is believed. That reaches the fetching of sets.
libfuzzer_sys::fuzz_target!(|input: (bool, Vec<Step>)| {
    let ((is_alone, steps), chain, liar) = (input, ChainId::named("fuzz"), key(0));
    let validator = |number| {
        let (address, up_mbps, down_mbps, region) = Default::default();
        Validator { key: key(number).public(), stake: 1, address, up_mbps, down_mbps, region }
    };
    let roster = Roster::new((0..4).map(validator).collect()).unwrap();
    let config = Config {
        upstreams: (0..if is_alone { 1 } else { 3 }).map(|it| key(it).public()).collect(),
        trusts_upstreams: true,
        slots_follow_clock: false,
        ..Config::new(chain, key(9), [0; 32])
    };
    let epoch = Arc::new(Epoch::first(0, roster, [0; 32], Arc::new(Told)));
    let (mut now, child) = (Time::ZERO, FollowerId(0).connection());
    let members = Membership::new(now, &config, epoch, 0);
    let mut tips = Tips::new(config, now);
    let link = |peer| Link { peer, is_live: true, is_contact: true, rtt: None, backlog: 0 };
    let links = Links { all: [PeerId(0), child].map(link).into(), ..Links::default() };
    for step in [Step::Tick(0)].into_iter().chain(steps) {
        let (peer, bytes, is_signed) = match step {
            Step::Upstream { bytes, is_signed } => (PeerId(0), bytes, is_signed),
            Step::Child(bytes) => (child, bytes, false),
            Step::Tick(tenths) => {
                now += Duration::from_millis(100) * tenths.into();
                tips.on_report(now, &members, &Report::Tick(links.clone()));
                (child, &[][..], false)
            }
            Step::Cursor(text) => {
                let cursor = text.parse::<swell_store::Cursor>();
                assert!(cursor.ok().is_none_or(|cursor| cursor.to_string() == text));
                continue;
            }
        };
        if let Ok(mut message) = Message::read(&mut bytes.to_vec().into()) {
            assert_eq!(Message::decoded(&message.encoded()).as_ref(), Ok(&message));
            if let (Message::Latest { tips }, true) = (&mut message, is_signed) {
                let sign = |it: &Tip| Tip::sign(&chain, &liar, it.time_ms, it.saying.clone());
                tips.0 = tips.0.iter().map(sign).collect();
            }
            tips.on_report(now, &members, &Report::Message(peer, Box::new(message.into())));
        }
        tips.run_timers(now, &members);
        assert!(tips.deadline() > now);
        while let Some(order) = tips.poll_order() {
            match order {
                Order::Send(_, message) => {
                    assert!(message.encoded().len() < MAX_PACKET_BYTES - 256)
                }
                Order::Driver(Output::Describe(slot)) => {
                    let description = ([0; 32], vec![0; 5000].into());
                    tips.handle(now, &members, Input::Described(slot, Some(description)));
                }
                Order::Driver(Output::LookUp(slot)) => {
                    let found = (0, [1; 32], vec![0; 5000].into());
                    tips.handle(now, &members, Input::LookedUp(slot, Some(found)));
                }
                Order::Driver(output) => assert!(is_alone, "one liar has decided {output:?}"),
            }
        }
    }
});
