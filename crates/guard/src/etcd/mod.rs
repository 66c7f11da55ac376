//! The shared guard on etcd, version 3.4 or later.
//!
//! Each change is one transaction that holds only while the record has this key's id, and that may be repeated at any
//! later time without harm. It also reads the entries that it is about, and the answer is judged by those alone. So it
//! does not matter which copy of a repeated call took effect.
//!
//! A member that was restored alone has a copy of the record, with the right id. So the record names its *home*, the cluster
//! in which it got that id, and an answer from any other cluster is refused.

mod client;
mod cluster;
mod dial;
mod member;
mod messages;
mod pruning;
mod record;
mod setup;

use std::path::PathBuf;
use std::sync::{Mutex, MutexGuard, PoisonError};

use swell_types::Slot;
use tokio_rustls::rustls::ClientConfig;

use self::client::{Census, Client, Pace};
use self::cluster::Cluster;
use self::messages::{Call, Compare, Entry, Grant, KeepAlive, Op, Revoke, TimeToLive, Txn};
use self::record::{CLEARED, ENROLMENT, FLOOR, HOLDER, ID, Prefix, Reading, digits, slot_name};
pub use self::setup::Survey;
use crate::{
    EtcdAddress, GuardFault, GuardId, GuardPoll, GuardRefusal, GuardState, LastSigned, SharedGuard,
    SlotClaim, async_trait, id_file,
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
    /// The home of the record with this id, once it is known.
    home: Mutex<Option<(GuardId, Cluster)>>,
    /// The last lease that this process was granted.
    lease: Mutex<Option<i64>>,
}

/// A reading of the record with this key's id, from its home.
struct Record {
    id: GuardId,
    floor: Slot,
    found: Reading,
}

impl Etcd {
    /// The record under `prefix`, whose id is in `id_file`. The `login` is a user and its password.
    pub fn new(
        address: &EtcdAddress,
        (tls, login): (Option<ClientConfig>, Option<(String, String)>),
        prefix: String,
        id_file: PathBuf,
    ) -> Self {
        let (client, id) = (Client::new(address, tls, login), id_file::read(&id_file).into());
        let (home, lease) = Default::default();
        Self { client, prefix: Prefix(prefix), id_file, id, home, lease }
    }

    fn home_of(&self, id: GuardId) -> Option<Cluster> {
        locked(&self.home).filter(|home| home.0 == id).map(|home| home.1)
    }

    async fn census(&self) -> Result<Census, GuardFault> {
        self.client.census(Txn::read(self.prefix.reads(None, &[]))).await
    }

    /// Makes the `writes` if the record has this key's id and all the `conditions` hold, and then the `reads` in any case.
    async fn on_record(
        &self,
        mut conditions: Vec<Compare>,
        writes: Vec<Op>,
        reads: Vec<Op>,
        pace: Pace,
    ) -> Result<Record, GuardFault> {
        let id = locked(&self.id).clone()?;
        conditions.push(Compare::equal(self.prefix.key(ID), hex::encode(id.bytes)));
        let request = Txn::new(conditions, writes, reads);
        let judge = |reply, cluster| {
            let found = self.prefix.reading(reply, cluster);
            let floor = found.floor_of(id)?;
            found.home().or(self.home_of(id)).map_or(Ok(()), |home| home.admit(cluster))?;
            Ok(Record { id, floor, found })
        };
        let record = self.client.call(request.clone(), pace, judge).await?;
        if let Some(home) = record.found.home().or(self.home_of(id)) {
            *locked(&self.home) = Some((id, home));
            return Ok(record);
        }
        // A record that names no home may be a copy from before it named one. So most members decide.
        let home = self.census().await?.cluster;
        *locked(&self.home) = Some((id, home));
        self.client.call(request, pace, judge).await
    }

    async fn write(&self, conditions: Vec<Compare>, writes: Vec<Op>) -> Result<(), GuardFault> {
        let reads = self.prefix.reads(None, &[]);
        self.on_record(conditions, writes, reads, Pace::QUICK).await.map(drop)
    }

    /// Makes a call about a lease in the record's home.
    async fn on_lease<C: Call>(&self, request: C) -> Result<C::Reply, GuardFault> {
        let home = locked(&self.home).map(|home| home.1);
        let judge = |reply, cluster| home.map_or(Ok(()), |it| it.admit(cluster)).map(|()| reply);
        self.client.call(request, Pace::QUICK, judge).await
    }

    /// Fails if the record lacks a slot that it must have confirmed. It must have been read with that slot's claim.
    async fn audit(
        &self,
        Record { floor, found, .. }: &Record,
        last_signed: Option<LastSigned>,
    ) -> Result<(), GuardFault> {
        let is_lacking =
            |last: &LastSigned| last.slot >= *floor && found.get(&slot_name(last.slot)).is_none();
        let Some(LastSigned { slot, is_guarded }) = last_signed.filter(is_lacking) else {
            return Ok(());
        };
        // An unguarded process signs until the first guarded one has the key, and so before any claim.
        let earlier = self.prefix.reads_with_claims(*floor..slot, 1);
        let earlier = self.on_record(Vec::new(), Vec::new(), earlier, Pace::QUICK);
        if is_guarded || !earlier.await?.found.claims().is_empty() {
            return Err(GuardFault::Forgot(slot));
        }
        Ok(())
    }

    async fn poll_record(&self, request: GuardPoll) -> Result<GuardState, GuardFault> {
        let reads = self.prefix.reads(request.last_signed, &[HOLDER, ENROLMENT]);
        let mut record = self.on_record(Vec::new(), Vec::new(), reads.clone(), Pace::QUICK).await?;
        self.audit(&record, request.last_signed).await?;
        let own = *locked(&self.lease);
        match record.found.get(HOLDER) {
            _ if !request.wants_lease => {}
            Some(&Entry { lease, .. }) if Some(lease) == own => {
                self.on_lease(KeepAlive { lease }).await?;
            }
            Some(holder) if !self.is_overdue(holder.lease).await => {}
            _ => {
                let lease = self.on_lease(Grant { seconds: LEASE_SECONDS }).await?.id;
                *locked(&self.lease) = Some(lease);
                let (key, revision) = (self.prefix.key(HOLDER), record.found.revision(HOLDER));
                let unchanged = vec![Compare::written_at(key.clone(), revision)];
                let take = vec![Op::put_leased(key, "", lease)];
                record = self.on_record(unchanged, take, reads, Pace::QUICK).await?;
            }
        }
        let (Record { floor, found, .. }, own) = (record, *locked(&self.lease));
        let held = found.get(HOLDER).filter(|holder| Some(holder.lease) == own);
        Ok(GuardState {
            lease: held.map(|holder| holder.mod_revision.cast_unsigned()),
            floor,
            enrolment: found.get(ENROLMENT).map(|entry| entry.value.clone()),
        })
    }

    /// True if a lease has not been renewed for the time that was asked for. etcd grants at least one and a half of its
    /// election timeouts, which would delay a takeover.
    async fn is_overdue(&self, lease: i64) -> bool {
        // The time that is left is rounded down.
        self.on_lease(TimeToLive { lease }).await.is_ok_and(|it| {
            it.granted_seconds > LEASE_SECONDS
                && it.granted_seconds.saturating_sub(it.seconds) > LEASE_SECONDS
        })
    }

    /// Deletes the claims up to `last`, which `record` has read, and raises the floor above them. It does nothing if the floor
    /// has changed since then, so a late copy of the call lowers nothing.
    async fn delete_claims(&self, record: &Record, last: Slot) -> Result<(), GuardFault> {
        let (key, end) = (|name| self.prefix.key(name), last.saturating_add(1));
        let unchanged = vec![Compare::written_at(key(FLOOR), record.found.revision(FLOOR))];
        let writes = vec![
            Op::put(key(FLOOR), digits(record.floor.max(end))),
            Op::put(key(CLEARED), digits(record.found.slot(CLEARED).unwrap_or(0).max(last))),
            self.prefix.delete_claims_before(end),
        ];
        self.on_record(unchanged, writes, self.prefix.reads(None, &[]), Pace::BULK).await.map(drop)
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
            let (write, reads) = (Op::put(key(), &*hash), self.prefix.reads(last_signed, &[&name]));
            self.on_record(vec![is_above, is_free], vec![write], reads, Pace::QUICK)
        };
        let marked = match replaces {
            Some(mark) => Some(write_if(Compare::equal(key(), hex::encode(mark))).await?),
            None => None,
        };
        // The mark's own claim may have failed.
        let record = match marked.filter(|record| record.found.get(&name).is_some()) {
            Some(record) => record,
            None => write_if(Compare::absent(key())).await?,
        };
        // This claim is no sign that a later slot was guarded.
        self.audit(&record, last_signed.filter(|it| it.is_guarded || it.slot < slot)).await?;
        match record {
            Record { floor, .. } if slot < floor => Err(GuardRefusal::BelowFloor { slot, floor }),
            Record { found, .. } if found.has(&name, &hash) => Ok(()),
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

    /// It also notes the home in a record of release 0.2.0, and that a home has grown.
    async fn probe(&self) -> Result<(), GuardFault> {
        // etcd checks the quota and the permissions for a write whether or not its condition holds.
        let (never, write) = (Compare::absent(self.prefix.key(ID)), self.prefix.key(&slot_name(0)));
        let (write, reads) = (Op::put(write, ""), self.prefix.reads(None, &[]));
        let Record { id, found, .. } =
            self.on_record(vec![never], vec![write], reads, Pace::QUICK).await?;
        if found.home() != Some(found.cluster) {
            self.write(Vec::new(), vec![self.prefix.bind(id, found.cluster)]).await?;
        }
        Ok(())
    }

    async fn enrol(&self, enrolment: Vec<u8>) -> Result<(), GuardFault> {
        self.write(Vec::new(), vec![Op::put(self.prefix.key(ENROLMENT), enrolment)]).await
    }

    async fn prune(&self, floor: Slot) -> Result<(), GuardFault> {
        let reads = self.prefix.reads_with_claims(0..floor, 2 * pruning::CONVINCING);
        let record = self.on_record(Vec::new(), Vec::new(), reads, Pace::BULK).await?;
        match pruning::last_deletable(record.floor, &record.found.claims()) {
            Some(last) => self.delete_claims(&record, last).await,
            None => Ok(()),
        }
    }

    async fn release(&self) {
        let lease = locked(&self.lease).take();
        if let Some(lease) = lease {
            self.on_lease(Revoke { lease }).await.ok();
        }
    }
}

fn locked<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}
