//! Small transforms that keep a column of every row in the vector registers throughout.
//!
//! The butterflies form a binary tree, numbered as a heap. Each node has the multiplier that is the first point under it,
//! shifted down by its height. Which of them are done is fixed when this is compiled: branches cost more than they save.
//!
//! These are macros, so that each kernel compiles them for its own instructions. They spell out every row, since the
//! compiler does not always unroll loops or inline closures this large, and the rows then go through memory.

/// Repeats a block for each number below 8.
macro_rules! each {
    ($number:ident, $block:block) => { each!($number, $block, 0 1 2 3 4 5 6 7) };
    ($number:ident, $block:block, $($value:literal)*) => {{ $({ let $number: usize = $value; $block })* }};
}

/// Transforms one column of `$parts` rows, of which only the first `$used` are not zero or are wanted. In the first
/// coset, the first multiplier of each level is zero.
macro_rules! butterflies {
    ($rows:expr, $used:expr, $parts:expr, $multipliers:expr, inverse: $is_inverse:expr, first: $is_first:expr, $times:path, $add:path) => {
        each!(step, {
            let height = if $is_inverse { step } else { 2 - step };
            each!(pair, {
                let x = pair + (pair >> height << height);
                let (y, node): (usize, usize) = (x + (1 << height), ($parts + x) >> (height + 1));
                if y < $parts && (pair >> height) * (2 << height) < $used {
                    if $is_inverse {
                        $rows[y] = $add($rows[y], $rows[x]);
                    }
                    if !($is_first && node.is_power_of_two()) {
                        $rows[x] = $add($rows[x], $times($multipliers[node], $rows[y]));
                    }
                    if !$is_inverse {
                        $rows[y] = $add($rows[y], $rows[x]);
                    }
                }
            }, 0 1 2 3)
        }, 0 1 2)
    };
}

/// Adds methods to a kernel whose registers are of the type `$vector`. Its method `$multiplier` makes a `$type`,
/// by which `$times` multiplies a register.
macro_rules! in_registers {
    ($features:literal, $vector:ty, $multiplier:ident -> $type:ty, $times:path, $add:path) => {
        #[inline]
        #[target_feature(enable = $features)]
        fn multipliers<const PARTS: usize>(&self, coset: usize) -> [$type; 8] {
            let mut multipliers = [self.$multiplier(0); 8];
            for (node, multiplier) in multipliers.iter_mut().enumerate().take(PARTS).skip(1) {
                let depth = node.ilog2();
                *multiplier =
                    self.$multiplier((2 * ((coset << depth) + node - (1 << depth))) as Element);
            }
            multipliers
        }

        /// Cuts the first so many of eight rows, of `len` registers each, from `work`.
        #[inline(always)]
        fn rows<const USED: usize>(
            work: &mut [Column],
            len: usize,
        ) -> [&mut [[u8; size_of::<$vector>()]]; 8] {
            let mut rest = work.as_flattened_mut().as_chunks_mut().0;
            let mut rows: [&mut [_]; 8] = Default::default();
            each!(row, {
                if row < USED {
                    rows[row] = rest.split_off_mut(..len).expect("there are so many rows");
                }
            });
            rows
        }

        /// Does `Kernel::transform_between` for so many rows.
        #[target_feature(enable = $features)]
        fn between<const PARTS: usize, const INVERSE: bool, const ADDS: bool>(&self, rows: Rows, coset: usize) {
            const BYTES: usize = size_of::<$vector>();
            let (multipliers, columns) = (self.multipliers::<PARTS>(coset), rows.len());
            let len = columns * size_of::<Column>() / BYTES;
            let (mut from, mut to): ([&[[u8; BYTES]]; 8], [&mut [[u8; BYTES]]; 8]) = Default::default();
            let mut soon = [kernel::ZEROS.as_ptr().cast::<$vector>(); 8];
            for (row, place) in rows.to.into_iter().enumerate().take(PARTS) {
                to[row] = place.as_flattened_mut().as_chunks_mut().0;
            }
            each!(row, {
                if row < PARTS {
                    let given = if rows.from[row].is_empty() { &kernel::ZEROS } else { rows.from[row] };
                    from[row] = &given.as_flattened().as_chunks().0[..len];
                    let next = if rows.soon[row].is_empty() { given } else { rows.soon[row] };
                    soon[row] = next.as_ptr().cast();
                }
            });
            for at in 0..len {
                let mut values: [$vector; 8] = [cast([0u8; BYTES]); 8];
                each!(row, {
                    if row < PARTS {
                        crate::cache::prefetch_line(soon[row].wrapping_add(at));
                        values[row] = cast(from[row][at]);
                    }
                });
                butterflies!(values, PARTS, PARTS, multipliers, inverse: INVERSE, first: false, $times, $add);
                each!(row, {
                    if row < PARTS && let Some(to) = to[row].get_mut(at) {
                        *to = cast(if ADDS { $add(values[row], cast(*to)) } else { values[row] });
                    }
                });
            }
        }

        #[target_feature(enable = $features)]
        fn between_any(&self, rows: Rows, way: Way, coset: usize) {
            match way {
                Way::Inverse => self.between::<8, true, false>(rows, coset),
                Way::Forward(1) => self.between::<1, false, false>(rows, coset),
                Way::Forward(2) => self.between::<2, false, false>(rows, coset),
                Way::Forward(4) => self.between::<4, false, false>(rows, coset),
                Way::Forward(_) => self.between::<8, false, false>(rows, coset),
                Way::Adding(1) => self.between::<1, false, true>(rows, coset),
                Way::Adding(2) => self.between::<2, false, true>(rows, coset),
                Way::Adding(4) => self.between::<4, false, true>(rows, coset),
                Way::Adding(_) => self.between::<8, false, true>(rows, coset),
            }
        }

        /// Does `Kernel::encode` for so many parts.
        #[target_feature(enable = $features)]
        fn encode_parts<const USED: usize>(&self, work: &mut [Column]) {
            let (low, high) = (self.multipliers::<8>(0), self.multipliers::<8>(1));
            let len = size_of_val(work) / USED / size_of::<$vector>();
            let rows = Self::rows::<USED>(work, len);
            for at in 0..len {
                let mut values: [$vector; 8] = [bytemuck::Zeroable::zeroed(); 8];
                each!(row, { if row < USED { values[row] = cast(rows[row][at]) } });
                butterflies!(values, USED, 8, high, inverse: true, first: false, $times, $add);
                butterflies!(values, USED, 8, low, inverse: false, first: true, $times, $add);
                each!(row, { if row < USED { rows[row][at] = cast(values[row]) } });
            }
        }

        /// Does `Kernel::decode` for so many parts in each half.
        #[target_feature(enable = $features)]
        fn decode_parts<const USED: usize>(&self, [first, second]: [&mut [Column]; 2]) {
            let multipliers = [self.multipliers::<8>(0), self.multipliers::<8>(1)];
            let len = size_of_val(first) / USED / size_of::<$vector>();
            let rows = [Self::rows::<USED>(first, len), Self::rows::<USED>(second, len)];
            for at in 0..len {
                let mut halves: [[$vector; 8]; 2] = bytemuck::Zeroable::zeroed();
                each!(half, {
                    each!(row, { if row < USED { halves[half][row] = cast(rows[half][row][at]) } });
                    butterflies!(halves[half], USED, 8, multipliers[half], inverse: true, first: half == 0, $times, $add);
                }, 0 1);
                each!(half, {
                    let mut values = halves[1 - half];
                    each!(row, {
                        each!(bit, { if row & bit == 0 { values[row] = $add(values[row], halves[half][row | bit]) } }, 1 2 4)
                    });
                    butterflies!(values, USED, 8, multipliers[half], inverse: false, first: half == 0, $times, $add);
                    each!(row, { if row < USED { rows[half][row][at] = cast(values[row]) } });
                }, 1 0);
            }
        }

        #[target_feature(enable = $features)]
        fn encode_any(&self, work: &mut [Column], len: usize) {
            match work.len() / len {
                5 => self.encode_parts::<5>(work),
                6 => self.encode_parts::<6>(work),
                7 => self.encode_parts::<7>(work),
                8 => self.encode_parts::<8>(work),
                _ => unreachable!("a half has five to eight sections"),
            }
        }

        #[target_feature(enable = $features)]
        fn decode_any(&self, halves: [&mut [Column]; 2], len: usize) {
            match halves[0].len() / len {
                5 => self.decode_parts::<5>(halves),
                6 => self.decode_parts::<6>(halves),
                7 => self.decode_parts::<7>(halves),
                8 => self.decode_parts::<8>(halves),
                _ => unreachable!("a half has five to eight sections"),
            }
        }
    };
}

pub(super) use {butterflies, each, in_registers};
