//! Calls to one member of etcd.
//!
//! Each member has a login of its own. An address may lead to another cluster, whose token or refusal must not affect the others.

use std::sync::{Arc, Mutex};
use std::time::Duration;

use futures_util::{StreamExt, stream};
use hyper_util::rt::TokioIo;
use tokio::sync::oneshot;
use tokio::time::timeout;
use tokio_rustls::TlsConnector;
use tonic::codegen::http::uri::PathAndQuery;
use tonic::metadata::AsciiMetadataValue;
use tonic::transport::{Channel, Endpoint};
use tonic::{Code, Request, Status};
use tonic_prost::ProstCodec;

use super::dial::Dialler;
use super::locked;
use super::messages::{Authenticate, Call};
use crate::GuardFault;

/// A connection that takes longer is begun again, since TCP would wait ever longer between its attempts.
const CONNECT_PATIENCE: Duration = Duration::from_secs(2);

/// What a login has given. It is nothing while etcd has authentication turned off.
type Token = Option<AsciiMetadataValue>;

pub struct Member {
    /// `HOST:PORT`.
    pub name: String,
    endpoint: Endpoint,
    dialler: Arc<Dialler>,
    channel: Mutex<Option<Channel>>,
    login: Option<Authenticate>,
    /// Absent until a login has ended.
    token: Mutex<Option<Token>>,
    /// Held during a login, which costs etcd a tenth of a second of CPU.
    logging_in: tokio::sync::Mutex<()>,
}

impl Member {
    pub fn new(name: &str, tls: Option<TlsConnector>, login: Option<Authenticate>) -> Self {
        let valid = "the setting has checked the name";
        let origin = format!("{}://{name}", if tls.is_some() { "https" } else { "http" });
        // The dialler adds TLS, so the endpoint must not.
        let endpoint = Endpoint::from_shared(format!("http://{name}")).expect(valid);
        let endpoint = endpoint.origin(origin.parse().expect(valid));
        let (channel, token, logging_in) = Default::default();
        Self {
            name: name.into(),
            endpoint: endpoint.connect_timeout(CONNECT_PATIENCE),
            dialler: Dialler::new(name.into(), tls).into(),
            channel,
            login,
            token,
            logging_in,
        }
    }

    /// Waits until its name has been looked up.
    pub async fn look_up(&self) {
        self.dialler.addresses().await.ok();
    }

    /// Drops the connection and the token of a member that has not answered.
    ///
    /// After a long cut, TCP would wait for many seconds before it tried the old connection again. A token names a place in
    /// etcd's log, and a restored cluster holds back its answer until its new log has reached that place.
    pub fn reset(&self) {
        locked(&self.channel).take();
        locked(&self.token).take();
    }

    /// Makes a call, and logs in first if that is needed.
    pub async fn call<C: Call>(&self, request: C) -> Result<C::Reply, GuardFault> {
        let Some(login) = &self.login else { return self.send(request, None).await.map_err(fault) };
        let known = locked(&self.token).clone();
        if let Some(token) = known.clone() {
            // A token ends when it is old, when its member restarts, and when any user or role changes.
            match self.send(request.clone(), token).await {
                Err(status) if is_denial(&status) => _ = locked(&self.token).take(),
                outcome => return outcome.map_err(fault),
            }
        }
        let token = self.log_in(login).await.map_err(fault)?;
        self.send(request, token).await.map_err(fault)
    }

    async fn log_in(&self, login: &Authenticate) -> Result<Token, Status> {
        let _alone = self.logging_in.lock().await;
        if let Some(token) = locked(&self.token).clone() {
            return Ok(token);
        }
        let token = match self.send(login.clone(), None).await {
            Err(status) if status.message().contains("authentication is not enabled") => None,
            reply => reply?.token.parse().ok(),
        };
        *locked(&self.token) = Some(token.clone());
        Ok(token)
    }

    fn channel(&self) -> Channel {
        let dialler = self.dialler.clone();
        let connect = move |_| {
            let stream = dialler.clone().connect();
            async { stream.await.map(TokioIo::new) }
        };
        let new = || self.endpoint.connect_with_connector_lazy(tower::service_fn(connect));
        locked(&self.channel).get_or_insert_with(new).clone()
    }

    async fn send<C: Call>(&self, message: C, token: Token) -> Result<C::Reply, Status> {
        let mut grpc = tonic::client::Grpc::new(self.channel());
        grpc.ready().await.map_err(|error| Status::from_error(error.into()))?;
        let (path, codec) = (PathAndQuery::from_static(C::PATH), ProstCodec::<C, _>::default());
        if !C::IS_STREAM {
            return Ok(grpc.unary(request(message, token), path, codec).await?.into_inner());
        }
        // etcd's gRPC proxy takes the end of the requests for a cancellation, so it must come after the reply.
        let (answered, end) = oneshot::channel::<C>();
        let messages = stream::iter([message]).chain(stream::once(end).flat_map(stream::iter));
        let mut replies = grpc.streaming(request(messages, token), path, codec).await?.into_inner();
        let reply = replies.message().await?;
        drop(answered);
        tokio::spawn(async move { timeout(CONNECT_PATIENCE, replies.message()).await.is_ok() });
        reply.ok_or_else(|| Status::unavailable("it has ended the call with no answer"))
    }
}

fn request<T>(message: T, token: Token) -> Request<T> {
    let mut request = Request::new(message);
    // A member that has no leader then says so at once.
    request.metadata_mut().insert("hasleader", AsciiMetadataValue::from_static("true"));
    if let Some(token) = token {
        request.metadata_mut().insert("token", token);
    }
    request
}

fn fault(status: Status) -> GuardFault {
    let words = status.message().to_owned();
    match std::error::Error::source(&status) {
        _ if is_denial(&status) => GuardFault::Denied(words),
        _ if words.contains("database space exceeded") => GuardFault::Full,
        cause => GuardFault::Unreachable(cause.map_or(words, root_cause)),
    }
}

/// True if etcd has refused the credentials. It has no single code for that, and its releases use different words.
fn is_denial(status: &Status) -> bool {
    matches!(status.code(), Code::Unauthenticated | Code::PermissionDenied)
        || ["authentication", "user name is empty", "auth store is old", "auth: "]
            .iter()
            .any(|words| status.message().contains(words))
}

fn root_cause(error: &(dyn std::error::Error + 'static)) -> String {
    error.source().map_or_else(|| error.to_string(), root_cause)
}
