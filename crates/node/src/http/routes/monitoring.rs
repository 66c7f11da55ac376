//! The requests about the node itself: its health, its status, and where a block's time went.

use axum::Json;
use axum::extract::State;
use axum::http::header::CONTENT_TYPE;
use axum::response::{IntoResponse, Response};
use swell_codec::Root;
use swell_protocol::explain::Explanation;

use super::{InPath, Reply};
use crate::handle::Node;
use crate::http::Shared;
use crate::http::failure::Failure;
use crate::http::model::Problem;
use crate::status::Status;

/// Explain where a block's time went
///
/// Its proposer, its phases, what each lane brought, the repairs, and what bounded it. There is one
/// object for each retained slot that has this root, the newest first. It starts no fetch.
#[utoipa::path(
    get,
    path = "/v1/blocks/{root}/explain",
    params(("root" = String, Path)),
    responses((status = 200, body = Vec<Object>), (status = 404, body = Problem))
)]
pub async fn explain(
    State(node): State<Node>,
    root: InPath<Root>,
) -> Reply<Json<Vec<Explanation>>> {
    let blocks = Some(node.explain(root?.0).await?).filter(|blocks| !blocks.is_empty());
    let advice = "this node knows of no retained block with that root; see swell status";
    blocks.map(Json).ok_or_else(|| Failure::missing(advice))
}

/// Explain where the time of a slot's block went
///
/// The same, with one object for each root that was signed for the slot.
#[utoipa::path(
    get,
    path = "/v1/slots/{slot}/explain",
    params(("slot" = u64, Path)),
    responses((status = 200, body = Vec<Object>), (status = 404, body = Problem))
)]
pub async fn explain_slot(
    State(node): State<Node>,
    slot: InPath<u64>,
) -> Reply<Json<Vec<Explanation>>> {
    let blocks = Some(node.explain_slot(slot?.0).await?).filter(|blocks| !blocks.is_empty());
    let advice = "this node has no header for that slot, which may have been skipped, be yet to \
                  come or have expired; if it had a block, run swell doctor";
    blocks.map(Json).ok_or_else(|| Failure::missing(advice))
}

/// Get the node's peers, lanes, blocks, custody and counters
#[utoipa::path(get, path = "/v1/status", responses((status = 200, body = Status)))]
pub async fn status(State(node): State<Node>) -> Reply<Json<Status>> {
    Ok(Json(node.status().await?))
}

/// Liveness: the network thread answers
#[utoipa::path(get, path = "/healthz", security(()), responses((status = 200, body = String)))]
pub async fn healthz(State(node): State<Node>) -> Reply<&'static str> {
    Ok(node.ask(|_| "ok\n").await?)
}

/// Readiness: the node has caught up, has providers for enough lanes, has its peers' roster and its custody, and its disk keeps up
#[utoipa::path(
    get,
    path = "/readyz",
    security(()),
    responses((status = 200, body = String), (status = 503, body = Problem))
)]
pub async fn readyz(State(node): State<Node>) -> Reply<&'static str> {
    node.readiness().await?.map_err(|reason| Failure::unavailable("not_ready", reason))?;
    Ok("ready\n")
}

/// Metrics for Prometheus
#[utoipa::path(get, path = "/metrics", security(()), responses((status = 200, body = String)))]
pub async fn metrics(State(Shared { node, scrapes, .. }): State<Shared>) -> Reply<Response> {
    let text = scrapes.fresh(&node).await?;
    Ok(([(CONTENT_TYPE, prometheus::TEXT_FORMAT)], text).into_response())
}
