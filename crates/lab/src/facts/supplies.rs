//! The blocks that clients supply, and the term for which each must be kept.

use super::Facts;
use crate::history::Digest;
use crate::plan::{Action, Condition, Slots, Step};

/// One of the plan's supplies.
pub(crate) struct Supplied {
    /// Its index in the plan.
    pub supply: usize,
    pub k: u32,
    /// The digest and the length of its bytes.
    pub bytes: (Digest, usize),
    /// Each honest node that confirmed it, and when, in order of time.
    pub confirmations: Vec<(usize, f64)>,
    /// When the term of its first call ends.
    pub expiry_s: f64,
}

impl Facts<'_> {
    /// Enters the plan's supplies among the roots, and gives the root of each.
    pub(super) fn add_supplies(&mut self) -> Vec<Digest> {
        let plan = self.plan;
        let mut roots = vec![Digest([0; 32]); plan.supplies.len()];
        for step in &plan.steps {
            let Action::Supply { supply } = step.action else { continue };
            let encoded = plan.supplies[supply].encoded();
            let (commitment, bytes) = (encoded.commitment(), encoded.block());
            roots[supply] = commitment.root().into();
            let expiry_s = self.end_of_term_s(step);
            self.roots.entry(roots[supply]).or_default().supplied.get_or_insert(Supplied {
                supply,
                k: commitment.layout().k(),
                bytes: (Digest::of(&bytes), bytes.len()),
                confirmations: Vec::new(),
                expiry_s,
            });
        }
        roots
    }

    /// The term counts from the slot of the call. A chain that tells the slots may not have told the latest.
    fn end_of_term_s(&self, call: &Step) -> f64 {
        let at_s = call.at.as_secs_f64();
        let slot = match self.plan.node.slots {
            Slots::Clock => self.plan.slot_at(call.at),
            Slots::Chain | Slots::Rounds => {
                let conditions = self.lives[call.validator].during(at_s.next_down(), at_s);
                conditions.map(|it: &Condition| it.chain_slot).min().unwrap_or(0)
            }
        };
        self.plan.slot_start(slot + self.retained_slots()).as_secs_f64()
    }
}
