//! The retention of the claims of formats 3 and 4, which stored none.
//!
//! Nothing on the disk shows what they were promised, so they are [owed](Promise::may_be_longer) for as many slots as any
//! retention has. They also get the retention of the process that migrates them, with its time, since that process signs
//! receipts for them. A mark keeps that retention for later processes, whose settings may differ. Its name is all
//! of it, so it cannot be torn or unread.

use std::io;
use std::time::Duration;

use swell_protocol::custody::Promise;

use crate::disk::Disk;

const SUFFIX: &str = ".retention";

/// The retention of a claim that was stored with none.
pub(crate) const UNKNOWN: Promise =
    Promise { slots: 0, time: Duration::ZERO, is_timed: false, may_be_longer: true };

fn parse(name: &str) -> Option<Promise> {
    let (slots, rest) = name.strip_suffix(SUFFIX)?.split_once('-')?;
    let (ms, is_timed) = rest.split_once('-')?;
    let time = Duration::from_millis(ms.parse().ok()?);
    Some(Promise { slots: slots.parse().ok()?, time, is_timed: is_timed.parse().ok()?, ..UNKNOWN })
}

/// The shortest retention that covers the marks among these names.
pub(crate) fn of_marks(names: &[String]) -> Promise {
    names.iter().filter_map(|name| parse(name)).fold(Promise::default(), Promise::longer)
}

/// Makes a mark, durably.
pub(crate) fn write(disk: &dyn Disk, promise: Promise) -> io::Result<()> {
    let Promise { slots, time, is_timed, .. } = promise;
    disk.create(&format!("{slots}-{}-{is_timed}{SUFFIX}", time.as_millis()))?;
    disk.sync_names()
}
