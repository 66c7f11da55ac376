//! Arithmetic on single elements of GF(2^16), and the erasure locator.
//!
//! An element is written as its coordinates in a Cantor basis, so that the points `0..2^i` form a
//! subspace and adding is XOR. The logarithm tables are those of `reed-solomon-simd`.

use reed_solomon_simd::engine::{GF_BITS, tables::get_exp_log};

pub(super) type Element = u16;

/// A logarithm, modulo 65,535. Zero may be written as 0 or as 65,535, and the tables accept both.
type Log = u16;

pub(super) fn log(element: Element) -> Log {
    get_exp_log().log[usize::from(element)]
}

fn exp(log: Log) -> Element {
    get_exp_log().exp[usize::from(log)]
}

#[cfg(target_arch = "x86_64")]
pub(super) fn multiply(a: Element, b: Element) -> Element {
    if a == 0 || b == 0 { 0 } else { exp(add(log(a), log(b))) }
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
        let logs = get_exp_log().log[..points].to_vec();

        let products = walsh_hadamard(marks).into_iter().zip(walsh_hadamard(logs)).map(|(a, b)| {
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

/// In the form whose every round has the same shape, which the compiler vectorises.
fn walsh_hadamard(mut values: Vec<Log>) -> Vec<Log> {
    let mut next = vec![0; values.len()];
    for _ in 0..values.len().ilog2() {
        let (low, high) = values.split_at(values.len() / 2);
        for ((pair, &a), &b) in next.as_chunks_mut().0.iter_mut().zip(low).zip(high) {
            *pair = [add(a, b), add(a, !b)];
        }
        std::mem::swap(&mut values, &mut next);
    }
    values
}
