//! The stream of server-sent events.

use axum::Extension;
use axum::extract::State;
use axum::http::HeaderMap;
use axum::response::sse::{self, KeepAlive, Sse};
use axum::response::{IntoResponse, Response};
use futures_util::stream;

use super::Shared;
use super::failure::Failure;
use super::model::Problem;
use super::routes::Client;
use crate::event::Event;
use crate::shed::Shed;

/// Follow what happens, as server-sent events
///
/// Each event's name is its `type`. With `Last-Event-ID` the stream goes on after that event. The node keeps its
/// last 1,024, and none across a restart. Where some are lost, there is a `lagged` in their place. A reader that
/// takes next to nothing for 10 s gets that too, and is cut off.
#[utoipa::path(
    get,
    path = "/v1/events",
    params(("Last-Event-ID" = Option<String>, Header, description = "The `id` of the last event that was read")),
    responses(
        (
            status = 200, body = Event, content_type = "text/event-stream",
            headers(("Swell-Event-ID" = String, description = "The `Last-Event-ID` to give if the stream ends before its first event")),
        ),
        (status = 429, body = Problem, description = "64 streams are open with this token"),
    )
)]
pub async fn events(
    State(shared): State<Shared>,
    Extension(client): Client,
    headers: HeaderMap,
) -> Result<Response, Failure> {
    let node = &shared.node;
    let place = shared.quota(&client).event_streams.clone().try_acquire_owned().map_err(|_| {
        node.0.shed.count(Shed::EventStream);
        Failure::busy()
    })?;
    client.mark_streaming();
    let events = match headers.get("last-event-id").filter(|id| !id.is_empty()) {
        Some(id) => node.events_after(id.to_str().unwrap_or_default().parse().unwrap_or_default()),
        None => node.events(),
    };
    // Without the second, nginx holds events back until a buffer is full.
    let headers =
        [("swell-event-id", events.last_id().to_string()), ("x-accel-buffering", "no".into())];
    let events = stream::unfold(Some((events, client, place)), async |open| {
        let (mut events, client, place) = open?;
        let (event, is_last) = tokio::select! {
            biased;
            () = client.evicted() => (Event::Lagged { missed: events.unread() }, true),
            event = events.next() => (event?, false),
        };
        let written = sse::Event::default().event(event.name()).json_data(&event);
        let written = written.map(|it| it.id(events.last_id().to_string()));
        Some((written, (!is_last).then_some((events, client, place))))
    });
    Ok((headers, Sse::new(events).keep_alive(KeepAlive::default())).into_response())
}
