//! Reserves a turn in the signing guard before it begins, if the disk is slow.
//!
//! A header may be signed only after a sync, so a slow sync delays the whole block. An early reservation takes the sync
//! off that path. But a node that restarts after it cannot tell whether it has signed, and loses the turn. So the
//! [`Reserver`] times the guard's syncs before each turn, and reserves early only if they would make the block late.
//!
//! Nothing here does I/O or reads a clock. The node and the simulator both carry out its [`Step`]s.

use std::time::Duration;

use swell_protocol::{Membership, Slot, Time};

/// A block has about this much time to spare before its deadline.
const SLOW_SYNC: Duration = Duration::from_millis(250);
/// The disk is watched for this long before a turn.
const HORIZON: Duration = Duration::from_secs(3);
/// While a turn is that near, the reserver must be polled this often.
pub const POLL_GAP: Duration = Duration::from_millis(200);
/// A guard file that has failed is probed this often, since the node is not ready until it works.
const RETRY_GAP: Duration = Duration::from_millis(500);
/// No probe begins this soon after a turn has, since it could hold up that turn's own reservation.
const PUBLISHING_TIME: Duration = Duration::from_secs(1);

/// One sync of the guard.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Step {
    /// Sync, and change nothing.
    Probe,
    /// Reserve this slot.
    Reserve(Slot),
}

/// Decides when the guard is probed, and when a turn is reserved.
#[derive(Default)]
pub struct Reserver {
    /// It is [`Time::NEVER`] while a step is under way.
    poll_at: Time,
    /// When the last step began, and how long the last one that has ended took.
    began_at: Time,
    sync_time: Duration,
    /// The next turn within the horizon that has not been reserved, and the last one that has.
    coming: Option<Slot>,
    reserved: Option<Slot>,
}

impl Reserver {
    /// True if it must be polled again within [`POLL_GAP`]. Otherwise once a second will do.
    pub fn is_watching(&self) -> bool {
        self.coming.is_some()
    }

    /// The step to begin now. It must be answered with [`on_done`](Self::on_done), even if it fails.
    ///
    /// A later process takes a reservation as a sign that this one had the right to sign. So only a slot that it `may_sign` is reserved.
    pub fn poll(
        &mut self,
        now: Time,
        members: &Membership,
        may_sign: impl Fn(Slot) -> bool,
    ) -> Option<Step> {
        if now < self.poll_at {
            return None;
        }
        self.poll_at = now + POLL_GAP;
        let start_of = |slot| members.end_of(slot).before(members.slot_duration());
        let slots =
            (1..=members.leeway()).map(|heights| members.calendar().after(members.slot(), heights));
        let mut near = slots.take_while(|&slot| start_of(slot) - now <= HORIZON);
        self.coming = near.find(|&slot| {
            now < start_of(slot) && Some(slot) > self.reserved && members.is_my_slot(slot)
        });
        let (slot, current) = (self.coming?, members.slot());
        let is_due = start_of(slot) - now <= self.sync_time + 2 * POLL_GAP;
        let is_publishing =
            members.is_my_slot(current) && now - start_of(current) < PUBLISHING_TIME;
        let step = if self.sync_time > SLOW_SYNC {
            self.reserved = Some((is_due && may_sign(slot)).then_some(slot)?);
            Step::Reserve(slot)
        } else {
            (!is_due && !is_publishing).then_some(Step::Probe)?
        };
        (self.poll_at, self.began_at) = (Time::NEVER, now);
        Some(step)
    }

    /// The step to begin now after a guard file has failed, though no turn is near. It must be answered as a poll's is.
    pub fn retry(&mut self, now: Time) -> Option<Step> {
        (self.poll_at != Time::NEVER && now - self.began_at >= RETRY_GAP).then(|| {
            (self.poll_at, self.began_at) = (Time::NEVER, now);
            Step::Probe
        })
    }

    /// The step that was under way has ended.
    pub fn on_done(&mut self, now: Time) {
        (self.sync_time, self.poll_at) = (now - self.began_at, self.began_at + POLL_GAP);
    }
}

#[cfg(test)]
mod tests {
    use swell_protocol::fixture::*;

    use super::*;

    /// The steps of the 6 s before a turn, with the milliseconds at which each began.
    fn steps(sync_ms: impl Fn(u64) -> u64) -> Vec<(u64, Step)> {
        steps_if(true, sync_ms)
    }

    fn steps_if(may_sign: bool, sync_ms: impl Fn(u64) -> u64) -> Vec<(u64, Step)> {
        let members = Membership::new(START, &config(ME), epoch(validators(0..4)), MY_SLOT - 1);
        let (mut reserver, mut steps, mut at) = (Reserver::default(), Vec::new(), 0);
        while at < 6000 {
            match reserver.poll(START + ms(at), &members, |_| may_sign) {
                Some(step) => {
                    steps.push((at, step));
                    at += sync_ms(at);
                    reserver.on_done(START + ms(at));
                }
                None => at += 10,
            }
        }
        steps
    }

    #[test]
    fn a_fast_disk_is_only_probed_and_not_just_as_the_turn_begins() {
        let steps = steps(|_| 200);
        assert!(steps.len() > 5);
        assert!(steps.iter().all(|&(at, step)| step == Step::Probe && (3000..5500).contains(&at)));
    }

    #[test]
    fn a_slow_disk_has_the_turn_reserved_once_and_shortly_before_it_begins() {
        for sync_ms in [300, 500, 1400] {
            let [(_, Step::Probe), (at, Step::Reserve(MY_SLOT))] = steps(|_| sync_ms)[..] else {
                panic!("{:?}", steps(|_| sync_ms));
            };
            assert!((5500..=6000).contains(&(at + sync_ms)), "{at} for {sync_ms}");
        }
    }

    #[test]
    fn a_node_that_may_not_sign_reserves_nothing() {
        assert!(matches!(steps_if(false, |_| 500)[..], [(_, Step::Probe)]));
    }

    #[test]
    fn a_disk_that_slows_down_in_the_last_second_is_noticed() {
        let steps = steps(|at| if at < 5000 { 1 } else { 400 });
        assert!(matches!(steps.last(), Some((..=5600, Step::Reserve(MY_SLOT)))), "{steps:?}");
    }
}
