//! How a follower shares its questions among its upstreams, and paces them.

use super::*;
use crate::Threshold;
use crate::wire::Certify;

#[test]
fn an_upstream_that_announces_blocks_and_sends_nothing_takes_no_places_from_the_others() {
    let mut rig = Rig::new();
    let lacking = |header: Header| News::Restored { header: header.into(), chunks: set(0..0) };
    for slot in SLOT - 20..SLOT - 8 {
        rig.handle(lacking(header(slot)));
        rig.run(HOUSEKEEPING);
        rig.links[0].send(Message::AnnounceRoot(slot as Alias, header(slot).id().root));
    }
    rig.run(ms(500));
    assert_eq!(rig.follower.follower.count(), 12);
    let retained = header(SLOT - 7);
    rig.handle(lacking(retained));
    rig.run(ms(3000));
    let asked = pick!(rig.heard, (1, Message::WatchRoot(root)) => *root);
    assert!(asked.contains(&retained.id().root));
}

#[test]
fn a_thousand_wishes_for_certificates_are_all_passed_on_and_close_no_link() {
    let mut rig = Rig::new();
    let headers = Vec::from_iter((0..1000).map(|bytes| header_by(PROPOSER, 1, bytes, 0)));
    for _ in 0..12 {
        for &header in &headers {
            let wish = Input::WantCertificate(header.into(), Threshold::OneThird);
            rig.follower.handle(rig.now, wish);
        }
        rig.run(ms(2000));
    }
    assert_eq!(pick!(rig.outputs, Job::Live(Output::Close(peer)) => *peer), []);
    let wishes = pick!(rig.heard, (0, Message::Certify(it)) => Certify::block(it));
    assert!(headers.iter().all(|header| wishes.contains(&header.id())));
}
