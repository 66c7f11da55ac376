//! Calls to one member of etcd.
//!
//! Each member has a login of its own. An address may lead to another cluster, whose token or refusal must not affect the others.

use std::sync::{Arc, Mutex};
use std::time::Duration;

use futures_util::{StreamExt, stream};
use hyper_util::rt::TokioIo;
use tokio::sync::oneshot;
use tokio::time::{Instant, timeout};
use tokio_rustls::TlsConnector;
use tonic::codegen::http::uri::PathAndQuery;
use tonic::metadata::AsciiMetadataValue;
use tonic::transport::{Channel, Endpoint};
use tonic::{Code, Request, Status};
use tonic_prost::ProstCodec;

use super::cluster::Cluster;
use super::dial::Dialler;
use super::locked;
use super::messages::{Authenticate, Call, ListMembers};
use crate::GuardFault;

/// A connection that takes longer is begun again, since TCP would wait ever longer between its attempts.
const CONNECT_PATIENCE: Duration = Duration::from_secs(2);

/// A member that is alone is asked this often whether it still is. Otherwise once for each connection will do, since it must
/// restart to leave its cluster.
const RECOUNT_GAP: Duration = Duration::from_secs(1);

/// What a member has said of its cluster's size.
#[derive(Clone, Copy)]
struct Count {
    is_alone: bool,
    at: Instant,
    /// [`Dialler::dials`] at that time.
    dials: usize,
}

/// What a login has given. It is nothing while etcd has authentication turned off.
type Token = Option<AsciiMetadataValue>;

pub struct Member {
    /// `HOST:PORT`.
    pub name: String,
    endpoint: Endpoint,
    dialler: Arc<Dialler>,
    channel: Mutex<Option<Channel>>,
    count: Mutex<Option<Count>>,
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
        let (channel, count, token, logging_in) = Default::default();
        Self {
            name: name.into(),
            endpoint: endpoint.connect_timeout(CONNECT_PATIENCE),
            dialler: Dialler::new(name.into(), tls).into(),
            channel,
            count,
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

    /// Makes a call, and says which cluster has answered.
    pub async fn call<C: Call>(&self, request: C) -> Result<(C::Reply, Cluster), GuardFault> {
        let reply = self.logged_in(request).await?;
        let cluster = Cluster { id: C::cluster_id(&reply), is_alone: self.is_alone().await? };
        Ok((reply, cluster))
    }

    async fn is_alone(&self) -> Result<bool, GuardFault> {
        let dials = self.dialler.dials();
        let holds =
            |it: &Count| it.dials == dials && (!it.is_alone || it.at.elapsed() < RECOUNT_GAP);
        if let Some(count) = locked(&self.count).filter(holds) {
            return Ok(count.is_alone);
        }
        let is_alone = match self.logged_in(ListMembers {}).await {
            // A release or a proxy that keeps the list from this user leaves only the id to go by.
            Err(GuardFault::Denied(_)) => false,
            members => members?.is_alone(),
        };
        *locked(&self.count) = Some(Count { is_alone, at: Instant::now(), dials });
        Ok(is_alone)
    }

    /// Makes a call, and logs in first if that is needed.
    async fn logged_in<C: Call>(&self, request: C) -> Result<C::Reply, GuardFault> {
        let Some(login) = &self.login else { return self.send(request, None).await.map_err(fault) };
        let known = locked(&self.token).clone();
        if let Some(token) = known {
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
