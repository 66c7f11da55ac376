//! The polynomial through a few hundred chunks at any points, in time that does not depend on how they are spread.
//!
//! By Lagrange it is the sum of `w(x)` times the product of `z - y` over the other points `y`, where `w(x)` is the chunk
//! at `x` divided by that product at `x`. Such a sum over two sets of points is `A * M + B * L`, where `A` and `B` are the
//! sums over each, and `L` and `M` their products. So sets are joined in pairs, as in a subproduct tree (Borodin and Moenck,
//! 1974). A sum over `n` points is kept as its values at `0..n`, and two transforms of that size give those at `n..2n`.

use super::{
    field::{self, Element},
    kernel::{Column, Kernel},
    shape::Shape,
    transform::{evaluate_in_place, interpolate_in_place},
};

/// Fewer rows than this are not worth handing to another thread.
const MIN_TASK_ROWS: usize = 64;

/// Takes `w(x)` for each of `points` in the first of `rows`, which are a power of two in number. It leaves the
/// polynomial's coefficients there. `spare` is as long as `rows`.
pub(super) fn interpolate(
    shape: &Shape,
    points: &[usize],
    rows: &mut [Column],
    spare: &mut [Column],
) {
    let kernel = &*(shape.kernel)();
    rows[points.len() * shape.width..].fill([0; _]);
    join(shape, kernel, points, rows, spare);
    interpolate_in_place(kernel, rows, 0..rows.len() / shape.width);
}

/// Does `work` on both `parts`, which have so many `rows` each.
fn both<P: Send, R: Send>(
    shape: &Shape,
    kernel: &dyn Kernel,
    rows: usize,
    parts: [P; 2],
    work: impl Fn(&dyn Kernel, P) -> R + Sync,
) -> [R; 2] {
    if rows < MIN_TASK_ROWS || shape.is_serial() {
        return parts.map(|part| work(kernel, part));
    }
    let [first, second] = parts.map(|part| || work(&*(shape.kernel)(), part));
    rayon::join(first, second).into()
}

/// Leaves in `rows` the sum over `points` at `0..n`, for `n` rows. It gives the points' product at the same places.
fn join(
    shape: &Shape,
    kernel: &dyn Kernel,
    points: &[usize],
    rows: &mut [Column],
    spare: &mut [Column],
) -> Vec<Element> {
    let (width, count) = (shape.width, rows.len() / shape.width);
    if count == 1 || points.is_empty() {
        return field::products(points, 0..count);
    }
    let (half, len) = (count / 2, rows.len() / 2);
    let sets = points.split_at(half.min(points.len()));
    let ((first, second), (further_first, further_second)) =
        (rows.split_at_mut(len), spare.split_at_mut(len));
    let parts =
        [(sets.0, &mut *first, &mut *further_first), (sets.1, &mut *second, &mut *further_second)];
    let [of_first, of_second] =
        both(shape, kernel, half, parts, |kernel, (points, rows, further)| {
            let mut products = join(shape, kernel, points, rows, further);
            products.extend(field::products(points, half..count));
            further.copy_from_slice(rows);
            if !points.is_empty() {
                interpolate_in_place(kernel, further, 0..half);
                evaluate_in_place(kernel, further, half..count);
            }
            products
        });

    let parts = [(0, first, &*second), (half, &mut *further_first, &*further_second)];
    both(shape, kernel, half, parts, |kernel, (start, sums, others)| {
        for (at, (sum, other)) in (start..).zip(sums.chunks_mut(width).zip(others.chunks(width))) {
            kernel.mix(sum, of_second[at], other, of_first[at]);
        }
    });
    second.copy_from_slice(further_first);
    of_first.into_iter().zip(of_second).map(|(a, b)| field::multiply(a, b)).collect()
}
