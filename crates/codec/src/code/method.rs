//! Which polynomial a coding interpolates, and where it evaluates that.

use std::ops::Range;

use super::field::{Element, Locator};

pub(super) enum Method {
    /// The upper half of the points is known: interpolate over it, and evaluate on the lower half.
    Encode,
    /// Interpolate the codeword times its locator over all the points, differentiate, and evaluate.
    Decode(Locator),
}

impl Method {
    /// The method that computes the chunks at these points, which are in ascending order.
    pub(super) fn new(k: usize, missing: impl DoubleEndedIterator<Item = usize> + Clone) -> Self {
        assert_eq!(missing.clone().count(), k, "exactly half of the chunks are known");
        let m = k.next_power_of_two();
        if missing.clone().next_back() < Some(m) {
            return Self::Encode;
        }
        Self::Decode(Locator::new(2 * m, missing.chain(k..m)))
    }

    /// The points to interpolate over and those to evaluate on, of `2 * half` in all.
    pub(super) fn points(&self, half: usize) -> (Range<usize>, Range<usize>) {
        match self {
            Self::Encode => (half..2 * half, 0..half),
            Self::Decode(_) => (0..2 * half, 0..2 * half),
        }
    }

    /// What the known chunk at `point` is multiplied by on its way in.
    pub(super) fn factor_in(&self, point: usize) -> Element {
        if let Self::Decode(locator) = self { locator.at(point) } else { 1 }
    }

    /// What the missing chunk at `point` is multiplied by on its way out.
    pub(super) fn factor_out(&self, point: usize) -> Element {
        if let Self::Decode(locator) = self { locator.inverse_at(point) } else { 1 }
    }
}
