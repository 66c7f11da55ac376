//! Coding a whole block in three passes over its memory, as in Bailey's four-step FFT (1990).
//!
//! A *band* is an aligned run of chunks that fits the second-level cache. The lower levels of a transform
//! stay within a band, and the upper levels combine the same place in all bands:
//!
//! 1. Each band with known chunks is interpolated.
//! 2. The [upper levels](super::upper) are done across the bands, a few columns at a time.
//! 3. Each band with missing chunks is evaluated.
//!
//! So memory is read in long runs, a multiplier serves a whole chunk, chunks are hashed while they are
//! in the cache, and each pass has some hundred independent tasks. All is done in the memory of the result.
//!
//! A decoding's derivative is `W + A`: `W` acts within each half of a band, and `A` across the halves and
//! the bands. No pass can reach both. But with the [shear](Coder::shear) `S`, which stays within a band,
//! `W + A = S A S`. So the first and the last pass shear, and the second applies only `A`.

use rayon::prelude::*;

use super::{
    choice,
    kernel::{Column, Kernel, MAX_PARTS, Term},
    method::Method,
    transform::{Evaluation, Interpolation},
    upper::{Part, Place, UpperLevels},
};
use crate::cache::{PREFETCH_DISTANCE, prefetch};
use crate::layout::COLUMN_BYTES;

/// 180 kB, in blocks of up to 46 MB. Half as many make the second pass slower than they make the others faster.
pub(crate) const BAND_CHUNKS: usize = 128;

/// A block up to this long stays on one thread. More saved a millisecond of waiting at most, and cost
/// a third more processor time.
pub(crate) const MAX_SERIAL_BYTES: usize = 2 << 20;

/// A codeword of which exactly half is known.
pub(crate) struct Codeword<'a> {
    /// The `2k` chunks by index. All have one length, which is a multiple of 64.
    pub(crate) known: &'a [Option<&'a [u8]>],
    /// Takes all the originals, and has [`room`] for them. It is needed only if one is missing.
    pub(crate) originals: Option<&'a mut [u8]>,
    /// Takes all the parity, and has [`room`] for it.
    pub(crate) parity: &'a mut [u8],
}

/// How many chunks the memory for `k` of them must hold.
pub(crate) fn room(k: usize) -> usize {
    k.next_multiple_of(band_chunks(k))
}

fn band_chunks(k: usize) -> usize {
    BAND_CHUNKS.min(k.next_power_of_two() / MAX_PARTS)
}

impl Codeword<'_> {
    /// Writes the chunks, on the current rayon pool. `visit` is shown each chunk once, in runs,
    /// with the index of the run's first and with the run's part of `notes`.
    pub(crate) fn complete<T: Send>(
        self,
        notes: &mut [T],
        visit: impl Fn(usize, &[&[u8]], &mut [T]) + Sync,
    ) {
        self.complete_with(choice::fastest, notes, visit);
    }

    pub(super) fn complete_with<T: Send>(
        self,
        kernel: fn() -> Box<dyn Kernel>,
        notes: &mut [T],
        visit: impl Fn(usize, &[&[u8]], &mut [T]) + Sync,
    ) {
        let coder = Coder::new(self.known);
        let mut slots = coder.assign(self, notes);
        coder.for_each(kernel, &mut slots, |kernel, slot| {
            coder.interpolate(kernel, slot);
            if let Some((band, place)) = &mut slot.guest {
                band.finish(place.as_deref_mut(), coder.width, &visit);
            }
        });
        coder.end(kernel, &mut slots, visit);
    }

    /// Does what is left of [`complete`](Self::complete), once all originals have been through [`begin_encoding`].
    pub(crate) fn end_encoding<T: Send>(
        self,
        notes: &mut [T],
        visit: impl Fn(usize, &[&[u8]], &mut [T]) + Sync,
    ) {
        let coder = Coder::new(self.known);
        coder.end(choice::fastest, &mut coder.assign(self, notes), visit);
    }
}

/// Does an encoding's first pass for some of its `k` originals, and visits them. They are whole bands from
/// the index `first` on, and `parity` is the memory of the parity from as far on.
pub(crate) fn begin_encoding<T>(
    k: usize,
    first: usize,
    originals: &[Option<&[u8]>],
    parity: &mut [u8],
    notes: &mut [T],
    visit: impl Fn(usize, &[&[u8]], &mut [T]),
) {
    let (band_chunks, width, kernel) = (band_chunks(k), width(originals), choice::fastest());
    let coder = Coder { method: Method::Encode, k, band_chunks, width };
    let bands = originals.chunks(band_chunks).zip(notes.chunks_mut(band_chunks));
    let places = parity.as_chunks_mut().0.chunks_exact_mut(band_chunks * width);
    for (((known, notes), rows), first_index) in
        bands.zip(places).zip((first..).step_by(band_chunks))
    {
        let owner =
            Band { first_index, first_point: k.next_power_of_two() + first_index, known, notes };
        let mut slot = Slot { rows, owner, guest: None };
        coder.interpolate(&*kernel, &mut slot);
        slot.owner.finish(None, width, &visit);
    }
}

/// The columns of a chunk.
fn width(known: &[Option<&[u8]>]) -> usize {
    known.iter().flatten().next().map_or(0, |chunk| chunk.len() / COLUMN_BYTES)
}

struct Band<'a, T> {
    first_index: usize,
    first_point: usize,
    known: &'a [Option<&'a [u8]>],
    notes: &'a mut [T],
}

impl<T> Band<'_, T> {
    fn has_known(&self) -> bool {
        self.known.iter().any(Option::is_some)
    }

    fn has_missing(&self) -> bool {
        self.known.iter().any(Option::is_none)
    }

    /// Copies the known chunks to `place`, which has the others, and visits all.
    fn finish(
        &mut self,
        place: Option<&mut [Column]>,
        width: usize,
        visit: impl Fn(usize, &[&[u8]], &mut [T]),
    ) {
        let chunks = match place {
            None => Vec::from_iter(self.known.iter().flatten().copied()),
            Some(place) => {
                for (row, chunk) in self.known.iter().enumerate() {
                    let Some(chunk) = chunk else { continue };
                    prefetch(
                        place.chunks_exact(width).nth(row + PREFETCH_DISTANCE).unwrap_or_default(),
                    );
                    place[row * width..][..width].as_flattened_mut().copy_from_slice(chunk);
                }
                place.chunks_exact(width).take(self.known.len()).map(<[_]>::as_flattened).collect()
            }
        };
        visit(self.first_index, &chunks, self.notes);
    }
}

/// The memory of one band of the result, which holds coefficients between the passes.
struct Slot<'a, T> {
    rows: &'a mut [Column],
    owner: Band<'a, T>,
    /// If the owner is all missing: a band that is all known, with its own memory. The guest is interpolated
    /// here, so that the second pass reads and writes the same memory.
    guest: Option<(Band<'a, T>, Option<&'a mut [Column]>)>,
}

impl<'a, T> Slot<'a, T> {
    /// The band that is interpolated here.
    fn source(&self) -> Option<&Band<'a, T>> {
        let band = self.guest.as_ref().map_or(&self.owner, |(band, _)| band);
        band.has_known().then_some(band)
    }
}

struct Coder {
    method: Method,
    k: usize,
    band_chunks: usize,
    /// The columns of a chunk.
    width: usize,
}

impl Coder {
    fn new(known: &[Option<&[u8]>]) -> Self {
        let k = known.len() / 2;
        let m = k.next_power_of_two();
        let points = (0..k).zip(&known[k..]).chain((m..m + k).zip(&known[..k]));
        let missing = points.filter(|(_, chunk)| chunk.is_none()).map(|(point, _)| point);
        Self {
            method: Method::new(k, missing),
            k,
            band_chunks: band_chunks(k),
            width: width(known),
        }
    }

    fn is_serial(&self) -> bool {
        self.k * self.width * COLUMN_BYTES <= MAX_SERIAL_BYTES || rayon::current_num_threads() == 1
    }

    /// Each slot is a task of its own, so that all threads end together, and none sleeps between the passes.
    fn for_each<T: Send>(
        &self,
        kernel: fn() -> Box<dyn Kernel>,
        slots: &mut [Slot<T>],
        work: impl Fn(&dyn Kernel, &mut Slot<T>) + Sync,
    ) {
        let task = |slots: &mut [Slot<T>]| {
            let kernel = kernel();
            slots.iter_mut().for_each(|slot| work(&*kernel, slot));
        };
        match self.is_serial() {
            true => task(slots),
            false => slots.par_chunks_mut(1).with_max_len(1).for_each(task),
        }
    }

    /// The second and the third pass.
    fn end<T: Send>(
        &self,
        kernel: fn() -> Box<dyn Kernel>,
        slots: &mut [Slot<T>],
        visit: impl Fn(usize, &[&[u8]], &mut [T]) + Sync,
    ) {
        self.combine(kernel, slots);
        self.for_each(kernel, slots, |kernel, slot| {
            self.evaluate(kernel, slot);
            slot.owner.finish(Some(slot.rows), self.width, &visit);
        });
    }

    /// Makes each band the owner or the guest of one slot. In an encoding, each band of originals is the guest
    /// of the band of parity in the same place.
    fn assign<'a, T>(&self, codeword: Codeword<'a>, notes: &'a mut [T]) -> Vec<Slot<'a, T>> {
        let Self { k, band_chunks, width, .. } = *self;
        let (mut slots, mut whole) = (Vec::new(), Vec::new());
        let halves =
            [(0, k.next_power_of_two(), codeword.originals), (k, 0, Some(codeword.parity))];
        for ((index, point, memory), notes) in halves.into_iter().zip(notes.chunks_mut(k)) {
            let memory = memory.unwrap_or_default().as_chunks_mut().0;
            let mut places = memory.chunks_exact_mut(band_chunks * width);
            for (start, notes) in (0..).step_by(band_chunks).zip(notes.chunks_mut(band_chunks)) {
                let (first_index, first_point) = (index + start, point + start);
                let known = &codeword.known[first_index..][..notes.len()];
                let (band, place) =
                    (Band { first_index, first_point, known, notes }, places.next());
                if band.has_missing() {
                    let rows = place.expect("a missing chunk has memory");
                    slots.push(Slot { rows, owner: band, guest: None });
                } else {
                    whole.push((band, place));
                }
            }
        }
        let mut whole = whole.into_iter();
        for slot in slots.iter_mut().filter(|slot| !slot.owner.has_known()) {
            slot.guest = whole.next();
        }
        slots.extend(whole.map(|(owner, place)| {
            let rows = place.expect("only a decoding leaves bands over, and it has memory for all");
            Slot { rows, owner, guest: None }
        }));
        slots
    }

    /// The first pass.
    fn interpolate<T>(&self, kernel: &dyn Kernel, slot: &mut Slot<T>) {
        let Some(&Band { first_point, known, .. }) = slot.source() else { return };
        let known = Vec::from_iter((first_point..).zip(known).filter_map(|(point, &chunk)| {
            Some(Term {
                point,
                columns: chunk?.as_chunks().0,
                factor: self.method.factor_in(point),
            })
        }));
        Interpolation { kernel, known: &known, columns: 0..self.width }
            .run(slot.rows, first_point..first_point + self.band_chunks);
        if let Method::Decode(_) = self.method {
            self.shear(kernel, slot.rows);
        }
    }

    /// The second pass. Each task takes the same columns of every slot.
    fn combine<T>(&self, kernel: fn() -> Box<dyn Kernel>, slots: &mut [Slot<T>]) {
        let (mut sources, mut targets) = (Vec::new(), Vec::new());
        for (place, slot) in slots.iter().enumerate() {
            let entry =
                |band: &Band<T>| Place { band: band.first_point / self.band_chunks, part: place };
            sources.extend(slot.source().map(entry));
            targets.extend(slot.owner.has_missing().then(|| entry(&slot.owner)));
        }
        let bands = self.k.next_power_of_two() / self.band_chunks;
        let levels = UpperLevels::new(&self.method, bands, sources, targets);

        let rows = self.band_chunks / 2;
        let count = if self.is_serial() { 1 } else { 3 * rayon::current_num_threads() };
        let count = count.next_power_of_two().min(rows);
        let mut tasks = Vec::from_iter((0..count).map(|_| Vec::with_capacity(slots.len())));
        for slot in slots {
            let (first, second) = slot.rows.split_at_mut(rows * self.width);
            let [first, second] =
                [first, second].map(|it| it.chunks_mut(rows / count * self.width));
            for (task, part) in tasks.iter_mut().zip(first.zip(second)) {
                task.push(Part::from(part));
            }
        }
        let begin = || (kernel(), levels.work_area(rows / count * self.width));
        if let [parts] = &mut tasks[..] {
            let (kernel, mut area) = begin();
            return levels.run(&*kernel, &mut area, parts);
        }
        tasks.into_par_iter().for_each_init(begin, |(kernel, area), mut parts| {
            levels.run(&**kernel, area, &mut parts);
        });
    }

    /// Adds the derivative of a band's first half to its second half. Doing that again undoes it.
    fn shear(&self, kernel: &dyn Kernel, rows: &mut [Column]) {
        let (first, second) = rows.split_at_mut(rows.len() / 2);
        kernel.add_derivative(second, first, self.width);
    }

    /// The third pass.
    fn evaluate<T>(&self, kernel: &dyn Kernel, slot: &mut Slot<T>) {
        let Band { first_point, known, .. } = slot.owner;
        let points = (first_point..).zip(known).filter(|(_, chunk)| chunk.is_none());
        let term = |(point, _)| Term { point, factor: self.method.factor_out(point), columns: () };
        let missing = &mut Vec::from_iter(points.map(term));
        if matches!(self.method, Method::Decode(_)) && !missing.is_empty() {
            self.shear(kernel, slot.rows);
        }
        Evaluation { kernel, missing, columns: 0..self.width }
            .run(slot.rows, first_point..first_point + self.band_chunks);
    }
}
