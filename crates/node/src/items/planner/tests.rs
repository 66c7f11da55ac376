use std::time::Duration;

use swell_codec::{Commitment, Root};
use swell_protocol::signing::GrantNews;
use swell_protocol::{
    Answer, ChainId, Engine, Epoch, Listed, PeerId, Roster, SecretKey, Time, Timing, Validator,
};

use super::*;

const SLOT: Slot = 50;
const MAX_BLOCK_BYTES: u64 = 5_000_000;

/// A planner at a node that has every even slot. A draft is a number.
struct Rig {
    planner: Planner<u8>,
    swarm: Swarm,
    now: Time,
}

fn key(number: u8) -> SecretKey {
    SecretKey::from_bytes([number; 32])
}

fn header(slot: Slot) -> Box<Header> {
    let commitment = Commitment::new(slot, [0; 32]).unwrap();
    Box::new(Header::sign(&ChainId::named("test"), &key(1), slot, commitment))
}

fn items(count: usize, bytes: usize) -> Vec<Batch> {
    Batch::parse(Batch::body(vec![vec![7; bytes]; count]).unwrap()).unwrap()
}

fn blob() -> Arc<Encoded> {
    Arc::new(swell_codec::encode("items".into()).unwrap())
}

impl Rig {
    fn new() -> Self {
        let validator = |number| Validator {
            key: key(number).public(),
            address: None,
            stake: 1,
            up_mbps: None,
            down_mbps: None,
            region: None,
        };
        let roster = Roster::new(vec![validator(0), validator(1)]).unwrap();
        let epoch = Arc::new(Epoch::first(0, roster, [0; 32], Arc::new(Listed(vec![0, 1]))));
        let defaults = Config::new(ChainId::named("test"), key(0), [0; 32]);
        let config = Config { max_block_bytes: MAX_BLOCK_BYTES, ..defaults };
        let (planner, now) = (Planner::new(&config), Time::ZERO);
        let peer = Swarm::new(
            Config::new(config.chain, key(1), [1; 32]),
            Default::default(),
            epoch.clone(),
            SLOT,
            now,
        );
        let mut rig =
            Self { planner, swarm: Swarm::new(config, Default::default(), epoch, SLOT, now), now };
        rig.catch_up(peer);
        rig
    }

    /// Items wait until the node may sign, so it hears from the other validator first.
    fn catch_up(&mut self, mut peer: Swarm) {
        let connected = |peer| {
            Input::Live(live::Input::Connected {
                peer: PeerId(peer),
                packet_bytes: 1400,
                version: 3,
            })
        };
        self.swarm.handle(self.now, connected(1));
        peer.handle(self.now, connected(0));
        while self.swarm.may_publish(self.now, SLOT, 0, None).is_err() {
            self.now += Duration::from_millis(10);
            assert!(self.now - Time::ZERO < Duration::from_secs(10), "it does not catch up");
            while let Some((_, packet)) = self.swarm.poll_transmit(self.now) {
                peer.handle(self.now, Input::Live(live::Input::Packet(PeerId(0), packet)));
            }
            while let Some(output) = peer.poll_output() {
                if let Output::Grants(_) = output {
                    peer.handle(self.now, Input::Grants(GrantNews::Saved));
                }
            }
            while let Some((_, packet)) = peer.poll_transmit(self.now) {
                self.swarm.handle(self.now, Input::Live(live::Input::Packet(PeerId(1), packet)));
            }
        }
        while self.swarm.poll_output().is_some() {}
    }

    fn ahead(&mut self, slot: Slot, items: Vec<Batch>) -> Result<(), AheadError> {
        self.planner.ahead(&self.swarm, slot, items).map(drop)
    }

    fn hear(&mut self, output: Output) -> Option<Input> {
        self.planner.on_output(&self.swarm, &output)
    }

    fn poll(&mut self) -> Option<Work<u8>> {
        self.planner.poll(&self.swarm)
    }

    fn done(&mut self, done: Done<u8>) -> Option<Input> {
        let told = self.planner.on_done(&self.swarm, done);
        if let Some(
            input @ (Input::Live(live::Input::Waiting { .. })
            | Input::Live(live::Input::Ahead { .. })),
        ) = &told
        {
            self.swarm.handle(self.now, input.clone());
        }
        while let Some(output) = self.swarm.poll_output() {
            self.hear(output);
        }
        told
    }

    /// Does all the work that there is, and names it. Every draft needs `need` parity chunks.
    fn work(&mut self, need: u32) -> Vec<String> {
        let mut names = Vec::new();
        while let Some(work) = self.poll() {
            let drafted = |header: &Header| Done::Drafted(header.id(), Some((0, need)));
            let (name, slot, done) = match work {
                Work::Queue(slot, batches) => {
                    let bytes = batches.iter().map(Batch::bytes).sum::<usize>();
                    ("queue", slot, Done::Queued(slot, bytes as u64))
                }
                Work::Pack(slot, bytes) => {
                    ("pack", slot, Done::Packed(slot, Some((blob(), bytes as u64))))
                }
                Work::Unpack(slot, _) => ("unpack", slot, Done::Stored),
                Work::Forget(slot) => ("forget", slot, Done::Stored),
                Work::Draft(header, _) => ("draft", header.slot, drafted(&header)),
                Work::Refill(header, _) => ("refill", header.slot, drafted(&header)),
                Work::Mend(header, ..) => ("mend", header.slot, Done::Mended(header.id(), None)),
                Work::Stream(work) => panic!("nothing is streamed here: {work:?}"),
            };
            assert!(name == "mend" || self.poll().is_none(), "the cache has one user at a time");
            let told = match self.done(done) {
                Some(Input::Live(live::Input::Drafted(_, Some(need)))) => format!(", needs {need}"),
                _ => String::new(),
            };
            names.push(format!("{name} {slot}{told}"));
        }
        names
    }
}

#[test]
fn calls_are_queued_together_and_packed_only_when_the_engine_asks() {
    let mut rig = Rig::new();
    (0..5).for_each(|_| rig.ahead(SLOT + 2, items(1, 100)).unwrap());
    assert_eq!(rig.work(0), ["queue 52"]);
    rig.ahead(SLOT + 2, items(2, 1_000_000)).unwrap();
    assert_eq!(rig.work(0), ["queue 52", "pack 52"]);
}

#[test]
fn the_engine_hears_of_the_first_call_before_its_items_are_queued() {
    let mut rig = Rig::new();
    let mut call = |items| rig.planner.ahead(&rig.swarm, SLOT, items).unwrap();
    let [none, first, second] = [Vec::new(), items(1, 100), items(1, 100)].map(&mut call);
    assert!(none.is_none() && second.is_none());
    assert!(matches!(first, Some(Input::Live(live::Input::Waiting { slot: SLOT, item_bytes: 0 }))));
}

#[test]
fn a_large_call_is_split_and_no_more_than_a_block_goes_ahead() {
    let mut rig = Rig::new();
    let too_much = Err(AheadError::TooMuch { max: MAX_BLOCK_BYTES });
    rig.ahead(SLOT, items(4, 1_000_000)).unwrap();
    assert_eq!(rig.ahead(SLOT, items(1, 1_000_000)), too_much);
    assert_eq!(rig.work(0), ["queue 50", "pack 50", "queue 50"]);
    assert_eq!(rig.ahead(SLOT, items(1, 1_000_000)), too_much);
    assert_eq!(rig.ahead(SLOT + 1, items(1, 1)), Err(AheadError::OutOfTurn(SLOT + 1)));
    assert!(matches!(rig.ahead(SLOT + 4, items(1, 1)), Err(AheadError::WrongTime { .. })));
    assert_eq!(rig.ahead(SLOT + 2, items(4, 1_000_000)), Ok(()));
}

#[test]
fn items_that_have_not_left_when_the_block_is_published_never_do() {
    let mut rig = Rig::new();
    rig.ahead(SLOT, items(1, 999_996)).unwrap();
    assert!(rig.poll().is_some());
    rig.ahead(SLOT, items(1, 196)).unwrap();
    rig.planner.on_publishing(SLOT);
    rig.done(Done::Queued(SLOT, 1_000_000));
    assert!(rig.poll().is_none());
    rig.swarm.handle(rig.now, Input::Slot(SLOT + 1));
    rig.work(0);
    assert_eq!((rig.planner.tally().sent_bytes, rig.planner.tally().unsent_bytes), (0, 1_000_200));
}

#[test]
fn the_nearest_slots_draft_comes_first_and_waits_only_for_its_own_items() {
    let mut rig = Rig::new();
    for slot in [SLOT + 2, SLOT + 1, SLOT] {
        rig.hear(Output::Live(live::Output::Items(header(slot).id(), Bytes::new())));
    }
    rig.hear(Output::Live(live::Output::Recipe(header(SLOT - 2), Bytes::new())));
    rig.hear(Output::Live(live::Output::Recipe(header(SLOT + 1), Bytes::new())));
    rig.ahead(SLOT + 2, items(1, 1)).unwrap();
    let drafts = ["unpack 51", "draft 51, needs 9", "draft 48, needs 9"];
    assert_eq!(rig.work(9), [drafts, ["queue 52", "unpack 50", "unpack 52"]].concat());
}

#[test]
fn a_draft_is_finished_when_its_parity_comes_or_at_once_if_it_needs_none() {
    let mut rig = Rig::new();
    rig.hear(Output::Live(live::Output::Recipe(header(SLOT), Bytes::new())));
    assert_eq!(rig.work(0), ["draft 50", "mend 50"]);

    let id = header(SLOT + 1).id();
    rig.hear(Output::Live(live::Output::Recipe(header(SLOT + 1), Bytes::new())));
    assert_eq!(rig.work(5), ["draft 51, needs 5"]);
    rig.hear(Output::Live(live::Output::Items(header(SLOT + 2).id(), Bytes::new())));
    assert!(matches!(rig.poll(), Some(Work::Unpack(..))));
    assert!(rig.hear(Output::Live(live::Output::Mend(id, Pieces::default()))).is_none());
    assert!(matches!(rig.poll(), Some(Work::Mend(..))), "it does not wait for the cache");
    assert!(matches!(
        rig.done(Done::Mended(id, Some(blob()))),
        Some(Input::Live(live::Input::Assembled(_, Some(_))))
    ));
    let again = rig.hear(Output::Live(live::Output::Mend(id, Pieces::default())));
    assert!(matches!(again, Some(Input::Live(live::Input::Assembled(_, None)))));
}

#[test]
fn late_items_lower_a_drafts_need_but_cannot_be_dripped_for_ever() {
    let mut rig = Rig::new();
    rig.hear(Output::Live(live::Output::Recipe(header(SLOT), Bytes::new())));
    rig.work(9);
    let mut drip = |need| {
        rig.hear(Output::Live(live::Output::Items(header(SLOT).id(), Bytes::new())));
        rig.work(need)
    };
    assert_eq!(drip(8), ["unpack 50", "refill 50, needs 8"]);
    (1..MAX_REFILLS).for_each(|_| assert_eq!(drip(8), ["unpack 50", "refill 50"]));
    assert_eq!(drip(1), ["unpack 50"]);
}

#[test]
fn parity_that_comes_during_a_refill_is_used_after_it() {
    let mut rig = Rig::new();
    let id = header(SLOT).id();
    rig.hear(Output::Live(live::Output::Recipe(header(SLOT), Bytes::new())));
    assert!(rig.poll().is_some());
    rig.hear(Output::Live(live::Output::Mend(id, Pieces::default())));
    assert!(rig.poll().is_none() && rig.done(Done::Drafted(id, Some((0, 3)))).is_none());
    assert_eq!(rig.work(3), ["mend 50"]);
}

#[test]
fn the_farthest_draft_makes_way_and_a_verdict_ends_a_draft() {
    let mut rig = Rig::new();
    for slot in [SLOT + 2, SLOT - 2, SLOT - 1, SLOT + 1] {
        assert!(rig.hear(Output::Live(live::Output::Recipe(header(slot), Bytes::new()))).is_none());
    }
    let told = rig.hear(Output::Live(live::Output::Recipe(header(SLOT), Bytes::new())));
    assert!(
        matches!(told, Some(Input::Live(live::Input::Drafted(id, None))) if id.slot == SLOT + 2)
    );
    for slot in [SLOT - 2, SLOT - 1, SLOT + 1] {
        rig.hear(Output::Answer(header(slot).id().root, Answer::Invalid(None)));
    }
    assert_eq!(rig.work(1), ["draft 50, needs 1"]);
}

#[test]
fn a_proposers_unread_blobs_are_bounded_and_push_out_nobody_elses() {
    let mut rig = Rig::new();
    let megabyte = Bytes::from(vec![0; 1_000_000]);
    (0..20).for_each(|_| {
        _ = rig.hear(Output::Live(live::Output::Items(header(SLOT + 1).id(), megabyte.clone())))
    });
    rig.hear(Output::Live(live::Output::Items(header(SLOT).id(), megabyte)));
    assert_eq!(rig.planner.tally().dropped_blobs, 14);
    assert_eq!(rig.work(0), [&["unpack 50"][..], &["unpack 51"; 6]].concat());
}

#[test]
fn a_slots_items_are_forgotten_when_its_block_has_come_or_its_time_is_over() {
    let mut rig = Rig::new();
    for slot in [SLOT, SLOT + 1] {
        rig.hear(Output::Live(live::Output::Items(header(slot).id(), Bytes::new())));
    }
    rig.work(0);
    let id = BlockId::unsigned(SLOT + 1, Root::from_bytes([0; 32]));
    let timing = Timing { verdict: Duration::from_millis(1), ..Timing::default() };
    rig.hear(Output::Event(Event::Available(id, timing)));
    assert_eq!(rig.work(0), ["forget 51"]);
    rig.swarm.handle(rig.now, Input::Slot(SLOT + rig.swarm.calendar().live(0).end()));
    assert!(rig.poll().is_none());
    rig.swarm.handle(rig.now, Input::Slot(SLOT + rig.swarm.calendar().live(0).end() + 1));
    assert_eq!(rig.work(0), ["forget 50"]);
}

#[test]
fn the_engine_is_told_of_a_blob_only_if_the_cache_takes_it() {
    let (mut rig, blob) = (Rig::new(), header(SLOT + 1).id());
    for (done, is_kept) in [(Done::Refused, false), (Done::Stored, true)] {
        rig.hear(Output::Live(live::Output::Items(blob, Bytes::new())));
        assert!(matches!(rig.poll(), Some(Work::Unpack(..))));
        assert_eq!(
            matches!(rig.done(done), Some(Input::Live(live::Input::Kept(id))) if id == blob),
            is_kept
        );
    }
}
