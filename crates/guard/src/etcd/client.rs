//! Calls to an etcd cluster, of which any member may be down, cut off, hung, or replaced by another cluster's.
//!
//! A call goes to the member that answered last. If that fails or is silent, the same call also goes to the next, and so on
//! round the cluster. The first answer that the caller accepts counts. So every call must be harmless to repeat.
//!
//! One member's refusal may come from a cluster of its own. So a refusal counts only if half of the members give it.

use std::mem::discriminant;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use futures_util::StreamExt;
use futures_util::future::join_all;
use futures_util::stream::FuturesUnordered;
use tokio::time::{Instant, sleep_until, timeout};
use tokio_rustls::TlsConnector;
use tokio_rustls::rustls::ClientConfig;

use super::cluster::Cluster;
use super::member::Member;
use super::messages::{Authenticate, Call, Txn};
use crate::{EtcdAddress, GuardFault};

/// How long a call may take.
#[derive(Clone, Copy)]
pub struct Pace {
    /// After this much silence the call also goes to the next member.
    hedge: Duration,
    patience: Duration,
}

impl Pace {
    /// A healthy cluster in one region answers in a few milliseconds, and a far one only gets each call twice. By default
    /// etcd has a new leader within 2 s of losing one.
    pub const QUICK: Self =
        Self { hedge: Duration::from_millis(150), patience: Duration::from_secs(2) };
    /// For thousands of entries. To repeat such a call soon would multiply etcd's work and memory.
    pub const BULK: Self =
        Self { hedge: Duration::from_secs(3), patience: Duration::from_secs(30) };
}

/// The C library waits 5 s for each of up to three name servers.
const LOOKUP_PATIENCE: Duration = Duration::from_secs(16);

pub struct Client {
    members: Vec<Member>,
    /// The index of the member that answered last.
    preferred: AtomicUsize,
}

/// Which cluster the members belong to.
pub struct Census {
    pub cluster: Cluster,
    /// The names of those that belong to another.
    pub strangers: Vec<String>,
}

impl Client {
    /// It connects at its first call.
    pub fn new(
        address: &EtcdAddress,
        tls: Option<ClientConfig>,
        login: Option<(String, String)>,
    ) -> Self {
        let login = login.map(|(user, password)| Authenticate { user, password });
        let tls = tls.map(|mut config| {
            config.alpn_protocols = vec![b"h2".into()];
            TlsConnector::from(Arc::new(config))
        });
        let member = |name: &String| Member::new(name, tls.clone(), login.clone());
        Self { members: address.members.iter().map(member).collect(), preferred: 0.into() }
    }

    /// Waits for the members' addresses, as a caller must that does not try again.
    pub async fn look_up(&self) {
        timeout(LOOKUP_PATIENCE, join_all(self.members.iter().map(Member::look_up))).await.ok();
    }

    /// Makes a call. A reply that `judge` refuses counts as a failure of the member that gave it.
    pub async fn call<C: Call, T>(
        &self,
        request: C,
        Pace { hedge, patience }: Pace,
        judge: impl Fn(C::Reply, Cluster) -> Result<T, GuardFault>,
    ) -> Result<T, GuardFault> {
        let (count, first) = (self.members.len(), self.preferred.load(Relaxed));
        let mut order = (0..count).cycle().skip(first);
        let (mut attempts, mut failures) = (FuturesUnordered::new(), vec![None; count]);
        let (deadline, mut next_at) = (Instant::now() + patience, Instant::now());
        let mut start = |attempts: &FuturesUnordered<_>| {
            let (index, request) = (order.next().expect("there is a member"), request.clone());
            attempts.push(async move { (index, self.members[index].call(request).await) });
        };
        while Instant::now() < deadline
            && failures.contains(&None)
            && refusal_of(count / 2 + 1, &failures).is_none()
        {
            if Instant::now() >= next_at {
                start(&attempts);
                next_at = Instant::now() + hedge;
            }
            let (index, outcome) = tokio::select! {
                Some(ended) = attempts.next() => ended,
                () = sleep_until(next_at.min(deadline)) => continue,
            };
            match outcome.and_then(|(reply, cluster)| judge(reply, cluster)) {
                Ok(answer) => {
                    self.preferred.store(index, Relaxed);
                    return Ok(answer);
                }
                Err(fault) => {
                    if failures[index].replace(fault).is_none() {
                        next_at = Instant::now();
                    }
                }
            }
        }
        Err(self.conclude(failures))
    }

    /// Asks every member. It fails unless half of them belong to one cluster, and fewer to any other.
    pub async fn census(&self, read: Txn) -> Result<Census, GuardFault> {
        let ask = |member| timeout(Pace::QUICK.patience, Member::call(member, read.clone()));
        let replies = join_all(self.members.iter().map(ask)).await;
        let cluster_of =
            |reply: Result<Result<(_, Cluster), _>, _>| Some(reply.ok()?.map(|it| it.1));
        let replies = Vec::from_iter(replies.into_iter().map(cluster_of));
        let clusters = Vec::from_iter(replies.iter().map(|it| it.clone()?.ok()));
        let Some(cluster) = Cluster::of_most(&clusters) else {
            let alone = |_| GuardFault::Unreachable("too few others are in its cluster".into());
            let failure = |reply: Result<_, _>| reply.map_or_else(|fault| fault, alone);
            return Err(self.conclude(replies.into_iter().map(|it| it.map(failure)).collect()));
        };
        let first = clusters.iter().position(|&it| it == Some(cluster));
        self.preferred.store(first.unwrap_or(0), Relaxed);
        let members = self.members.iter().zip(clusters);
        let strangers = members.filter(|(_, of)| of.is_some_and(|it| it != cluster));
        Ok(Census { cluster, strangers: strangers.map(|it| it.0.name.clone()).collect() })
    }

    /// The fault of a call that no member has answered well. A silent member has no failure.
    fn conclude(&self, failures: Vec<Option<GuardFault>>) -> GuardFault {
        if let Some(refusal) = refusal_of(failures.len().div_ceil(2), &failures) {
            return refusal.clone();
        }
        let causes = self.members.iter().zip(failures).map(|(member, failure)| {
            member.reset();
            let cause = match &failure {
                None => "no answer",
                Some(GuardFault::Unreachable(cause) | GuardFault::Denied(cause)) => cause,
                Some(GuardFault::Full) => "it is full",
                Some(_) => "it lacks this key's record, or has a copy of it",
            };
            format!("{}: {cause}", member.name)
        });
        GuardFault::Unreachable(Vec::from_iter(causes).join(", "))
    }
}

/// A refusal of a kind that so many members have given.
fn refusal_of(least: usize, failures: &[Option<GuardFault>]) -> Option<&GuardFault> {
    let refusals =
        || failures.iter().flatten().filter(|it| !matches!(it, GuardFault::Unreachable(_)));
    refusals().find(|&one| {
        refusals().filter(|&other| discriminant(other) == discriminant(one)).count() >= least
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_refusals_of_one_kind_add_up() {
        let down = || Some(GuardFault::Unreachable("down".into()));
        assert_eq!(refusal_of(2, &[Some(GuardFault::NoId), down(), down()]), None);
        let mixed = [GuardFault::NoId, GuardFault::OtherId, GuardFault::OtherId].map(Some);
        assert_eq!(refusal_of(2, &mixed), Some(&GuardFault::OtherId));
    }
}
