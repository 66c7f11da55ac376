//! The records of pins: those that this node keeps for others, and its own.
//!
//! They are a [log](crate::frame_log) in the data directory. A follower has a [second one](apart) outside it.

mod apart;

use swell_protocol::{PinRecord, PublicKey};

pub(crate) use self::apart::ApartLog;
use crate::frame_log::{self, FrameLog};

/// A pin's owner, and its record.
pub(crate) type Record = (PublicKey, PinRecord);

impl frame_log::Record for Record {
    const SUFFIX: &str = ".pins";
    /// This holds over two million records.
    const MAX_FILE_BYTES: u64 = 256 << 20;
}

/// Both logs.
#[derive(Default)]
pub(crate) struct PinLogs {
    pub main: FrameLog<Record>,
    pub apart: Option<ApartLog>,
}

impl PinLogs {
    pub fn add(&mut self, records: Vec<Record>, is_all: bool) {
        let is_apart = |it: &Record| it.0 == swell_protocol::custody::APART;
        let (apart, main): (Vec<_>, _) = records.into_iter().partition(is_apart);
        self.main.add(main, is_all);
        if let Some(log) = &mut self.apart {
            log.add(apart, is_all);
        }
    }
}
