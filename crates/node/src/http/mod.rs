//! The HTTP API: a thin layer on [`Node`], for chains that are not written in Rust.
//!
//! It listens on loopback only. Everything under `/v1` needs the bearer token. Probes, metrics and
//! the OpenAPI document do not, since they change nothing and hold no secret. A second
//! server, for monitors on other hosts, can offer the probes and metrics alone.

mod failure;
pub mod model;
mod routes;

use std::io;
use std::net::SocketAddr;
use std::time::Duration;

use axum::extract::{DefaultBodyLimit, Request, State};
use axum::http::{StatusCode, header};
use axum::middleware::{Next, from_fn_with_state};
use axum::response::Response;
use axum::routing::{get, post};
use axum::serve::ListenerExt;
use axum::{Json, Router};
use utoipa::OpenApi;
use utoipa::openapi::security::{Http, HttpAuthScheme, SecurityScheme};
use utoipa::openapi::{Content, Ref, ResponseBuilder};

use crate::{Node, StartError};
use failure::Failure;

/// Connections that may wait to be accepted. The usual 128 are too few for a client that asks for a
/// backlog of blocks at once, and each one beyond them is retried only after a second.
const BACKLOG: i32 = 1024;

/// Once the node has stopped, answers that are still being written get this long.
const GRACE: Duration = Duration::from_secs(1);

/// Room for a roster of 10,000 validators.
const MAX_JSON_BYTES: usize = 8 << 20;

#[derive(OpenApi)]
#[openapi(
    info(title = "Swell", description = "Gets each new block to every validator."),
    security(("token" = [])),
    paths(
        routes::publish,
        routes::advance_slot,
        routes::set_validators,
        routes::block,
        routes::header,
        routes::custody,
        routes::chunk,
        routes::evidence,
        routes::events,
        routes::status,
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
        for operation in [&mut item.get, &mut item.post].into_iter().flatten() {
            let responses = &mut operation.responses.responses;
            if path.starts_with("/v1/") {
                responses.insert("401".into(), problem("The token is missing or wrong").into());
            }
            let other = "Any other failure: a malformed request (400), too many waiting (429), \
                         a node that is stopping (503), or a disk that has failed (507)";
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
        socket2::SockRef::from(&listener).listen(BACKLOG)?;
        listener.set_nonblocking(true)?;
        Ok(Self { listener, token })
    }

    /// Where it is bound.
    pub fn local_addr(&self) -> io::Result<SocketAddr> {
        self.listener.local_addr()
    }

    /// Serves until the node stops.
    pub async fn serve(self, node: Node) -> io::Result<()> {
        let listener = tokio::net::TcpListener::from_std(self.listener)?;
        let listener = listener.tap_io(|stream| _ = stream.set_nodelay(true));
        let watched = node.clone();
        let router = self.token.map_or_else(probes, router).with_state(node.clone());
        let serving = axum::serve(listener, router)
            .with_graceful_shutdown(async move { watched.stopped().await });
        let overdue = async {
            node.stopped().await;
            tokio::time::sleep(GRACE).await;
        };
        tokio::select! {
            result = serving => result,
            () = overdue => Ok(()),
        }
    }
}

fn probes() -> Router<Node> {
    Router::new()
        .route("/healthz", get(routes::healthz))
        .route("/readyz", get(routes::readyz))
        .route("/metrics", get(routes::metrics))
}

fn router(token: blake3::Hash) -> Router<Node> {
    let unknown = async || {
        Failure::new(StatusCode::NOT_FOUND, "no_such_path", "no such path; see /openapi.json")
    };
    Router::new()
        .route("/v1/slots/{slot}", post(routes::advance_slot))
        .route("/v1/slots/{slot}/block", post(routes::publish))
        .route("/v1/epochs", post(routes::set_validators))
        .route("/v1/blocks/{root}", get(routes::block))
        .route("/v1/blocks/{root}/header", get(routes::header))
        .route("/v1/blocks/{root}/custody", get(routes::custody))
        .route("/v1/blocks/{root}/chunks/{index}", get(routes::chunk))
        .route("/v1/blocks/{root}/evidence", get(routes::evidence))
        .route("/v1/events", get(routes::events))
        .route("/v1/status", get(routes::status))
        .route_layer(from_fn_with_state(token, authorise))
        .merge(probes())
        .route("/openapi.json", get(async || Json(openapi())))
        .fallback(unknown)
        .method_not_allowed_fallback(async || {
            let advice = "this path does not take that method; see /openapi.json";
            Failure::new(StatusCode::METHOD_NOT_ALLOWED, "method_not_allowed", advice)
        })
        .layer(DefaultBodyLimit::max(MAX_JSON_BYTES))
}

async fn authorise(
    State(token): State<blake3::Hash>,
    request: Request,
    next: Next,
) -> Result<Response, Failure> {
    let shown = request.headers().get(header::AUTHORIZATION).and_then(|value| {
        let (scheme, token) = value.to_str().ok()?.split_once(' ')?;
        scheme.eq_ignore_ascii_case("bearer").then(|| blake3::hash(token.trim().as_bytes()))
    });
    if shown != Some(token) {
        let advice = "the token is missing or wrong; send `Authorization: Bearer TOKEN`, \
                      with the contents of this node's token file";
        return Err(Failure::new(StatusCode::UNAUTHORIZED, "unauthorized", advice));
    }
    Ok(next.run(request).await)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_burst_of_connections_waits_to_be_accepted() {
        let server = Server::bind_monitor(([127, 0, 0, 1], 0).into()).unwrap();
        let address = server.listener.local_addr().unwrap();
        let connect = |_| std::net::TcpStream::connect_timeout(&address, Duration::from_secs(5));
        (0..300).map(connect).collect::<Result<Vec<_>, _>>().unwrap();
    }
}
