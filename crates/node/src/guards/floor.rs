//! The floor that `swell guard init` gives a key's record in etcd.
//!
//! A floor refuses all lower slots, so it must be above every slot that the key has signed. But a slot that was signed under a
//! wrong clock, or after a false jump of the chain, may be a day ahead, and a floor above it would stop the key until then.
//! Such a *false* slot is refused on its own. So are the first rounds of coming heights, since only rounds can pass a floor.

use std::collections::BTreeSet;
use std::ops::RangeInclusive;

use swell_protocol::{Calendar, Slot};

use super::GuardSetupError;

/// After a restore, the floor passes so many more rounds of the present height, which another host may have reached.
const SPARE_ROUNDS: u64 = 8;

/// What this host knows of the chain and of the key.
pub struct Knowledge {
    calendar: Calendar,
    /// The chain's slot, or one that it has passed.
    present: Option<Slot>,
    /// All later slots are false.
    horizon: Slot,
    /// The slots that the guard files list, and the last that has a root and is not false.
    reserved: BTreeSet<Slot>,
    last_signed: Option<Slot>,
}

/// What shows the chain's slot.
pub enum Present {
    Clock(Slot),
    /// The last slot that the data directory was told, and the last that it has reserved.
    Told {
        told: Option<Slot>,
        reserved: Option<Slot>,
    },
}

/// What etcd has of the key.
#[derive(Clone, Copy, Default)]
pub struct Surveyed {
    pub floor: Option<Slot>,
    pub last_signed: Option<Slot>,
}

impl Knowledge {
    pub fn new(
        calendar: Calendar,
        present: Present,
        reserved: BTreeSet<Slot>,
        recorded: &BTreeSet<Slot>,
    ) -> Self {
        let (present, horizon) = match present {
            Present::Clock(slot) => (Some(slot), *calendar.live(slot).end()),
            Present::Told { told, reserved: own } => {
                // An old backup has an old slot too. Only a directory that has been far ahead shows that the chain came back.
                let horizon = told.map(|it| *calendar.until(it, calendar.kept()).end());
                let horizon = horizon.filter(|&it| own > Some(it)).unwrap_or(Slot::MAX - 1);
                (told.max(reserved.range(..=horizon).next_back().copied()), horizon)
            }
        };
        let last_signed = recorded.range(..=horizon).next_back().copied();
        Self { calendar, present, horizon, reserved, last_signed }
    }

    /// The slots among which etcd's last claim matters, for a floor that is `given` or not.
    pub fn slots_to_survey(&self, given: Option<Slot>) -> RangeInclusive<Slot> {
        given.or(self.present).unwrap_or(self.horizon).min(self.horizon)..=self.horizon
    }

    /// The floor, and the later slots to refuse. A key that `has_had_guard` may have lost its latest claims.
    pub fn choose(
        &self,
        given: Option<Slot>,
        etcd: Surveyed,
        has_had_guard: bool,
    ) -> Result<(Slot, Vec<Slot>), GuardSetupError> {
        let (calendar, signed) = (self.calendar, self.last_signed.max(etcd.last_signed));
        let above_known = self.present.max(signed).map_or(0, |slot| slot.saturating_add(1));
        let mut refused = self.reserved.clone();
        let floor = match (given, self.present) {
            (Some(floor), _) => match signed.filter(|&signed| signed >= floor) {
                Some(signed) => return Err(GuardSetupError::LowFloor(signed)),
                None => floor,
            },
            // The first guarded process asks its peers what the key has signed. It refuses that too.
            (None, _) if !has_had_guard => above_known,
            // A restored etcd may lack any slot that can have been on time.
            (None, Some(slot)) => {
                refused.extend((1..calendar.leeway).map(|heights| calendar.after(slot, heights)));
                let spare = if calendar.rounds.get() > 1 { SPARE_ROUNDS } else { 0 };
                let earlier = etcd.floor.filter(|&floor| floor <= self.horizon).unwrap_or(0);
                slot.saturating_add(calendar.leeway + spare).max(above_known).max(earlier)
            }
            (None, None) => return Err(GuardSetupError::UnknownSlot),
        };
        Ok((floor, refused.range(floor..).copied().collect()))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const A_DAY: Slot = 86_400;

    fn knowing(rounds: u64, present: Present, signed: &[Slot]) -> Knowledge {
        let calendar = Calendar { rounds: rounds.try_into().unwrap(), leeway: 2, retained: 100 };
        let signed = BTreeSet::from_iter(signed.iter().copied());
        Knowledge::new(calendar, present, signed.clone(), &signed)
    }

    fn told(told: Option<Slot>, reserved: Option<Slot>) -> Present {
        Present::Told { told, reserved }
    }

    #[test]
    fn the_floor_is_above_a_second_file_that_has_outlasted_the_directory() {
        for present in [told(None, None), told(Some(1), Some(1))] {
            let known = knowing(1, present, &[1, 5000]);
            assert_eq!(known.choose(None, Surveyed::default(), false).unwrap(), (5001, vec![]));
            assert!(known.choose(Some(2), Surveyed::default(), false).is_err());
        }
    }

    #[test]
    fn a_false_slot_is_refused_alone_and_a_false_floor_is_dropped() {
        for present in [Present::Clock(10), told(Some(10), Some(A_DAY))] {
            let known = knowing(1, present, &[9, A_DAY]);
            let etcd = Surveyed { floor: Some(A_DAY - 100), last_signed: None };
            assert_eq!(known.choose(None, etcd, true).unwrap(), (12, vec![A_DAY]));
            assert_eq!(known.choose(Some(10), etcd, true).unwrap(), (10, vec![A_DAY]));
            assert!(known.choose(Some(9), etcd, true).is_err());
        }
    }

    #[test]
    fn no_floor_goes_back_to_a_claim_that_etcd_has_deleted() {
        let known = knowing(1, Present::Clock(10), &[]);
        let etcd = Surveyed { floor: Some(A_DAY + 1), last_signed: Some(A_DAY) };
        assert!(known.choose(Some(20), etcd, true).is_err());
        assert_eq!(known.choose(None, etcd, true).unwrap().0, A_DAY + 1);
    }

    #[test]
    fn rounds_alone_pass_the_floor_after_a_restore() {
        let known = knowing(1000, told(Some(6000), Some(5000)), &[5000]);
        assert_eq!(known.choose(None, Surveyed::default(), true).unwrap(), (6010, vec![7000]));
    }
}
