//! Small transforms that keep a column of every row in the vector registers throughout.
//!
//! The butterflies form a binary tree, numbered as a heap. Each node has the multiplier that is the first point under it,
//! shifted down by its height. None is left out for rows that are zero or not wanted: the branches cost more than they save.
//!
//! It is a macro, so that each kernel compiles it for its own instructions.

/// Transforms one column of so many rows. In the first coset, the first multiplier of each level is zero.
/// As a function it would not always be inlined, and the rows would go through memory.
macro_rules! butterflies {
    ($rows:expr, $parts:expr, $multipliers:expr, inverse: $is_inverse:expr, first: $is_first:expr, $times:path, $add:path) => {
        for step in 0..usize::ilog2($parts) {
            let height = if $is_inverse { step } else { usize::ilog2($parts) - 1 - step };
            for pair in 0..$parts / 2 {
                let x = pair + (pair >> height << height);
                let y = x + (1 << height);
                let node: usize = ($parts + x) >> (height + 1);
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
        }
    };
}

/// Adds methods to a kernel whose registers are of the type `$vector`. Its method `$multiplier` makes a `$type`,
/// by which `$times` multiplies a register.
macro_rules! in_registers {
    ($features:literal, $vector:ty, $multiplier:ident -> $type:ty, $times:path, $add:path) => {
        #[inline]
        #[target_feature(enable = $features)]
        fn multipliers<const PARTS: usize>(&self, coset: usize) -> [$type; PARTS] {
            let mut multipliers = [self.$multiplier(0); PARTS];
            for (node, multiplier) in multipliers.iter_mut().enumerate().skip(1) {
                let depth = node.ilog2();
                *multiplier =
                    self.$multiplier((2 * ((coset << depth) + node - (1 << depth))) as Element);
            }
            multipliers
        }

        /// Does `Kernel::transform_between` for so many rows.
        #[target_feature(enable = $features)]
        fn between<const PARTS: usize, const INVERSE: bool>(&self, rows: Rows, coset: usize) {
            const BYTES: usize = size_of::<$vector>();
            let (multipliers, len) = (self.multipliers::<PARTS>(coset), rows.len());
            let Rows { from, mut to, soon } = rows;
            let from: [_; PARTS] = std::array::from_fn(|row| {
                let row = if from[row].is_empty() { &kernel::ZEROS } else { from[row] };
                row[..len].as_flattened().as_chunks::<BYTES>().0
            });
            let to = to.each_mut().map(|row| row.as_flattened_mut().as_chunks_mut::<BYTES>().0);
            let soon = soon.map(|row| if row.is_empty() { from[0].as_ptr() } else { row.as_ptr().cast() });
            for at in 0..from[0].len() {
                for row in &soon[..PARTS] {
                    crate::cache::prefetch_line(row.wrapping_add(at));
                }
                let mut values = [cast([0u8; BYTES]); PARTS];
                for row in 0..PARTS {
                    values[row] = cast(from[row][at]);
                }
                butterflies!(values, PARTS, multipliers, inverse: INVERSE, first: false, $times, $add);
                for row in 0..PARTS {
                    if let Some(to) = to[row].get_mut(at) {
                        *to = cast(values[row]);
                    }
                }
            }
        }

        #[target_feature(enable = $features)]
        fn between_any(&self, rows: Rows, way: Way, coset: usize) {
            match way {
                Way::Inverse => self.between::<8, true>(rows, coset),
                Way::Forward(1) => self.between::<1, false>(rows, coset),
                Way::Forward(2) => self.between::<2, false>(rows, coset),
                Way::Forward(4) => self.between::<4, false>(rows, coset),
                Way::Forward(_) => self.between::<8, false>(rows, coset),
            }
        }

        /// Does `Kernel::encode`.
        #[target_feature(enable = $features)]
        fn encode_parts(&self, work: &mut [Column], len: usize) {
            const BYTES: usize = size_of::<$vector>();
            let (low, high) = (self.multipliers::<8>(0), self.multipliers::<8>(1));
            let work = work.as_flattened_mut().as_chunks_mut::<BYTES>().0;
            let len = len * size_of::<Column>() / BYTES;
            for at in 0..len {
                let mut values = [cast([0u8; BYTES]); 8];
                for row in 0..8 {
                    if let Some(value) = work.get(row * len + at) {
                        values[row] = cast(*value);
                    }
                }
                butterflies!(values, 8, high, inverse: true, first: false, $times, $add);
                butterflies!(values, 8, low, inverse: false, first: true, $times, $add);
                for row in 0..8 {
                    if let Some(value) = work.get_mut(row * len + at) {
                        *value = cast(values[row]);
                    }
                }
            }
        }

        /// Does `Kernel::decode`.
        #[target_feature(enable = $features)]
        fn decode_parts(&self, halves: [&mut [Column]; 2], len: usize) {
            const BYTES: usize = size_of::<$vector>();
            let multipliers = [self.multipliers::<8>(0), self.multipliers::<8>(1)];
            let [first, second] = halves.map(|it| it.as_flattened_mut().as_chunks_mut::<BYTES>().0);
            let len = len * size_of::<Column>() / BYTES;
            let read = |half: &[[u8; BYTES]], at| {
                let mut values: [$vector; 8] = [cast([0u8; BYTES]); 8];
                for row in 0..8 {
                    if let Some(value) = half.get(row * len + at) {
                        values[row] = cast(*value);
                    }
                }
                values
            };
            let write = |half: &mut [[u8; BYTES]], at, values: [$vector; 8]| {
                for row in 0..8 {
                    if let Some(value) = half.get_mut(row * len + at) {
                        *value = cast(values[row]);
                    }
                }
            };
            let derive = |own: &[$vector; 8], mut other: [$vector; 8]| {
                for row in 0..8 {
                    for bit in [1, 2, 4] {
                        if row & bit == 0 {
                            other[row] = $add(other[row], own[row | bit]);
                        }
                    }
                }
                other
            };
            for at in 0..len {
                let mut low = read(first, at);
                butterflies!(low, 8, multipliers[0], inverse: true, first: true, $times, $add);
                let mut high = read(second, at);
                butterflies!(high, 8, multipliers[1], inverse: true, first: false, $times, $add);
                let mut values = derive(&high, low);
                butterflies!(values, 8, multipliers[1], inverse: false, first: false, $times, $add);
                write(second, at, values);
                let mut values = derive(&low, high);
                butterflies!(values, 8, multipliers[0], inverse: false, first: true, $times, $add);
                write(first, at, values);
            }
        }
    };
}

pub(super) use {butterflies, in_registers};
