//! The requests that get and verify certificates.

use std::sync::Arc;
use std::time::Duration;

use axum::body::Body;
use axum::extract::rejection::{PathRejection, QueryRejection};
use axum::extract::{Path, Query, State};
use axum::http::StatusCode;
use axum::response::{IntoResponse, Response};
use axum::{Extension, Json};
use bytes::Bytes;
use serde::Deserialize;
use serde::de::{DeserializeOwned, IgnoredAny};
use swell_codec::Root;
use swell_protocol::{AnyCertificate, Header, PublicKey, Threshold};
use tokio::sync::{Mutex, Semaphore};
use utoipa::{IntoParams, ToSchema};

use super::Shared;
use super::connections::Connection;
use super::failure::Failure;
use super::memory::Turn;
use super::model::Problem;
use super::routes::block_name;
use crate::handle::{Node, Verified};
use crate::validators::MAX_VALIDATORS;

/// The time in which a new block's certificate is promised.
const DEFAULT_TIMEOUT_MS: u64 = 5_000;
/// Room for the receipts of 10,000 validators, in JSON.
const MAX_BYTES: u64 = 4 << 20;

#[derive(Clone, Copy, Default, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
enum Format {
    #[default]
    Json,
    Binary,
}

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct Wish {
    /// The stake to wait for: `one_third`, which is the default, or `two_thirds`.
    #[serde(default)]
    #[param(value_type = Option<String>)]
    threshold: Threshold,
    /// How long to wait. The default is 5,000.
    timeout_ms: Option<u64>,
    /// The block's slot. Without it, the root's latest block is meant.
    slot: Option<u64>,
    /// With `slot`: the block's proposer, in case several have published this root there.
    #[param(value_type = Option<String>)]
    proposer: Option<PublicKey>,
    /// The default is `json`.
    #[serde(default)]
    #[param(inline)]
    format: Format,
}

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct Encoding {
    /// The format of the body. The default is `json`.
    #[serde(default)]
    #[param(inline)]
    format: Format,
}

/// Get a block's certificate
///
/// Any node gathers it from the validators. It has a `header` and an `aggregate` if every validator has a BLS key,
/// and otherwise a `header`, a `margin` and `receipts`. A proposer may ask as soon as it has published.
#[utoipa::path(
    get,
    path = "/v1/blocks/{root}/certificate",
    params(("root" = String, Path), Wish),
    responses(
        (status = 200, content((Object = "application/json"), ([u8] = "application/octet-stream"))),
        (status = 404, body = Problem, description = "No such block was announced here in time"),
        (status = 409, body = Problem, description = "`cannot_disperse`: the proposer holds too much of the stake"),
        (status = 504, body = Problem, description = "Too few validators signed in time"),
    )
)]
pub async fn certificate(
    State(node): State<Node>,
    root: Result<Path<Root>, PathRejection>,
    wish: Result<Query<Wish>, QueryRejection>,
) -> Result<Response, Failure> {
    let Wish { threshold, timeout_ms, slot, proposer, format } = wish?.0;
    let name = block_name(root?.0, slot, proposer)?;
    let timeout = Duration::from_millis(timeout_ms.unwrap_or(DEFAULT_TIMEOUT_MS));
    let certificate = node.gather(name, threshold, timeout).await?;
    Ok(match format {
        Format::Json => Json(certificate).into_response(),
        Format::Binary => certificate.to_bytes().into_response(),
    })
}

/// Verify a certificate
///
/// The body is a certificate of either kind. It is checked against this node's validator set for its slot. The
/// answer names the block, so compare that with the block that the certificate was shown for.
#[utoipa::path(
    post,
    path = "/v1/certificates/verify",
    params(Encoding),
    request_body(content((Object = "application/json"), ([u8] = "application/octet-stream"))),
    responses(
        (status = 200, body = Verified),
        (status = 400, body = Problem, description = "The body is no certificate"),
        (status = 409, body = Problem, description = "`no_validator_set`: this node has no set for that slot"),
        (status = 422, body = Problem, description = "`bad_certificate`: it is forged, or has too little stake"),
    )
)]
pub async fn verify_certificate(
    State(Shared { node, uploads, decoder, .. }): State<Shared>,
    Extension(client): Extension<Arc<Connection>>,
    encoding: Result<Query<Encoding>, QueryRejection>,
    body: Body,
) -> Result<Json<Verified>, Failure> {
    let format = encoding?.format;
    let too_large = |_| Failure::bad_request(format!("send {MAX_BYTES} bytes at most"));
    let (bytes, _hold) = uploads.receive(body, client, MAX_BYTES, Turn::First, too_large).await?;
    let (header, receipts) = decoder.run(bytes.clone(), format, outline).await?;
    if receipts > MAX_VALIDATORS {
        return Err(Failure::bad_request("this has more receipts than any set has validators"));
    }
    let (chain, epoch) = node.await_set(header.slot).await?;
    if receipts > epoch.roster().validators().len() {
        let fault = "this has more receipts than its slot has validators";
        return Err(Failure::new(StatusCode::UNPROCESSABLE_ENTITY, "bad_certificate", fault));
    }
    let _room = decoder.room.acquire_many(receipts as u32).await.map_err(|_| Failure::busy())?;
    let certificate = decoder.run(bytes, format, parse).await?;
    Ok(Json(node.verify_in((chain, epoch), certificate).await?))
}

/// Decodes certificates one at a time, off the API's thread. A certificate may come from a liar, and a few
/// bytes of a receipt can stand for a bitmap of 8 kB. So its receipts are counted before they are decoded.
#[derive(Clone)]
pub struct Decoder {
    turn: Arc<Mutex<()>>,
    /// A permit for each receipt that has been decoded, and waits to be verified.
    room: Arc<Semaphore>,
}

impl Decoder {
    pub fn new() -> Self {
        Self { turn: Arc::default(), room: Arc::new(Semaphore::new(MAX_VALIDATORS)) }
    }

    async fn run<T: Send + 'static>(
        &self,
        bytes: Bytes,
        format: Format,
        decode: fn(Bytes, Format) -> Result<T, Failure>,
    ) -> Result<T, Failure> {
        // The work keeps the turn, even if its client hangs up.
        let turn = self.turn.clone().lock_owned().await;
        let work = tokio::task::spawn_blocking(move || (decode(bytes, format), turn));
        work.await.map_err(|_| Failure::busy())?.0
    }
}

/// A certificate's header, and the number of its receipts.
fn outline(bytes: Bytes, format: Format) -> Result<(Header, usize), Failure> {
    #[derive(Deserialize)]
    struct Outline {
        header: Header,
        #[serde(default)]
        receipts: Vec<IgnoredAny>,
    }
    match format {
        Format::Json => from_json(&bytes).map(|it: Outline| (it.header, it.receipts.len())),
        Format::Binary => AnyCertificate::outline(bytes).map_err(Failure::bad_request),
    }
}

fn parse(bytes: Bytes, format: Format) -> Result<AnyCertificate, Failure> {
    match format {
        // `AnyCertificate` would first build a tree of the whole body, at seventy times its size.
        Format::Json => from_json(&bytes)
            .map(AnyCertificate::Receipts)
            .or_else(|error| from_json(&bytes).map(AnyCertificate::Aggregate).or(Err(error))),
        Format::Binary => AnyCertificate::from_bytes(&bytes).map_err(Failure::bad_request),
    }
}

fn from_json<T: DeserializeOwned>(bytes: &[u8]) -> Result<T, Failure> {
    serde_json::from_slice(bytes).map_err(|error| {
        Failure::bad_request(format!(
            "this is no certificate in JSON: {error}; for a binary one, add ?format=binary"
        ))
    })
}
