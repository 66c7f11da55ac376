//! The link's rates as last measured, so that the next process need not start from a guess.
//!
//! The file is one frame, overwritten in place and never synced. It is only a hint: if it is
//! missing, torn or implausible, the node measures its link afresh.

use std::io;

use swell_protocol::LinkRates;

use crate::disk::Disk;
use crate::frame::Seal;

const NAME: &str = "rates";

pub(crate) fn read(disk: &dyn Disk, seal: &Seal) -> Option<LinkRates> {
    let payload = seal.read(&*disk.open(NAME).ok()?, NAME, 0).ok()??;
    let ([up, down], []) = payload.as_chunks() else { return None };
    let rates = LinkRates { up: f64::from_le_bytes(*up), down: f64::from_le_bytes(*down) };
    rates.is_plausible().then_some(rates)
}

pub(crate) fn write(disk: &dyn Disk, seal: &Seal, rates: LinkRates) -> io::Result<()> {
    let payload = [rates.up.to_le_bytes(), rates.down.to_le_bytes()].concat();
    disk.create(NAME)?.write_at(0, &seal.frame(NAME, 0, &payload))
}
