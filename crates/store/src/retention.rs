//! The retention of the claims of earlier formats, which stored none.
//!
//! They count as saved under the retention of the process that migrates them, unless the directory shows a longer
//! one. A mark keeps that for later processes. Its name is all of it, so it cannot be torn or unread.

use std::io;
use std::time::Duration;

use swell_protocol::custody::Promise;

use crate::disk::Disk;

const SUFFIX: &str = ".retention";
/// Earlier releases deleted a block within so many retentions.
const OUTLIVED: f64 = 1.25;
/// No retention is over so many times another.
const MAX_FACTOR: u32 = 200;

fn parse(name: &str) -> Option<Promise> {
    let (slots, rest) = name.strip_suffix(SUFFIX)?.split_once('-')?;
    let (ms, is_timed) = rest.split_once('-')?;
    let time = Duration::from_millis(ms.parse().ok()?);
    Some(Promise { slots: slots.parse().ok()?, time, is_timed: is_timed.parse().ok()? })
}

/// The shortest retention that covers the marks among these names.
pub(crate) fn of_marks(names: &[String]) -> Promise {
    names.iter().filter_map(|name| parse(name)).fold(Promise::default(), Promise::longer)
}

/// The retention of an earlier format's claims. Each block has its age, and with told slots the number of those since its
/// own. One that has long outlived the `own` retention shows that it was lowered. If the directory `has_deleted`
/// blocks, the earlier one ended soon after its oldest block. Otherwise it may have been the longest.
pub(crate) fn infer(
    own: Promise,
    blocks: impl Iterator<Item = (Duration, Option<u64>)>,
    has_deleted: bool,
) -> Promise {
    let retentions = blocks.map(|(age, slots)| {
        let by_time = age.div_duration_f64(own.time);
        let by_slots = slots.map_or(by_time, |slots| slots as f64 / own.slots as f64);
        if own.is_timed { by_slots.min(by_time) } else { by_slots }
    });
    let factor = match retentions.fold(0.0, f64::max) {
        ..=OUTLIVED => 1,
        most if has_deleted => (most.ceil() as u32).saturating_add(1).min(MAX_FACTOR),
        _ => MAX_FACTOR,
    };
    Promise { slots: own.slots.saturating_mul(factor.into()), time: own.time * factor, ..own }
}

/// Makes a mark, durably.
pub(crate) fn write(disk: &dyn Disk, Promise { slots, time, is_timed }: Promise) -> io::Result<()> {
    disk.create(&format!("{slots}-{}-{is_timed}{SUFFIX}", time.as_millis()))?;
    disk.sync_names()
}
