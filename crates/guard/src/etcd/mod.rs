//! The shared guard on etcd, version 3.4 or later.
//!
//! Each change is one transaction that holds only while the record has this key's id, and that may be repeated at any
//! later time without harm. It also reads the entries that it is about, and the answer is judged by those alone. So it
//! does not matter which copy of a repeated call took effect.

mod client;
mod messages;
mod record;

use std::path::PathBuf;
use std::sync::Mutex;

use swell_types::Slot;

use self::client::{Client, locked};
use self::messages::{Compare, Grant, KeepAlive, Op, Revoke, Txn};
use self::record::{ENROLMENT, FLOOR, HOLDER, ID, Prefix, Reading, digits, slot_name};
use crate::{
    EtcdAccess, EtcdAddress, GuardFault, GuardId, GuardPoll, GuardRefusal, GuardState, LastSigned,
    SharedGuard, SlotClaim, async_trait, id_file,
};

/// etcd ends a lease up to half a second late, and a spare looks four times a second. So a crashed holder is replaced
/// within 3 s, which leaves 2 s for the links. A new leader of etcd's starts all leases afresh.
const LEASE_SECONDS: i64 = 2;

/// One validator key's record in etcd.
pub struct Etcd {
    client: Client,
    prefix: Prefix,
    id_file: PathBuf,
    id: Mutex<Result<GuardId, GuardFault>>,
    /// The last lease that this process was granted.
    lease: Mutex<Option<i64>>,
}

/// What [`Etcd::survey`] has found.
#[derive(Clone, Copy, Debug)]
pub struct Survey {
    /// When the id was written, or 0 if there is none.
    revision: i64,
    /// The floor, if the key has a record.
    pub floor: Option<Slot>,
    /// The highest slot that has been given to a block.
    pub last_claim: Option<Slot>,
}

impl Etcd {
    /// The record under `prefix`, whose id is in `id_file`. An error says what is wrong with the certificates.
    pub fn new(
        address: &EtcdAddress,
        access: EtcdAccess,
        prefix: String,
        id_file: PathBuf,
    ) -> Result<Self, String> {
        let (client, id) = (Client::new(address, access)?, id_file::read(&id_file).into());
        Ok(Self { client, prefix: Prefix(prefix), id_file, id, lease: Mutex::default() })
    }

    /// Reads what a new floor should be above, whatever the record's id.
    pub async fn survey(&self) -> Result<Survey, GuardFault> {
        let mut reads = self.prefix.reads(None, &[]);
        reads.push(self.prefix.read_last_claim_before(Slot::MAX));
        let found = self.transact(Vec::new(), Vec::new(), reads).await?;
        let revision = found.get(ID).map_or(0, |entry| entry.mod_revision);
        Ok(Survey { revision, floor: found.floor(), last_claim: found.last_claim() })
    }

    /// Gives the record a new id and floor, unless it has had another since the survey. Claims from the floor on stay.
    pub async fn init(&self, survey: Survey, id: GuardId, floor: Slot) -> Result<(), GuardFault> {
        let key = |name| self.prefix.key(name);
        let writes = vec![
            Op::put(key(ID), hex::encode(id.bytes)),
            Op::put(key(FLOOR), digits(floor)),
            Op::delete(key(ENROLMENT), String::new()),
            Op::delete(key(HOLDER), String::new()),
            self.prefix.delete_claims_before(floor),
        ];
        let unchanged = vec![Compare::written_at(key(ID), survey.revision)];
        let found = self.transact(unchanged, writes, self.prefix.reads(None, &[])).await?;
        found.floor_of(id).map(drop)
    }

    /// Makes the `writes` if all the `conditions` hold, and then the `reads` in any case.
    async fn transact(
        &self,
        conditions: Vec<Compare>,
        writes: Vec<Op>,
        reads: Vec<Op>,
    ) -> Result<Reading, GuardFault> {
        let success = [writes, reads.clone()].concat();
        let reply = self.client.call(Txn { compare: conditions, success, failure: reads }).await?;
        Ok(self.prefix.reading(reply))
    }

    /// Does as [`transact`](Self::transact), on the record with this key's id. Gives its floor too.
    async fn on_record(
        &self,
        mut conditions: Vec<Compare>,
        writes: Vec<Op>,
        reads: Vec<Op>,
    ) -> Result<(Slot, Reading), GuardFault> {
        let id = locked(&self.id).clone()?;
        conditions.push(Compare::equal(self.prefix.key(ID), hex::encode(id.bytes)));
        let found = self.transact(conditions, writes, reads).await?;
        Ok((found.floor_of(id)?, found))
    }

    /// Fails if the record lacks a slot that it must have confirmed. `found` must have read that slot's claim.
    async fn audit(
        &self,
        (floor, found): &(Slot, Reading),
        last_signed: Option<LastSigned>,
    ) -> Result<(), GuardFault> {
        let is_lacking =
            |last: &LastSigned| last.slot >= *floor && found.get(&slot_name(last.slot)).is_none();
        let Some(LastSigned { slot, is_guarded }) = last_signed.filter(is_lacking) else {
            return Ok(());
        };
        // An unguarded process signs until the first guarded one has the key, and so before any claim.
        let earlier = vec![self.prefix.read_last_claim_before(slot)];
        if is_guarded || self.transact(vec![], vec![], earlier).await?.last_claim().is_some() {
            return Err(GuardFault::Forgot(slot));
        }
        Ok(())
    }

    async fn poll_record(&self, request: GuardPoll) -> Result<GuardState, GuardFault> {
        let reads = self.prefix.reads(request.last_signed, &[HOLDER, ENROLMENT]);
        let mut record = self.on_record(Vec::new(), Vec::new(), reads.clone()).await?;
        self.audit(&record, request.last_signed).await?;
        let holder = record.1.get(HOLDER).map(|holder| holder.lease);
        let own = *locked(&self.lease);
        match holder {
            _ if !request.wants_lease => {}
            Some(lease) if holder == own => _ = self.client.call(KeepAlive { lease }).await?,
            Some(_) => {}
            None => {
                let lease = self.client.call(Grant { seconds: LEASE_SECONDS }).await?.id;
                *locked(&self.lease) = Some(lease);
                let free = vec![Compare::absent(self.prefix.key(HOLDER))];
                let take = vec![Op::put_leased(self.prefix.key(HOLDER), "", lease)];
                record = self.on_record(free, take, reads).await?;
            }
        }
        let ((floor, found), own) = (record, *locked(&self.lease));
        let held = found.get(HOLDER).filter(|holder| Some(holder.lease) == own);
        Ok(GuardState {
            lease: held.map(|holder| holder.mod_revision.cast_unsigned()),
            floor,
            enrolment: found.get(ENROLMENT).map(|entry| entry.value.clone()),
        })
    }
}

#[async_trait]
impl SharedGuard for Etcd {
    /// It is zero while the key has no id file.
    fn id(&self) -> GuardId {
        locked(&self.id).clone().unwrap_or(GuardId { bytes: [0; 16] })
    }

    async fn claim(&self, claim: SlotClaim) -> Result<(), GuardRefusal> {
        let SlotClaim { slot, block, replaces, last_signed } = claim;
        let (name, hash) = (slot_name(slot), hex::encode(block));
        let key = || self.prefix.key(&name);
        let write_if = |is_free| {
            let is_above = Compare::less(self.prefix.key(FLOOR), digits(slot.saturating_add(1)));
            let reads = self.prefix.reads(last_signed, &[&name]);
            self.on_record(vec![is_above, is_free], vec![Op::put(key(), hash.clone())], reads)
        };
        let marked = match replaces {
            Some(mark) => Some(write_if(Compare::equal(key(), hex::encode(mark))).await?),
            None => None,
        };
        // The mark's own claim may have failed.
        let record = match marked.filter(|(_, found)| found.get(&name).is_some()) {
            Some(record) => record,
            None => write_if(Compare::absent(key())).await?,
        };
        // This claim is no sign that a later slot was guarded.
        self.audit(&record, last_signed.filter(|it| it.is_guarded || it.slot < slot)).await?;
        match record {
            (floor, _) if slot < floor => Err(GuardRefusal::BelowFloor { slot, floor }),
            (_, found) if found.has(&name, &hash) => Ok(()),
            _ => Err(GuardRefusal::Taken(slot)),
        }
    }

    async fn poll(&self, request: GuardPoll) -> Result<GuardState, GuardFault> {
        let state = self.poll_record(request).await;
        // `swell guard init` may have run since the file was read.
        if let Err(GuardFault::NoIdFile(_) | GuardFault::OtherId) = state {
            let id = id_file::read(&self.id_file);
            *locked(&self.id) = id;
        }
        state
    }

    async fn enrol(&self, enrolment: Vec<u8>) -> Result<(), GuardFault> {
        let write = Op::put(self.prefix.key(ENROLMENT), enrolment);
        self.on_record(Vec::new(), vec![write], self.prefix.reads(None, &[])).await.map(drop)
    }

    async fn prune(&self, floor: Slot) -> Result<(), GuardFault> {
        let key = self.prefix.key(FLOOR);
        let rises = vec![Compare::less(key.clone(), digits(floor))];
        let writes = vec![Op::put(key, digits(floor)), self.prefix.delete_claims_before(floor)];
        self.on_record(rises, writes, self.prefix.reads(None, &[])).await.map(drop)
    }

    async fn release(&self) {
        let lease = locked(&self.lease).take();
        if let Some(lease) = lease {
            self.client.call(Revoke { lease }).await.ok();
        }
    }
}
