//! The polynomial through a few hundred chunks at any points, in time that does not depend on how they are spread.
//!
//! By Lagrange it is the sum of `w(x)` times the product of `z - y` over the other points `y`, where `w(x)` is the chunk
//! at `x` divided by that product at `x`. Such a sum over two sets of points is `A * M + B * L`, where `A` and `B` are the
//! sums over each, and `L` and `M` their products. So sets are joined in pairs, as in a subproduct tree (Borodin and Moenck,
//! 1974). A sum over `n` points is kept as its values at `0..n`, and two transforms of that size give those at `n..2n`.

use super::{
    field::{self, Element},
    kernel::{Column, Kernel},
    transform::{evaluate_in_place, interpolate_in_place},
};

/// Takes `w(x)` for each of `points` in the first of `rows`, which have `width` columns, and are a power of two in
/// number. It leaves the polynomial's coefficients there. `spare` is as long as `rows`.
pub(super) fn interpolate(
    kernel: &dyn Kernel,
    points: &[usize],
    rows: &mut [Column],
    spare: &mut [Column],
    width: usize,
) {
    rows[points.len() * width..].fill([0; _]);
    join(kernel, points, rows, spare, width);
    interpolate_in_place(kernel, rows, 0..rows.len() / width);
}

/// Leaves in `rows` the sum over `points` at `0..n`, for `n` rows. It gives the points' product at the same places.
fn join(
    kernel: &dyn Kernel,
    points: &[usize],
    rows: &mut [Column],
    spare: &mut [Column],
    width: usize,
) -> Vec<Element> {
    let count = rows.len() / width;
    if count == 1 || points.is_empty() {
        return field::products(points, 0..count);
    }
    let (half, len) = (count / 2, rows.len() / 2);
    let sets = points.split_at(half.min(points.len()));
    let (first, second) = rows.split_at_mut(len);
    let [of_first, of_second] =
        [(sets.0, &mut *first), (sets.1, &mut *second)].map(|(points, rows)| {
            let mut products = join(kernel, points, rows, spare, width);
            products.extend(field::products(points, half..count));
            products
        });

    let (further_first, further_second) = spare[..2 * len].split_at_mut(len);
    for (further, rows) in [(&mut *further_first, &*first), (&mut *further_second, &*second)] {
        further.copy_from_slice(rows);
        interpolate_in_place(kernel, further, 0..half);
        evaluate_in_place(kernel, further, half..count);
    }
    for (at, (a, b)) in first.chunks_mut(width).zip(second.chunks_mut(width)).enumerate() {
        kernel.mix(a, of_second[at], b, of_first[at]);
        b.copy_from_slice(&further_first[at * width..][..width]);
        kernel.mix(
            b,
            of_second[half + at],
            &further_second[at * width..][..width],
            of_first[half + at],
        );
    }
    of_first.into_iter().zip(of_second).map(|(a, b)| field::multiply(a, b)).collect()
}
