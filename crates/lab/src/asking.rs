//! The questions that clients ask beside their gets, and how a runner records the replies.
//!
//! They are drawn from a random stream of their own. Unless a scenario sets `node.queries_per_s`, they are only for
//! headers and lists, and have no time to wait. A node answers those from memory, so they change nothing in a run.

use std::time::Duration;

use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use swell_protocol::{AnyCertificate, BlockId, Header, PublicKey, SlotBlocks, Threshold};

use crate::chain::Chain;
use crate::history::{Digest, List, Question, Reply, Signed};
use crate::plan::Plan;

/// The rate of the questions that wait for nothing, in the whole network. Each is two records of the history.
const GLANCES_PER_S: f64 = 8.0;
/// The times for which a client waits: none, under a round trip, over a node's patience, and over a certificate's time.
const TIMEOUTS_MS: [u64; 5] = [0, 50, 1_000, 3_000, 6_000];
/// Most questions are about this many of the latest blocks or slots, whose state still changes.
const RECENT: usize = 3;
/// The machines' own random streams are numbered from zero.
const FIRST_STREAM: u64 = 1 << 32;

/// One client's questions.
pub struct Questions {
    rng: ChaCha8Rng,
    /// When the next is due.
    pub next_at: Duration,
}

impl Questions {
    pub fn new(plan: &Plan, node: usize) -> Self {
        let mut rng = ChaCha8Rng::seed_from_u64(plan.seed);
        rng.set_stream(FIRST_STREAM + node as u64);
        Self { next_at: gap(plan, &mut rng), rng }
    }

    /// The next question, and its timeout. `signed` has the blocks that have been published, oldest first.
    pub fn draw(&mut self, plan: &Plan, now: Duration, signed: &[Signed]) -> (Question, Duration) {
        let rng = &mut self.rng;
        self.next_at = now + gap(plan, rng);
        let (present, last) =
            (plan.slot_at(now), plan.schedule.len() / plan.proposers_per_slot - 1);
        let first = if rng.random() { present.saturating_sub(RECENT as u64) } else { 0 };
        let any_slot = rng.random_range(first..=present + 1).min(last as u64);
        // A planned block may have been refused, or may be a stream that was withdrawn.
        let planned = plan.blocks.choose(rng).map(|it| it.slot);
        let any_slot = planned.filter(|&it| it <= present + 1 && rng.random()).unwrap_or(any_slot);
        let blocks =
            if rng.random() { signed } else { &signed[signed.len().saturating_sub(RECENT)..] };
        // The rest name a root that nobody has, a slot that may be empty, or a slot that the root is not in.
        let block = blocks.choose(rng).filter(|_| rng.random_bool(0.75));
        let root = block.map_or_else(|| Digest(rng.random()), |block| block.root);
        let block = block.filter(|_| rng.random_bool(0.85));
        let slot = block.map_or(any_slot, |block| block.slot);
        let named = rng.random_bool(0.5).then_some(slot);
        let may_wait = plan.node.queries_per_s.is_some();
        let question = match rng.random_range(0..if may_wait { 5 } else { 2 }) {
            0 => Question::Header { root, slot: named },
            1 => Question::SlotBlocks { slot },
            2 => Question::Block { root, slot: named },
            3 => {
                let scheduled = plan.schedule[rng.random_range(plan.turns(slot))];
                Question::StreamEnd { slot, proposer: block.map_or(scheduled, |it| it.proposer) }
            }
            _ => Question::Certificate { root, slot: named, two_thirds: rng.random() },
        };
        let timeout_ms = TIMEOUTS_MS.choose(rng).filter(|_| may_wait).copied().unwrap_or(0);
        (question, Duration::from_millis(timeout_ms))
    }
}

fn gap(plan: &Plan, rng: &mut impl Rng) -> Duration {
    let mean_s = plan.validators.len() as f64 / plan.node.queries_per_s.unwrap_or(GLANCES_PER_S);
    Duration::from_secs_f64(mean_s * rng.random_range(0.0..2.0))
}

/// Turns what a node has replied into what a history has. It checks signatures, and judges nothing else.
pub struct Scribe<'a> {
    pub plan: &'a Plan,
    pub chain: &'a Chain,
}

impl Scribe<'_> {
    fn number(&self, key: &PublicKey) -> usize {
        let peer = self.chain.epochs.iter().find_map(|epoch| epoch.find(key));
        peer.map_or(self.plan.validators.len(), |peer| peer.index())
    }

    pub fn signed(&self, BlockId { slot, proposer, root }: BlockId) -> Signed {
        Signed { slot, proposer: self.number(&proposer), root: root.into() }
    }

    pub fn header(&self, header: &Header) -> Reply {
        let verifies = header.is_signed_by(&self.chain.id, &header.proposer);
        Reply::Header { block: self.signed(header.id()), verifies }
    }

    pub fn list(&self, list: &SlotBlocks) -> Reply {
        let numbers = |keys: &[PublicKey]| keys.iter().map(|key| self.number(key)).collect();
        let ids = list.blocks.iter().map(|it| BlockId {
            slot: list.slot,
            proposer: it.proposer,
            root: it.root,
        });
        Reply::SlotBlocks(List {
            proposers: numbers(&list.proposers),
            knows_all_proposers: list.knows_all_proposers,
            blocks: ids.map(|id| self.signed(id)).collect(),
            unheard: numbers(&list.unheard),
        })
    }

    /// A certificate stands under any set that its node has had for its slot since `asked_at`.
    pub fn certificate(
        &self,
        certificate: &AnyCertificate,
        node: usize,
        asked_at: Duration,
    ) -> Reply {
        let block = self.signed(certificate.header().id());
        let last = self.plan.epoch_at(block.slot);
        let first = last.min(self.plan.epochs_told(node, asked_at) - 1);
        let checks = self.chain.epochs[first..=last]
            .iter()
            .map(|epoch| certificate.verify(&self.chain.id, epoch));
        let checked = checks.reduce(Result::or).expect("the range has its last set");
        let (two_thirds, error) =
            (checked == Ok(Threshold::TwoThirds), checked.err().map(|it| it.to_string()));
        Reply::Certificate { block, two_thirds, error }
    }
}
