//! What every implementation must agree on, byte for byte.
//!
//! `vectors.json` is the record. If a change to it is meant, it is a new protocol version: run this
//! test with `SWELL_WRITE_VECTORS=1`, and update `docs/protocol.md`.

mod control;

use std::sync::Arc;

use bytes::Bytes;
use proptest::collection::vec;
use proptest::option;
use proptest::prelude::*;
use serde_json::{Value, json};
use swell_codec::{Commitment, MAX_BLOCK_BYTES, Root};
use swell_types::wire::relay::{
    Cover, Offer, Path, Portion, Referral, Relay, Role, Share, Stripes, Subscription,
};
use swell_types::wire::{
    self, Ack, Hop, List, Load, MAX_PACKET_BYTES, Malformed, Message, Packet, Piece, PieceId,
    Reach, SignedReceipt, Stamp,
};
use swell_types::wire::{BuildName, Features, Hello, Section};
use swell_types::{
    BlobHeader, BlockId, ChainId, Content, Epoch, Header, IndexSet, PublicKey, Receipt, Roster,
    Schedule, SecretKey, Signature, Slice, StakeWeighted, Validator,
};

const VECTORS: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/vectors.json");

/// Datagrams that are not packets, and why.
const MALFORMED: &[(&str, &str)] = &[
    ("empty", ""),
    ("reserved bit", "80"),
    ("urgent without a stamp", "02"),
    ("messages without a stamp", "08 01 0000 01 0c"),
    ("message without a stamp that is no report", "08 01 0000 02 00 01"),
    ("piece without a stamp", "10 0000 0000 ff"),
    ("padding of no bytes", "41 0000 0000"),
    ("padding that is not zero", "41 0000 0000 01"),
    ("short stamp", "01 0000 00"),
    ("bytes left over", "01 0000 0000 00"),
    ("no messages", "09 0000 0000 00"),
    ("message without a tag", "09 0000 0000 01 0000 00"),
    ("control message without a family", "09 0000 0000 01 0000 01 20"),
    ("message longer than its packet", "09 0000 0000 01 0000 02 7f"),
    ("field past its message's length", "09 0000 0000 01 0000 01 00 01"),
    ("section longer than its packet", "09 0000 0000 20 07 02 00"),
    ("seven receipts", "09 0000 0000 01 0000 23 0d 00 ROOT 07"),
    ("boolean of 2", "09 0000 0000 01 0000 02 00 02"),
    ("number above 64 bits", "09 0000 0000 01 0000 0b 04 ffffffffffffffffff02"),
    ("run past 65536", "09 0000 0000 01 0000 27 0a 00 ROOT 02 ffff03 02"),
    ("more runs than bytes", "09 0000 0000 01 0000 29 0a 00 ROOT feffffff0f 00 01"),
];

fn plain_hex(spaced: &str) -> String {
    spaced.replace(' ', "").replace("ROOT", &"07".repeat(32))
}

fn encode(packet: &Packet) -> Vec<u8> {
    let mut bytes = Vec::new();
    packet.encode(&mut bytes);
    bytes
}

fn key(nth: u8) -> SecretKey {
    SecretKey::from_bytes([nth; 32])
}

fn example_packets(header: Header, receipt: &Receipt) -> Vec<(&'static str, Packet)> {
    let stamp = Stamp { number: 0x0102, ticks: 0x0304, urgent: false };
    let stamped = Packet { stamp: Some(stamp), ..Packet::default() };
    let urgent = Packet { stamp: Some(Stamp { urgent: true, ..stamp }), ..Packet::default() };
    let ack = Ack {
        newest: 0x0506,
        held_ticks: 7,
        queue_ms: 8,
        grant_kb_per_s: 12_500,
        earlier: vec![0xfd, 1],
    };
    let ack = Some(Box::new(ack));
    let piece = |id, hop| {
        Some(Piece { alias: 9, id, hop, bytes: Bytes::from_static(b"piece"), hashed: None })
    };
    let carrying = |id, hop| Packet { piece: piece(id, hop), ..stamped.clone() };
    let saying = |message| Packet { messages: vec![(10, message)], ..stamped.clone() };
    let block = header.id();
    let load = Load {
        epoch: 256,
        subscribers: 31,
        uplink_kb_per_s: 12_500,
        lane_kb_per_s: 900_000,
        downlink_kb_per_s: 62_500,
        backlog_ms: 300,
    };
    let Receipt { signer, signature, .. } = *receipt;
    let own = SignedReceipt {
        signer,
        signature,
        set: (256, 77),
        binding: swell_types::Binding::Slot,
        set_signature: None,
    };
    let mut collected = own.clone();
    collected.sign_set(&ChainId::named("tidewater"), &key(2), block);
    let reach = Box::new(Reach { root: block.root, fingerprint: 77, positions: (1..4).into() });
    let (stripes, address) = (Stripes(0x0102), "192.0.2.1:7400".parse().unwrap());
    let portion = Portion { count: 300, stripes, held: (3..9).into() };
    let share = Share { part: stripes, whole: Stripes::only(4) };
    let subscription = Subscription {
        small: swell_types::wire::relay::Small::Whole,
        number: 2,
        seated: share,
        limit: 9,
        unseated: Share::part_of(Stripes::only(15)),
        covers: List(vec![Cover { proposer: [1, 2, 3, 4], share }]),
        wants_headers: true,
        role: Role::Relay { stripe: 4 },
    };
    let offer = Offer {
        number: 2,
        granted: stripes,
        stripes: Stripes::ALL,
        path: Path { marks: List(vec![[1, 2, 3, 4]]), delay_ms: 60, queue_ms: 20 },
        seats: 32,
        taken: 7,
        taken_by_relays: 4,
        seat_us: 3200,
        scarce: Some(11),
    };
    let referral =
        Referral { key: signer, address: Some(address), stripes, delay_ms: 90, rtt_ms: 30 };
    let blob = |content| {
        let (chain, commitment) = (ChainId::named("tidewater"), Commitment::new(9000, [5; 32]));
        let blob = BlobHeader::sign(&chain, &key(1), header.slot, commitment.unwrap(), content);
        Message::AnnounceBlob(9, Arc::new(blob))
    };
    let messages = vec![(65_535, Message::Keep(false)), (0, Message::Keep(true))];
    vec![
        ("nothing", Packet::default()),
        ("stamp", stamped.clone()),
        ("urgent stamp", urgent.clone()),
        ("ack", Packet { ack: ack.clone(), ..Packet::default() }),
        ("chunk, seeded", carrying(PieceId::Chunk(300), Hop::Seed)),
        ("chunk, copied", carrying(PieceId::Chunk(300), Hop::Copy)),
        ("chunk, relayed", carrying(PieceId::Chunk(300), Hop::Relay)),
        ("proof", carrying(PieceId::Proof(11), Hop::Relay)),
        (
            "everything",
            Packet { ack, messages, piece: piece(PieceId::Proof(11), Hop::Seed), ..urgent },
        ),
        ("Keep", saying(Message::Keep(true))),
        ("Load", saying(Message::Load(load))),
        ("Subscribe", saying(Message::Subscribe { epoch: 256, limit: 40 })),
        ("Subscribed", saying(Message::Subscribed { epoch: 256, accepted: true })),
        ("Unsubscribe", saying(Message::Unsubscribe(u64::MAX))),
        ("Announce", saying(Message::Announce(9, Box::new(header)))),
        ("AnnounceBlob, of items", saying(blob(Content::Items))),
        (
            "AnnounceBlob, a slice",
            saying(blob(Content::Slice(Slice { offset: 70_000, bytes: 9500 }))),
        ),
        ("AnnounceBlob, a recipe", saying(blob(Content::Recipe { block: header, parity: 600 }))),
        ("Reserve", saying(Message::Reserve(block, true))),
        ("Extra", saying(Message::Extra(block, -40))),
        ("WantSlices", saying(Message::WantSlices(block.slot, block.proposer, 70_000))),
        ("WantShare", saying(wire::Certify::WantShare { block, lane: true }.into())),
        (
            "Shares",
            saying(
                wire::Certify::Shares {
                    block,
                    aggregate: swell_types::Aggregate {
                        set: 7,
                        signers: (2..5).into(),
                        signature: swell_types::BlsSignature([3; 48]),
                    },
                }
                .into(),
            ),
        ),
        (
            "WantCertificate",
            saying(
                wire::Certify::WantCertificate {
                    header,
                    threshold: swell_types::Threshold::TwoThirds,
                }
                .into(),
            ),
        ),
        (
            "WantSigners",
            saying(wire::Certify::WantSigners { header, positions: (3..9).into() }.into()),
        ),
        ("More", saying(Message::More(block))),
        ("Follow", saying(Message::Follow(block, Box::new(portion)))),
        ("RelaySubscribe", saying(Relay::Subscribe { subscription }.into())),
        ("RelayOffer", saying(Relay::Offer { offer }.into())),
        ("RelayPushing", saying(Relay::Pushing { alias: 7, stripes, count: 300 }.into())),
        ("RelayWantReferrals", saying(Relay::WantReferrals { stripes }.into())),
        (
            "RelayReferrals",
            saying(Relay::Referrals { referrals: wire::List(vec![referral]) }.into()),
        ),
        ("RelayWantDialBack", saying(Relay::WantDialBack.into())),
        ("RelayDialBack", saying(Relay::DialBack { key: block.proposer, address }.into())),
        ("Stop", saying(Message::Stop(block))),
        (
            "Want",
            saying(Message::Want { block, proofs: IndexSet::default(), chunks: (200..900).into() }),
        ),
        ("NeedProof", saying(Message::NeedProof(block, 11))),
        ("Query", saying(Message::Query(block))),
        ("Holding", saying(Message::Holding(block, [0, 2, 3, 9].into_iter().collect()))),
        ("Receipts, own", saying(Message::Receipts(block, List(vec![own])))),
        ("Receipts, collected", saying(Message::Receipts(block, List(vec![collected])))),
        ("Whom", saying(Message::Whom(reach.clone()))),
        ("Reached", saying(Message::Reached(reach))),
        ("DeputyWanted", saying(wire::Deputy::Wanted { guest: block.proposer }.into())),
        ("DeputyAdmit", saying(wire::Deputy::Admit { guest: block.proposer }.into())),
        ("DeputyAdmitted", saying(wire::Deputy::Admitted { guest: block.proposer }.into())),
        ("DeputyFound", saying(wire::Deputy::Found { deputy: block.proposer }.into())),
        ("DeputyDismiss", saying(wire::Deputy::Dismiss { guest: block.proposer }.into())),
        ("Relaying", saying(Message::Relaying(block.root))),
        ("AnnounceRoot", saying(Message::AnnounceRoot(9, block.root))),
        ("Stop, by root", saying(Message::Stop(BlockId::of_root(block.root)))),
        ("WantReceipts", saying(Message::WantReceipts { block, lane: true })),
        ("Headers", saying(Message::Headers(vec![header]))),
        ("WatchRoot", saying(Message::WatchRoot(block.root))),
        ("Watch", saying(Message::Watch(Box::new(header)))),
        ("Refuse", saying(Message::Refuse(block))),
        ("WantTrain", saying(Message::WantTrain { kb_per_s: 400, wait_ms: 30, span_ms: 100 })),
        ("LimitTrains", saying(Message::LimitTrains(400))),
        (
            "Hello",
            saying(Message::Hello(Box::new(Hello {
                offered: Features { bits: 0b101 },
                required: Features { bits: 0b100 },
                build: BuildName::new("0.1.0"),
            }))),
        ),
        ("unknown message", saying(Message::Unknown([0x7f, 1, 2].into()))),
        ("unknown family of control", saying(Message::Unknown([0x20, 0x7f, 1].into()))),
        ("unknown lookup", saying(Message::Unknown([0x20, 0, 0x7f, 1].into()))),
        (
            "section beside a chunk",
            Packet {
                sections: [Section { kind: 7, bytes: Bytes::from_static(b"later") }].into(),
                ..carrying(PieceId::Chunk(1), Hop::Relay)
            },
        ),
        ("Window", saying(Message::Window(64))),
        ("CpuWindow", saying(Message::CpuWindow(64))),
        (
            "report",
            Packet {
                messages: vec![(0, Message::Holding(block, (0..40).into()))],
                ..Packet::default()
            },
        ),
        ("padding", Packet { padding: 3, ..stamped.clone() }),
    ]
    .into_iter()
    .chain(
        control::examples(header, receipt)
            .into_iter()
            .map(|(name, it)| (name, saying(Message::Control(Box::new(it))))),
    )
    .collect()
}

/// Validator `n` has the seed `[n; 32]`.
fn example_roster() -> Roster {
    let validator = |n: u8| Validator {
        key: key(n).public(),
        address: (n != 7).then(|| format!("v{n}.example:9000")),
        stake: u64::from(n).pow(2),
        up_mbps: Some([100.0, 100.0, 250.0, 500.0, 12.5, 10_000.0][usize::from(n) % 6]),
        down_mbps: Some(500.0),
        region: [Some("east"), Some("west"), Some("east"), None][usize::from(n) % 4]
            .map(String::from),
    };
    Roster::new((0..18).map(validator).collect()).unwrap()
}

fn vectors() -> Value {
    let (chain, block) = (ChainId::named("tidewater"), "a block");
    let header =
        Header::sign(&chain, &key(1), 300, swell_codec::encode(block.into()).unwrap().commitment());
    let receipt = Receipt::sign(&chain, &key(2), header.id(), (0..2).chain(40..64).collect());
    let packets = example_packets(header, &receipt).into_iter().map(|(name, packet)| {
        assert_eq!(Packet::decode(encode(&packet).into()).as_ref(), Ok(&packet), "{name}");
        (name.to_string(), json!(hex::encode(encode(&packet))))
    });
    let malformed = MALFORMED.iter().map(|(why, bytes)| (why.to_string(), json!(plain_hex(bytes))));

    let (roster, seed) = (example_roster(), [7; 32]);
    let schedule = Arc::new(StakeWeighted::new(&roster, seed));
    let proposers: Vec<_> = (0..16).map(|slot| schedule.proposer(slot)).collect();
    let epoch = Epoch::first(0, roster.clone(), seed, schedule);
    let members = |lane| epoch.lanes().members(lane).iter().map(|peer| peer.0).collect();
    let lanes: Vec<Vec<u32>> = (0..epoch.lanes().count()).map(members).collect();
    json!({
        "chain": { "name": "tidewater", "id": hex::encode(chain.0) },
        "header": {
            "block": block,
            "secret_key": hex::encode(key(1).to_bytes()),
            "json": header,
            "bytes": hex::encode(header.to_bytes()),
        },
        "receipt": { "secret_key": hex::encode(key(2).to_bytes()), "json": receipt },
        "packets": Value::Object(packets.collect()),
        "malformed": Value::Object(malformed.collect()),
        "epoch": { "roster": roster.validators(), "seed": hex::encode(seed), "proposers": proposers, "lanes": lanes },
    })
}

#[test]
fn the_golden_vectors_hold() {
    let vectors = vectors();
    if std::env::var_os("SWELL_WRITE_VECTORS").is_some() {
        std::fs::write(VECTORS, format!("{vectors:#}\n")).unwrap();
    }
    let recorded: Value = serde_json::from_slice(&std::fs::read(VECTORS).unwrap()).unwrap();
    for (section, value) in vectors.as_object().unwrap() {
        assert_eq!(*value, recorded[section], "{section}");
    }
}

#[test]
fn malformed_datagrams_are_refused() {
    for (why, bytes) in MALFORMED {
        let bytes = hex::decode(plain_hex(bytes)).unwrap();
        assert_eq!(Packet::decode(bytes.into()), Err(Malformed), "{why}");
    }
    let stamp = Some(Stamp { number: 0, ticks: 0, urgent: false });
    let messages = vec![(0, Message::Keep(true)); Packet::MAX_MESSAGES + 1];
    let ack = Ack { earlier: vec![0; Ack::MAX_EARLIER_BYTES + 1], ..Ack::default() };
    let bytes = vec![0; MAX_PACKET_BYTES].into();
    let piece =
        Some(Piece { alias: 0, id: PieceId::Chunk(0), hop: Hop::Seed, bytes, hashed: None });
    for oversized in [
        Packet { stamp, messages, ..Packet::default() },
        Packet { ack: Some(Box::new(ack)), ..Packet::default() },
        Packet { stamp, piece, ..Packet::default() },
    ] {
        assert_eq!(Packet::decode(encode(&oversized).into()), Err(Malformed));
    }
}

#[test]
fn a_chunk_has_nine_bytes_of_framing() {
    let (stamp, bytes) = (Some(Stamp { number: 0, ticks: 0, urgent: false }), vec![0; 1408].into());
    let piece =
        Some(Piece { alias: 0, id: PieceId::Chunk(0), hop: Hop::Seed, bytes, hashed: None });
    assert_eq!(encode(&Packet { stamp, piece, ..Packet::default() }).len(), 1408 + 9);
}

/// The messages of a packet that has this one, and then a `Keep`.
fn read_before_a_keep(body: &[u8]) -> Result<Vec<Message>, Malformed> {
    let stamp = Some(Stamp { number: 0, ticks: 0, urgent: false });
    let messages = vec![(0, Message::Unknown(body.into())), (1, Message::Keep(true))];
    let packet = Packet::decode(encode(&Packet { stamp, messages, ..Packet::default() }).into())?;
    Ok(packet.messages.into_iter().map(|(_, message)| message).collect())
}

#[test]
fn an_unknown_kind_is_skipped_at_every_level_and_a_broken_known_one_is_not() {
    let families: [&[u8]; 7] = [&[], &[32], &[32, 0], &[32, 1], &[32, 2], &[40], &[41]];
    for family in families {
        let body = [family, &[0xEF, 1, 2, 3]].concat();
        let expected = vec![Message::Unknown(body.clone().into()), Message::Keep(true)];
        assert_eq!(read_before_a_keep(&body), Ok(expected));
        assert_eq!(read_before_a_keep(family), Err(Malformed));
    }
}

#[test]
fn every_message_can_grow_a_last_field() {
    let (chain, encoded) = (ChainId::named("tidewater"), swell_codec::encode("a".into()).unwrap());
    let header = Header::sign(&chain, &key(1), 300, encoded.commitment());
    let receipt = Receipt::sign(&chain, &key(2), header.id(), (0..2).collect());
    for (name, packet) in example_packets(header, &receipt) {
        for (_, message) in
            packet.messages.into_iter().filter(|it| !matches!(it.1, Message::Unknown(_)))
        {
            let grown = [wire::Field::encoded(&message), vec![0xff; 200]].concat();
            assert_eq!(
                read_before_a_keep(&grown),
                Ok(vec![message, Message::Keep(true)]),
                "{name}"
            );
        }
    }
}

#[test]
fn the_last_slot_is_not_taken_for_none() {
    let block =
        BlockId { slot: u64::MAX, proposer: key(1).public(), root: Root::from_bytes([7; 32]) };
    assert_eq!(wire::Field::decoded(&wire::Field::encoded(&block)), Ok(block));
}

#[test]
fn the_longest_want_fits_a_packet() {
    let alternate = |end: u32| (1..end).step_by(2).collect();
    let block = BlockId::of_root(Root::from_bytes([0; 32]));
    let want =
        Message::Want { block, proofs: alternate(2_048), chunks: alternate(IndexSet::LIMIT) };
    let stamp = Some(Stamp { number: 0, ticks: 0, urgent: false });
    let packet = Packet { stamp, messages: vec![(0, want)], ..Packet::default() };
    assert_eq!(Packet::decode(encode(&packet).into()), Ok(packet));
}

/// Numbers of every length.
fn number() -> impl Strategy<Value = u64> {
    (any::<u64>(), 0..64).prop_map(|(number, shift)| number >> shift)
}

/// Sets that are written as runs, and sets that are written as bitmaps.
fn set() -> impl Strategy<Value = IndexSet> {
    let run = |(start, len): (u32, u32)| start..IndexSet::LIMIT.min(start + len);
    prop_oneof![
        vec(0..300u32, 0..100).prop_map(IndexSet::from_iter),
        vec((0..IndexSet::LIMIT, 0..3_000u32), 0..5)
            .prop_map(move |runs| runs.into_iter().flat_map(run).collect()),
    ]
}

fn header() -> impl Strategy<Value = Header> {
    (number(), 0..=MAX_BLOCK_BYTES, any::<[u8; 32]>(), any::<[u8; 64]>()).prop_map(
        |(slot, len, tree, signature)| Header {
            slot,
            commitment: Commitment::new(len, tree).unwrap(),
            proposer: PublicKey(tree),
            signature: Signature(signature),
        },
    )
}

fn message() -> impl Strategy<Value = Message> {
    (header(), set(), set(), any::<(bool, u16, u32, u32)>(), 0..23usize).prop_map(
        |(header, one, other, (flag, short, uplink_kb_per_s, lane_kb_per_s), kind)| {
            let (block, epoch) = (header.id(), header.slot);
            let all = [
                Message::Keep(flag),
                Message::Load(Load {
                    epoch,
                    subscribers: short,
                    uplink_kb_per_s,
                    lane_kb_per_s,
                    downlink_kb_per_s: short.into(),
                    backlog_ms: !short,
                }),
                Message::Subscribe { epoch, limit: short },
                Message::Subscribed { epoch, accepted: flag },
                Message::Unsubscribe(epoch),
                Message::Announce(short, Box::new(header)),
                Message::Stop(block),
                Message::Want { block, proofs: other, chunks: one.clone() },
                Message::NeedProof(block, short),
                Message::Query(block),
                Message::Holding(block, one.clone()),
                Message::AnnounceRoot(short, block.root),
                Message::Whom(Box::new(Reach {
                    root: block.root,
                    fingerprint: epoch,
                    positions: one,
                })),
                Message::Receipts(
                    block,
                    List(vec![
                        SignedReceipt {
                            signer: header.proposer,
                            signature: header.signature,
                            set: (epoch, short.into()),
                            binding: [swell_types::Binding::Slot, swell_types::Binding::Proposer]
                                [usize::from(short % 2)],
                            set_signature: flag.then_some(header.signature)
                        };
                        usize::from(short) % 7
                    ]),
                ),
                Message::WantReceipts { block, lane: flag },
                Message::Headers(vec![header; usize::from(short) % 8]),
                Message::WatchRoot(block.root),
                Message::Watch(Box::new(header)),
                Message::Refuse(block),
                Message::WantTrain { kb_per_s: lane_kb_per_s, wait_ms: short, span_ms: !short },
                Message::LimitTrains(lane_kb_per_s),
                Message::CpuWindow(short),
                Message::Reserve(block, flag),
                Message::Extra(block, short.cast_signed()),
                Message::Relaying(block.root),
            ];
            all[kind].clone()
        },
    )
}

fn packet() -> impl Strategy<Value = Packet> {
    let stamp = any::<(u16, u16, bool)>().prop_map(|(number, ticks, urgent)| Stamp {
        number,
        ticks,
        urgent,
    });
    let ack = (any::<(u16, u16, u16, u32)>(), vec(any::<u8>(), 0..=Ack::MAX_EARLIER_BYTES))
        .prop_map(|((newest, held_ticks, queue_ms, grant_kb_per_s), earlier)| {
            Box::new(Ack { newest, held_ticks, queue_ms, grant_kb_per_s, earlier })
        });
    let id =
        prop_oneof![any::<u16>().prop_map(PieceId::Proof), any::<u16>().prop_map(PieceId::Chunk)];
    let hop = prop_oneof![Just(Hop::Seed), Just(Hop::Copy), Just(Hop::Relay)];
    let piece =
        (any::<u16>(), id, hop, vec(any::<u8>(), 0..100)).prop_map(|(alias, id, hop, bytes)| {
            Piece { alias, id, hop, bytes: bytes.into(), hashed: None }
        });
    let messages = vec((any::<u16>(), message()), 0..=Packet::MAX_MESSAGES);
    (option::weighted(0.9, stamp), option::of(ack), messages, option::of(piece)).prop_map(
        |(stamp, ack, messages, piece)| match stamp {
            Some(Stamp { ticks, .. }) => {
                let padding = if piece.is_none() { ticks % 4 } else { 0 };
                let section =
                    |kind| Section { kind, bytes: vec![kind; 40 * usize::from(kind)].into() };
                let sections =
                    (0..(ticks >> 8) as u8 % 16).skip(8).map(|nth| section(nth - 8)).collect();
                Packet { stamp, ack, messages, sections, piece, padding }
            }
            None => Packet { ack, ..Packet::default() },
        },
    )
}

proptest! {
    #[test]
    fn packets_round_trip(packet in packet()) {
        let bytes = encode(&packet);
        prop_assert_eq!(bytes.len(), packet.encoded_len());
        prop_assert!(bytes[0] < 0x80, "the top bit is the transport's");
        prop_assert_eq!(Packet::decode(bytes.into()), Ok(packet));
    }

    #[test]
    fn a_packet_cut_before_its_piece_is_refused(packet in packet(), cut: prop::sample::Index) {
        let mut bytes = encode(&packet);
        let tail = packet.piece.map_or(packet.padding.into(), |piece| piece.bytes.len());
        bytes.truncate(cut.index(bytes.len() - tail));
        prop_assert_eq!(Packet::decode(bytes.into()), Err(Malformed));
    }

    #[test]
    fn a_message_adds_its_stated_length(message in message()) {
        let packet = |count| Packet { messages: vec![(0, message.clone()); count], ..Packet::default() };
        prop_assert_eq!(encode(&packet(2)).len() - encode(&packet(1)).len(), message.encoded_len());
    }

    #[test]
    fn headers_round_trip(header in header()) {
        prop_assert_eq!(Header::from_bytes(&header.to_bytes()), Ok(header));
        prop_assert_eq!(Header::from_bytes(&[header.to_bytes(), vec![0]].concat()), Err(Malformed));
        prop_assert_eq!(serde_json::from_value::<Header>(json!(header)).unwrap(), header);
    }
}
