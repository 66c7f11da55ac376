//! Calls to an etcd cluster, of which any member may be down, cut off or hung.
//!
//! A call goes to the member that answered last. If that fails, or is silent for [`HEDGE`], the same call also goes to
//! the next, and so on round the cluster. The first answer counts. So every call must be harmless to repeat.

use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::sync::{Mutex, MutexGuard, PoisonError};
use std::time::Duration;

use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use tokio::time::{Instant, sleep_until};
use tonic::codegen::http::uri::PathAndQuery;
use tonic::metadata::AsciiMetadataValue;
use tonic::transport::{Certificate, Channel, ClientTlsConfig, Endpoint, Identity};
use tonic::{Code, Request, Status};
use tonic_prost::ProstCodec;

use super::messages::{Authenticate, Call};
use crate::{EtcdAccess, EtcdAddress, GuardFault};

/// A healthy cluster in one region answers in a few milliseconds. A far one only gets each call twice.
const HEDGE: Duration = Duration::from_millis(150);

/// By default etcd has a new leader within this time of losing one.
const PATIENCE: Duration = Duration::from_secs(2);

pub struct Client {
    members: Vec<Member>,
    /// The index of the member that answered last.
    preferred: AtomicUsize,
    login: Option<Authenticate>,
    token: Mutex<Option<AsciiMetadataValue>>,
}

struct Member {
    name: String,
    endpoint: Endpoint,
    channel: Mutex<Option<Channel>>,
}

pub fn locked<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}

impl Client {
    /// It connects at its first call. An error says what is wrong with the certificates.
    pub fn new(address: &EtcdAddress, access: EtcdAccess) -> Result<Self, String> {
        let is_tls = address.is_tls || access.authorities.is_some() || access.identity.is_some();
        let mut tls = match access.authorities {
            Some(pem) => ClientTlsConfig::new().ca_certificate(Certificate::from_pem(pem)),
            None => ClientTlsConfig::new().with_native_roots(),
        };
        if let Some((chain, key)) = access.identity {
            tls = tls.identity(Identity::from_pem(chain, key));
        }
        let member = |name: &String| {
            let scheme = if is_tls { "https" } else { "http" };
            let mut endpoint = Endpoint::from_shared(format!("{scheme}://{name}"))?;
            if is_tls {
                let host = endpoint.uri().host().unwrap_or_default().trim_matches(['[', ']']);
                endpoint = endpoint.clone().tls_config(tls.clone().domain_name(host))?;
            }
            let endpoint = endpoint.connect_timeout(PATIENCE);
            Ok(Member { name: name.clone(), endpoint, channel: Mutex::default() })
        };
        let members: Result<_, tonic::transport::Error> =
            address.members.iter().map(member).collect();
        Ok(Self {
            members: members.map_err(|error| root_cause(&error))?,
            preferred: AtomicUsize::new(0),
            login: access.login.map(|(user, password)| Authenticate { user, password }),
            token: Mutex::default(),
        })
    }

    /// Makes a call, and logs in first if that is needed.
    pub async fn call<C: Call>(&self, request: C) -> Result<C::Reply, GuardFault> {
        let token = locked(&self.token).clone();
        let (outcome, login) = match (&self.login, token) {
            (None, _) => return self.hedged(request, None).await,
            (Some(login), None) => (None, login),
            (Some(login), token) => (Some(self.hedged(request.clone(), token).await), login),
        };
        // A token ends when it is old, when its member restarts, and when any role changes.
        if let Some(outcome) = outcome.filter(|it| !matches!(it, Err(GuardFault::Denied(_)))) {
            return outcome;
        }
        let token = self.hedged(login.clone(), None).await?.token.parse().ok();
        locked(&self.token).clone_from(&token);
        self.hedged(request, token).await
    }

    async fn hedged<C: Call>(
        &self,
        request: C,
        token: Option<AsciiMetadataValue>,
    ) -> Result<C::Reply, GuardFault> {
        let (count, first) = (self.members.len(), self.preferred.load(Relaxed));
        let mut order = (0..count).cycle().skip(first);
        let (mut attempts, mut failures) = (FuturesUnordered::new(), vec![None; count]);
        let (deadline, mut next_at) = (Instant::now() + PATIENCE, Instant::now());
        let mut start = |attempts: &FuturesUnordered<_>| {
            let index = order.next().expect("there is a member");
            let (request, token) = (request.clone(), token.clone());
            attempts.push(async move { (index, self.members[index].call(request, token).await) });
        };
        while Instant::now() < deadline && failures.contains(&None) {
            if Instant::now() >= next_at {
                start(&attempts);
                next_at = Instant::now() + HEDGE;
            }
            let (index, outcome) = tokio::select! {
                Some(ended) = attempts.next() => ended,
                () = sleep_until(next_at.min(deadline)) => continue,
            };
            let status = match outcome {
                Ok(reply) => {
                    self.preferred.store(index, Relaxed);
                    return Ok(reply);
                }
                Err(status) => status,
            };
            if is_denial(&status) {
                return Err(GuardFault::Denied(status.message().into()));
            }
            let cause = std::error::Error::source(&status).map(root_cause);
            if failures[index].replace(cause.unwrap_or(status.message().into())).is_none() {
                next_at = Instant::now();
            }
        }
        let causes = self.members.iter().zip(failures).map(|(member, failure)| {
            // After a long cut, TCP would wait for many seconds before it tried the old connection again.
            locked(&member.channel).take();
            format!("{}: {}", member.name, failure.as_deref().unwrap_or("no answer"))
        });
        Err(GuardFault::Unreachable(Vec::from_iter(causes).join(", ")))
    }
}

impl Member {
    async fn call<C: Call>(
        &self,
        request: C,
        token: Option<AsciiMetadataValue>,
    ) -> Result<C::Reply, Status> {
        let channel =
            locked(&self.channel).get_or_insert_with(|| self.endpoint.connect_lazy()).clone();
        let mut request = Request::new(request);
        // A member that has no leader then says so at once.
        request.metadata_mut().insert("hasleader", AsciiMetadataValue::from_static("true"));
        if let Some(token) = token {
            request.metadata_mut().insert("token", token);
        }
        let mut grpc = tonic::client::Grpc::new(channel);
        grpc.ready().await.map_err(|error| Status::from_error(error.into()))?;
        let path = PathAndQuery::from_static(C::PATH);
        Ok(grpc.unary(request, path, ProstCodec::<C, C::Reply>::default()).await?.into_inner())
    }
}

/// True if etcd has refused the credentials. It has no single code for that.
fn is_denial(status: &Status) -> bool {
    matches!(status.code(), Code::Unauthenticated | Code::PermissionDenied)
        || ["authentication", "user name is empty", "auth store is old"]
            .iter()
            .any(|words| status.message().contains(words))
}

fn root_cause(error: &(dyn std::error::Error + 'static)) -> String {
    error.source().map_or_else(|| error.to_string(), root_cause)
}
