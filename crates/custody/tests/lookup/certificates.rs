//! Forwarding a certificate.

use std::cell::Cell;
use std::rc::Rc;
use std::sync::Arc;

use swell_types::seam::Report;
use swell_types::wire::lookup::Lookup;
use swell_types::wire::{Field, MAX_PACKET_BYTES};
use swell_types::*;

use crate::network::*;

#[test]
fn a_page_of_liars_long_receipts_still_fits_a_packet() {
    let mut net = Network::of(12);
    net.run(1.0);
    let block = swell_codec::encode(vec![0; 16_000_000].into()).unwrap();
    let header = Header::sign(&chain(), &key(0), 0, block.commitment());
    let scattered = IndexSet::from_iter((0..header.commitment.layout().n()).step_by(2));
    let sign = |node| Receipt::sign(&chain(), &key(node), header.id(), scattered.clone());
    net.nodes[0].members.name(0, key(0).public());
    net.report(0, Report::Header(Checked::header(header, &chain()).unwrap().into()));
    let certificate = Certificate::new(header, (1..9).map(sign).collect());
    net.report(0, Report::Certified(Arc::new(certificate)));

    let forwarded = Rc::new(Cell::new(0));
    let count = forwarded.clone();
    net.tamper = Box::new(move |_, _, message| {
        if let Lookup::Certificate { receipts, .. } = &*message {
            assert!(message.encoded().len() < MAX_PACKET_BYTES - 1000);
            count.set(count.get() + receipts.0.len() as u32);
        }
        true
    });
    for _ in 0..8 {
        let wish = Lookup::WantCertificate { root: header.id().root, first: forwarded.get() };
        net.report(0, Report::Message(PeerId(11), Box::new(wish.into())));
    }
    assert_eq!(forwarded.get(), 8);
}
