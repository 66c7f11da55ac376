//! Running sums over one entry's seeds.
//!
//! Each burst is chosen by sums over all the seeds that every entry has had. On a fast link thousands
//! of bursts go in a few milliseconds, so a sum is kept for a moment, and takes in only the new seeds.

use std::cell::Cell;
use std::time::Duration;

use super::entries::Seed;
use crate::Time;

/// A sum is computed afresh after this long, since its terms change with time and with reports.
const LIFE: Duration = Duration::from_millis(2);
/// A sum over no more seeds than this is always computed afresh.
const FEW_SEEDS: usize = 256;

/// The sums that are kept for one entry. They must be reset when a seed is removed.
#[derive(Default)]
pub(super) struct Sums {
    pub risk: RunningSum<f64>,
    pub waits_ms: RunningSum<f64>,
    pub is_proven: RunningSum<bool>,
    pub idle_at: RunningSum<Time>,
}

#[derive(Clone, Copy, Default)]
struct Partial<T> {
    began_at: Time,
    seeds: usize,
    value: T,
}

#[derive(Default)]
pub(super) struct RunningSum<T>(Cell<Partial<T>>);

impl<T: Copy + Default> RunningSum<T> {
    /// The fold of `add` over `seeds`, from `T`'s default.
    pub fn fold(&self, now: Time, seeds: &[Seed], add: impl Fn(T, &Seed) -> T) -> T {
        let mut sum = self.0.get();
        if sum.seeds <= FEW_SEEDS || now - sum.began_at >= LIFE {
            sum = Partial { began_at: now, ..Partial::default() };
        }
        let value = seeds[sum.seeds..].iter().fold(sum.value, add);
        self.0.set(Partial { seeds: seeds.len(), value, ..sum });
        value
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_long_sum_takes_in_only_new_seeds_until_it_is_old() {
        let seed = |index| Seed { index, given_at: Time::ZERO, is_taken_back: false };
        let seeds = Vec::from_iter((0..1000).map(seed));
        let sum = RunningSum::<u32>::default();
        assert_eq!(sum.fold(Time::ZERO, &seeds[..100], |sum, _| sum + 5), 500);
        assert_eq!(sum.fold(Time::ZERO, &seeds[..900], |sum, _| sum + 1), 900);
        assert_eq!(sum.fold(Time::ZERO, &seeds, |sum, _| sum + 2), 1100);
        assert_eq!(sum.fold(Time::ZERO + LIFE, &seeds, |sum, _| sum + 2), 2000);
    }
}
