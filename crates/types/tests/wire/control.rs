//! One example of each message of custody, signing and addresses, for the golden vectors.

use swell_types::wire::addresses::{AddressRecord, Addresses};
use swell_types::wire::bulletins::{self, Bookmark, Bulletin, Bulletins, Change, Head};
use swell_types::wire::grants::{
    Claim, Fate, Holder, Intent, Offer, Past, Predecessor, Release, Rival, Taken, Terms,
};
use swell_types::wire::lookup::*;
use swell_types::wire::repair::*;
use swell_types::wire::signing::*;
use swell_types::wire::timings::{Timed, Timings};
use swell_types::wire::tips::{Saying, SetName, Tip, Tips, Turn};
use swell_types::wire::{Control, List};
use swell_types::{ChainId, Header, Receipt, SecretKey, Term};

pub fn examples(header: Header, receipt: &Receipt) -> Vec<(&'static str, Control)> {
    [
        lookups(header, receipt),
        repairs(header),
        signings(header),
        addresses(),
        tips(header),
        bulletins(header),
        timings(header),
    ]
    .concat()
}

fn named<T: Into<Control>>(examples: Vec<(&'static str, T)>) -> Vec<(&'static str, Control)> {
    examples.into_iter().map(|(name, message)| (name, message.into())).collect()
}

fn tips(Header { proposer: signer, signature, .. }: Header) -> Vec<(&'static str, Control)> {
    let turns = List(vec![Turn { slot: 300, set: 256, positions: (2..3).into() }]);
    let fingerprint = [7; 32];
    let set = SetName { first_slot: 256, fingerprint, copy: [8; 32], bytes: 900 };
    let sets = List(vec![set]);
    let sayings = [Saying::Slots { slot: Some(300), turns, sets: 9000 }, Saying::Sets { sets }];
    let tips = List(sayings.map(|saying| Tip { saying, signer, time_ms: 9000, signature }).into());
    named(vec![
        ("Tips::Want", Tips::Want { signers: List(vec![signer]) }),
        ("Tips::Latest", Tips::Latest { tips }),
        ("Tips::Fetch", Tips::Fetch { fingerprint, offset: 4096 }),
        ("Tips::Which", Tips::Which { slot: 300 }),
        ("Tips::InForce", Tips::InForce { slot: 300, set: Some(set) }),
        ("Tips::Part", Tips::Part { fingerprint, offset: 4096, total: 4098, bytes: "]}".into() }),
    ])
}

fn bulletins(header: Header) -> Vec<(&'static str, Control)> {
    let Header { proposer: author, signature, .. } = header;
    let next = |body| Bulletins::Next {
        bulletin: Box::new(Bulletin { author, log: 8000, time_ms: 9000, body, signature }),
    };
    let notes = List(vec![Lookup::PastSets { first_slots: List(vec![256]) }]);
    let summary = Summary { slot: 300, ..Default::default() };
    let head = Box::new(Head { first: 2, next: 5, end: Sequel::End, summary, notes });
    let changes =
        vec![Change::Listed { header, state: 700, set: 256 }, Change::Gone { block: header.id() }];
    let authors = List(vec![(author, Bookmark { log: 8000, next: 4 })]);
    named(vec![
        ("Bulletins::Want", Bulletins::Want { authors }),
        ("Bulletins::Next", next(bulletins::Body::Head { head })),
        (
            "Bulletins::Next, a page",
            next(bulletins::Body::Page { number: 4, changes: List(changes) }),
        ),
    ])
}

fn timings(header: Header) -> Vec<(&'static str, Control)> {
    let (root, slot) = (header.id().root, Some(300));
    let timed = Some(Timed { is_done: true, ms: 719, bound: 1 });
    named(vec![
        ("Timings::Ask", Timings::Ask { root, slot }),
        ("Timings::Answer", Timings::Answer { root, slot, is_known: true, timed }),
    ])
}

fn addresses() -> Vec<(&'static str, Control)> {
    let (chain, key) = (ChainId::named("tidewater"), SecretKey::from_bytes([1; 32]));
    let places = ["192.0.2.1:7400", "[2001:db8::1]:7400"].map(|it| it.parse().unwrap());
    let record = AddressRecord::sign(&chain, &key, 300, &places);
    let examples = [
        ("Addresses::Record", Addresses::Record { record }),
        ("Addresses::Holding", Addresses::Holding),
        ("Addresses::Want", Addresses::Want { keys: List(vec![(key.public(), 300)]) }),
    ];
    examples.map(|(name, message)| (name, Control::Addresses { message })).into()
}

fn lookups(header: Header, receipt: &Receipt) -> Vec<(&'static str, Control)> {
    let (root, key, signature, nonce) = (header.id().root, header.proposer, header.signature, 300);
    let setup =
        Setup { sets: List(vec![(256, 77)]), told: 1, timing: 5, max_block_bytes: 32_000_000 };
    let state = PeerState { slot: 300, reached: 301, aged: 200, ..Default::default() };
    let summary =
        Summary { slot: 300, poll: Some((4, 299)), path: List(vec![[3; 8]]), ..Default::default() };
    let statement = Box::new(Statement {
        signer: key,
        asker: receipt.signer,
        nonce,
        state,
        setup: setup.clone(),
    });
    let found = Box::new(Found {
        root,
        stamp: 9,
        reply: Reply::Part { chunks: 16 },
        commitment: Some(header.commitment),
        header: Some(header),
        has_certificate: true,
    });
    let receipts = List(vec![receipt.clone()]);
    named(vec![
        ("Lookup::Setup", Lookup::Setup { setup }),
        ("Lookup::Poll", Lookup::Poll { nonce, is_urgent: true }),
        ("Lookup::Status", Lookup::Status { nonce: Some(nonce), state }),
        ("Lookup::Summary", Lookup::Summary { nonce: None, summary }),
        ("Lookup::Linked", Lookup::Linked { set: 7, positions: List(vec![1, 300]) }),
        ("Lookup::PastPrints", Lookup::PastPrints { sets: List(vec![(10, 77), (300, 1 << 60)]) }),
        ("Lookup::PastSets", Lookup::PastSets { first_slots: List(vec![10, 300]) }),
        (
            "Lookup::SetNotes",
            Lookup::SetNotes {
                notes: SetNotes {
                    unheld_before: 5,
                    with_leavers: List(vec![(10, 300)]),
                    withdrawn: List(vec![(400, 77)]),
                },
            },
        ),
        ("Lookup::PollVia", Lookup::PollVia { target: key, nonce }),
        ("Lookup::PollFor", Lookup::PollFor { asker: key, nonce }),
        ("Lookup::Signed", Lookup::Signed { statement, signature }),
        ("Lookup::Find", Lookup::Find { find: Find { root, stamp: 9, scope: Scope::Links } }),
        ("Lookup::Found", Lookup::Found { found }),
        ("Lookup::WantCertificate", Lookup::WantCertificate { root, first: 8 }),
        (
            "Lookup::Certificate",
            Lookup::Certificate { header: Box::new(header), first: 8, receipts },
        ),
    ])
}

fn repairs(header: Header) -> Vec<(&'static str, Control)> {
    let (root, signature, nonce) = (header.id().root, header.signature, [6; 16]);
    let ranges = Ranges { after: Some(header.id()), digests: List(vec![(4, [3; 8])]) };
    let items = Items::Blocks { headers: List(vec![(header, 9000)]), sets: List(vec![3]) };
    let term = Term { slot: Some(300), left_ms: 9000 };
    let body = Body::Confirm { life: 9, blocks: List(vec![(root, term)]) };
    let letter = Letter { from: header.proposer, to: header.proposer, nonce, stamp: 5, body };
    let coverage = Coverage { is_caught_up: false, deleted_before: 2, is_outside: true };
    let route = Route { asker: header.proposer, lister: header.proposer, id: 5 };
    let page = RelayedPage { route, items: items.clone(), sequel: Sequel::Limited { coverage } };
    named(vec![
        ("Repair::CompareVia", Repair::CompareVia { route: route.into(), ranges: ranges.clone() }),
        ("Repair::PageVia", Repair::PageVia { page: page.into(), signature }),
        ("Repair::Compare", Repair::Compare { id: 5, topic: Topic::Blocks, ranges, pages: 2 }),
        ("Repair::Page", Repair::Page { id: 5, number: 1, items, sequel: Sequel::End }),
        ("Repair::Pins", Repair::Pins { session: 5, after: 1, upto: 2, records: List(vec![]) }),
        ("Repair::PinsKept", Repair::PinsKept { session: 5, upto: 2 }),
        ("Repair::Locate", Repair::Locate { id: 5, prefixes: List(vec![[3; 8]]) }),
        ("Repair::Located", Repair::Located { id: 5, positions: List(vec![0]) }),
        ("Repair::Relayed", Repair::Relayed { letter: Box::new(letter), signature }),
        ("Repair::Challenge", Repair::Challenge { root, chunks: (2..5).into() }),
        ("Repair::Shown", Repair::Shown { root, digest: [7; 32] }),
        ("Repair::AskMember", Repair::AskMember),
        ("Repair::Member", Repair::Member { slot: 7 }),
        ("Repair::Prolonged", Repair::Prolonged { slots: Slots { start: 7, end: 1012 } }),
        ("Repair::Part", Repair::Part { nonce, root, chunks: (2..5).into() }),
        ("Repair::KeepPins", Repair::KeepPins { name: [7; 32] }),
        ("Repair::KeepingPins", Repair::KeepingPins { has_records: true }),
        ("Repair::Straggler", Repair::Straggler { header: Box::new(header) }),
        ("Repair::Check", Repair::Check { root }),
        ("Repair::Holds", Repair::Holds { root, seen_in: Some(7) }),
        ("Repair::Offer", Repair::Offer { nonce, blocks: List(vec![(header.commitment, term)]) }),
        ("Repair::Confirm", Repair::Confirm { nonce, blocks: List(vec![(root, term)]), signature }),
    ])
}

fn signings(header: Header) -> Vec<(&'static str, Control)> {
    let (key, signature, nonce) = (header.proposer, header.signature, [6; 16]);
    let spans = List(vec![(header.into(), header.into())]);
    let taken = Taken { until: Some(300), lost_in: Some(7), ..Taken::default() };
    let past = Past { released: List(vec![[5; 8]]), held_in: Some(290), taken };
    let release = Release { past: past.clone(), successor: Some([4; 8]), signature };
    let predecessor = Predecessor {
        process: [6; 8],
        left_in: 7,
        guess: taken,
        is_elsewhere: true,
        rival: Rival::Lease,
    };
    let offer = Offer { predecessor: Some(predecessor), taken, rival: Rival::Stopped };
    let claim = Claim {
        holder: Holder { process: [1; 8], socket: [2; 4] },
        address: Some([7; 4]),
        intent: Intent::Guarded { id: swell_types::GuardId { bytes: [8; 16] } },
        slot: 300,
        is_slot_known: true,
        ancestors: List(vec![([3; 8], Fate::Stopped)]),
        is_copy: false,
        past,
        has_twin: false,
        is_renewal: true,
        has_won: false,
    };
    let testimony = Testimony {
        subject: key,
        nonce,
        slot: 301,
        is_complete: true,
        has_seen_blocks: true,
        has_restarted: false,
        continuity: swell_types::wire::signing::Continuity::Linked,
        spans,
    };
    let mark = swell_types::wire::claims::Mark {
        process: [5; 8],
        second_guard: Some([6; 4]),
        first: 299,
        early_in: 300,
    };
    named(vec![
        ("Signing::Ask", Signing::Ask { nonce }),
        ("Signing::Answer", Signing::Answer { testimony: testimony.clone() }),
        ("Signing::Relay", Signing::Relay { nonce, witnesses: List(vec![key]) }),
        ("Signing::AskFor", Signing::AskFor { nonce, subject: key }),
        (
            "Signing::SignedAnswer",
            Signing::SignedAnswer { witness: key, testimony: testimony.clone(), signature },
        ),
        ("Signing::Claim", Signing::Claim { claim }),
        ("Signing::Terms", Signing::Terms { terms: Terms::Granted { offer } }),
        ("Signing::Release", Signing::Release { release: release.clone() }),
        ("Signing::Released", Signing::Released { release }),
        ("Signing::Recall", Signing::Recall),
        ("Signing::Kept", Signing::Kept),
        ("Signing::Withdraw", Signing::Withdraw),
        ("Signing::Confirm", Signing::Confirm { slot: 300 }),
        ("Signing::Confirmed", Signing::Confirmed { slot: 300, millis: 9000 }),
        (
            "Signing::ClaimSlots",
            Signing::ClaimSlots { mark, heir_of: List(vec![[7; 8]]), trusts_guard: true },
        ),
        ("Signing::Vote", Signing::Vote { mark, rivals: List(vec![mark]) }),
        ("Signing::NewDiskVote", Signing::NewDiskVote { mark, rivals: List(vec![mark]) }),
        ("Signing::UsedDiskVote", Signing::UsedDiskVote { mark, rivals: List(vec![mark]) }),
        ("Signing::AskMarks", Signing::AskMarks { key }),
        ("Signing::Marks", Signing::Marks { key, marks: List(vec![mark]), gap: Some(302) }),
        ("Signing::GapAnswer", Signing::GapAnswer { testimony: testimony.clone(), missed: 300 }),
        (
            "Signing::SignedGapAnswer",
            Signing::SignedGapAnswer { witness: key, testimony, missed: 300, signature },
        ),
    ])
}
