//! The request for a block's time at the linked validators.

use axum::Json;
use axum::extract::rejection::{PathRejection, QueryRejection};
use axum::extract::{Path, Query, State};
use serde::Deserialize;
use swell_codec::Root;
use swell_protocol::timings::NetworkTimings;
use utoipa::IntoParams;

use super::failure::Failure;
use super::model::Problem;
use crate::handle::Node;

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct Selection {
    /// The block's slot. Without it, each node answers for its newest block with this root.
    slot: Option<u64>,
}

/// Ask the linked validators how long a block took there
///
/// `own` and each of `peers` have a `key`, an `outcome`, `ms` and a `bound`, and the worst peer is first. It takes up
/// to 2.5 s, and dials nobody. A follower asks no peers.
#[utoipa::path(
    get,
    path = "/v1/blocks/{root}/timings",
    params(("root" = String, Path), Selection),
    responses(
        (status = 200, body = Object),
        (status = 429, body = Problem, description = "Two such requests are open already"),
    )
)]
pub async fn timings(
    State(node): State<Node>,
    root: Result<Path<Root>, PathRejection>,
    selection: Result<Query<Selection>, QueryRejection>,
) -> Result<Json<NetworkTimings>, Failure> {
    Ok(Json(node.timings(root?.0, selection?.0.slot).await?))
}
