//! What an operator's commands do to a key's record: give it a new id and floor, and look at it.

use std::ops::RangeInclusive;

use swell_types::Slot;

use super::client::Pace;
use super::cluster::Cluster;
use super::messages::{Compare, Op, Txn};
use super::record::{CLEARED, ENROLMENT, FLOOR, HOLDER, ID, Reading, digits, slot_name};
use super::{Etcd, locked};
use crate::{GuardFault, GuardId};

/// So many claims are read or deleted at once. Their names stay under the 4 MB that a reply may have.
const PAGE: usize = 20_000;

/// By default etcd takes 128 operations in one transaction.
const MAX_REFUSED: usize = 100;

/// Stands for a block that is not known.
const NO_BLOCK: &str = "refused";

/// What [`Etcd::survey`] has found.
#[derive(Clone, Copy, Debug)]
pub struct Survey {
    cluster: Cluster,
    /// When the id was written, or 0 if there is none.
    id_revision: i64,
    cleared_revision: i64,
    /// The floor, if the key has a record.
    pub floor: Option<Slot>,
    /// The highest slot that is known to have had a block: among those that were asked for, and those whose claims have been deleted.
    pub last_signed: Option<Slot>,
}

impl Etcd {
    /// Waits for the look-ups of the members' names, which may take longer than a call.
    pub async fn look_up(&self) {
        self.client.look_up().await;
    }

    /// The members that belong to another cluster than most do.
    pub async fn strangers(&self) -> Result<Vec<String>, GuardFault> {
        Ok(self.census().await?.strangers)
    }

    /// Reads what a new floor must be above, whatever the record's id. It goes by the cluster that most members belong to.
    pub async fn survey(&self, slots: RangeInclusive<Slot>) -> Result<Survey, GuardFault> {
        let cluster = self.census().await?.cluster;
        let (mut unread, mut last_claim) = (*slots.start()..slots.end().saturating_add(1), None);
        loop {
            let reads = self.prefix.reads_with_claims(unread.clone(), PAGE);
            let found = self.in_cluster(cluster, Txn::read(reads)).await?;
            let claims = found.claims();
            last_claim = last_claim.max(claims.last().copied());
            match claims.get(PAGE - 1) {
                Some(last) => unread.start = last + 1,
                None => {
                    return Ok(Survey {
                        cluster,
                        id_revision: found.revision(ID),
                        cleared_revision: found.revision(CLEARED),
                        floor: found.slot(FLOOR),
                        last_signed: last_claim.max(found.slot(CLEARED)),
                    });
                }
            }
        }
    }

    /// Gives the record a new id and floor, unless it has had another since the survey. Its claims stay, and the first
    /// hundred of the `refused` slots are given to no block.
    pub async fn init(
        &self,
        survey: Survey,
        id: GuardId,
        floor: Slot,
        refused: &[Slot],
    ) -> Result<(), GuardFault> {
        let key = |name: &str| self.prefix.key(name);
        let mut writes = vec![
            Op::put(key(ID), hex::encode(id.bytes)),
            self.prefix.bind(id, survey.cluster),
            Op::put(key(FLOOR), digits(floor)),
            Op::delete(key(ENROLMENT), String::new()),
            Op::delete(key(HOLDER), String::new()),
        ];
        let refuse = |&slot| Op::put(key(&slot_name(slot)), NO_BLOCK);
        writes.extend(refused.iter().take(MAX_REFUSED).map(refuse));
        let mut unchanged = vec![Compare::written_at(key(ID), survey.id_revision)];
        if Some(floor) < survey.floor {
            unchanged.push(Compare::written_at(key(CLEARED), survey.cleared_revision));
        }
        let request = Txn::new(unchanged, writes, self.prefix.reads(None, &[]));
        self.in_cluster(survey.cluster, request).await?.floor_of(id)?;
        *locked(&self.id) = Ok(id);
        Ok(())
    }

    /// Deletes the claims below the floor that [`init`](Self::init) has set.
    pub async fn clear(&self, floor: Slot) -> Result<(), GuardFault> {
        loop {
            let reads = self.prefix.reads_with_claims(0..floor, PAGE);
            let record = self.on_record(Vec::new(), Vec::new(), reads, Pace::BULK).await?;
            let Some(&last) = record.found.claims().last() else { return Ok(()) };
            self.delete_claims(&record, last).await?;
        }
    }

    async fn in_cluster(&self, cluster: Cluster, request: Txn) -> Result<Reading, GuardFault> {
        let judge = |reply, of| cluster.admit(of).map(|()| self.prefix.reading(reply, of));
        self.client.call(request, Pace::BULK, judge).await
    }
}
