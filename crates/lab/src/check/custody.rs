//! Acknowledged chunks are served (P5), and enough are acknowledged (P5c).

use std::time::Duration;

use super::Verdict;
use crate::facts::{Facts, LIVE_BEFORE_S, floor_deadline_s};
use crate::history::{Event, Found};
use crate::plan::{Condition, DiskFault};

/// How long after a publish enough chunks must have been acknowledged.
const ACKNOWLEDGE_S: f64 = 5.0;
/// A disk this slow still leaves time for a block to arrive, and for two syncs.
const SLOWEST_SYNC: Duration = Duration::from_secs(1);

/// Sorts the audits' reads into those of an untroubled node, those after a crash, and those of a
/// damaged disk.
pub(super) fn reads(facts: &Facts) -> [Verdict; 3] {
    let mut served = Verdict::new("P5", "an acknowledged chunk is served until it expires");
    let mut survives = Verdict::new("P5a", "also after a kill or a power loss");
    let mut never_bad = Verdict::new("P5b", "a damaged disk never yields a bad chunk");
    for record in facts.honest_records() {
        let Event::ChunkRead { root, index, started_s, found } = record.event else { continue };
        let (node, life) = (record.node, &facts.lives[record.node]);
        let example = || {
            let what = if found == Found::Bad { "a bad chunk" } else { "nothing" };
            let (name, t_s) = (facts.name(root), record.t_s);
            format!("validator {node} returned {what} for chunk {index} of {name} at {t_s:.2} s")
        };
        let damaged = life.damage.iter().any(|&t_s| t_s <= record.t_s);
        if damaged {
            never_bad.case(found != Found::Bad, example);
        }

        let said = facts.roots.get(&root);
        let acks = said.and_then(|said| said.dialogues.get(&node)).map_or(&[][..], |d| &d.acks);
        let binding = acks.iter().find(|&&(t_s, indexes)| {
            let stands = t_s <= started_s && life.next_damage_s(t_s) > record.t_s;
            stands && indexes.iter().any(|range| range.contains(&index))
        });
        let origin = said.and_then(|said| said.origin);
        let kept = origin.is_some_and(|origin| record.t_s <= facts.expiry_s(origin.block));
        let kept = kept
            || said.and_then(|it| it.supplied.as_ref()).is_some_and(|it| record.t_s <= it.expiry_s);
        // Custody is owed by a node that lags, too.
        let steady =
            life.during(started_s - LIVE_BEFORE_S, record.t_s).all(Condition::is_connected);
        match binding {
            Some(&(acked_s, _)) if kept && steady => {
                let crashed = life.crashes.iter().any(|t_s| (acked_s..started_s).contains(t_s));
                let verdict = if crashed { &mut survives } else { &mut served };
                verdict.case(found == Found::Valid, example);
            }
            _ if found == Found::Bad && !damaged => served.case(false, example),
            _ => {}
        }
    }
    [served, survives, never_bad]
}

fn can_acknowledge(state: &Condition) -> bool {
    state.is_live()
        && match state.disk_fault {
            None => true,
            Some(DiskFault::Slow(sync)) => sync <= SLOWEST_SYNC,
            Some(DiskFault::Full | DiskFault::FailedSync) => false,
        }
}

pub(super) fn acknowledged_in_time(facts: &Facts) -> Verdict {
    let mut verdict = Verdict::new("P5c", "within 5 s, others have acknowledged k chunks");
    for (index, delivery) in facts.deliveries.iter().enumerate() {
        let start_s = facts.publishes[index].start_s;
        let due_s = start_s + ACKNOWLEDGE_S;
        let members = facts.plan.members(facts.plan.blocks[index].slot);
        let lives = members.iter().map(|&member| &facts.lives[member]);
        let unable = lives.filter(|life| {
            life.drains(start_s, due_s)
                || life.during(start_s, due_s).any(|state| !can_acknowledge(state))
        });
        let possible = !delivery.pairs.is_empty()
            && due_s <= facts.end_s
            && floor_deadline_s(delivery.floor_s()) <= ACKNOWLEDGE_S
            && unable.count() as f64 <= facts.plan.expect.max_offline * members.len() as f64;
        let Some(said) = facts.root_of(index).filter(|_| possible) else { continue };
        let Some(origin) = said.origin else { continue };

        let proposer = facts.plan.blocks[index].proposer;
        let others = said.dialogues.iter().filter(|&(&node, _)| node != proposer);
        let acks = others.flat_map(|(_, dialogue)| &dialogue.acks).filter(|ack| ack.0 <= due_s);
        let mut held = vec![false; origin.n as usize];
        for range in acks.flat_map(|&(_, indexes)| indexes) {
            if let Some(chunks) = held.get_mut(range.start as usize..range.end as usize) {
                chunks.fill(true);
            }
        }
        let (count, k) = (held.iter().filter(|&&held| held).count(), origin.k);
        verdict.case(count >= k as usize, || {
            format!("{count} chunks of block {index} were acknowledged in time, and k is {k}")
        });
    }
    verdict
}
