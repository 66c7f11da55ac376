//! What a reload checks before it takes any epoch, since none can be taken back, and a start that is rid of withdrawn ones.

use std::collections::BTreeSet;
use std::error::Error;
use std::time::{Duration, Instant};

use swell_protocol::{PublicKey, Slot};
use swell_store::Kept;

use super::apart;
use crate::handle::{Node, permit};
use crate::kept_sets;
use crate::status::Mismatch;
use crate::validators::ValidatorSet;
use crate::{Builder, ConfigFile, StartError};

/// So many of the newest sets that only the disk has are compared. A large one takes a second to read.
const MAX_READ_SETS: usize = 32;

/// How long peers get to say that a set has been withdrawn, and how often the start looks.
const PEERS_WORD: (Duration, Duration) = (Duration::from_secs(3), Duration::from_millis(20));

/// Only a quorum can say whether this node alone is late for an epoch, so the reload is repeated.
#[derive(Debug, thiserror::Error)]
#[error(
    "the epoch of slot {0} has begun, and this node has blocks of its slots by the one before it; it tries again until \
     it hears enough peers to know whether they have that epoch"
)]
pub struct MayBeLate(Slot);

/// Starts the node. If its disk has a set that peers have withdrawn, it starts again without that one, before
/// any client has told it anything. If they say so only later, its status asks for a restart.
pub async fn start(mut builder: Builder, config: &ConfigFile) -> Result<Node, StartError> {
    loop {
        builder.runtime = Some(tokio::runtime::Handle::current());
        let (node, began) = (builder.start()?, Instant::now());
        loop {
            match node.ask(|driver| driver.has_dropped_set()).await {
                Ok(Some(true)) => break,
                Ok(None) if began.elapsed() < PEERS_WORD.0 => {
                    tokio::time::sleep(PEERS_WORD.1).await
                }
                _ => return Ok(node),
            }
        }
        node.shutdown().await;
        builder = Builder::from_config(config)?;
    }
}

/// Refuses what may be another network's file. The newest epoch that both have decides, since an earlier
/// one may be a mistake that a later one has mended. Without such an epoch, they must share a validator.
pub async fn check_network(node: &Node, sets: &[ValidatorSet]) -> Result<(), Box<dyn Error>> {
    let mut read = 0;
    for set in sets.iter().rev() {
        let slot = set.first_slot;
        let judge_by = |own: &ValidatorSet| match own.matches(set) {
            true => Ok(()),
            false => Err(Mismatch::Differs(slot).into()),
        };
        if let Some(used) = node.ask(move |driver| driver.addresses.set(slot).cloned()).await? {
            return judge_by(&used);
        }
        let Some(store) = node.ask(move |driver| driver.store_of_set(slot)).await? else {
            continue;
        };
        if let Kept::Intact(kept) = apart(move || kept_sets::read(store.epochs(), slot)).await? {
            return judge_by(&kept);
        }
        read += 1;
        if read == MAX_READ_SETS {
            break;
        }
    }
    let held = node.ask(|driver| Vec::from_iter(driver.addresses.unexpired())).await?;
    let known = BTreeSet::from_iter(held.iter().flat_map(|set| keys(set)));
    if sets.iter().flat_map(keys).any(|key| known.contains(&key)) {
        return Ok(());
    }
    Err("the roster has no epoch and no validator in common with this node's; fetch this network's"
        .into())
}

/// Leaves out the sets before the `oldest` that the node holds, but for those that it needs and was never given.
pub async fn of_use(
    node: &Node,
    mut sets: Vec<ValidatorSet>,
    oldest: Slot,
) -> Result<Vec<ValidatorSet>, crate::Error> {
    let past = sets.windows(2).map(|pair| pair[0].first_slot..pair[1].first_slot);
    let past = Vec::from_iter(past.filter(|slots| slots.start < oldest));
    let needed = node.ask(move |driver| {
        let needed = past.into_iter().filter(|slots| driver.needs_past_set(slots.clone()));
        BTreeSet::from_iter(needed.map(|slots| slots.start))
    });
    let needed = needed.await?;
    sets.retain(|set| set.first_slot >= oldest || needed.contains(&set.first_slot));
    Ok(sets)
}

/// Refuses a set that the node would refuse even if it had room, and one that the whole network is late for.
pub async fn check_fit(node: &Node, set: ValidatorSet) -> Result<(), Box<dyn Error>> {
    let slot = set.first_slot;
    if node.ask(move |driver| driver.has_network_passed(slot)).await?.ok_or(MayBeLate(slot))? {
        return Err(format!(
            "the epoch of slot {slot} comes too late, since the network has gone on by the one before it; \
             take it out of the roster before any node restarts, and add it with a later first slot"
        )
        .into());
    }
    let set = match node.ask(move |driver| driver.has_set(slot)).await? {
        true => set,
        false => node.check_new_set(&permit(&node.0.jobs.saving_epoch).await, set).await?,
    };
    Ok(node.ask(move |driver| driver.check_set(&set)).await??)
}

fn keys(set: &ValidatorSet) -> impl Iterator<Item = PublicKey> {
    set.roster.validators().iter().map(|it| it.key)
}
