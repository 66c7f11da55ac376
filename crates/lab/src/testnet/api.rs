//! A client of one node's HTTP API. It uses only what the API documents, as any client would.

use std::convert::Infallible;
use std::net::SocketAddr;
use std::time::Duration;

use anyhow::Result;
use bytes::{Buf, BufMut, Bytes, BytesMut};
use futures_util::{Stream, StreamExt};
use http_body_util::combinators::UnsyncBoxBody;
use http_body_util::{BodyExt, Full, StreamBody};
use hyper::body::{Frame, Incoming};
use hyper::header::{AUTHORIZATION, CONTENT_TYPE};
use hyper::{Method, Request, Response, StatusCode};
use hyper_util::client::legacy::Client;
use hyper_util::client::legacy::connect::HttpConnector;
use hyper_util::rt::TokioExecutor;
use serde::de::DeserializeOwned;
use swell_codec::{Commitment, Root};
use swell_node::http::model::{Custody, Proposer, ProvenChunk, Published};
use swell_node::{EpochFile, Event, Status};

use crate::chain::Chain;
use crate::history::{Answer, Digest, Found};
use crate::plan::Plan;

/// Large enough that a block takes few reads, and small enough to stay in a core's cache between
/// the read and the comparison.
const READ_BYTES: usize = 256 << 10;

const EPOCHS: &str = "/v1/epochs";

type Body = UnsyncBoxBody<Bytes, Infallible>;

/// One node's API.
#[derive(Debug)]
pub struct Api {
    client: Client<HttpConnector, Body>,
    address: SocketAddr,
    authorization: String,
}

/// The bytes that a client hopes for.
#[derive(Clone, Debug)]
pub struct Expected {
    /// The bytes.
    pub bytes: Bytes,
    /// Their digest.
    pub digest: Digest,
}

impl Api {
    /// The API at this address.
    pub fn new(address: SocketAddr, token: &str) -> Self {
        let mut connector = HttpConnector::new();
        connector.set_nodelay(true);
        let client = Client::builder(TokioExecutor::new())
            .pool_max_idle_per_host(1)
            .http1_max_buf_size(READ_BYTES)
            .build(connector);
        Self { client, address, authorization: format!("Bearer {token}") }
    }

    async fn call(&self, method: Method, path: &str, body: Bytes) -> Result<Response<Incoming>> {
        self.request(method, path, Full::new(body).boxed_unsync()).await
    }

    async fn request(&self, method: Method, path: &str, body: Body) -> Result<Response<Incoming>> {
        let content_type = if path == EPOCHS || path.ends_with("/proposer") {
            "application/json"
        } else {
            "application/octet-stream"
        };
        let request = Request::builder()
            .method(method)
            .uri(format!("http://{}{path}", self.address))
            .header(AUTHORIZATION, &self.authorization)
            .header(CONTENT_TYPE, content_type)
            .body(body)?;
        Ok(self.client.request(request).await?)
    }

    async fn get(&self, path: &str) -> Result<Response<Incoming>> {
        self.call(Method::GET, path, Bytes::new()).await
    }

    /// Whether `/healthz` or `/readyz` says yes.
    pub async fn passes(&self, check: &str) -> bool {
        self.get(check).await.is_ok_and(|response| response.status() == StatusCode::OK)
    }

    /// The JSON that a GET gives.
    pub async fn read<T: DeserializeOwned>(&self, path: &str) -> Result<T> {
        json(self.get(path).await?).await
    }

    /// The node's status.
    pub async fn status(&self) -> Result<Status> {
        self.read("/v1/status").await
    }

    /// Publishes a block, and returns its root once the proposer is no longer needed.
    pub async fn publish(&self, slot: u64, bytes: Bytes, timeout: Duration) -> Result<Root> {
        let timeout_ms = timeout.as_millis();
        let path = format!("/v1/slots/{slot}/block?wait=dispersed&timeout_ms={timeout_ms}");
        Ok(json::<Published>(self.call(Method::POST, &path, bytes).await?).await?.root)
    }

    /// The same for a block whose bytes come in these parts.
    pub async fn stream(
        &self,
        slot: u64,
        parts: impl Stream<Item = Bytes> + Send + 'static,
        timeout: Duration,
    ) -> Result<Root> {
        let timeout_ms = timeout.as_millis();
        let path = format!("/v1/slots/{slot}/stream?wait=dispersed&timeout_ms={timeout_ms}");
        let body = StreamBody::new(parts.map(|part| Ok(Frame::data(part)))).boxed_unsync();
        Ok(json::<Published>(self.request(Method::POST, &path, body).await?).await?.root)
    }

    /// Publishes a block, and returns as soon as it is signed.
    pub async fn sign(&self, slot: u64, bytes: Bytes) -> Result<Root> {
        let path = format!("/v1/slots/{slot}/block");
        Ok(json::<Published>(self.call(Method::POST, &path, bytes).await?).await?.root)
    }

    /// Supplies a block, and returns once the node has confirmed it.
    pub async fn supply(&self, bytes: Bytes) -> Result<()> {
        self.post("/v1/blocks", bytes).await
    }

    /// Begins a drain, or cancels it.
    pub async fn drain(&self, is_on: bool) -> Result<()> {
        self.send(if is_on { Method::POST } else { Method::DELETE }, "/v1/drain", Bytes::new())
            .await
    }

    /// The chunks of a root that the node has acknowledged.
    pub async fn custody(&self, root: Root) -> Result<Vec<u32>> {
        Ok(json::<Custody>(self.get(&format!("/v1/blocks/{root}/custody")).await?).await?.chunks)
    }

    /// Tells the node of items that everybody probably has.
    pub async fn known(&self, items: &[Bytes]) -> Result<()> {
        self.post("/v1/known", framed(items)).await
    }

    /// Has the node send items ahead.
    pub async fn ahead(&self, slot: u64, items: &[Bytes]) -> Result<()> {
        self.post(&format!("/v1/slots/{slot}/ahead"), framed(items)).await
    }

    async fn post(&self, path: &str, body: Bytes) -> Result<()> {
        self.send(Method::POST, path, body).await
    }

    async fn send(&self, method: Method, path: &str, body: Bytes) -> Result<()> {
        let response = self.call(method, path, body).await?;
        if !response.status().is_success() {
            return refusal(response).await;
        }
        Ok(response.collect().await.map(drop)?)
    }

    /// Begins a slot, on a node whose chain drives them.
    pub async fn begin_slot(&self, plan: &Plan, slot: u64) -> Result<()> {
        self.post(&format!("/v1/slots/{slot}"), Bytes::new()).await?;
        for key in Chain::told_proposers(plan, slot) {
            let proposer = serde_json::to_vec(&Proposer { key })?;
            self.post(&format!("/v1/slots/{slot}/proposer"), proposer.into()).await?;
        }
        Ok(())
    }

    /// Announces the next validator set.
    pub async fn set_validators(&self, epoch: &EpochFile) -> Result<()> {
        self.post(EPOCHS, serde_json::to_vec(epoch)?.into()).await
    }

    /// Asks for a block, and reads all of it.
    pub async fn block(
        &self,
        root: Root,
        slot: Option<u64>,
        timeout: Duration,
        hope: &Expected,
    ) -> Result<Answer> {
        let slot = slot.map(|slot| format!("&slot={slot}")).unwrap_or_default();
        let path = format!("/v1/blocks/{root}?timeout_ms={}{slot}", timeout.as_millis());
        let response = self.get(&path).await?;
        let answer = match response.status() {
            StatusCode::OK => {
                let (mut body, mut comparison) = (response.into_body(), Comparison::new(hope));
                while let Some(frame) = body.frame().await {
                    comparison.take(&frame?.into_data().unwrap_or_default());
                }
                return Ok(comparison.finish());
            }
            StatusCode::NOT_FOUND => {
                let outcome = refusal(response).await;
                let refusal = outcome.as_ref().err().and_then(|it| it.downcast_ref::<Refusal>());
                return if refusal.is_some_and(|it| !it.is_expired()) {
                    Ok(Answer::Missing)
                } else {
                    outcome
                };
            }
            StatusCode::UNPROCESSABLE_ENTITY => Answer::Invalid,
            _ => return refusal(response).await,
        };
        response.collect().await?;
        Ok(answer)
    }

    /// Reads a chunk from the node's custody, and verifies it.
    pub async fn chunk(&self, commitment: Commitment, index: u32) -> Result<Found> {
        let response =
            self.get(&format!("/v1/blocks/{}/chunks/{index}", commitment.root())).await?;
        if response.status() == StatusCode::NOT_FOUND {
            return Ok(Found::Nothing);
        }
        let ProvenChunk { chunk, proof, .. } = json(response).await?;
        let proof = commitment.check_proof(commitment.layout().group_of(index), proof.into());
        let checked = proof.and_then(|proof| proof.check_chunk(index, chunk.into()));
        Ok(if checked.is_ok() { Found::Valid } else { Found::Bad })
    }

    /// Subscribes to the node's events.
    pub async fn events(&self) -> Result<Events> {
        let response = self.get("/v1/events").await?;
        if response.status() != StatusCode::OK {
            return refusal(response).await;
        }
        Ok(Events { body: response.into_body(), unread: BytesMut::new() })
    }
}

fn framed(items: &[Bytes]) -> Bytes {
    let mut body = BytesMut::with_capacity(items.iter().map(|item| 4 + item.len()).sum());
    for item in items {
        body.put_u32(item.len() as u32);
        body.put_slice(item);
    }
    body.freeze()
}

async fn json<T: DeserializeOwned>(response: Response<Incoming>) -> Result<T> {
    if !response.status().is_success() {
        return refusal(response).await;
    }
    Ok(serde_json::from_slice(&response.collect().await?.to_bytes())?)
}

async fn refusal<T>(response: Response<Incoming>) -> Result<T> {
    let status = response.status();
    let reason = String::from_utf8_lossy(&response.collect().await?.to_bytes()).into_owned();
    Err(Refusal { status, reason }.into())
}

/// An answer that says no.
#[derive(Debug, thiserror::Error)]
#[error("{status}: {reason}")]
pub struct Refusal {
    status: StatusCode,
    reason: String,
}

impl Refusal {
    /// Whether the node said that it has too much to do, or has not caught up.
    pub fn is_overload(&self) -> bool {
        matches!(self.status, StatusCode::TOO_MANY_REQUESTS | StatusCode::SERVICE_UNAVAILABLE)
    }

    /// Whether it said the second of those.
    pub fn is_catching_up(&self) -> bool {
        self.is("catching_up")
    }

    /// Whether the node said that it has caught up, and that this has not arrived.
    pub fn is_missing(&self) -> bool {
        self.is("missing")
    }

    /// Whether the node said that the block is past retention.
    pub fn is_expired(&self) -> bool {
        self.is("expired")
    }

    fn is(&self, error: &str) -> bool {
        let problem = serde_json::from_str::<serde_json::Value>(&self.reason);
        problem.is_ok_and(|problem| problem["error"] == error)
    }
}

/// A stream of server-sent events.
#[derive(Debug)]
pub struct Events {
    body: Incoming,
    unread: BytesMut,
}

impl Events {
    /// The next event, or `None` when the stream has ended or broken.
    pub async fn next(&mut self) -> Option<serde_json::Result<Event>> {
        loop {
            while let Some(end) = self.unread.iter().position(|byte| *byte == b'\n') {
                let notice = self.unread[..end].strip_prefix(b"data:").map(serde_json::from_slice);
                self.unread.advance(end + 1);
                if notice.is_some() {
                    return notice;
                }
            }
            let frame = self.body.frame().await?.ok()?;
            self.unread.extend_from_slice(&frame.into_data().unwrap_or_default());
        }
    }
}

/// Compares a body with what was published, piece by piece as it comes.
///
/// That is several times cheaper than hashing it and needs no copy, so a thousand clients at once
/// do not slow the nodes that they time. Only a body that differs is hashed.
struct Comparison<'a> {
    expected: &'a Expected,
    size_bytes: usize,
    differing: Option<Box<blake3::Hasher>>,
}

impl<'a> Comparison<'a> {
    fn new(expected: &'a Expected) -> Self {
        Self { expected, size_bytes: 0, differing: None }
    }

    fn take(&mut self, piece: &[u8]) {
        if self.differing.is_some() || !self.expected.bytes[self.size_bytes..].starts_with(piece) {
            self.hasher().update(piece);
        }
        self.size_bytes += piece.len();
    }

    fn hasher(&mut self) -> &mut blake3::Hasher {
        self.differing.get_or_insert_with(|| {
            let mut hasher = Box::new(blake3::Hasher::new());
            hasher.update(&self.expected.bytes[..self.size_bytes]);
            hasher
        })
    }

    fn finish(mut self) -> Answer {
        let same = self.differing.is_none() && self.size_bytes == self.expected.bytes.len();
        let digest =
            if same { self.expected.digest } else { Digest(self.hasher().finalize().into()) };
        Answer::Available { digest, size_bytes: self.size_bytes }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_comparison_names_the_bytes_that_came_whatever_was_expected() {
        let bytes = Bytes::from_static(b"the block");
        let expected = Expected { digest: Digest::of(&bytes), bytes };
        for body in ["the block", "the blocK", "The block", "the", "the block and more", ""] {
            let mut comparison = Comparison::new(&expected);
            body.as_bytes().chunks(4).for_each(|piece| comparison.take(piece));
            let (digest, size_bytes) = (Digest::of(body.as_bytes()), body.len());
            assert_eq!(comparison.finish(), Answer::Available { digest, size_bytes });
        }
    }
}
