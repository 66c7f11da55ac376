//! Bearer tokens, and what each allows.

use std::sync::Arc;

use axum::Extension;
use axum::extract::{Request, State};
use axum::http::{StatusCode, header};
use axum::middleware::Next;
use axum::response::Response;

use super::connections::Connection;
use super::failure::Failure;

/// What a client may do. Where room runs out, less access makes way for more.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Access {
    /// `GET` and `HEAD` alone.
    ReadOnly,
    Full,
}

/// The tokens' hashes, which compare in constant time.
#[derive(Clone, Copy)]
pub struct Tokens {
    pub full: blake3::Hash,
    pub read_only: Option<blake3::Hash>,
}

impl Tokens {
    fn shown_by(&self, request: &Request) -> Option<Access> {
        let shown = hash_of_token(request.headers().get(header::AUTHORIZATION)?.as_bytes())?;
        match Some(shown) == self.read_only {
            true => Some(Access::ReadOnly),
            false => (shown == self.full).then_some(Access::Full),
        }
    }
}

/// The hash of the token in the value of an `Authorization` header.
pub fn hash_of_token(value: &[u8]) -> Option<blake3::Hash> {
    let (scheme, token) = str::from_utf8(value).ok()?.split_once(' ')?;
    scheme.eq_ignore_ascii_case("bearer").then(|| blake3::hash(token.trim().as_bytes()))
}

/// A token counts on any path: a chain may ask `/readyz`, and then publish on the same connection.
/// Metrics need one from another host.
pub async fn recognise(
    State(tokens): State<Tokens>,
    Extension(connection): Extension<Arc<Connection>>,
    request: Request,
    next: Next,
) -> Result<Response, Failure> {
    match tokens.shown_by(&request) {
        Some(access) => connection.trust(access),
        None if connection.is_remote() && request.uri().path() == "/metrics" => {
            return Err(unauthorized());
        }
        None => {}
    }
    Ok(next.run(request).await)
}

pub async fn authorise(
    State(tokens): State<Tokens>,
    Extension(connection): Extension<Arc<Connection>>,
    request: Request,
    next: Next,
) -> Result<Response, Failure> {
    let access = tokens.shown_by(&request).ok_or_else(unauthorized)?;
    if access == Access::ReadOnly && !request.method().is_safe() {
        let advice = "this token can only read; use the one in this node's `token_file`";
        return Err(Failure::new(StatusCode::FORBIDDEN, "read_only", advice));
    }
    tokio::select! {
        biased;
        () = connection.evicted() => Err(Failure::busy()),
        response = next.run(request) => Ok(response),
    }
}

fn unauthorized() -> Failure {
    let advice = "the token is missing or wrong; send `Authorization: Bearer TOKEN`, \
                  with the contents of this node's token file";
    Failure::new(StatusCode::UNAUTHORIZED, "unauthorized", advice)
}
