//! The HTTP API: a thin layer on [`Node`], for chains that are not written in Rust.
//!
//! It listens on loopback only. Everything under `/v1` needs the bearer token. Probes, metrics and
//! the OpenAPI document do not, since they change nothing and hold no secret. A second
//! server, for monitors on other hosts, can offer the probes and metrics alone.
//!
//! No client can use up what others need: `lobby` keeps strangers from filling the queue of new connections,
//! `connections` limits descriptors and time, `memory` limits bodies, and `scrapes` limits the work that needs no token.

mod connections;
mod drain;
mod failure;
mod lobby;
mod memory;
pub mod model;
mod routes;
mod scrapes;

use std::io;
use std::net::SocketAddr;
use std::sync::{Arc, LazyLock, Mutex, MutexGuard, PoisonError};

use axum::extract::{DefaultBodyLimit, FromRef, Request, State};
use axum::http::{StatusCode, header};
use axum::middleware::{Next, from_fn_with_state};
use axum::response::Response;
use axum::routing::{get, post};
use axum::{Extension, Router};
use tokio::sync::Semaphore;
use utoipa::OpenApi;
use utoipa::openapi::security::{Http, HttpAuthScheme, SecurityScheme};
use utoipa::openapi::{Content, Ref, ResponseBuilder};

use crate::shed::Shed;
use crate::{Node, StartError};
use connections::{Connection, Door, MAX_API_POOL, MAX_MONITOR_POOL};
use failure::Failure;
use memory::Budget;
use scrapes::Scrapes;

/// Connections that may wait to be accepted. The usual 128 are too few for a client that asks for a
/// backlog of blocks at once, and each one beyond them is retried only after a second.
/// This many, which is all that Linux allows by default, also outlast a pause of the lobby in a flood.
const BACKLOG: i32 = 4096;

/// So little of an answer waits in the kernel that the client finds it still in the processor's cache.
const SEND_BUFFER_BYTES: usize = 256 << 10;

/// A chain needs one stream of events, and each costs a copy of every event.
const MAX_EVENT_STREAMS: usize = 64;

/// The OpenAPI document needs no token, so it is not built again for each request.
static DOCUMENT: LazyLock<String> =
    LazyLock::new(|| openapi().to_json().expect("the document is plain data"));

/// What the requests to one server share.
#[derive(Clone)]
struct Shared {
    node: Node,
    uploads: Arc<Budget>,
    downloads: Arc<Budget>,
    event_streams: Arc<Semaphore>,
    scrapes: Arc<Scrapes>,
}

impl FromRef<Shared> for Node {
    fn from_ref(shared: &Shared) -> Self {
        shared.node.clone()
    }
}

#[derive(OpenApi)]
#[openapi(
    info(title = "Swell", description = "Gets each new block to every validator."),
    security(("token" = [])),
    paths(
        routes::publish,
        routes::known,
        routes::ahead,
        routes::advance_slot,
        routes::set_proposer,
        routes::set_validators,
        routes::supply,
        routes::block,
        routes::header,
        routes::custody,
        routes::chunk,
        routes::evidence,
        routes::explain,
        routes::explain_slot,
        routes::events,
        routes::status,
        drain::begin_drain,
        drain::drain_status,
        drain::cancel_drain,
        routes::healthz,
        routes::readyz,
        routes::metrics,
    )
)]
struct Api;

/// The API's OpenAPI document.
pub fn openapi() -> utoipa::openapi::OpenApi {
    let mut document = Api::openapi();
    let token = SecurityScheme::Http(Http::new(HttpAuthScheme::Bearer));
    document.components.get_or_insert_default().add_security_scheme("token", token);
    let problem = |description| {
        let body = Content::new(Some(Ref::from_schema_name("Problem")));
        ResponseBuilder::new().description(description).content("application/json", body).build()
    };
    for (path, item) in &mut document.paths.paths {
        for operation in [&mut item.get, &mut item.post, &mut item.delete].into_iter().flatten() {
            let responses = &mut operation.responses.responses;
            if path.starts_with("/v1/") {
                responses.insert("401".into(), problem("The token is missing or wrong").into());
            }
            let other = "Any other failure: a malformed request (400), a body that stopped \
                         arriving (408), too many requests (429), a node that cannot answer just \
                         now (503), or a disk that has failed (507). 429 and 503 have Retry-After";
            responses.insert("default".into(), problem(other).into());
        }
    }
    document
}

/// The API's socket, bound before the node starts so that a port in use harms nothing.
pub struct Server {
    listener: std::net::TcpListener,
    /// Hashes compare in constant time. A server for monitors has none, and no `/v1`.
    token: Option<blake3::Hash>,
}

impl Server {
    /// Binds to a loopback address.
    pub fn bind(address: SocketAddr, token: &str) -> Result<Self, StartError> {
        if !address.ip().is_loopback() {
            return Err(StartError::ApiNotLoopback(address));
        }
        Self::listen(address, "api", Some(blake3::hash(token.as_bytes())))
    }

    /// Binds to any address, to serve `/healthz`, `/readyz` and `/metrics` and nothing else.
    pub fn bind_monitor(address: SocketAddr) -> Result<Self, StartError> {
        Self::listen(address, "monitor", None)
    }

    fn listen(
        address: SocketAddr,
        setting: &'static str,
        token: Option<blake3::Hash>,
    ) -> Result<Self, StartError> {
        let listener = std::net::TcpListener::bind(address).map_err(|cause| StartError::Bind {
            address,
            setting,
            cause,
        })?;
        let socket = socket2::SockRef::from(&listener);
        // Connections inherit both settings, and are only slower without them. Loopback has no
        // congestion, so a system's default that paces, such as BBR, would cost timers for nothing.
        socket.set_send_buffer_size(SEND_BUFFER_BYTES).ok();
        #[cfg(target_os = "linux")]
        socket.set_tcp_congestion(b"reno").ok();
        socket.listen(BACKLOG)?;
        listener.set_nonblocking(true)?;
        Ok(Self { listener, token })
    }

    /// Where it is bound.
    pub fn local_addr(&self) -> io::Result<SocketAddr> {
        self.listener.local_addr()
    }

    /// Serves until the node stops.
    pub async fn serve(self, node: Node) -> io::Result<()> {
        let door = Door::open(self.listener, self.token, &node)?;
        let shared = Shared {
            uploads: Budget::new(&node, Shed::UploadMemory),
            downloads: Budget::new(&node, Shed::DownloadMemory),
            event_streams: Arc::new(Semaphore::new(MAX_EVENT_STREAMS)),
            scrapes: Arc::default(),
            node: node.clone(),
        };
        let (router, max_pool) = match self.token {
            Some(token) => (router(token), MAX_API_POOL),
            None => (probes(), MAX_MONITOR_POOL),
        };
        connections::serve(door, router.with_state(shared), max_pool, node).await;
        Ok(())
    }
}

fn probes() -> Router<Shared> {
    Router::new()
        .route("/healthz", get(routes::healthz))
        .route("/readyz", get(routes::readyz))
        .route("/metrics", get(routes::metrics))
}

fn router(token: blake3::Hash) -> Router<Shared> {
    let unknown = async || {
        Failure::new(StatusCode::NOT_FOUND, "no_such_path", "no such path; see /openapi.json")
    };
    let document = async || ([(header::CONTENT_TYPE, "application/json")], DOCUMENT.as_str());
    Router::new()
        .route("/v1/slots/{slot}", post(routes::advance_slot))
        .route("/v1/slots/{slot}/block", post(routes::publish))
        .route("/v1/slots/{slot}/ahead", post(routes::ahead))
        .route("/v1/slots/{slot}/proposer", post(routes::set_proposer))
        .route("/v1/blocks", post(routes::supply))
        .route("/v1/known", post(routes::known))
        .route("/v1/epochs", post(routes::set_validators))
        .route("/v1/blocks/{root}", get(routes::block))
        .route("/v1/blocks/{root}/header", get(routes::header))
        .route("/v1/blocks/{root}/custody", get(routes::custody))
        .route("/v1/blocks/{root}/chunks/{index}", get(routes::chunk))
        .route("/v1/blocks/{root}/evidence", get(routes::evidence))
        .route("/v1/blocks/{root}/explain", get(routes::explain))
        .route("/v1/slots/{slot}/explain", get(routes::explain_slot))
        .route("/v1/events", get(routes::events))
        .route("/v1/status", get(routes::status))
        .route(
            "/v1/drain",
            post(drain::begin_drain).get(drain::drain_status).delete(drain::cancel_drain),
        )
        .route_layer(from_fn_with_state(token, authorise))
        .merge(probes())
        .route("/openapi.json", get(document))
        .fallback(unknown)
        .method_not_allowed_fallback(async || {
            let advice = "this path does not take that method; see /openapi.json";
            Failure::new(StatusCode::METHOD_NOT_ALLOWED, "method_not_allowed", advice)
        })
        // Bodies are read through a budget, which has its own limits.
        .layer(DefaultBodyLimit::disable())
        .layer(from_fn_with_state(token, recognise))
}

/// The token counts on any path: a chain may ask `/readyz`, and then publish on the same connection.
async fn recognise(
    State(token): State<blake3::Hash>,
    Extension(connection): Extension<Arc<Connection>>,
    request: Request,
    next: Next,
) -> Response {
    if shows(&request, token) {
        connection.trust();
    }
    next.run(request).await
}

fn shows(request: &Request, token: blake3::Hash) -> bool {
    let shown = request.headers().get(header::AUTHORIZATION);
    shown.and_then(|value| hash_of_token(value.to_str().ok()?.as_bytes())) == Some(token)
}

async fn authorise(
    State(token): State<blake3::Hash>,
    Extension(connection): Extension<Arc<Connection>>,
    request: Request,
    next: Next,
) -> Result<Response, Failure> {
    if !shows(&request, token) {
        let advice = "the token is missing or wrong; send `Authorization: Bearer TOKEN`, \
                      with the contents of this node's token file";
        return Err(Failure::new(StatusCode::UNAUTHORIZED, "unauthorized", advice));
    }
    tokio::select! {
        biased;
        () = connection.evicted() => Err(Failure::busy()),
        response = next.run(request) => Ok(response),
    }
}

/// The hash of the token in the value of an `Authorization` header.
fn hash_of_token(value: &[u8]) -> Option<blake3::Hash> {
    let (scheme, token) = str::from_utf8(value).ok()?.split_once(' ')?;
    scheme.eq_ignore_ascii_case("bearer").then(|| blake3::hash(token.trim().as_bytes()))
}

/// Nothing here can panic halfway through a change, so a poisoned lock still guards a true state.
fn locked<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    /// That nothing accepts here stands for strangers that connect faster than the lobby can close them.
    #[test]
    #[should_panic(expected = "the chain cannot connect")]
    fn known_issue_c12_strangers_that_keep_connecting_fill_the_queue_of_new_connections() {
        let server = Server::bind(([127, 0, 0, 1], 0).into(), "the token of this test").unwrap();
        let address = server.local_addr().unwrap();
        let connect = || std::net::TcpStream::connect_timeout(&address, Duration::from_millis(500));
        let _strangers = (0..4 * BACKLOG).map_while(|_| connect().ok()).count();
        connect().expect("the chain cannot connect");
    }

    #[test]
    fn a_burst_of_connections_waits_to_be_accepted() {
        let server = Server::bind_monitor(([127, 0, 0, 1], 0).into()).unwrap();
        let address = server.listener.local_addr().unwrap();
        let connect = |_| std::net::TcpStream::connect_timeout(&address, Duration::from_secs(5));
        (0..300).map(connect).collect::<Result<Vec<_>, _>>().unwrap();
    }
}
