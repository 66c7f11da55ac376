//! The requests that give and list validator sets.
//!
//! A set inherits nothing from the one before: a node that lacks that one would make another set of the same request.
//! But a set cannot be corrected, so a request must name each setting that it takes back to its default.

use std::collections::BTreeMap;

use axum::Extension;
use axum::extract::{Query, State};
use axum::http::header::CONTENT_TYPE;
use axum::response::{IntoResponse, Response};
use bytes::Bytes;
use serde::de::IgnoredAny;
use serde::{Deserialize, Serialize};
use serde_json::{Map, Value};
use utoipa::IntoParams;

use super::Shared;
use super::failure::Failure;
use super::routes::{Client, InQuery, Reply};
use crate::driver::Driver;
use crate::handle::Node;
use crate::validators::{EpochFile, Turns, ValidatorSet};

/// The settings that `set` takes back from those of the set before to their defaults, each with its default.
fn resets(before: &ValidatorSet, set: &ValidatorSet) -> Map<String, Value> {
    let told = matches!((&before.turns, &set.turns), (Turns::Told, Turns::ByStake));
    let proposers = !before.proposers_per_slot.is_one() && set.proposers_per_slot.is_one();
    let slots = before.slots_per_turn.get() > 1 && set.slots_per_turn.get() == 1;
    let settings = [
        told.then(|| ("told_proposers", false.into())),
        proposers.then(|| ("proposers_per_slot", 1.into())),
        (slots && !matches!(set.turns, Turns::Told)).then(|| ("slots_per_turn", 1.into())),
    ];
    settings.into_iter().flatten().map(|(name, default)| (name.into(), default)).collect()
}

/// The set that a request gives. `text` is its JSON.
pub async fn read_set(node: &Node, epoch: EpochFile, text: Bytes) -> Reply<ValidatorSet> {
    // New BLS keys take a millisecond each to check.
    let read = move || {
        let named: BTreeMap<String, IgnoredAny> = serde_json::from_slice(&text).unwrap_or_default();
        ValidatorSet::try_from(epoch).map(|set| (set, named))
    };
    let read = tokio::task::spawn_blocking(read).await.map_err(|_| crate::Error::Stopped)?;
    let (set, named) = read.map_err(Failure::bad_request)?;
    // A set that has begun, or that this node has, can no longer be meant otherwise.
    let first_slot = set.first_slot;
    let before = node.ask(move |driver| {
        let is_open = first_slot > driver.swarm().slot() && !driver.has_set(first_slot);
        driver.sets_from(Some(first_slot), 1).pop().filter(|it| is_open && it.0 < first_slot)?.1
    });
    let resets = before.await?.map(|before| resets(&before, &set)).unwrap_or_default();
    if let Some((name, default)) = resets.iter().find(|it| !named.contains_key(it.0)) {
        return Err(Failure::bad_request(format!(
            "the set before has {name}, and a set inherits nothing; give {name} again, or give \
             \"{name}\": {default} to end it"
        )));
    }
    Ok(set)
}

/// A set as a request must give it.
#[derive(Serialize)]
struct Listed {
    #[serde(flatten)]
    set: EpochFile,
    #[serde(flatten)]
    resets: Map<String, Value>,
}

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct Since {
    /// Begin with the set of this slot. The default is the oldest slot that the network retains.
    from_slot: Option<u64>,
}

/// List the validator sets
///
/// They are oldest first, each as `POST /v1/epochs` takes it, and the coming ones are included. An answer has 64 at
/// most: for more, ask again from the last one's first slot. A set whose turns the chain's own code computes is left out.
#[utoipa::path(
    get,
    path = "/v1/epochs",
    params(Since),
    responses((status = 200, body = Vec<EpochFile>))
)]
pub async fn validator_sets(
    State(shared): State<Shared>,
    Extension(client): Client,
    query: InQuery<Since>,
) -> Reply<Response> {
    let Query(Since { from_slot }) = query?;
    let sets = shared.node.validator_sets(from_slot).await?;
    let earlier_slot = sets.first().and_then(|first| first.first_slot.checked_sub(1));
    let earlier = move |driver: &mut Driver| driver.sets_from(Some(earlier_slot?), 1).pop()?.1;
    let earlier = shared.node.ask(earlier).await?;
    let write = move || {
        let listed = sets.iter().enumerate().filter_map(|(nth, set)| {
            let resets = sets[..nth]
                .last()
                .or(earlier.as_deref())
                .map(|before| resets(before, set))
                .unwrap_or_default();
            Some(Listed { set: set.written()?, resets })
        });
        serde_json::to_vec(&Vec::from_iter(listed))
    };
    let json = tokio::task::spawn_blocking(write).await.map_err(|_| crate::Error::Stopped)?;
    let json = json.expect("a set is plain data").into();
    let json = shared.quota(&client).downloads.send(json, client)?;
    Ok(([(CONTENT_TYPE, "application/json")], json).into_response())
}
