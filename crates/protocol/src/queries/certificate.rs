//! A block's certificate, and the validator set by which a certificate is judged.

use std::sync::Arc;

use swell_codec::Root;
use swell_types::{AnyCertificate, BlockId, Epoch, Header, IndexSet, Reason, Slot, Threshold};

use super::block::RENEWAL;
use super::{Cx, Order, Step, Term};
use crate::knowledge::Knowledge;
use crate::{BlockName, Reply, live};

/// Waits for a block's header, and then keeps the live path gathering signatures for it.
pub(super) struct Gathering {
    name: BlockName,
    threshold: Threshold,
    /// The block for which signatures were last asked.
    sought: Option<BlockId>,
}

impl Gathering {
    pub fn new(name: BlockName, threshold: Threshold) -> Self {
        Self { name, threshold, sought: None }
    }

    pub fn root(&self) -> Root {
        self.name.root()
    }

    pub fn seeks(&self, block: BlockId, threshold: Threshold) -> bool {
        self.sought == Some(block) && self.threshold == threshold
    }

    pub fn look(&mut self, cx: &mut Cx, term: Term) -> Step {
        let (known, now) = (cx.known, cx.known.now);
        let was_sought = self.sought.take().is_some();
        let reply = match known.header(self.name, term.asked_at) {
            Err(reason) => Reply::Retry(reason),
            Ok(None) => Reply::Missing,
            Ok(Some(header)) => match self.stored(known, header) {
                Ok(Some(stored)) => Reply::Certificate(stored),
                Ok(None) if was_sought && now >= term.deadline => match known.cause_of_doubt() {
                    // No validator has been asked.
                    cause @ (Reason::NoUpstream | Reason::LeftSet | Reason::Signing(_)) => {
                        Reply::Retry(cause)
                    }
                    _ => Reply::NotCertified,
                },
                Ok(None) => {
                    self.sought = Some(header.id());
                    let wish = live::Input::WantCertificate(Box::new(header), self.threshold);
                    cx.orders.push_back(Order::Live(wish));
                    return Step::Wait(term.deadline.min(now + RENEWAL));
                }
                Err(reply) => reply,
            },
        };
        match reply {
            Reply::Retry(_) if now < term.deadline => Step::AwaitLists(term.next_look(now)),
            Reply::Missing if now < term.deadline => Step::Wait(term.next_look(now)),
            reply => Step::Reply(reply),
        }
    }

    /// The certificate that custody keeps, if it will do. An error says why none can be gathered either.
    fn stored(&self, known: Knowledge, header: Header) -> Result<Option<AnyCertificate>, Reply> {
        let (block, epoch) = (header.id(), certifying_set(known, header.slot)?);
        let mut signers = IndexSet::from(0..epoch.roster().validators().len() as u32);
        let proposer = epoch.find(&block.proposer).and_then(|peer| epoch.position(peer));
        if let Some(proposer) = proposer.filter(|_| !epoch.roster().can_aggregate()) {
            signers.remove(proposer as u32);
        }
        if Threshold::met_by(epoch, &signers, &block.proposer) < Some(self.threshold) {
            return Err(Reply::Uncertifiable);
        }
        let stored = known.custody.custodian().facts(block.root, known.members()).certificate;
        Ok(stored
            .filter(|it| it.header == header && !epoch.roster().can_aggregate())
            .filter(|it| it.still_holds(&known.live.chain(), epoch))
            .map(AnyCertificate::Receipts)
            .filter(|it| it.threshold(epoch) >= Some(self.threshold)))
    }
}

/// A slot's validator set, unless this node has reason to doubt it.
pub(crate) fn certifying_set<'a>(
    known: Knowledge<'a>,
    slot: Slot,
) -> Result<&'a Arc<Epoch>, Reply> {
    let members = known.members();
    match members.epoch_of(slot) {
        _ if members.is_in_unknown_set(slot) => Err(Reply::Retry(Reason::LacksSet)),
        _ if members.is_in_lacked_past(slot) => Err(Reply::NoValidatorSet(slot)),
        _ if known.lacks_set(slot) => Err(Reply::Retry(Reason::LacksSet)),
        None => Err(Reply::NoValidatorSet(slot)),
        Some(epoch) if members.schedule_of(slot).is_some() && members.may_certify(epoch, slot) => {
            Ok(epoch)
        }
        Some(_) => Err(unconfirmed(known)),
    }
}

fn unconfirmed(known: Knowledge) -> Reply {
    Reply::Retry(match known.cause_of_doubt() {
        Reason::ReadingLists => Reason::UnconfirmedSet,
        cause => cause,
    })
}

/// Only a set that peers have named, or whose last slot leaves room for no other, can show that a certificate is forged.
pub(super) fn validator_set(cx: &Cx, slot: Slot, term: Term) -> Step {
    let (known, members) = (cx.known, cx.known.members());
    let reply = match members.known_set(slot).filter(|_| !known.lacks_set(slot)) {
        Some(epoch) => Reply::ValidatorSet(known.live.chain(), epoch.clone()),
        None => match certifying_set(known, slot) {
            Err(reply) => reply,
            Ok(_) if members.is_before_named_sets(slot) => Reply::NoValidatorSet(slot),
            Ok(_) => unconfirmed(known),
        },
    };
    match reply {
        Reply::Retry(_) if known.now < term.deadline => Step::Wait(term.next_look(known.now)),
        reply => Step::Reply(reply),
    }
}
