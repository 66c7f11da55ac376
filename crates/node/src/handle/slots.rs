//! The list of a slot's proposers and blocks.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use swell_codec::Root;
use swell_protocol::custody::Subject;
use swell_protocol::{BlockState, BlockStatus, PublicKey, Slot, Time};
use tokio::time::{Instant, sleep};

use super::Node;
use crate::driver::Driver;
use crate::error::Error;

/// A call waits this long for fresh lists, which outlasts the wait for a silent upstream. It looks this often.
const LISTS_PATIENCE: Duration = Duration::from_secs(12);
const LISTS_POLL: Duration = Duration::from_millis(10);
/// A node that has a quorum waits this long before it says "ask again".
const CHECK_PATIENCE: Duration = Duration::from_secs(2);

/// What a node knows of one slot.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "http", derive(utoipa::ToSchema))]
pub struct SlotBlocks {
    /// The slot.
    pub slot: u64,
    /// The keys that may publish in it: those of its schedule, or those that the chain has named so far.
    #[cfg_attr(feature = "http", schema(value_type = Vec<String>))]
    pub proposers: Vec<PublicKey>,
    /// The blocks whose headers have arrived, sorted by proposer and root. More may arrive.
    pub blocks: Vec<SlotBlock>,
}

/// One block of a slot.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "http", derive(utoipa::ToSchema))]
pub struct SlotBlock {
    /// The key that has signed it.
    #[cfg_attr(feature = "http", schema(value_type = String))]
    pub proposer: PublicKey,
    /// Its root.
    #[cfg_attr(feature = "http", schema(value_type = String))]
    pub root: Root,
    /// Its length.
    pub block_bytes: u64,
    /// How far it has come at this node: `announced`, `receiving`, `archived`, `available` or `invalid`.
    #[cfg_attr(feature = "http", schema(value_type = String))]
    pub state: BlockState,
    /// True if its proposer has signed another root for the slot. Nodes may then list different roots of that proposer.
    pub equivocated: bool,
}

impl Node {
    /// The proposers of `slot`, and the blocks that they have announced. It is `None` once the slot has expired.
    ///
    /// While the node may have missed a header that its peers have, it gives a [transient](Error::is_transient) error.
    pub async fn slot_blocks(&self, slot: Slot) -> Result<Option<SlotBlocks>, Error> {
        self.ask_about_headers(Subject::Slot(slot), move |driver| list(driver, slot)).await
    }

    /// After a stall or a leap of its slot, a node reads its peers' lists again. That takes a round trip, so the call waits for it.
    pub(super) async fn ask_about_headers<T: Send + 'static>(
        &self,
        subject: Subject,
        question: impl Fn(&mut Driver) -> Result<T, Error> + Copy + Send + 'static,
    ) -> Result<T, Error> {
        let deadline = Instant::now() + CHECK_PATIENCE;
        let asked_at = self.ask(|driver| driver.swarm().now()).await?;
        // A node that was not in touch at first has not read lists for this question yet.
        let question = move |driver: &mut Driver| match driver.await_lists(Some(asked_at)) {
            Some(_) => Err(Error::CatchingUp),
            None => question(driver),
        };
        self.await_lists(subject).await?;
        loop {
            match self.ask(move |driver| (question(driver), driver.swarm().has_quorum())).await? {
                (Err(Error::CatchingUp), true) if Instant::now() < deadline => {
                    sleep(LISTS_POLL).await
                }
                (answer, _) => return answer,
            }
        }
    }

    /// Outside the validator set a node hears of blocks only from its peers' lists, so it reads them before it answers.
    /// So does a node that has seen a header which it can neither accept nor rule out.
    pub(super) async fn await_lists(&self, subject: Subject) -> Result<(), Error> {
        self.wait_while(LISTS_PATIENCE, Driver::await_lists).await?;
        self.wait_while(CHECK_PATIENCE, move |driver, at| dispute(driver, subject, at)).await
    }

    /// Repeats a step for as long as it gives the question's time, which the next step gets back.
    async fn wait_while(
        &self,
        patience: Duration,
        step: impl Fn(&mut Driver, Option<Time>) -> Option<Time> + Copy + Send + 'static,
    ) -> Result<(), Error> {
        let (deadline, mut asked_at) = (Instant::now() + patience, None);
        while let Some(at) = self.ask(move |driver| step(driver, asked_at)).await? {
            if Instant::now() >= deadline {
                return Err(Error::CatchingUp);
            }
            asked_at = Some(at);
            sleep(LISTS_POLL).await;
        }
        Ok(())
    }
}

fn dispute(driver: &mut Driver, subject: Subject, asked_at: Option<Time>) -> Option<Time> {
    let asked_at = asked_at.unwrap_or(driver.swarm().now());
    let input = driver.swarm().dispute(subject, asked_at)?;
    driver.handle(input);
    Some(asked_at)
}

fn list(driver: &mut Driver, slot: Slot) -> Result<Option<SlotBlocks>, Error> {
    // The lists that this call has waited for may have brought another header.
    if dispute(driver, Subject::Slot(slot), Some(Time::ZERO)).is_some() {
        return Err(Error::CatchingUp);
    }
    let is_current = driver.knows_headers(slot);
    let (swarm, members) = (driver.swarm(), driver.swarm().live().members());
    let (proposers, rows) = (members.proposers(slot), swarm.slot_blocks(slot));
    let describe = |row: &BlockStatus| SlotBlock {
        proposer: row.id().proposer,
        root: row.root,
        block_bytes: row.block_bytes,
        state: row.state,
        equivocated: false,
    };
    let mut blocks = Vec::from_iter(rows.iter().map(describe));
    for own in blocks.chunk_by_mut(|a, b| a.proposer == b.proposer).filter(|own| own.len() > 1) {
        own.iter_mut().for_each(|block| block.equivocated = true);
    }
    let has_block = |key: &PublicKey| blocks.binary_search_by_key(key, |it| it.proposer).is_ok();
    let is_expired = swarm.is_slot_expired(slot, is_current.is_ok());
    if proposers.is_empty() || members.is_untold(slot) || !proposers.iter().all(has_block) {
        is_current?;
    }
    Ok((!is_expired).then_some(SlotBlocks { slot, proposers, blocks }))
}
