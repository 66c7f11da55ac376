//! Arithmetic on single elements of GF(2^16), and the erasure locator.
//!
//! An element is written as its coordinates in a Cantor basis, so that the points `0..2^i` form a
//! subspace and adding is XOR. The logarithm tables are those of `reed-solomon-simd`.

use std::array::from_fn;
use std::ops::Range;
use std::sync::OnceLock;

use reed_solomon_simd::engine::{GF_BITS, tables::get_exp_log};

pub(super) type Element = u16;

/// A logarithm, modulo 65,535. Zero may be written as 0 or as 65,535, and the tables accept both.
type Log = u16;

/// For each power of two, the transform of so many logarithms. A draft makes a locator for each strip.
static TRANSFORMED_LOGS: [OnceLock<Vec<Log>>; GF_BITS + 1] = [const { OnceLock::new() }; _];

pub(super) fn log(element: Element) -> Log {
    get_exp_log().log[usize::from(element)]
}

fn exp(log: Log) -> Element {
    get_exp_log().exp[usize::from(log)]
}

pub(super) fn multiply(a: Element, b: Element) -> Element {
    if a == 0 || b == 0 { 0 } else { exp(add(log(a), log(b))) }
}

/// For each point of `at`, the product of its differences from all of `points`. The length of `at` is a power of
/// two, which divides its start.
pub(super) fn products(points: &[usize], at: Range<usize>) -> Vec<Element> {
    const RUN: usize = 16;
    let logs = &get_exp_log().log;
    let product = |sum: u32| exp(add(sum as Log, (sum >> GF_BITS) as Log));
    let mut products = Vec::with_capacity(at.len());
    if points.len().min(at.len()) < 2 * RUN {
        let sum = |z| points.iter().map(|x| u32::from(logs[x ^ z])).sum();
        products.extend(at.clone().map(sum).map(product));
    } else {
        // The differences from a run of points are a run too, in an order that depends only on the lowest bits. So whole
        // runs of logarithms are added, which the compiler vectorises.
        for start in at.clone().step_by(RUN) {
            let mut sums = [[0u32; RUN]; RUN];
            for x in points {
                let run = &logs.as_chunks::<RUN>().0[(x ^ start) / RUN];
                sums[x % RUN].iter_mut().zip(run).for_each(|(sum, &log)| *sum += u32::from(log));
            }
            products.extend((0..RUN).map(|z| product((0..RUN).map(|x| sums[x][x ^ z]).sum())));
        }
    }
    points.iter().filter(|x| at.contains(x)).for_each(|x| products[x - at.start] = 0);
    products
}

/// Addition modulo 65,535, in which `!a` is the negative of `a`.
fn add(a: Log, b: Log) -> Log {
    let (sum, carry) = a.overflowing_add(b);
    sum + Log::from(carry)
}

/// The polynomial `L` whose roots are the erased points.
///
/// The product `fL` of a codeword's polynomial and `L` is known at every point, since it is zero
/// wherever `f` is not known. At an erased point its derivative is `fL'`, which gives `f` away.
pub(super) struct Locator {
    /// For each point, the logarithm of the product of its differences from the other erased
    /// points. That is `L` at a known point, and `L'` at an erased one.
    logs: Vec<Log>,
}

impl Locator {
    /// The sum over `e` of `log(x XOR e)` is a convolution, so Walsh-Hadamard transforms compute it
    /// for all `x` at once. `points` must be a power of two.
    pub(super) fn new(points: usize, erased: impl Iterator<Item = usize>) -> Self {
        // Transforming there and back multiplies by `points`. 2^16 is 1, so this undoes it.
        let one_over_points = 1 << (GF_BITS as u32 - points.ilog2());
        let mut marks = vec![0; points];
        erased.for_each(|point| marks[point] = one_over_points);
        // The table's entry for the logarithm of zero is 65,535, which leaves `x = e` out of the sum.
        let logs = TRANSFORMED_LOGS[points.ilog2() as usize]
            .get_or_init(|| walsh_hadamard(get_exp_log().log[..points].to_vec()));

        let products = walsh_hadamard(marks).into_iter().zip(logs).map(|(a, &b)| {
            let product = u32::from(a) * u32::from(b);
            add(product as Log, (product >> GF_BITS) as Log)
        });
        Self { logs: walsh_hadamard(products.collect()) }
    }

    pub(super) fn at(&self, point: usize) -> Element {
        exp(self.logs[point])
    }

    pub(super) fn inverse_at(&self, point: usize) -> Element {
        exp(!self.logs[point])
    }
}

/// The values are taken as a table, and transformed down its columns and then along its rows. Turning
/// the table for that lets every step work on whole rows, which the compiler vectorises.
fn walsh_hadamard(mut values: Vec<Log>) -> Vec<Log> {
    const WIDTH: usize = 8;
    for tile in values.as_chunks_mut::<WIDTH>().0.as_chunks_mut::<WIDTH>().0 {
        let mut turned: [[Log; WIDTH]; WIDTH] = from_fn(|a| from_fn(|b| tile[b][a]));
        transform_rows(&mut turned);
        *tile = from_fn(|a| from_fn(|b| turned[b][a]));
    }
    transform_rows(values.as_chunks_mut::<WIDTH>().0);
    values
}

#[inline(always)]
fn transform_rows<const WIDTH: usize>(rows: &mut [[Log; WIDTH]]) {
    for level in 0..rows.len().ilog2() {
        for pair in rows.chunks_exact_mut(2 << level) {
            let (low, high) = pair.split_at_mut(1 << level);
            for (a, b) in low.iter_mut().zip(high) {
                (*a, *b) = (from_fn(|n| add(a[n], b[n])), from_fn(|n| add(a[n], !b[n])));
            }
        }
    }
}
