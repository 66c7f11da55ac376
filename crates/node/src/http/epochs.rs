//! The request that lists validator sets.

use axum::Extension;
use axum::extract::{Query, State};
use axum::http::header::CONTENT_TYPE;
use axum::response::{IntoResponse, Response};
use serde::Deserialize;
use utoipa::IntoParams;

use super::Shared;
use super::routes::{Client, InQuery, Reply};
use crate::validators::{EpochFile, ValidatorSet};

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
    let write =
        move || serde_json::to_vec(&Vec::from_iter(sets.iter().filter_map(ValidatorSet::written)));
    let json = tokio::task::spawn_blocking(write).await.map_err(|_| crate::Error::Stopped)?;
    let json = json.expect("a set is plain data").into();
    let json = shared.quota(&client).downloads.send(json, client)?;
    Ok(([(CONTENT_TYPE, "application/json")], json).into_response())
}
