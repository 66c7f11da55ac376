//! How a stranger asks for one key's address record: a follower whose only upstream has moved has no link to ask on.
//!
//! The question is the server name of a handshake, and the answer is the reason of the close that follows it. So the
//! asker has proved its address, is charged as for any handshake, and leaves no state behind.

use std::collections::BTreeMap;

use bytes::Bytes;
use quinn_proto::crypto::rustls::HandshakeData;
use quinn_proto::{Connection, ConnectionError};
use swell_protocol::PublicKey;
use swell_protocol::wire::Field;
use swell_protocol::wire::addresses::{AddressRecord, KnownRecord};

/// The close code of an answer.
pub const ANSWERED: u32 = 5;

const SUFFIX: &str = ".record";

/// The records that may be passed on.
#[derive(Default)]
pub struct Records {
    proven: BTreeMap<PublicKey, AddressRecord>,
    /// Those that followers have passed up. A key may have several.
    pub descendants: Vec<AddressRecord>,
}

impl Records {
    pub fn replace(&mut self, records: &[KnownRecord]) {
        let records = records.iter().filter(|it| it.may_pass_on()).map(|it| &it.record);
        self.proven = records.map(|record| (record.key(), record.clone())).collect();
    }

    /// The answer to a finished handshake, if that has asked a question. It is empty if there is no such record.
    pub(super) fn answer(&self, connection: &Connection) -> Option<Bytes> {
        let data =
            connection.crypto_session().handshake_data()?.downcast::<HandshakeData>().ok()?;
        let key = subject_of(&data.server_name?)?;
        let all = self.descendants.iter().filter(|it| it.key() == key).chain(self.proven.get(&key));
        Some(all.max_by_key(|it| it.sequence()).map(|it| it.encoded().into()).unwrap_or_default())
    }
}

/// The server name that asks for this key. A label has 63 bytes at most, so the key takes two.
pub(super) fn question(subject: PublicKey) -> String {
    let digits = subject.to_string();
    format!("{}.{}{SUFFIX}", &digits[..32], &digits[32..])
}

fn subject_of(name: &str) -> Option<PublicKey> {
    let digits = name.strip_suffix(SUFFIX)?.replace('.', "");
    hex::decode(digits).ok()?.try_into().ok().map(PublicKey)
}

/// The record in the close of a connection that has asked for one. It is unchecked.
pub(super) fn record_in(end: &ConnectionError) -> Option<AddressRecord> {
    match end {
        ConnectionError::ApplicationClosed(close) if close.error_code == ANSWERED.into() => {
            AddressRecord::read_or_skip(close.reason.clone()).ok()?
        }
        _ => None,
    }
}
