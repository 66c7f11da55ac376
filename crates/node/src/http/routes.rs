//! One function for each request. Their comments and attributes are the OpenAPI document.

mod monitoring;

use std::sync::Arc;
use std::time::Duration;

use axum::body::Body;
use axum::extract::rejection::{PathRejection, QueryRejection};
use axum::extract::{FromRequest, Path, Query, Request, State};
use axum::http::{HeaderMap, StatusCode};
use axum::response::Response;
use axum::{Extension, Json};
use bytes::Bytes;
use serde::Deserialize;
use serde::de::DeserializeOwned;
use swell_codec::Root;
use swell_protocol::{BlockName, BlockQuery, Header, PublicKey, PublishError};
use utoipa::{IntoParams, ToSchema};

pub use self::monitoring::*;
use super::access::Access;
use super::connections::Connection;
use super::failure::Failure;
use super::memory::{Hold, Turn};
use super::model::{Custody, Problem, Proposer, ProvenChunk, Published, Supplied};
use super::{Shared, epochs, range};
use crate::error::Error;
use crate::handle::upload::Block;
use crate::handle::{Node, Outcome};
use crate::items::Batch;
use crate::publication::Publication;
use crate::validators::EpochFile;

/// Two slots.
const DEFAULT_DISPERSAL_TIMEOUT_MS: u64 = 12_000;

/// The time in which a live block is promised.
const DEFAULT_GET_TIMEOUT_MS: u64 = 2_000;

/// Room for a roster of 10,000 validators.
const MAX_JSON_BYTES: u64 = 8 << 20;

/// One request may have a block's worth of items, or this much where blocks are smaller.
const LEAST_ITEMS_BYTES: u64 = 8 << 20;

pub type Client = Extension<Arc<Connection>>;
pub type Reply<T> = Result<T, Failure>;
pub type InPath<T> = Result<Path<T>, PathRejection>;
pub type InQuery<T> = Result<Query<T>, QueryRejection>;

#[derive(Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
enum Milestone {
    Dispersed,
}

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct Wait {
    /// Answer only once the others can rebuild the block without this node.
    #[param(inline)]
    wait: Option<Milestone>,
    /// How long to wait for that. The default is 12,000.
    timeout_ms: Option<u64>,
}

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct SetInForce {
    /// The first slot of the validator set in force. A node that lacks that set signs, certifies and expires nothing
    /// from there on, and is not ready, until it is given it.
    epoch: Option<u64>,
}

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct SuppliedIn {
    /// The slot that the chain has reached. The retention counts from no earlier one.
    slot: Option<u64>,
}

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct Patience {
    /// How long to wait for a verdict. The default is 2,000.
    timeout_ms: Option<u64>,
    /// The block's slot, or a later one. Without it the answer is never `expired`.
    slot: Option<u64>,
}

impl Patience {
    fn timeout(&self) -> Duration {
        Duration::from_millis(self.timeout_ms.unwrap_or(DEFAULT_GET_TIMEOUT_MS))
    }

    /// The read-only token's slot only chooses between *missing* and *expired*.
    fn get(
        &self,
        root: Root,
        client: &Connection,
        evidence_patience: Option<Duration>,
    ) -> BlockQuery {
        let is_trusted = client.access() == Some(Access::Full);
        BlockQuery { is_trusted, evidence_patience, ..BlockQuery::new(root, self.slot) }
    }
}

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct Place {
    /// The block's slot. Without it, the latest header that this node has is meant.
    slot: Option<u64>,
    /// With `slot`: the block's proposer, in case several have published this root there.
    #[param(value_type = Option<String>)]
    proposer: Option<PublicKey>,
}

pub fn block_name(root: Root, slot: Option<u64>, proposer: Option<PublicKey>) -> Reply<BlockName> {
    match (slot, proposer) {
        (Some(slot), _) => Ok(BlockName::InSlot(root, slot, proposer)),
        (None, None) => Ok(BlockName::Latest(root)),
        (None, Some(_)) => Err(Failure::bad_request("give `slot` with `proposer`")),
    }
}

/// Publish a block
///
/// The same bytes may be published again, which is also how to go on waiting for dispersal.
#[utoipa::path(
    post,
    path = "/v1/slots/{slot}/block",
    params(("slot" = u64, Path), Wait),
    request_body(content = [u8], content_type = "application/octet-stream"),
    responses(
        (status = 200, body = Published),
        (status = 403, body = Problem, description = "The slot is another validator's"),
        (status = 409, body = Problem, description = "The slot has another block, or is not now"),
        (status = 413, body = Problem, description = "The block is too large"),
        (status = 429, body = Problem, description = "`backlogged`: the block would wait too long behind earlier ones, and was not signed"),
        (status = 503, body = Problem, description = "The node is still catching up; or `standby`: another node runs with this key"),
        (status = 504, body = Problem, description = "The block was not dispersed in time"),
    )
)]
pub async fn publish(
    State(Shared { node, uploads, .. }): State<Shared>,
    Extension(client): Client,
    slot: InPath<u64>,
    query: InQuery<Wait>,
    body: Body,
) -> Reply<Json<Published>> {
    let (Path(slot), Query(query)) = (slot?, query?);
    let max = node.max_block_bytes();
    let too_large = |bytes| Error::from(PublishError::TooLarge { bytes, max }).into();
    let body = uploads.begin_receiving(body, client, max, Turn::First, too_large).await?;
    let (block, hold) = match body.length.and_then(|length| node.begin_upload(length)) {
        Some(mut upload) => {
            let hold = body.copy_to(&mut upload.encoder).await?;
            (Block::Uploaded(Box::new(upload)), hold)
        }
        None => body.into_bytes().await.map(|(bytes, hold)| (Block::Bytes(bytes), hold))?,
    };
    let publication = node.publish_block(slot, block).await?;
    drop(hold);
    published(&node, slot, publication, query).await
}

/// The reply to a publish, once what it waits for has happened.
pub async fn published(
    node: &Node,
    slot: u64,
    publication: Publication,
    query: Wait,
) -> Reply<Json<Published>> {
    let (root, layout) = (publication.root(), publication.commitment.layout());
    let timeout = Duration::from_millis(query.timeout_ms.unwrap_or(DEFAULT_DISPERSAL_TIMEOUT_MS));
    let (mut epoch, advised_block_bytes) =
        (publication.epoch.clone(), publication.advised_block_bytes);
    let mut certificate = None;
    if let Some(Milestone::Dispersed) = query.wait {
        certificate = Some((*publication.dispersed(timeout).await?).clone());
        // A validator set that came during the wait is the one by which the receipts were weighed.
        epoch = node.ask(move |driver| driver.epoch_of(slot)).await?.unwrap_or(epoch);
    }
    Ok(Json(Published {
        slot,
        root,
        block_bytes: layout.block_bytes(),
        k: layout.k(),
        n: layout.n(),
        advised_block_bytes,
        signed_stake: certificate.as_ref().map(|certificate| certificate.signed_stake(&epoch)),
        total_stake: certificate.is_some().then(|| epoch.total_stake()),
        certificate,
    }))
}

/// Say which items the chain has
///
/// The body is any number of items, each a big-endian 4-byte length and that many bytes. Other
/// validators probably have them too, so they need not travel again when they turn up in a block.
#[utoipa::path(
    post,
    path = "/v1/known",
    request_body(content = [u8], content_type = "application/octet-stream"),
    responses(
        (status = 204),
        (status = 400, body = Problem, description = "An item is cut short"),
        (status = 413, body = Problem, description = "An item, or the body, is too large"),
    )
)]
pub async fn known(
    State(shared): State<Shared>,
    Extension(client): Client,
    body: Body,
) -> Reply<StatusCode> {
    let (items, _hold) = receive_items(&shared, client, body).await?;
    shared.node.cache(items).await?;
    Ok(StatusCode::NO_CONTENT)
}

/// Send items ahead of a block
///
/// The body is as for `/v1/known`. This validator may put the items in its block for the slot, which
/// is the current one or one of the next two. Every validator can read them at once.
#[utoipa::path(
    post,
    path = "/v1/slots/{slot}/ahead",
    params(("slot" = u64, Path)),
    request_body(content = [u8], content_type = "application/octet-stream"),
    responses(
        (status = 204),
        (status = 400, body = Problem, description = "An item is cut short"),
        (status = 403, body = Problem, description = "The slot is another validator's"),
        (status = 409, body = Problem, description = "The slot has its block, is not near, or has `several_proposers`"),
        (status = 413, body = Problem, description = "An item is too large, or the slot has had too much"),
        (status = 503, body = Problem, description = "The node lacks the slot's validator set"),
    )
)]
pub async fn ahead(
    State(shared): State<Shared>,
    Extension(client): Client,
    slot: InPath<u64>,
    body: Body,
) -> Reply<StatusCode> {
    let Path(slot) = slot?;
    let (items, _hold) = receive_items(&shared, client, body).await?;
    shared.node.send_ahead(slot, items).await?;
    Ok(StatusCode::NO_CONTENT)
}

async fn receive_items(
    Shared { node, uploads, .. }: &Shared,
    client: Arc<Connection>,
    body: Body,
) -> Reply<(Vec<Batch>, Hold)> {
    let max = node.max_block_bytes().max(LEAST_ITEMS_BYTES);
    let too_large = |_| {
        let advice = format!("send {max} bytes of items at most in one request");
        Failure::new(StatusCode::PAYLOAD_TOO_LARGE, "too_large", advice)
    };
    let (body, hold) = uploads.receive(body, client, max, Turn::First, too_large).await?;
    Ok((Batch::parse(body).map_err(Error::from)?, hold))
}

/// Begin a slot
///
/// For a chain that advances slots itself. Slots may be skipped; going back is ignored.
#[utoipa::path(
    post,
    path = "/v1/slots/{slot}",
    params(("slot" = u64, Path), SetInForce),
    responses(
        (status = 204),
        (status = 400, body = Problem, description = "The slot is 2^63 or more, or is before `epoch`"),
        (status = 409, body = Problem, description = "Slots follow the clock on this node"),
    )
)]
pub async fn advance_slot(
    State(node): State<Node>,
    slot: InPath<u64>,
    query: InQuery<SetInForce>,
) -> Reply<StatusCode> {
    match query?.epoch {
        Some(first_slot) => node.advance_slot_in(slot?.0, first_slot).await?,
        None => node.advance_slot(slot?.0).await?,
    }
    Ok(StatusCode::NO_CONTENT)
}

/// Name a slot's proposer
///
/// For a validator set with `told_proposers`. Tell every node as soon as it is known, before the slot
/// or as it begins. Where a slot has several, name each. Saying the same again is harmless.
#[utoipa::path(
    post,
    path = "/v1/slots/{slot}/proposer",
    params(("slot" = u64, Path)),
    request_body = Proposer,
    responses(
        (status = 204),
        (status = 409, body = Problem, description = "The slot has another, or the key is no validator"),
        (status = 503, body = Problem, description = "The slot's validator set has yet to be read from the disk"),
    )
)]
pub async fn set_proposer(
    State(shared): State<Shared>,
    Extension(client): Client,
    slot: InPath<u64>,
    request: Request,
) -> Reply<StatusCode> {
    let (Proposer { key }, _hold) = receive_json(&shared, client, request).await?;
    shared.node.set_proposer(slot?.0, key).await?;
    Ok(StatusCode::NO_CONTENT)
}

/// Supply an old block
///
/// The chain hands over a block from its own store, as after a `wanted` event. Peers can then fetch
/// it by its root, for as long as a new block is retained.
#[utoipa::path(
    post,
    path = "/v1/blocks",
    params(SuppliedIn),
    request_body(content = [u8], content_type = "application/octet-stream"),
    responses(
        (status = 200, body = Supplied),
        (status = 409, body = Problem, description = "The node holds too many supplied blocks, or is `draining`. Peers that wanted this one still get it"),
        (status = 413, body = Problem, description = "The block is too large"),
        (status = 503, body = Problem, description = "`standby`: another node runs with this key; `left_set`: this node has left the validator set; or `catching_up`: it lacks a set, or reaches no peer; or the `reason` `disk_slow`: the disk has not answered for 18 s"),
        (status = 507, body = Problem, description = "It could not be saved"),
    )
)]
pub async fn supply(
    State(Shared { node, uploads, .. }): State<Shared>,
    Extension(client): Client,
    query: InQuery<SuppliedIn>,
    body: Body,
) -> Reply<Json<Supplied>> {
    let slot = query?.slot.unwrap_or(0);
    let max = node.max_block_bytes();
    let too_large = |bytes| Error::from(PublishError::TooLarge { bytes, max }).into();
    let (block, _hold) = uploads.receive(body, client, max, Turn::Last, too_large).await?;
    Ok(Json(Supplied { root: node.supply_in(slot, block).await? }))
}

/// Announce the next validator set
///
/// Give it a few slots ahead. The node keeps it across restarts. Giving it again is harmless. It inherits nothing, so
/// it must name `told_proposers`, `proposers_per_slot` and `slots_per_turn` if the set before has them.
#[utoipa::path(
    post,
    path = "/v1/epochs",
    request_body = EpochFile,
    responses(
        (status = 204),
        (status = 400, body = Problem, description = "The set is malformed or too large, or leaves out a setting of the set before"),
        (status = 409, body = Problem, description = "It does not follow the newest set, or the node holds too many"),
        (status = 503, body = Problem, description = "An earlier set on the disk could not be read just now"),
        (status = 507, body = Problem, description = "It is in use, but could not be saved"),
    )
)]
pub async fn set_validators(
    State(shared): State<Shared>,
    Extension(client): Client,
    request: Request,
) -> Reply<StatusCode> {
    let (epoch, text, _hold) =
        receive_json_with_text::<EpochFile>(&shared, client, request).await?;
    shared.node.set_validators(epochs::read_set(&shared.node, epoch, text).await?).await?;
    Ok(StatusCode::NO_CONTENT)
}

pub async fn receive_json<T: DeserializeOwned>(
    shared: &Shared,
    client: Arc<Connection>,
    request: Request,
) -> Reply<(T, Hold)> {
    let (value, _, hold) = receive_json_with_text(shared, client, request).await?;
    Ok((value, hold))
}

async fn receive_json_with_text<T: DeserializeOwned>(
    shared: &Shared,
    client: Arc<Connection>,
    request: Request,
) -> Reply<(T, Bytes, Hold)> {
    let (head, body) = request.into_parts();
    let too_large = |_| Failure::bad_request(format!("send {MAX_JSON_BYTES} bytes at most"));
    let (json, hold) =
        shared.uploads.receive(body, client, MAX_JSON_BYTES, Turn::First, too_large).await?;
    let Json(value) =
        Json::from_request(Request::from_parts(head, json.clone().into()), &()).await?;
    Ok((value, json, hold))
}

/// Get a block
///
/// The root need not have been announced yet. Missing is not final, and is never said of a block
/// that this node holds. The whole block is checked before any range of it is given.
#[utoipa::path(
    get,
    path = "/v1/blocks/{root}",
    params(
        ("root" = String, Path),
        Patience,
        ("Range" = Option<String>, Header, description = "One range of bytes, such as `bytes=0-39`"),
    ),
    responses(
        (status = 200, body = [u8], content_type = "application/octet-stream"),
        (status = 206, body = [u8], content_type = "application/octet-stream", description = "The range that `Content-Range` names"),
        (status = 416, body = Problem, description = "The range begins after the block's end"),
        (status = 404, body = Problem, description = "`missing`: it has not arrived at this node in time; or `expired`: `slot` is past retention"),
        (status = 413, body = Problem, description = "`too_large`: the block is over this node's `max_block_bytes`, and too few validators vouch for it"),
        (status = 422, body = Problem, description = "Invalid: no block has this root"),
        (status = 429, body = Problem, description = "Too many requests are waiting"),
        (status = 503, body = Problem, description = "The node or its disk did not answer in time; or `catching_up`: it cannot say yet, and `reason` says why"),
    )
)]
pub async fn block(
    State(shared): State<Shared>,
    Extension(client): Client,
    root: InPath<Root>,
    query: InQuery<Patience>,
    headers: HeaderMap,
) -> Reply<Response> {
    let (query, Path(root)) = (query?, root?);
    let (node, downloads) = (&shared.node, &shared.quota(&client).downloads);
    // The answer *invalid* has no evidence in it, and so waits for none.
    match node.look_for(query.get(root, &client, Some(Duration::ZERO)), query.timeout()).await? {
        Outcome::Available(bytes) => {
            Ok(range::answer(&headers, root, downloads.send(bytes, client)?))
        }
        Outcome::Invalid(_) => Err(Failure::new(
            StatusCode::UNPROCESSABLE_ENTITY,
            "invalid",
            "the block is inconsistently encoded; reject it, and see its /evidence",
        )),
        Outcome::Missing => {
            Err(Failure::missing("the block has not arrived; check the root, or ask again later"))
        }
        Outcome::Expired => Err(Failure::expired()),
    }
}

/// Get a block's signed header
///
/// It is the latest that this node has for the root, unless `slot` selects one. Other nodes may have a later one.
#[utoipa::path(
    get,
    path = "/v1/blocks/{root}/header",
    params(("root" = String, Path), Place),
    responses(
        (status = 200, body = Object),
        (status = 404, body = Problem, description = "`missing`: this node has caught up, and no such header has arrived"),
        (status = 503, body = Problem, description = "The node has not caught up (see `reason`), or part of its disk is unread"),
    )
)]
pub async fn header(
    State(node): State<Node>,
    root: InPath<Root>,
    place: InQuery<Place>,
) -> Reply<Json<Header>> {
    let Query(Place { slot, proposer }) = place?;
    let header = node.header_by_name(block_name(root?.0, slot, proposer)?).await?;
    header.map(Json).ok_or_else(|| {
        Failure::missing("no such header has arrived at this node; ask again later, or ask another")
    })
}

/// List the chunks that this node has acknowledged
#[utoipa::path(
    get,
    path = "/v1/blocks/{root}/custody",
    params(("root" = String, Path)),
    responses(
        (status = 200, body = Custody),
        (status = 503, body = Problem, description = "The list might be short: the node is refilling, part of the disk is unread, or the clock is in doubt"),
    )
)]
pub async fn custody(State(node): State<Node>, root: InPath<Root>) -> Reply<Json<Custody>> {
    let Path(root) = root?;
    node.check_files().await?;
    let (slot, chunks) = node.ask(move |driver| driver.listing(root)).await??;
    Ok(Json(Custody { root, slot, chunks: chunks.iter().collect() }))
}

/// Get a chunk and its proof, from this node's disk alone
#[utoipa::path(
    get,
    path = "/v1/blocks/{root}/chunks/{index}",
    params(("root" = String, Path), ("index" = u32, Path)),
    responses(
        (status = 200, body = ProvenChunk),
        (status = 404, body = Problem, description = "This node does not keep the chunk"),
        (status = 503, body = Problem, description = "The disk did not give it back just now, or the node is refilling"),
    )
)]
pub async fn chunk(State(node): State<Node>, at: InPath<(Root, u32)>) -> Reply<Json<ProvenChunk>> {
    let Path((root, index)) = at?;
    let Some((commitment, chunk)) = node.chunk(root, index).await? else {
        return Err(Failure::missing("this node does not keep that chunk; see its /custody"));
    };
    Ok(Json(ProvenChunk {
        root,
        block_bytes: commitment.layout().block_bytes(),
        tree: commitment.tree(),
        index,
        group: chunk.proof().group(),
        chunk: chunk.bytes().to_vec(),
        proof: chunk.proof().bytes().to_vec(),
    }))
}

/// Get the evidence that a root is invalid
///
/// `swell verify` checks it offline.
#[utoipa::path(
    get,
    path = "/v1/blocks/{root}/evidence",
    params(("root" = String, Path), Patience),
    responses(
        (status = 200, body = [u8], content_type = "application/octet-stream"),
        (status = 404, body = Problem, description = "This node has no evidence against the root"),
        (status = 503, body = Problem, description = "The disk may have it and is unread, or the node cannot say yet"),
    )
)]
pub async fn evidence(
    State(shared): State<Shared>,
    Extension(client): Client,
    root: InPath<Root>,
    query: InQuery<Patience>,
) -> Reply<Bytes> {
    let Path(root) = root?;
    let query = query?;
    let (node, downloads) = (&shared.node, &shared.quota(&client).downloads);
    match node.look_for(query.get(root, &client, None), query.timeout()).await? {
        Outcome::Invalid(Some(evidence)) => downloads.send(evidence.to_bytes(), client),
        Outcome::Invalid(None) if node.may_hold(root).await? => {
            Err(crate::Error::Unreadable.into())
        }
        Outcome::Invalid(None) => Err(Failure::missing("the evidence is gone; ask another node")),
        Outcome::Available(_) => Err(Failure::missing("there is no evidence: the block is valid")),
        Outcome::Missing => Err(Failure::missing("there is no verdict yet; ask again later")),
        Outcome::Expired => Err(Failure::expired()),
    }
}
