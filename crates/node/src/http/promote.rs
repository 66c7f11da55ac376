//! The request that makes a spare active.

use axum::Json;
use axum::extract::State;

use super::failure::Failure;
use super::model::Problem;
use crate::handle::Node;
use crate::status::SigningStatus;

/// Make this spare the key's active node
///
/// Ask only once the active node has ended for good. This node signs when its peers have granted it the key,
/// which takes up to 22 s; `/readyz` shows that. Asking again is harmless.
#[utoipa::path(
    post,
    path = "/v1/promote",
    responses(
        (status = 200, body = SigningStatus),
        (status = 409, body = Problem, description = "The active node is still running, or this is a follower"),
    )
)]
pub async fn promote(node: State<Node>) -> Result<Json<SigningStatus>, Failure> {
    Ok(Json(node.promote().await?))
}
