//! How many connections may be open, and which one makes way for another.
//!
//! A connection starts in the strangers' pool, and moves to the trusted pool with its first request
//! that shows a token. A full pool never refuses a newcomer. It closes a member instead, an idle one first,
//! so merely holding connections open gains nothing, and a stranger can only displace strangers.
//! Those with the read-only token are closed before any with the full one.

use std::collections::HashMap;
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use rustix::process::{Resource, getrlimit};

use super::Connection;
use crate::http::lobby::MAX_GUESTS;
use crate::http::locked;
use crate::shed::{Shed, ShedCounts};

/// The most connections in each of the API's two pools: many times a backlog of 100 blocks.
pub const MAX_API_POOL: usize = 2048;

/// The most connections from monitors, of which an operator has a few.
pub const MAX_MONITOR_POOL: usize = 64;

/// A pool takes at most one in this many of the process's descriptors. So does the lobby, in the second,
/// out of the strangers' share. Three pools then leave two fifths of them to the disk and the rest.
const DESCRIPTORS_PER_CONNECTION: u64 = 5;
const DESCRIPTORS_PER_GUEST: u64 = 16;

/// The oldest request that waits makes way once in this long, so that none can hold its place for ever.
const OLDEST_GAP: Duration = Duration::from_secs(1);

type Pool = Mutex<HashMap<u64, Arc<Connection>>>;

pub struct Pools {
    max_strangers: usize,
    max_trusted: usize,
    pub strangers: Pool,
    pub trusted: Pool,
    /// How many turns strangers have had. They queue for its lock, which is fair.
    pub turns: tokio::sync::Mutex<u64>,
    pub shed: ShedCounts,
    /// When the oldest request that waits was last made to go.
    oldest_closed_at: Mutex<Option<Instant>>,
}

impl Pools {
    pub fn new(max_pool: usize, has_lobby: bool, shed: ShedCounts) -> Self {
        let shares = Shares::of(descriptors(), max_pool, has_lobby);
        let (strangers, trusted, turns) = Default::default();
        let (max_strangers, max_trusted) = (shares.strangers, shares.trusted);
        Self {
            max_strangers,
            max_trusted,
            strangers,
            trusted,
            turns,
            shed,
            oldest_closed_at: Mutex::default(),
        }
    }

    pub fn admit(&self, pool: &Pool, newcomer: &Arc<Connection>, reason: Shed) {
        let mut members = locked(pool);
        let is_trusted = std::ptr::eq(pool, &self.trusted);
        let most = if is_trusted { self.max_trusted } else { self.max_strangers };
        if members.len() >= most
            && let Some(id) = next_to_go(members.values(), &mut locked(&self.oldest_closed_at))
            && let Some(member) = members.remove(&id)
        {
            member.evict();
            self.shed.count(reason);
        }
        members.insert(newcomer.id, newcomer.clone());
    }
}

/// What a connection is doing. Earlier variants make way first.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Use {
    Idle,
    Waiting,
    /// It carries a stream, or the body of a request with a token.
    Transferring,
}

/// The member that makes way. Of idle ones that is the quietest. Of requests that wait it is mostly the median: the oldest are
/// about to be answered, and the newest have had no chance. Clients that come straight back thus cannot stop all work.
fn next_to_go<'a>(
    members: impl Iterator<Item = &'a Arc<Connection>>,
    oldest_closed_at: &mut Option<Instant>,
) -> Option<u64> {
    let mut members = Vec::from_iter(members.map(|member| {
        let activity = locked(&member.activity);
        let is_uploading = activity.is_waiting && activity.has_body && !activity.upload.has_ended();
        let usage = match () {
            _ if activity.is_streaming || is_uploading => Use::Transferring,
            _ if activity.is_waiting || activity.has_slow_answer => Use::Waiting,
            _ => Use::Idle,
        };
        ((activity.access, usage), activity.active_at, member.id)
    }));
    let lowest = members.iter().map(|it| it.0).min()?;
    members.retain(|it| it.0 == lowest);
    let nth = match lowest.1 {
        Use::Idle => 0,
        _ if oldest_closed_at.is_some_and(|at| at.elapsed() < OLDEST_GAP) => {
            (members.len() - 1) / 2
        }
        _ => {
            *oldest_closed_at = Some(Instant::now());
            0
        }
    };
    Some(members.select_nth_unstable(nth).1.2)
}

/// How many connections may wait in the lobby.
pub fn lobby_capacity() -> usize {
    Shares::of(descriptors(), MAX_API_POOL, true).guests
}

fn descriptors() -> u64 {
    getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX)
}

/// How many connections the lobby and the two pools may hold.
struct Shares {
    guests: usize,
    strangers: usize,
    trusted: usize,
}

impl Shares {
    fn of(descriptors: u64, max_pool: usize, has_lobby: bool) -> Self {
        let at_most = |share: u64, max: usize| share.clamp(1, max as u64) as usize;
        let guests = at_most(descriptors / DESCRIPTORS_PER_GUEST, MAX_GUESTS);
        let guests = if has_lobby { guests } else { 0 };
        let pool = descriptors / DESCRIPTORS_PER_CONNECTION;
        let strangers = at_most(pool.saturating_sub(guests as u64), max_pool);
        Self { guests, strangers, trusted: at_most(pool, max_pool) }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::http::access::Access;
    use crate::http::connections::socket::Socket;

    #[tokio::test]
    async fn readers_make_way_before_the_full_token_however_quiet_that_is() {
        let pools = Arc::new(Pools {
            max_strangers: 1,
            max_trusted: 2,
            ..Pools::new(2, false, Default::default())
        });
        let accesses = [Access::Full, Access::ReadOnly, Access::ReadOnly, Access::ReadOnly];
        let sockets = Vec::from_iter(accesses.into_iter().zip(0..).map(|(access, id)| {
            let (stream, _) = tokio::net::UnixStream::pair().unwrap();
            let socket = Socket::admit(Box::new(stream), id, false, &pools);
            socket.connection.trust(access);
            socket
        }));
        let evicted = sockets.iter().map(|socket| *socket.connection.evicted.borrow());
        assert_eq!(Vec::from_iter(evicted), [false, true, true, false]);
    }

    #[test]
    fn the_api_takes_two_fifths_of_the_descriptors_at_most() {
        for descriptors in 20..20_000 {
            let Shares { guests, strangers, trusted } = Shares::of(descriptors, MAX_API_POOL, true);
            assert!(5 * (guests + strangers).max(trusted) as u64 <= descriptors);
        }
        let Shares { guests, strangers, trusted } = Shares::of(16_384, MAX_API_POOL, true);
        assert_eq!([guests, strangers, trusted], [MAX_GUESTS, MAX_API_POOL, MAX_API_POOL]);
    }
}
