//! An owner's keepers, and the tag by which it knows its own records.

use swell_codec::Commitment;
use swell_types::{BlockId, Config, Epoch, PeerId, PinRecord, PublicKey, Slot, Term};

use crate::ledger::Left;

const MAX_KEEPERS: usize = 32;

/// Draws an owner's keepers by stake, without replacement (Efraimidis and Spirakis, 2006). Validators with
/// no address come last, since the owner cannot dial them.
pub fn draw_keepers(epoch: &Epoch, owner: PublicKey) -> Vec<PeerId> {
    let mut seeded = blake3::Hasher::new_derive_key("swell 1 keepers");
    seeded.update(&epoch.fingerprint().to_be_bytes()).update(&owner.0);
    let others = epoch.roster().validators().iter().filter(|validator| validator.key != owner);
    let mut draws = Vec::from_iter(others.map(|validator| {
        let hash = seeded.clone().update(&validator.key.0).finalize();
        let lot = u32::from_be_bytes(*hash.as_bytes().first_chunk().expect("32 bytes"));
        let uniform = (f64::from(lot) + 0.5) / 2f64.powi(32);
        let score = -uniform.ln() / (validator.stake as f64).max(f64::EPSILON);
        // The bits of positive floats sort as the floats do.
        (validator.address.is_none(), score.to_bits(), validator.key)
    }));
    if draws.len() > MAX_KEEPERS {
        draws.select_nth_unstable(MAX_KEEPERS);
        draws.truncate(MAX_KEEPERS);
    }
    draws.sort_unstable();
    draws.iter().filter_map(|(.., key)| epoch.find(key)).collect()
}

/// The record of one of this node's own pins.
pub fn own_record(config: &Config, commitment: Commitment, term: Term) -> PinRecord {
    let mut record = PinRecord { commitment, tag: [0; 16], term };
    let secret = blake3::derive_key("swell 1 pin records", &config.key.to_bytes());
    let mut statement = config.chain.statement(b"swell pin", place(&record)).to_vec();
    if Left::of(term).is_stated() {
        statement.extend(Left::of(term).retention().to_be_bytes());
    }
    let mac = blake3::keyed_hash(&secret, &statement);
    record.tag = *mac.as_bytes().first_chunk().expect("32 bytes");
    record
}

/// True if this node's key has made the record, for this root, slot and retention.
pub fn is_own_record(config: &Config, given: &PinRecord) -> bool {
    let expected = own_record(config, given.commitment, given.term);
    u128::from_le_bytes(expected.tag) == u128::from_le_bytes(given.tag)
}

/// A record's place in a list. Records with no slot come last.
pub fn place(record: &PinRecord) -> BlockId {
    BlockId::unsigned(record.term.slot.unwrap_or(Slot::MAX), record.commitment.root())
}
