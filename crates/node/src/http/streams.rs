//! Writing a block while it is built, and reading one before it ends.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use axum::body::{Body, HttpBody};
use axum::extract::{Path, Query, State};
use axum::http::header::CONTENT_TYPE;
use axum::response::{IntoResponse, Response};
use axum::{Extension, Json};
use bytes::Bytes;
use futures_util::{StreamExt, TryStreamExt, stream};
use serde::{Deserialize, Serialize};
use swell_protocol::{ProposerError, PublicKey, PublishError};
use tokio::sync::OwnedSemaphorePermit;
use utoipa::IntoParams;

use super::Shared;
use super::connections::{Connection, SlowAnswer};
use super::failure::Failure;
use super::memory::Budget;
use super::model::{Problem, Published};
use super::routes::{Client, InPath, InQuery, Reply, Wait, published};
use crate::driver::Driver;
use crate::error::Error;
use crate::handle::{GRACE, Node, StreamEnd, StreamPart, StreamReader};
use crate::shed::Shed;
use crate::status::Cause;

/// The most readers with one token. Each asks the network thread whenever a slice comes.
pub const MAX_READERS: usize = 256;

/// How often a reader looks whether there is memory for its slice.
pub const MEMORY_POLL: Duration = Duration::from_millis(250);

/// Longer than any slot of 6 s is live.
const DEFAULT_TIMEOUT_MS: u64 = 60_000;

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct Reading {
    /// The key of the block's proposer. It may be left out if the slot has only one.
    #[param(value_type = Option<String>)]
    proposer: Option<PublicKey>,
    /// How long to wait for each slice, and for the end. After that the verdict is `timeout`, with a `reason` if the node has not caught up. The default is 60,000.
    timeout_ms: Option<u64>,
}

/// Publish a block while it is built
///
/// The body is the block, usually chunked. It is sent on in slices as it comes, and its end finishes the block,
/// which has the root that `/block` would give it. If the body breaks off, the stream is abandoned, and the slot can
/// have no block. So this request must not be repeated once any of its body has gone.
#[utoipa::path(
    post,
    path = "/v1/slots/{slot}/stream",
    params(("slot" = u64, Path), Wait),
    request_body(content = [u8], content_type = "application/octet-stream"),
    responses(
        (status = 200, body = Published),
        (status = 403, body = Problem, description = "The slot is another validator's"),
        (status = 408, body = Problem, description = "Nothing was written for 30 s"),
        (status = 409, body = Problem, description = "The slot has a block or a stream, is not now, or has ended meanwhile"),
        (status = 413, body = Problem, description = "The block is too large"),
        (status = 429, body = Problem, description = "Four streams are open"),
        (status = 503, body = Problem, description = "The node is still catching up; or `standby`: another node runs with this key"),
        (status = 504, body = Problem, description = "The block was not dispersed in time. Publish the same bytes at `/block` to go on waiting"),
    )
)]
pub async fn write_stream(
    State(node): State<Node>,
    slot: InPath<u64>,
    query: InQuery<Wait>,
    body: Body,
) -> Reply<Json<Published>> {
    let (Path(slot), Query(query)) = (slot?, query?);
    let (bytes, max) = (body.size_hint().lower(), node.max_block_bytes());
    if bytes > max {
        return Err(Error::from(PublishError::TooLarge { bytes, max }).into());
    }
    let (mut writer, mut parts) = (node.open_stream(slot).await?, body.into_data_stream());
    loop {
        let part = tokio::select! {
            part = parts.next() => part,
            error = writer.failed() => return Err(error.into()),
        };
        let Some(part) = part else { break };
        let advice = "the body was cut short, so the stream is abandoned; use a later slot";
        writer.write(&part.map_err(|_| Failure::bad_request(advice))?)?;
    }
    // A stream cannot be withdrawn once a guard may have its root, so it is finished even if the client leaves now.
    let publication = tokio::spawn(writer.finish()).await.map_err(|_| Error::Stopped)??;
    published(&node, slot, publication, query).await
}

/// Read a block as it arrives
///
/// The answer is the block's slices in order, each after its length as a big-endian 4-byte number. Then come a
/// length of zero, and a `StreamEnd` as one line of JSON. Unless its `verdict` is `available`, undo whatever was
/// made of the slices. Where they are cut differs between readers. It works for any retained slot, and for a block
/// that was not streamed.
#[utoipa::path(
    get,
    path = "/v1/slots/{slot}/stream",
    params(("slot" = u64, Path), Reading),
    responses(
        (status = 200, body = [u8], content_type = "application/octet-stream"),
        (status = 409, body = Problem, description = "The slot may have several proposers, and none is named"),
        (status = 429, body = Problem, description = "256 readers are open with this token"),
    )
)]
pub async fn read_stream(
    State(shared): State<Shared>,
    Extension(client): Client,
    slot: InPath<u64>,
    query: InQuery<Reading>,
) -> Reply<Response> {
    let (Path(slot), Query(query), quota) = (slot?, query?, shared.quota(&client));
    let place = quota.stream_readers.clone().try_acquire_owned().map_err(|_| {
        shared.node.0.shed.count(Shed::StreamReader);
        Failure::busy()
    })?;
    let timeout = Duration::from_millis(query.timeout_ms.unwrap_or(DEFAULT_TIMEOUT_MS));
    let proposer = query.proposer;
    // A refusal can have its status only before the answer begins.
    let has_several =
        move |it: &mut Driver| it.swarm().live().members().has_several_proposers(slot);
    if proposer.is_none() && shared.node.ask(has_several).await? {
        return Err(Error::from(ProposerError::Several(slot)).into());
    }
    let answer = Answer {
        reader: None,
        slot,
        proposer,
        downloads: quota.downloads.clone(),
        node: shared.node.clone(),
        _open: client.begin_slow_answer(),
        client,
        _place: place,
    };
    let frames = stream::try_unfold(Some(answer), move |open| async move {
        let Some(mut answer) = open else { return Ok(None) };
        let late = Ok(StreamPart::End(StreamEnd::Timeout));
        let part = tokio::time::timeout(timeout, answer.next()).await.unwrap_or(late);
        let (length, bytes, open) = match part.map_err(io::Error::other)? {
            StreamPart::Slice(slice) => (slice.len() as u32, slice, Some(answer)),
            StreamPart::End(end) => (0, answer.last_line(end).await?.into(), None),
        };
        let frame = [Bytes::copy_from_slice(&length.to_be_bytes()), bytes];
        Ok::<_, io::Error>(Some((stream::iter(frame.map(Ok::<_, io::Error>)), open)))
    });
    let headers =
        [(CONTENT_TYPE.as_str(), "application/octet-stream"), ("x-accel-buffering", "no")];
    Ok((headers, Body::from_stream(frames.try_flatten())).into_response())
}

/// One client's reading of a block.
struct Answer {
    node: Node,
    slot: u64,
    proposer: Option<PublicKey>,
    /// Absent until a slice has been sent.
    reader: Option<StreamReader>,
    downloads: Arc<Budget>,
    client: Arc<Connection>,
    _open: SlowAnswer,
    _place: OwnedSemaphorePermit,
}

impl Answer {
    /// How the stream has ended. A timeout says why this node may not have heard of the block, if it knows a reason.
    async fn last_line(&self, end: StreamEnd) -> io::Result<String> {
        #[derive(Serialize)]
        struct Line {
            #[serde(flatten)]
            end: StreamEnd,
            #[serde(flatten)]
            cause: Option<Cause>,
        }
        let doubt = match end {
            StreamEnd::Timeout => {
                tokio::time::timeout(GRACE, self.node.ask(|it| it.swarm().doubt(it.now.time)))
                    .await
                    .ok()
            }
            _ => None,
        };
        let cause = doubt.and_then(Result::ok).flatten().map(Cause::from);
        Ok(serde_json::to_string(&Line { end, cause })? + "\n")
    }

    /// The next part, once there is memory for it. The status has gone, so it is too late to refuse.
    async fn next(&mut self) -> Result<StreamPart, Error> {
        let has_begun = self.reader.is_some();
        let mut unsent = None;
        loop {
            let open = || self.node.read_stream(self.slot, self.proposer);
            let slice = match unsent.take() {
                Some(slice) => slice,
                None => match self.reader.get_or_insert_with(open).next().await? {
                    StreamPart::Slice(slice) => slice,
                    end => return Ok(end),
                },
            };
            match self.downloads.send(slice.clone(), self.client.clone()) {
                Ok(held) => return Ok(StreamPart::Slice(held)),
                Err(_) if has_begun => unsent = Some(slice),
                // It can start afresh, so it keeps no block in memory while it waits.
                Err(_) => drop((slice, self.reader.take())),
            }
            tokio::time::sleep(MEMORY_POLL).await;
        }
    }
}
