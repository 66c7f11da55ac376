//! A set of chunk indexes, of group numbers or of slots in a window.

use std::fmt;
use std::ops::Range;

use serde::{Deserialize, Serialize};

/// A bitmap of numbers below [`IndexSet::LIMIT`]. In JSON it is a list of `[start, end)` ranges.
#[derive(Clone, Default, Serialize, Deserialize)]
#[serde(try_from = "Vec<(u32, u32)>", into = "Vec<(u32, u32)>")]
pub struct IndexSet(Vec<u64>);

impl IndexSet {
    /// No block has more chunks than this.
    pub const LIMIT: u32 = 1 << 16;

    /// The set with no members.
    pub const EMPTY: Self = Self(Vec::new());

    /// Whether every member is also one of `other`.
    pub fn is_subset(&self, other: &Self) -> bool {
        self.0.iter().enumerate().all(|(at, word)| word & !other.word(at) == 0)
    }

    /// Whether `index` is a member.
    #[inline]
    pub fn contains(&self, index: u32) -> bool {
        self.word(index as usize / 64) >> (index % 64) & 1 == 1
    }

    /// Adds `index`, and says whether it is new.
    pub fn insert(&mut self, index: u32) -> bool {
        let new = !self.contains(index);
        self.grow(index as usize / 64 + 1);
        self.0[index as usize / 64] |= 1 << (index % 64);
        new
    }

    /// Takes `index` out, and says whether it was there.
    pub fn remove(&mut self, index: u32) -> bool {
        let present = self.contains(index);
        if present {
            self.0[index as usize / 64] &= !(1 << (index % 64));
        }
        present
    }

    /// How many members there are.
    pub fn len(&self) -> u32 {
        self.0.iter().map(|word| word.count_ones()).sum()
    }

    /// Whether there are none.
    pub fn is_empty(&self) -> bool {
        self.0.iter().all(|&word| word == 0)
    }

    /// One more than the largest member, or zero.
    pub fn end(&self) -> u32 {
        let last = self.0.iter().rposition(|&word| word != 0);
        last.map_or(0, |at| 64 * (at as u32 + 1) - self.0[at].leading_zeros())
    }

    /// Adds every member of `other`.
    pub fn add_all(&mut self, other: &Self) {
        self.grow(other.0.len());
        self.0.iter_mut().zip(&other.0).for_each(|(mine, theirs)| *mine |= theirs);
    }

    /// The members that `other` lacks.
    pub fn difference(&self, other: &Self) -> Self {
        Self(self.0.iter().enumerate().map(|(at, word)| word & !other.word(at)).collect())
    }

    /// The members that `other` shares.
    pub fn intersection(&self, other: &Self) -> Self {
        Self(self.0.iter().zip(&other.0).map(|(mine, theirs)| mine & theirs).collect())
    }

    /// The smallest member that `other` shares.
    pub fn first_common(&self, other: &Self) -> Option<u32> {
        let mut shared = self.0.iter().zip(&other.0).map(|(mine, theirs)| mine & theirs).zip(0..);
        shared.find(|&(word, _)| word != 0).map(|(word, at)| 64 * at + word.trailing_zeros())
    }

    /// The largest member that `other` shares.
    pub fn last_common(&self, other: &Self) -> Option<u32> {
        let shared = self.0.iter().zip(&other.0).map(|(mine, theirs)| mine & theirs).enumerate();
        let (at, word) = shared.rev().find(|&(_, word)| word != 0)?;
        Some(64 * at as u32 + word.ilog2())
    }

    /// The members, in order.
    pub fn iter(&self) -> impl Iterator<Item = u32> + '_ {
        self.0.iter().zip(0..).flat_map(|(&word, at)| {
            std::iter::successors(Some(word), |rest| Some(rest & rest.wrapping_sub(1)))
                .take_while(|&rest| rest != 0)
                .map(move |rest| 64 * at + rest.trailing_zeros())
        })
    }

    /// The members, as runs of consecutive numbers.
    pub fn runs(&self) -> Vec<Range<u32>> {
        let mut runs: Vec<Range<u32>> = Vec::with_capacity(self.run_count() as usize);
        for (&word, at) in self.0.iter().zip(0..) {
            let mut rest = word;
            while rest != 0 {
                let skip = rest.trailing_zeros();
                let len = (rest >> skip).trailing_ones();
                let start = 64 * at + skip;
                match runs.last_mut() {
                    Some(run) if run.end == start => run.end += len,
                    _ => runs.push(start..start + len),
                }
                rest &= u64::MAX.unbounded_shl(skip + len);
            }
        }
        runs
    }

    /// How many runs there are.
    pub fn run_count(&self) -> u32 {
        let before = std::iter::once(&0).chain(&self.0);
        let starts = self.0.iter().zip(before).map(|(word, last)| word & !(word << 1 | last >> 63));
        starts.map(u64::count_ones).sum()
    }

    /// The members as bits, least significant first, up to the last one's byte.
    pub fn to_bitmap(&self) -> Vec<u8> {
        let mut bitmap = Vec::from_iter(self.0.iter().flat_map(|word| word.to_le_bytes()));
        bitmap.truncate(self.end().div_ceil(8) as usize);
        bitmap
    }

    /// The set that has `i` if bit `i % 8` of byte `i / 8` is set.
    pub fn from_bitmap(bitmap: &[u8]) -> Self {
        let word = |bytes: &[u8]| bytes.iter().rfold(0, |word, &byte| word << 8 | u64::from(byte));
        Self(bitmap.chunks(8).map(word).collect())
    }

    /// Adds a run of consecutive numbers.
    pub fn insert_run(&mut self, run: Range<u32>) {
        self.grow(run.end.div_ceil(64) as usize);
        let mut index = run.start;
        while index < run.end {
            let count = (run.end - index).min(64 - index % 64);
            self.0[index as usize / 64] |= (u64::MAX >> (64 - count)) << (index % 64);
            index += count;
        }
    }

    /// The heap memory that the set takes.
    pub fn memory_bytes(&self) -> usize {
        self.0.capacity() * size_of::<u64>()
    }

    #[inline]
    fn word(&self, at: usize) -> u64 {
        self.0.get(at).copied().unwrap_or(0)
    }

    fn grow(&mut self, words: usize) {
        if self.0.len() < words {
            self.0.resize(words, 0);
        }
    }
}

impl PartialEq for IndexSet {
    fn eq(&self, other: &Self) -> bool {
        (0..self.0.len().max(other.0.len())).all(|at| self.word(at) == other.word(at))
    }
}

impl Eq for IndexSet {}

impl fmt::Debug for IndexSet {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_set().entries(self.runs()).finish()
    }
}

impl FromIterator<u32> for IndexSet {
    fn from_iter<I: IntoIterator<Item = u32>>(indexes: I) -> Self {
        let mut set = Self::default();
        for index in indexes {
            set.insert(index);
        }
        set
    }
}

impl From<Range<u32>> for IndexSet {
    fn from(run: Range<u32>) -> Self {
        let mut set = Self::default();
        set.insert_run(run);
        set
    }
}

impl From<IndexSet> for Vec<(u32, u32)> {
    fn from(set: IndexSet) -> Self {
        set.runs().into_iter().map(|run| (run.start, run.end)).collect()
    }
}

impl TryFrom<Vec<(u32, u32)>> for IndexSet {
    type Error = &'static str;

    fn try_from(mut runs: Vec<(u32, u32)>) -> Result<Self, Self::Error> {
        // Each index is inserted once, however many runs repeat it.
        runs.sort_unstable();
        let (mut set, mut covered) = (Self::default(), 0);
        for (start, end) in runs {
            if end > Self::LIMIT {
                return Err("a chunk index is above 65535");
            }
            if start.max(covered) < end {
                set.insert_run(start.max(covered)..end);
                covered = end;
            }
        }
        Ok(set)
    }
}

#[cfg(test)]
mod tests;
