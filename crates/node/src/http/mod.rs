//! The HTTP API: a thin layer on [`Node`], for chains that are not written in Rust.
//!
//! It listens on loopback, and may also on a Unix socket, and for other hosts over TLS. Everything under `/v1`
//! needs a bearer token. Probes and the OpenAPI document do not, and nor do metrics on this host, since they change
//! nothing and hold no secret. A second server, for monitors on other hosts, can offer the probes and metrics alone.
//!
//! No client can use up what others need: `lobby` keeps strangers from filling the queue of new connections,
//! `connections` limits descriptors and time, `memory` limits bodies, and `scrapes` limits the work that needs no token.

mod access;
mod certificates;
mod connections;
mod doors;
mod drain;
mod epochs;
mod events;
mod failure;
mod feed;
mod lobby;
mod members;
mod memory;
pub mod model;
mod promote;
mod range;
mod routes;
mod scrapes;
mod slots;
mod streams;
mod timings;
mod tls;

use std::io;
use std::net::{SocketAddr, TcpListener};
use std::os::unix::net::UnixListener;
use std::path::Path;
use std::sync::{Arc, LazyLock, Mutex, MutexGuard, PoisonError};

use axum::Router;
use axum::extract::{DefaultBodyLimit, FromRef};
use axum::http::{StatusCode, header};
use axum::middleware::{from_fn_with_state, map_response_with_state};
use axum::routing::{get, post};
use tokio::sync::Semaphore;
use utoipa::OpenApi;
use utoipa::openapi::security::{Http, HttpAuthScheme, SecurityScheme};
use utoipa::openapi::{Content, Ref, ResponseBuilder};

use crate::handle::Node;
use crate::shed::Shed;
use crate::start_error::StartError;
use access::{Access, Tokens};
use connections::{Connection, MAX_API_POOL, MAX_MONITOR_POOL};
use doors::{Door, SocketName};
use failure::Failure;
pub use feed::FeedLine;
use lobby::Lobby;
use memory::Budget;
use scrapes::Scrapes;
pub use tls::{Tls, Trust, client_tls, public_key_of, read_certificates, tls_provider};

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
    /// By [`Access`], so that readers cannot use up what the chain needs.
    quotas: Arc<[Quota; 2]>,
    scrapes: Arc<Scrapes>,
    decoder: certificates::Decoder,
}

/// What the holders of one token share.
struct Quota {
    downloads: Arc<Budget>,
    event_streams: Arc<Semaphore>,
    stream_readers: Arc<Semaphore>,
    feed_readers: Arc<Semaphore>,
}

impl Shared {
    fn quota(&self, client: &Connection) -> &Quota {
        &self.quotas[client.access().unwrap_or(Access::ReadOnly) as usize]
    }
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
    components(schemas(crate::StreamEnd, crate::Abandonment)),
    paths(
        routes::publish,
        streams::write_stream,
        streams::read_stream,
        routes::known,
        routes::ahead,
        routes::advance_slot,
        routes::set_proposer,
        routes::set_validators,
        epochs::validator_sets,
        members::check_validator,
        members::set_followers,
        routes::supply,
        feed::feed,
        routes::block,
        routes::header,
        certificates::certificate,
        certificates::verify_certificate,
        routes::custody,
        routes::chunk,
        routes::evidence,
        routes::explain,
        routes::explain_slot,
        timings::timings,
        slots::slot_blocks,
        events::events,
        routes::status,
        drain::begin_drain,
        drain::drain_status,
        drain::cancel_drain,
        promote::promote,
        routes::healthz,
        routes::readyz,
        routes::metrics,
    )
)]
struct Api;

/// The API's OpenAPI document.
pub fn openapi() -> utoipa::openapi::OpenApi {
    let mut document = Api::openapi();
    let mut token = Http::new(HttpAuthScheme::Bearer);
    token.description =
        Some("The node's token, or its read-only token, which allows only GET".into());
    let token = SecurityScheme::Http(token);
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
            let other = "Any other failure: a malformed request (400), a token that is `read_only` (403), \
                         a body that stopped \
                         arriving (408), too many requests (429), a node that cannot answer just \
                         now (503), or a disk that has failed (507). 429 and 503 have Retry-After";
            responses.insert("default".into(), problem(other).into());
        }
    }
    document
}

/// The API's sockets, bound before the node starts so that a port in use harms nothing.
pub struct Server {
    listener: TcpListener,
    /// A server for monitors has none, and no `/v1`.
    tokens: Option<Tokens>,
    unix: Option<(UnixListener, SocketName)>,
    tls: Option<(TcpListener, Tls)>,
}

impl Server {
    /// Binds to a loopback address.
    pub fn bind(address: SocketAddr, token: &str) -> Result<Self, StartError> {
        if !address.ip().is_loopback() {
            return Err(StartError::ApiNotLoopback(address));
        }
        let tokens = Tokens { full: blake3::hash(token.as_bytes()), read_only: None };
        Self::listen(address, "api", Some(tokens))
    }

    /// Binds to any address, to serve `/healthz`, `/readyz` and `/metrics` and nothing else.
    pub fn bind_monitor(address: SocketAddr) -> Result<Self, StartError> {
        Self::listen(address, "monitor", None)
    }

    fn listen(
        address: SocketAddr,
        setting: &'static str,
        tokens: Option<Tokens>,
    ) -> Result<Self, StartError> {
        let listener = doors::listen(address, setting)?;
        let socket = socket2::SockRef::from(&listener);
        // Connections inherit both settings, and are only slower without them. Loopback has no
        // congestion, so a system's default that paces, such as BBR, would cost timers for nothing.
        socket.set_send_buffer_size(SEND_BUFFER_BYTES).ok();
        #[cfg(target_os = "linux")]
        socket.set_tcp_congestion(b"reno").ok();
        Ok(Self { listener, tokens, unix: None, tls: None })
    }

    /// Also takes this token, for requests that only read. It must not be the other.
    pub fn with_read_only_token(mut self, token: &str) -> Result<Self, StartError> {
        let hash = blake3::hash(token.as_bytes());
        match &mut self.tokens {
            Some(Tokens { full, .. }) if *full == hash => return Err(StartError::SameTokens),
            Some(Tokens { read_only, .. }) => *read_only = Some(hash),
            None => {}
        }
        Ok(self)
    }

    /// Also serves a Unix socket at this path, and removes it in the end.
    pub fn with_unix_socket(self, path: &Path) -> Result<Self, StartError> {
        Ok(Self { unix: Some(doors::listen_unix(path)?), ..self })
    }

    /// Also serves HTTPS, on any address.
    pub fn with_tls(self, address: SocketAddr, tls: Tls) -> Result<Self, StartError> {
        Ok(Self { tls: Some((doors::listen(address, "api_tls")?, tls)), ..self })
    }

    /// Where it is bound.
    pub fn local_addr(&self) -> io::Result<SocketAddr> {
        self.listener.local_addr()
    }

    /// Where it serves HTTPS, if it does.
    pub fn tls_addr(&self) -> Option<SocketAddr> {
        self.tls.as_ref()?.0.local_addr().ok()
    }

    /// Serves until the node stops.
    pub async fn serve(self, node: Node) -> io::Result<()> {
        let (door, router, max_pool) = match self.tokens {
            Some(tokens) => {
                let (capacity, shed) = (connections::lobby_capacity(), node.0.shed.clone());
                let lobby = Lobby::open(self.listener, tokens.full, capacity, shed)?;
                (Door::Loopback(lobby), router(tokens), MAX_API_POOL)
            }
            None => (Door::Monitor(self.listener.try_into()?), probes(), MAX_MONITOR_POOL),
        };
        let mut doors = vec![door];
        if let Some((listener, _name)) = self.unix {
            doors.push(Door::Unix { listener: listener.try_into()?, _name });
        }
        if let Some((listener, tls)) = self.tls {
            let next_at = tokio::time::Instant::now();
            doors.push(Door::Tls { listener: listener.try_into()?, tls, next_at });
        }
        let quota = |_| Quota {
            downloads: Budget::new(&node, Shed::DownloadMemory),
            event_streams: Arc::new(Semaphore::new(MAX_EVENT_STREAMS)),
            stream_readers: Arc::new(Semaphore::new(streams::MAX_READERS)),
            feed_readers: Arc::new(Semaphore::new(feed::MAX_READERS)),
        };
        let shared = Shared {
            uploads: Budget::new(&node, Shed::UploadMemory),
            quotas: Arc::new(std::array::from_fn(quota)),
            scrapes: Arc::default(),
            decoder: certificates::Decoder::new(),
            node: node.clone(),
        };
        let router = router.layer(map_response_with_state(node.clone(), failure::add_reason));
        connections::serve(doors, router.with_state(shared), max_pool, node).await;
        Ok(())
    }
}

fn probes() -> Router<Shared> {
    Router::new()
        .route("/healthz", get(routes::healthz))
        .route("/readyz", get(routes::readyz))
        .route("/metrics", get(routes::metrics))
}

fn router(tokens: Tokens) -> Router<Shared> {
    let unknown = async || {
        Failure::new(StatusCode::NOT_FOUND, "no_such_path", "no such path; see /openapi.json")
    };
    let document = async || ([(header::CONTENT_TYPE, "application/json")], DOCUMENT.as_str());
    Router::new()
        .route("/v1/slots/{slot}", post(routes::advance_slot))
        .route("/v1/slots/{slot}/block", post(routes::publish))
        .route("/v1/slots/{slot}/blocks", get(slots::slot_blocks))
        .route("/v1/slots/{slot}/stream", post(streams::write_stream).get(streams::read_stream))
        .route("/v1/slots/{slot}/ahead", post(routes::ahead))
        .route("/v1/slots/{slot}/proposer", post(routes::set_proposer))
        .route("/v1/blocks", post(routes::supply).get(feed::feed))
        .route("/v1/known", post(routes::known))
        .route("/v1/epochs", post(routes::set_validators).get(epochs::validator_sets))
        .route("/v1/validators/check", post(members::check_validator))
        .route("/v1/followers", post(members::set_followers))
        .route("/v1/blocks/{root}", get(routes::block))
        .route("/v1/blocks/{root}/header", get(routes::header))
        .route("/v1/blocks/{root}/certificate", get(certificates::certificate))
        .route("/v1/certificates/verify", post(certificates::verify_certificate))
        .route("/v1/blocks/{root}/custody", get(routes::custody))
        .route("/v1/blocks/{root}/chunks/{index}", get(routes::chunk))
        .route("/v1/blocks/{root}/evidence", get(routes::evidence))
        .route("/v1/blocks/{root}/explain", get(routes::explain))
        .route("/v1/slots/{slot}/explain", get(routes::explain_slot))
        .route("/v1/blocks/{root}/timings", get(timings::timings))
        .route("/v1/events", get(events::events))
        .route("/v1/status", get(routes::status))
        .route("/v1/promote", post(promote::promote))
        .route(
            "/v1/drain",
            post(drain::begin_drain).get(drain::drain_status).delete(drain::cancel_drain),
        )
        .route_layer(from_fn_with_state(tokens, access::authorise))
        .merge(probes())
        .route("/openapi.json", get(document))
        .fallback(unknown)
        .method_not_allowed_fallback(async || {
            let advice = "this path does not take that method; see /openapi.json";
            Failure::new(StatusCode::METHOD_NOT_ALLOWED, "method_not_allowed", advice)
        })
        // Bodies are read through a budget, which has its own limits.
        .layer(DefaultBodyLimit::disable())
        .layer(from_fn_with_state(tokens, access::recognise))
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
