//! The requests about who belongs to the network: one validator's entry, and this node's followers.

use axum::Extension;
use axum::extract::{Request, State};
use axum::http::StatusCode;

use super::Shared;
use super::failure::Failure;
use super::model::{Followers, Problem};
use super::routes::{Client, Reply, receive_json};
use crate::Entry;

/// Check one validator's entry
///
/// A new set is refused if any entry fails this check, so leave those out. It changes nothing, and looks up no name.
#[utoipa::path(
    post,
    path = "/v1/validators/check",
    request_body(content = Object, description = "`key` and `stake`, and perhaps `address`, `region` and `bls`"),
    responses(
        (status = 204),
        (status = 400, body = Problem, description = "The key cannot sign, the address cannot be dialled, or the BLS key is not proven"),
    )
)]
pub async fn check_validator(
    State(shared): State<Shared>,
    Extension(client): Client,
    request: Request,
) -> Reply<StatusCode> {
    let (Entry { validator, bls }, _hold) = receive_json::<Entry>(&shared, client, request).await?;
    validator.check().map_err(Failure::bad_request)?;
    if bls.is_some_and(|bls| !bls.is_proven(validator.key)) {
        return Err(Failure::bad_request(
            "the `bls` field has a false proof; give what `swell bls-key` prints there",
        ));
    }
    Ok(StatusCode::NO_CONTENT)
}

/// Say who may follow this node
///
/// It replaces the config's list until the node stops, or a SIGHUP finds that list changed. Only followers that
/// lose their place are disconnected.
#[utoipa::path(
    post,
    path = "/v1/followers",
    request_body = Followers,
    responses((status = 204), (status = 400, body = Problem, description = "They are more than 256"))
)]
pub async fn set_followers(
    State(shared): State<Shared>,
    Extension(client): Client,
    request: Request,
) -> Reply<StatusCode> {
    let (Followers { followers, other_followers }, _hold) =
        receive_json(&shared, client, request).await?;
    shared.node.set_followers(followers, other_followers).await?;
    Ok(StatusCode::NO_CONTENT)
}
