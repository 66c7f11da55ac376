//! The feed of blocks, as lines of JSON.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use axum::Extension;
use axum::body::Body;
use axum::extract::{Query, State};
use axum::http::header::CONTENT_TYPE;
use axum::response::{IntoResponse, Response};
use bytes::Bytes;
use futures_util::{StreamExt, stream};
use serde::{Deserialize, Serialize};
use swell_store::Cursor;
use tokio::sync::OwnedSemaphorePermit;
use tokio::time::{sleep, timeout};
use utoipa::{IntoParams, ToSchema};

use super::Shared;
use super::connections::{Connection, SlowAnswer};
use super::failure::Failure;
use super::memory::Budget;
use super::model::Problem;
use super::routes::{Client, InQuery, Reply};
use super::streams::MEMORY_POLL;
use crate::feed::{FeedBlock, FeedGap, FeedItem, FeedOutage, FeedReader, FeedRequest, cursor_text};
use crate::shed::Shed;

/// The most readers with one token. Each may hold three blocks.
pub const MAX_READERS: usize = 32;

/// A feed with nothing to give says so this often, so that its client can tell that from a dead connection.
const IDLE_GAP: Duration = Duration::from_secs(5);

/// A block is turned into hex so much at a time, since all connections share a thread.
const HEX_BYTES: usize = 64 << 10;

/// One line of the feed of blocks.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(tag = "type", rename_all = "snake_case")]
pub enum FeedLine {
    /// The first line.
    Start {
        /// The oldest slot that the feed has. It says nothing of earlier ones.
        oldest_slot: u64,
        /// The place before the first item.
        #[serde(with = "cursor_text")]
        #[schema(value_type = String)]
        cursor: Cursor,
    },
    /// A block. Unless the request says otherwise, the line also has the block in hex, as `bytes`.
    Block(FeedBlock),
    /// A header whose block cannot be given.
    Gap(FeedGap),
    /// Slots of which this node may have missed blocks for good.
    Outage(FeedOutage),
    /// Nothing has come for 5 s.
    Idle {
        /// The place before the next item.
        #[serde(with = "cursor_text")]
        #[schema(value_type = String)]
        cursor: Cursor,
    },
    /// The last line without `follow`. An answer that has no last line was cut short.
    End {
        /// The place after the last item.
        #[serde(with = "cursor_text")]
        #[schema(value_type = String)]
        cursor: Cursor,
    },
    /// The last line of a feed that cannot go on, such as `cursor_expired` for a reader that has fallen behind,
    /// or `left_set` at a validator that has left.
    Error(Problem),
}

impl FeedLine {
    /// The place after this line, unless it is an error.
    pub fn cursor(&self) -> Option<Cursor> {
        match *self {
            Self::Start { cursor, .. }
            | Self::Block(FeedBlock { cursor, .. })
            | Self::Gap(FeedGap { cursor, .. })
            | Self::Outage(FeedOutage { cursor, .. })
            | Self::Idle { cursor }
            | Self::End { cursor } => Some(cursor),
            Self::Error(_) => None,
        }
    }
}

/// How a block's bytes are sent.
#[derive(Clone, Copy, Default, PartialEq, Eq, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum BlockForm {
    #[default]
    Hex,
    Raw,
    None,
}

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct Reading {
    /// Leave out the blocks of earlier slots. The default is 0.
    from_slot: Option<u64>,
    /// Go on after the line with this `cursor`. Only this gives each block once.
    after: Option<String>,
    /// With `1` or `true`, wait for new blocks and never end.
    follow: Option<String>,
    /// `hex`, the default, puts each block in its line as `bytes`. With `raw`, its `block_bytes` bytes follow the line. `none` leaves them out.
    #[param(inline)]
    bytes: Option<BlockForm>,
}

impl Reading {
    fn request(&self) -> Reply<FeedRequest> {
        let follow = match self.follow.as_deref() {
            None | Some("0" | "false") => false,
            Some("1" | "true") => true,
            Some(_) => return Err(Failure::bad_request("give follow=1 or follow=0")),
        };
        let after = self.after.as_deref().map(str::parse).transpose();
        let after = after.map_err(|error| Failure::bad_request(format!("after: {error}")))?;
        Ok(FeedRequest { from_slot: self.from_slot.unwrap_or(0), after, follow })
    }
}

/// Read every block, in order
///
/// Each line is JSON. Blocks come in slot order, and wait up to 2 s for a lower slot whose header has come. That is
/// then a `gap`. A block that comes afterwards is still sent, marked `late`. No line says that a slot was empty.
/// A reader that stores each `cursor` with its work, and resumes with `after`, gets each block exactly once.
#[utoipa::path(
    get,
    path = "/v1/blocks",
    params(Reading),
    responses(
        (status = 200, body = FeedLine, content_type = "application/x-ndjson"),
        (status = 409, body = Problem, description = "`cursor_unknown`: the cursor is another node's, or the disk was emptied or restored. Resume by slot"),
        (status = 410, body = Problem, description = "`cursor_expired`: blocks after the cursor have been deleted"),
        (status = 429, body = Problem, description = "32 feeds are open with this token"),
    )
)]
pub async fn feed(
    State(shared): State<Shared>,
    Extension(client): Client,
    query: InQuery<Reading>,
) -> Reply<Response> {
    let (Query(query), quota) = (query?, shared.quota(&client));
    let place = quota.feed_readers.clone().try_acquire_owned().map_err(|_| {
        shared.node.0.shed.count(Shed::StreamReader);
        Failure::busy()
    })?;
    let (reader, form) =
        (shared.node.blocks(query.request()?).await?, query.bytes.unwrap_or_default());
    let start =
        line(&FeedLine::Start { oldest_slot: reader.oldest_slot(), cursor: reader.cursor() });
    let (downloads, _open) = (quota.downloads.clone(), client.begin_slow_answer());
    let answer = Answer { reader, form, unsent: None, downloads, client, _open, _place: place };
    let rest = stream::unfold(Some(answer), async |open| {
        let mut answer = open?;
        let next = timeout(IDLE_GAP, answer.next()).await;
        let next = next.unwrap_or_else(|_| FeedLine::Idle { cursor: answer.cursor() });
        let is_last = matches!(next, FeedLine::End { .. } | FeedLine::Error(_));
        Some((stream::iter(pieces(next, answer.form)), (!is_last).then_some(answer)))
    });
    let body = stream::iter([start]).chain(rest.flatten()).map(Ok::<_, Infallible>);
    let kind =
        if form == BlockForm::Raw { "application/octet-stream" } else { "application/x-ndjson" };
    let headers = [(CONTENT_TYPE.as_str(), kind), ("x-accel-buffering", "no")];
    Ok((headers, Body::from_stream(body)).into_response())
}

/// One client's reading of the feed.
struct Answer {
    reader: FeedReader,
    form: BlockForm,
    /// A block that waits for memory, and the place before it.
    unsent: Option<(FeedBlock, Cursor)>,
    downloads: Arc<Budget>,
    client: Arc<Connection>,
    _open: SlowAnswer,
    _place: OwnedSemaphorePermit,
}

impl Answer {
    /// The place after all that has been sent.
    fn cursor(&self) -> Cursor {
        self.unsent.as_ref().map_or(self.reader.cursor(), |unsent| unsent.1)
    }

    /// The next line, once there is memory for its block. Cancelling it loses nothing.
    async fn next(&mut self) -> FeedLine {
        loop {
            if let Some((block, _)) = &self.unsent {
                if let Ok(bytes) = self.downloads.send(block.bytes.clone(), self.client.clone()) {
                    let block = FeedBlock { bytes, ..block.clone() };
                    self.unsent = None;
                    return FeedLine::Block(block);
                }
                sleep(MEMORY_POLL).await;
                continue;
            }
            let before = self.reader.cursor();
            match self.reader.next().await {
                Ok(Some(FeedItem::Block(block))) => self.unsent = Some((block, before)),
                Ok(Some(FeedItem::Gap(gap))) => return FeedLine::Gap(gap),
                Ok(Some(FeedItem::Outage(outage))) => return FeedLine::Outage(outage),
                Ok(None) => return FeedLine::End { cursor: self.reader.cursor() },
                Err(error) => return FeedLine::Error(Failure::from(error).problem()),
            }
        }
    }
}

fn line(line: &FeedLine) -> Bytes {
    (serde_json::to_string(line).expect("it is plain data") + "\n").into()
}

/// A line as it is sent.
fn pieces(next: FeedLine, form: BlockForm) -> Box<dyn Iterator<Item = Bytes> + Send> {
    let text = line(&next);
    match (next, form) {
        (FeedLine::Block(block), BlockForm::Raw) => Box::new([text, block.bytes].into_iter()),
        (FeedLine::Block(FeedBlock { bytes, .. }), BlockForm::Hex) => {
            let head = [&text[..text.len() - "}\n".len()], br#","bytes":""#].concat();
            let hex = (0..bytes.len()).step_by(HEX_BYTES).map(move |at| {
                let part = &bytes[at..bytes.len().min(at + HEX_BYTES)];
                let mut digits = vec![0; 2 * part.len()];
                hex::encode_to_slice(part, &mut digits).expect("it has the right length");
                Bytes::from(digits)
            });
            Box::new([head.into()].into_iter().chain(hex).chain([Bytes::from_static(b"\"}\n")]))
        }
        _ => Box::new([text].into_iter()),
    }
}
