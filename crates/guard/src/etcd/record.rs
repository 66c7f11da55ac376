//! One validator key's entries in etcd, and what a reading of them shows.
//!
//! | entry | value |
//! |---|---|
//! | `id` | the id, in hex |
//! | `floor` | the floor, as 20 digits, so that etcd compares it as a number |
//! | `slots/SLOT` | the hash of the slot's block, or its stream's mark, in hex. It has no lease |
//! | `holder` | nothing. It has the lease of the process that has the links |
//! | `enrolment` | see [`SharedGuard::enrol`](crate::SharedGuard::enrol) |

use std::collections::BTreeMap;

use swell_types::Slot;

use super::messages::{Entry, Op, TxnReply};
use crate::{GuardFault, GuardId, LastSigned};

pub const ID: &str = "id";
pub const FLOOR: &str = "floor";
pub const HOLDER: &str = "holder";
pub const ENROLMENT: &str = "enrolment";
const SLOTS: &str = "slots/";

pub fn digits(slot: Slot) -> String {
    format!("{slot:020}")
}

pub fn slot_name(slot: Slot) -> String {
    format!("{SLOTS}{}", digits(slot))
}

/// The prefix of one validator key's entries.
pub struct Prefix(pub String);

impl Prefix {
    pub fn key(&self, name: &str) -> String {
        format!("{}{name}", self.0)
    }

    /// Reads the id, the floor, the claim of the last signed slot, and `more`.
    pub fn reads(&self, last_signed: Option<LastSigned>, more: &[&str]) -> Vec<Op> {
        let last = last_signed.map(|last| slot_name(last.slot));
        let names = [ID, FLOOR].into_iter().chain(last.as_deref()).chain(more.iter().copied());
        names.map(|name| Op::get(self.key(name))).collect()
    }

    pub fn read_last_claim_before(&self, slot: Slot) -> Op {
        Op::get_last(self.key(SLOTS), self.key(&slot_name(slot)))
    }

    pub fn delete_claims_before(&self, slot: Slot) -> Op {
        Op::delete(self.key(SLOTS), self.key(&slot_name(slot)))
    }

    pub fn reading(&self, reply: TxnReply) -> Reading {
        let named = |entry: Entry| Some((entry.key.strip_prefix(&self.0)?.to_owned(), entry));
        Reading(reply.entries().filter_map(named).collect())
    }
}

/// The entries that one transaction has read, by their names.
pub struct Reading(BTreeMap<String, Entry>);

impl Reading {
    pub fn get(&self, name: &str) -> Option<&Entry> {
        self.0.get(name)
    }

    pub fn has(&self, name: &str, value: &str) -> bool {
        self.get(name).is_some_and(|entry| entry.value == value.as_bytes())
    }

    pub fn floor(&self) -> Option<Slot> {
        str::from_utf8(&self.get(FLOOR)?.value).ok()?.parse().ok()
    }

    pub fn last_claim(&self) -> Option<Slot> {
        self.0.keys().rev().find_map(|name| name.strip_prefix(SLOTS)?.parse().ok())
    }

    /// The floor, if this is the record with that id.
    pub fn floor_of(&self, id: GuardId) -> Result<Slot, GuardFault> {
        match self.floor().filter(|_| self.get(ID).is_some()) {
            Some(floor) if self.has(ID, &hex::encode(id.bytes)) => Ok(floor),
            Some(_) => Err(GuardFault::OtherId),
            None => Err(GuardFault::NoId),
        }
    }
}
