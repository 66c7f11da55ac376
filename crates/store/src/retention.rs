//! The retention of the claims of earlier formats, which stored none.
//!
//! They count as saved under the retention of the process that migrates them, unless their [`layout`] shows a longer
//! one. A mark keeps that for later processes, whose settings may differ. Its name is all of it, so it cannot be torn
//! or unread.

pub(crate) mod layout;

use std::io;
use std::time::Duration;

use swell_protocol::custody::Promise;

use crate::disk::Disk;

const SUFFIX: &str = ".retention";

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

/// Makes a mark, durably.
pub(crate) fn write(disk: &dyn Disk, Promise { slots, time, is_timed }: Promise) -> io::Result<()> {
    disk.create(&format!("{slots}-{}-{is_timed}{SUFFIX}", time.as_millis()))?;
    disk.sync_names()
}
