//! The BLS work, which the driver does off the network thread.

use std::sync::Arc;

use crate::{Aggregate, BlockId, BlsSecret, ChainId, Epoch, PeerId};

/// Some shares that have yet to be checked, and the peer that answers for them.
pub(super) type Part = (PeerId, Aggregate);

/// Signing or checking to be done. It takes from a fifth of a millisecond to a few.
#[derive(Clone, Debug)]
pub struct Job {
    pub(super) chain: ChainId,
    pub(super) epoch: Arc<Epoch>,
    pub(super) block: BlockId,
    pub(super) work: Work,
}

#[derive(Clone, Debug)]
pub(super) enum Work {
    /// Sign this node's share.
    Sign(PeerId, Arc<BlsSecret>),
    /// Add up each lane's parts, for those who have asked this node to collect.
    Collect(Vec<Vec<Part>>),
    /// Check each of these single shares, for those who have named their signers.
    Forward(Vec<Part>),
    /// Add up the parts of a certificate.
    Certify(Vec<Part>),
}

/// The result of a [`Job`].
#[derive(Clone, Debug)]
pub struct Done {
    pub(super) block: BlockId,
    /// The fingerprint of the job's validator set.
    pub(super) set: u64,
    pub(super) outcome: Outcome,
    /// The peers whose parts do not verify.
    pub(super) liars: Vec<PeerId>,
}

/// Every aggregate here verifies.
#[derive(Clone, Debug)]
pub(super) enum Outcome {
    Signed(Option<Aggregate>),
    Collected(Vec<Aggregate>),
    Forwarded(Vec<Part>),
    Certified(Option<Aggregate>),
}

impl Job {
    /// True if it only signs, which is the quick kind.
    pub fn is_signing(&self) -> bool {
        matches!(self.work, Work::Sign(..))
    }

    /// Does the work.
    pub fn run(self) -> Done {
        let mut liars = Vec::new();
        let outcome = match &self.work {
            Work::Sign(me, secret) => {
                Outcome::Signed(Aggregate::sign(&self.chain, &self.epoch, self.block, *me, secret))
            }
            Work::Collect(lanes) => Outcome::Collected(
                lanes.iter().filter_map(|parts| self.add_up(parts, &mut liars)).collect(),
            ),
            Work::Forward(parts) => {
                let valid = parts.chunks(1).filter(|it| self.add_up(it, &mut liars).is_some());
                Outcome::Forwarded(valid.flatten().cloned().collect())
            }
            Work::Certify(parts) => Outcome::Certified(self.add_up(parts, &mut liars)),
        };
        Done { block: self.block, set: self.epoch.fingerprint(), outcome, liars }
    }

    /// The sum of the parts, if it verifies. Only the sum is checked, unless it fails: bisection then finds the liars.
    fn add_up(&self, parts: &[Part], liars: &mut Vec<PeerId>) -> Option<Aggregate> {
        let sum = Aggregate::sum(parts.iter().map(|(_, part)| part));
        let sum = sum.filter(|sum| sum.is_valid(&self.chain, &self.epoch, self.block));
        match (parts, &sum) {
            (_, Some(_)) | ([], None) => {}
            ([(liar, _)], None) => liars.push(*liar),
            (_, None) => {
                let (first, second) = parts.split_at(parts.len() / 2);
                self.add_up(first, liars);
                self.add_up(second, liars);
            }
        }
        sum
    }
}
