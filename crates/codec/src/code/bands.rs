//! Decoding from any half of the chunks, most of which can be done before the last of them have come.
//!
//! It takes three passes like those of an [encoding](super::encoding), all in the memory of the result:
//!
//! 1. Each band with known chunks is multiplied by the [`Locator`], and interpolated.
//! 2. The [upper levels](super::upper) are done across the bands, a few columns at a time.
//! 3. Each band with missing chunks is evaluated, and divided by the locator's derivative.
//!
//! A decoding's derivative is `W + A`: `W` acts within each half of a band, and `A` across the halves and
//! the bands. No pass can reach both. But with the [shear](Decoder::shear) `S`, which stays within a band,
//! `W + A = S A S`. So the first and the last pass shear, and the second applies only `A`.
//!
//! # Beginning early
//!
//! The locator depends on which chunks are missing, so no step can be done as single chunks come. But a decoding can begin
//! when `d` chunks are still to come, and take those for missing. It then finds a *provisional* codeword `h / L'`, where
//! `h` is what the third pass evaluates and `L'` what it divides by. `1 / L'` is the polynomial that is zero at all known
//! points, so the true codeword is `(h + g) / L'` for one `g` of degree below `d`. The *late* chunks give the values of that
//! [correction] at `d` points, and its coefficients are added to those of `h` before the third pass.
//!
//! The originals have few missing chunks, and most of the late ones. So their third pass is done early too, and the
//! correction is evaluated by itself there.

use std::ops::Range;
use std::sync::{Mutex, PoisonError};

use super::{
    correction,
    field::{self, Locator},
    kernel::{Column, Kernel, MAX_PARTS, Rows, Term, Way},
    shape::Shape,
    transform::{Evaluation, Interpolation, Place},
    upper::UpperLevels,
};
use crate::{
    buffer::Buffer,
    cache::{PREFETCH_DISTANCE, prefetch},
    hash::{self, Hash},
    layout::COLUMN_BYTES,
};

/// Chunks by index, of which some are known.
pub(crate) type Known<'a> = [Option<&'a [u8]>];

/// The memory of the originals and of the parity, each with [room](super::shape::room) for them.
pub(crate) type Halves<'a> = [&'a mut [u8]; 2];

/// A decoding that has done its first two passes.
pub(crate) struct Decoder {
    shape: Shape,
    locator: Locator,
    /// For each chunk, whether the first pass had it.
    is_early: Vec<bool>,
}

struct Band<'a> {
    first_index: usize,
    first_point: usize,
    known: &'a Known<'a>,
    rows: &'a mut [Column],
}

impl Band<'_> {
    fn has_known(&self) -> bool {
        self.known.iter().any(Option::is_some)
    }

    fn has_missing(&self) -> bool {
        self.known.iter().any(Option::is_none)
    }

    fn copy_known(&mut self, width: usize) {
        for (row, chunk) in self.known.iter().enumerate() {
            let Some(chunk) = chunk else { continue };
            prefetch(
                self.rows.chunks_exact(width).nth(row + PREFETCH_DISTANCE).unwrap_or_default(),
            );
            self.rows[row * width..][..width].as_flattened_mut().copy_from_slice(chunk);
        }
    }
}

/// The memory of one band of the result, which holds coefficients between the passes.
struct Slot<'a> {
    owner: Band<'a>,
    /// If the owner is all missing: a band that is all known. The guest is interpolated in the owner's memory,
    /// so that the second pass reads and writes the same memory.
    guest: Option<Band<'a>>,
}

impl<'a> Slot<'a> {
    /// The band that is interpolated here.
    fn source(&self) -> Option<&Band<'a>> {
        Some(self.guest.as_ref().unwrap_or(&self.owner)).filter(|band| band.has_known())
    }
}

impl Decoder {
    /// So many chunks may be late at most.
    pub(crate) fn max_late(shape: &Shape) -> usize {
        MAX_PARTS * shape.band_chunks
    }

    /// Begins with the `known` of the `2k` chunks, which are `k` at most, and lack no more than [`max_late`](Self::max_late) of that.
    pub(crate) fn begin(shape: Shape, known: &Known, halves: Halves) -> Self {
        let (k, m) = (shape.k, shape.half());
        let is_early = Vec::from_iter(known.iter().map(Option::is_some));
        let points = (0..k).zip(&is_early[k..]).chain((m..m + k).zip(&is_early[..k]));
        let missing = points.filter(|(_, is_early)| !**is_early).map(|(point, _)| point);
        let this = Self { shape, locator: Locator::new(2 * m, missing.chain(k..m)), is_early };

        let (mut slots, mut whole) = (Vec::new(), Vec::new());
        for band in this.bands(known, halves) {
            match band.has_missing() {
                true => slots.push(Slot { owner: band, guest: None }),
                false => whole.push(band),
            }
        }
        let mut whole = whole.into_iter();
        for slot in slots.iter_mut().filter(|slot| !slot.owner.has_known()) {
            slot.guest = whole.next();
        }
        slots.extend(whole.map(|owner| Slot { owner, guest: None }));

        shape.for_each(slots.iter_mut().collect(), |kernel, slot| this.interpolate(kernel, slot));
        this.combine(&mut slots);
        let bands = slots.into_iter().map(|slot| slot.owner);
        shape.for_each(bands.filter(|band| !this.waits(band)).collect(), |kernel, mut band| {
            this.third_pass(kernel, &mut band);
        });
        this
    }

    pub(crate) fn is_early(&self, index: usize) -> bool {
        self.is_early[index]
    }

    /// Writes the rest of the codeword, and the `leaves` of the chunks that are not `known`. Those are the early
    /// chunks, and as many late ones as make `k`. An early original may be given as empty.
    pub(crate) fn end(&self, known: &Known, halves: Halves, leaves: &mut [Hash]) {
        let shape = self.shape;
        assert_eq!(known.iter().flatten().count(), shape.k, "exactly half of the chunks are known");
        let bands = Vec::from_iter(self.bands(known, halves));
        let correction = self.correction(&bands);
        let span = correction.as_ref().map_or(1, |it| it.bands);

        let leaves = leaves.chunks_mut(shape.k).flat_map(|half| half.chunks_mut(shape.band_chunks));
        let mut cosets = Vec::<Vec<(Band, &mut [Hash])>>::new();
        for (band, leaves) in bands.into_iter().zip(leaves) {
            if (band.first_point / shape.band_chunks).is_multiple_of(span) {
                cosets.push(Vec::new());
            }
            cosets.last_mut().expect("a half begins a coset").push((band, leaves));
        }
        let (areas, originals) = (Mutex::new(Vec::new()), Mutex::new(Vec::new()));
        shape.for_each(cosets, |kernel, coset| {
            let (mut bands, leaves): (Vec<_>, Vec<_>) = coset.into_iter().unzip();
            let is_parity = bands[0].first_index >= shape.k;
            match &correction {
                Some(it) if is_parity => it.add_to_coefficients(kernel, &mut bands),
                Some(it) => self.correct_values(kernel, it, &mut bands, &areas),
                None => {}
            }
            for (mut band, leaves) in bands.into_iter().zip(leaves) {
                if self.waits(&band) {
                    self.third_pass(kernel, &mut band);
                }
                let rows = band.rows.chunks_exact(shape.width).map(<[_]>::as_flattened);
                let computed = rows
                    .zip(leaves)
                    .zip(band.known)
                    .filter_map(|(it, known)| known.is_none().then_some(it));
                match is_parity {
                    true => hash::fill_leaves(computed.collect()),
                    // A band has too few of these to hash them side by side.
                    false => lock(&originals).extend(computed),
                }
            }
        });
        let mut originals =
            originals.into_inner().unwrap_or_else(PoisonError::into_inner).into_iter();
        let batches =
            std::iter::repeat_with(|| Vec::from_iter(originals.by_ref().take(shape.band_chunks)));
        shape.for_each(batches.take_while(|it| !it.is_empty()).collect(), |_, it| {
            hash::fill_leaves(it)
        });
    }

    /// All bands, in order of index.
    fn bands<'a>(
        &self,
        known: &'a Known,
        halves: Halves<'a>,
    ) -> impl Iterator<Item = Band<'a>> + use<'a> {
        let shape = self.shape;
        let halves = [(0, shape.half()), (shape.k, 0)].into_iter().zip(halves);
        halves.flat_map(move |((index, point), memory)| {
            let bands = known[index..][..shape.k].chunks(shape.band_chunks).zip(shape.cut(memory));
            (0..).step_by(shape.band_chunks).zip(bands).map(move |(start, (known, rows))| Band {
                first_index: index + start,
                first_point: point + start,
                known,
                rows,
            })
        })
    }

    /// True for a band whose third pass waits for the correction. Until then its memory holds coefficients.
    fn waits(&self, band: &Band) -> bool {
        band.first_index >= self.shape.k
            && self.is_early[band.first_index..][..band.known.len()].contains(&false)
    }

    /// The rows of a band's late chunks, with those chunks.
    fn late<'a>(&self, band: &Band<'a>) -> impl Iterator<Item = (usize, &'a [u8])> {
        let chunks = band.known.iter().zip(&self.is_early[band.first_index..]).enumerate();
        chunks.filter_map(|(row, (chunk, is_early))| Some((row, chunk.filter(|_| !is_early)?)))
    }

    fn points(&self, first: usize) -> Range<usize> {
        first..first + self.shape.band_chunks
    }

    /// The first pass.
    fn interpolate(&self, kernel: &dyn Kernel, slot: &mut Slot) {
        let Some(&Band { first_point, known, .. }) = slot.source() else { return };
        let known = &Vec::from_iter((first_point..).zip(known).filter_map(|(point, &chunk)| {
            Some(Term {
                point,
                columns: chunk?.as_chunks().0,
                factor: Some(self.locator.at(point)),
            })
        }));
        Interpolation { kernel, known, columns: 0..self.shape.width }
            .run(slot.owner.rows, self.points(first_point));
        self.shear(kernel, slot.owner.rows);
        slot.guest.iter_mut().for_each(|guest| guest.copy_known(self.shape.width));
    }

    /// The second pass.
    fn combine(&self, slots: &mut [Slot]) {
        let (mut sources, mut targets) = (Vec::new(), Vec::new());
        for (part, slot) in slots.iter().enumerate() {
            let place =
                |band: &Band| Place { band: band.first_point / self.shape.band_chunks, part };
            sources.extend(slot.source().map(place));
            targets.extend(slot.owner.has_missing().then(|| place(&slot.owner)));
        }
        let levels = UpperLevels::new(self.shape.section_bands(), sources, targets);
        let rows = slots.iter_mut().map(|slot| &mut *slot.owner.rows);
        self.shape.across(
            rows.flat_map(|rows| rows.chunks_mut(rows.len() / 2)).collect(),
            |columns| levels.work_area(columns),
            |kernel, area, parts| levels.run(kernel, area, parts),
        );
    }

    /// Adds the derivative of a band's first half to its second half. Doing that again undoes it.
    fn shear(&self, kernel: &dyn Kernel, rows: &mut [Column]) {
        let (first, second) = rows.split_at_mut(rows.len() / 2);
        kernel.add_derivative(second, first, self.shape.width);
    }

    fn third_pass(&self, kernel: &dyn Kernel, band: &mut Band) {
        if band.has_missing() {
            self.shear(kernel, band.rows);
            self.evaluate(kernel, band.first_point, band.known, band.rows);
        }
        band.copy_known(self.shape.width);
    }

    /// Replaces a band's coefficients with its chunks that are not `known`. The other rows are spoilt.
    fn evaluate(
        &self,
        kernel: &dyn Kernel,
        first_point: usize,
        known: &Known,
        rows: &mut [Column],
    ) {
        let points = (first_point..).zip(known).filter(|(_, chunk)| chunk.is_none());
        let term =
            |(point, _)| Term { point, factor: Some(self.locator.inverse_at(point)), columns: () };
        Evaluation {
            kernel,
            missing: &mut Vec::from_iter(points.map(term)),
            columns: 0..self.shape.width,
        }
        .run(rows, self.points(first_point));
    }

    /// The correction, if any chunk is late.
    fn correction(&self, bands: &[Band]) -> Option<Correction> {
        let (shape, width) = (self.shape, self.shape.width);
        let points =
            bands.iter().flat_map(|band| self.late(band).map(|it| band.first_point + it.0));
        let points = Vec::from_iter(points);
        let weights =
            (!points.is_empty()).then(|| Locator::new(2 * shape.half(), points.iter().copied()))?;
        let count = points.len().next_power_of_two();
        let len = count.max(shape.band_chunks) * width;
        let mut area = Buffer::work_area(2 * len * COLUMN_BYTES);
        let (rows, spare) = area.as_chunks_mut().0[..2 * len].split_at_mut(len);

        let mut rest = &mut rows[..];
        let tasks = bands.iter().filter_map(|band| {
            let rows = rest.split_off_mut(..self.late(band).count() * width)?;
            (!rows.is_empty()).then_some((band, rows))
        });
        shape.for_each(tasks.collect(), |kernel, (band, rows)| {
            self.weigh(kernel, &weights, band, rows)
        });
        rows[count * width..].fill([0; _]);
        correction::interpolate(
            &shape,
            &points,
            &mut rows[..count * width],
            &mut spare[..count * width],
        );
        let band = shape.band_chunks * width;
        shape.for_each(
            spare.chunks_mut(band).zip(rows.chunks(band)).collect(),
            |kernel, (sheared, plain)| {
                sheared.copy_from_slice(plain);
                self.shear(kernel, sheared);
            },
        );
        Some(Correction { area, shape, bands: len / width / shape.band_chunks })
    }

    /// Fills `rows` with the correction's values at a band's late chunks, divided by their `weights`.
    fn weigh(&self, kernel: &dyn Kernel, weights: &Locator, band: &Band, rows: &mut [Column]) {
        let width = self.shape.width;
        let mut copy = self.waits(band).then(|| Buffer::work_area(band.rows.len() * COLUMN_BYTES));
        let provisional = copy.as_mut().map_or(&*band.rows, |copy| {
            let copy = &mut copy.as_chunks_mut().0[..band.rows.len()];
            copy.copy_from_slice(band.rows);
            self.shear(kernel, copy);
            let mut others = vec![Some(&[][..]); band.known.len()];
            self.late(band).for_each(|(row, _)| others[row] = None);
            self.evaluate(kernel, band.first_point, &others, copy);
            copy
        });
        let mut error = vec![[0; _]; width];
        for ((row, chunk), weighed) in self.late(band).zip(rows.chunks_mut(width)) {
            let point = band.first_point + row;
            error.copy_from_slice(&provisional[row * width..][..width]);
            kernel.add(&mut error, chunk.as_chunks().0);
            let factor = Some(field::multiply(self.locator.at(point), weights.inverse_at(point)));
            kernel.read(weighed, &[Term { point, factor, columns: &error }], 0..width);
        }
    }

    /// Corrects the provisional chunks in `bands`, which begin a coset of the correction's size. `areas` are work areas.
    fn correct_values(
        &self,
        kernel: &dyn Kernel,
        correction: &Correction,
        bands: &mut [Band],
        areas: &Mutex<Vec<Buffer>>,
    ) {
        let (width, len) = (self.shape.width, bands[0].rows.len());
        let mut area = lock(areas)
            .pop()
            .unwrap_or_else(|| Buffer::work_area(correction.bands * len * COLUMN_BYTES));
        let terms = area.as_chunks_mut().0.chunks_mut(len).zip(&*bands);
        let to = terms.map(|(term, band)| if band.has_missing() { term } else { &mut [] });
        correction.spread(kernel, false, bands[0].first_point, to);
        for (band, term) in bands.iter_mut().zip(area.as_chunks_mut().0.chunks_mut(len)) {
            self.evaluate(kernel, band.first_point, band.known, term);
            let rows = band.rows.chunks_mut(width).zip(term.chunks(width)).zip(band.known);
            for ((row, term), _) in rows.filter(|(_, known)| known.is_none()) {
                kernel.add(row, term);
            }
            for (row, chunk) in Vec::from_iter(self.late(band)) {
                band.rows[row * width..][..width].as_flattened_mut().copy_from_slice(chunk);
            }
        }
        lock(areas).push(area);
    }
}

/// The coefficients of the correction, in so many bands, and then the same bands [sheared](Decoder::shear).
struct Correction {
    area: Buffer,
    shape: Shape,
    bands: usize,
}

impl Correction {
    /// Adds it to the sheared coefficients in those of `bands` that have missing chunks. They begin a coset of its size.
    fn add_to_coefficients(&self, kernel: &dyn Kernel, bands: &mut [Band]) {
        let first_point = bands[0].first_point;
        let to =
            bands.iter_mut().map(|band| if band.has_missing() { &mut *band.rows } else { &mut [] });
        self.spread(kernel, true, first_point, to);
    }

    /// Does the upper levels of its evaluation, for the bands from `first_point` on. If `is_added`, their sheared
    /// coefficients are added to those in `to`. Otherwise their plain ones are written there.
    fn spread<'a>(
        &'a self,
        kernel: &dyn Kernel,
        is_added: bool,
        first_point: usize,
        to: impl Iterator<Item = &'a mut [Column]>,
    ) {
        let Self { shape, bands, .. } = *self;
        let (mut rows, from) =
            (Rows::default(), self.area.as_chunks().0.chunks(shape.band_chunks * shape.width));
        let from = from.skip(if is_added { bands } else { 0 }).take(bands);
        rows.from.iter_mut().zip(from).for_each(|(row, it)| *row = it);
        rows.to.iter_mut().zip(to).for_each(|(row, it)| *row = it);
        if rows.to.iter().any(|row| !row.is_empty()) {
            let way = if is_added { Way::Adding(bands) } else { Way::Forward(bands) };
            kernel.transform_between(rows, way, first_point / shape.band_chunks / bands);
        }
    }
}

fn lock<T>(mutex: &Mutex<T>) -> std::sync::MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}
