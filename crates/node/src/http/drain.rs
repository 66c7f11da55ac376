//! The requests that begin, watch and cancel a drain.

use axum::Json;
use axum::extract::State;

use super::failure::Failure;
use super::model::Problem;
use crate::handle::{DrainStatus, Node};

type Reply = Result<Json<DrainStatus>, Failure>;

/// Begin to drain this node
///
/// It answers once the drain is on disk. The node then serves what it has, is not ready, and confirms nothing
/// new, even after a restart. Its disk may be wiped once `safe_to_wipe` is true. Asking again is harmless.
#[utoipa::path(
    post,
    path = "/v1/drain",
    responses(
        (status = 200, body = DrainStatus),
        (status = 409, body = Problem, description = "`archive`: no peer takes over this follower's old blocks"),
        (status = 507, body = Problem, description = "The drain could not be saved"),
    )
)]
pub async fn begin_drain(node: State<Node>) -> Reply {
    node.set_draining(true).await?;
    drain_status(node).await
}

/// Get the state of a drain, and the roots that it still waits for
#[utoipa::path(get, path = "/v1/drain", responses((status = 200, body = DrainStatus)))]
pub async fn drain_status(node: State<Node>) -> Reply {
    Ok(Json(node.drain_status().await?))
}

/// Cancel a drain
///
/// The node confirms blocks again, so its disk may no longer be wiped.
#[utoipa::path(
    delete,
    path = "/v1/drain",
    responses(
        (status = 200, body = DrainStatus),
        (status = 507, body = Problem, description = "The end of the drain could not be saved"),
    )
)]
pub async fn cancel_drain(node: State<Node>) -> Reply {
    node.cancel_drain().await?;
    drain_status(node).await
}
