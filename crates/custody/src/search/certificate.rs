//! Forwarding a certificate, one page of receipts at a time.
//!
//! A certificate shows that an honest validator has accepted a header. A node can therefore take that
//! header without knowing the slot's proposer, and fetch its block even if it is over this node's limit.

use std::sync::Arc;
use std::time::Duration;

use swell_codec::Root;
use swell_types::quorum::Weight;
use swell_types::wire::lookup::{Lookup, RECEIPTS_PER_PAGE};
use swell_types::wire::{Field, List, MAX_PACKET_BYTES};
use swell_types::{Binding, Certificate, Header, PeerId, Receipt, Time};

use crate::cx::Cx;

/// A peer has this long for each page.
const PAGE_TIME: Duration = Duration::from_secs(1);

/// A liar can sign a receipt of many kilobytes, and a peer bans the sender of a packet that is too long.
const MAX_PAGE_BYTES: usize = MAX_PACKET_BYTES / 2;

/// Answers `WantCertificate`.
pub fn send_page(cx: &mut Cx, peer: PeerId, certificate: &Certificate, first: u32) {
    let mut page_bytes = 0;
    let rest = certificate.receipts.iter().skip(first as usize);
    let page = rest.take(RECEIPTS_PER_PAGE).take_while(|receipt| {
        page_bytes += receipt.encoded().len();
        page_bytes <= MAX_PAGE_BYTES
    });
    let (header, receipts) = (Box::new(certificate.header), List(page.cloned().collect()));
    cx.send(peer, Lookup::Certificate { header, first, receipts });
}

/// A certificate that one peer is sending.
#[derive(Clone, Debug)]
pub struct Download {
    peer: PeerId,
    root: Root,
    /// Each is valid, and from another validator, so the set's size bounds them.
    receipts: Vec<Receipt>,
    asked_at: Time,
}

impl Download {
    pub fn start(cx: &mut Cx, peer: PeerId, root: Root) -> Self {
        cx.send(peer, Lookup::WantCertificate { root, first: 0 });
        Self { peer, root, receipts: Vec::new(), asked_at: cx.now }
    }

    pub fn has_stalled(&self, now: Time) -> bool {
        now - self.asked_at > PAGE_TIME
    }

    /// Takes a header, a position and the receipts from there on. A bad page is ignored and is no offence,
    /// since the peer may go by another validator set.
    pub fn on_page(
        &mut self,
        cx: &mut Cx,
        peer: PeerId,
        (header, first, page): (&Header, u32, &[Receipt]),
    ) -> Option<Arc<Certificate>> {
        let expected = (self.peer, self.root, self.receipts.len());
        if (peer, header.id().root, first as usize) != expected || page.is_empty() {
            return None;
        }
        let epoch = cx.members.schedule_of(header.slot)?;
        for receipt in page {
            let is_new = self.receipts.iter().all(|known| known.signer != receipt.signer);
            let can_forward = receipt.encoded().len() <= MAX_PAGE_BYTES;
            epoch.find(&receipt.signer).filter(|_| {
                is_new
                    && can_forward
                    && Binding::of(epoch).verifies(receipt, &cx.config.chain, header)
            })?;
            self.receipts.push(receipt.clone());
        }
        let signers = self.receipts.iter().filter_map(|receipt| epoch.find(&receipt.signer));
        if Weight::of(epoch, signers).includes_honest() {
            let certificate = Certificate::new(*header, self.receipts.clone());
            return certificate.verify(&cx.config.chain, epoch).is_ok().then(|| certificate.into());
        }
        self.asked_at = cx.now;
        cx.send(
            peer,
            Lookup::WantCertificate { root: self.root, first: self.receipts.len() as u32 },
        );
        None
    }
}
