//! The request that lists a slot's blocks.

use axum::Json;
use axum::extract::rejection::PathRejection;
use axum::extract::{Path, State};

use super::failure::Failure;
use super::model::Problem;
use crate::{Node, SlotBlocks};

/// List a slot's proposers and blocks
///
/// A block is listed once this node has accepted its header, so the list may still grow. Every other proposer is in
/// `unheard`, and may have a block elsewhere: no list says that a slot had none. It starts no fetch.
#[utoipa::path(
    get,
    path = "/v1/slots/{slot}/blocks",
    params(("slot" = u64, Path)),
    responses(
        (status = 200, body = SlotBlocks),
        (status = 404, body = Problem, description = "`expired`: the slot is past retention"),
        (status = 503, body = Problem, description = "A proposer is unheard, and the node has not caught up (see `reason`) or part of its disk is unread"),
    )
)]
pub async fn slot_blocks(
    State(node): State<Node>,
    slot: Result<Path<u64>, PathRejection>,
) -> Result<Json<SlotBlocks>, Failure> {
    node.slot_blocks(slot?.0).await?.map(Json).ok_or_else(Failure::expired)
}
