//! One link's paths: when each is checked, which have joined, and which is in use.

use std::net::{IpAddr, SocketAddr};
use std::time::Duration;

use swell_protocol::Time;

use super::candidate::{Candidate, Question, Standing};
use super::check::{Check, Token};
use crate::socket::Route;

/// A link has so many paths at most: two sentries at each end make four.
const MAX_PATHS: usize = 8;
/// Every path is checked this often. NATs forget a flow after 30 s.
const KEEPALIVE: Duration = Duration::from_secs(10);
/// The path in use is checked if a packet has had no reply for a round trip and this long. The second figure is for a
/// packet whose acknowledgement the peer may hold back.
const SILENCE: [Duration; 2] = [Duration::from_millis(80), Duration::from_millis(320)];
/// It is also checked after so many packets, but no more often than this. That finds a path that loses only most.
const BUSY: (usize, Duration) = (96, Duration::from_millis(80));
/// Its checks back off to this while they are lost.
const MAX_GAP_IN_USE: Duration = Duration::from_secs(2);
/// A spare that has lost checks gets the next after this long. The gap doubles with each loss, up to [`KEEPALIVE`].
const RECOVERY_GAP: Duration = Duration::from_millis(400);
/// The gap between the checks of a path that has yet to join doubles from the first of these to the second.
const JOIN_GAPS: [Duration; 2] = [Duration::from_millis(100), Duration::from_secs(30)];
/// A path that only the peer has proposed is forgotten after so many checks with no success.
const MAX_LEARNED_TRIES: u32 = 10;
/// A check that could not be paid for is tried again after this long.
const POSTPONEMENT: Duration = Duration::from_millis(40);

/// The rank of each end of a link's paths. A path with a lower sum is preferred.
pub trait Ranks {
    fn local(&self, ip: Option<IpAddr>) -> u8;
    fn remote(&self, address: SocketAddr) -> u8;
}

/// What an answer has changed.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Verdict {
    Nothing,
    /// The path has joined.
    Joined,
    /// Another process than the link's has answered, and the path is no longer joined.
    Twin,
}

/// Why a link has changed its path.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Move {
    Failure,
    Preference,
}

#[cfg_attr(test, derive(Clone))]
pub struct Paths {
    /// The first is the handshake's, and stays.
    all: Vec<Candidate>,
    in_use: usize,
    /// Nonces and tokens are derived from this. The peer does not have it.
    secret: [u8; 32],
    /// The number of the last check.
    number: u32,
    /// The number of the newest token that the peer has shown.
    shown: u32,
    /// The newest token from the peer.
    token: Token,
    /// The highest number of the peer's checks, and a bit for it and each earlier one that has come.
    received: (u32, u64),
    /// When the peer's silence makes the path in use suspect.
    suspect_at: Time,
    /// The packets that were sent since that path was last checked.
    packets: usize,
    has_spare: bool,
    /// No check is due earlier, but for `suspect_at`.
    due: Time,
}

impl Paths {
    pub fn new(first: Route, secret: [u8; 32]) -> Self {
        Self {
            all: vec![Candidate::new(first, Standing::Joined)],
            in_use: 0,
            secret,
            number: 0,
            shown: 0,
            token: Token::default(),
            received: (0, 0),
            suspect_at: Time::NEVER,
            packets: 0,
            has_spare: false,
            due: Time::NEVER,
        }
    }

    /// The path that carries the link's packets.
    pub fn in_use(&self) -> Route {
        self.all[self.in_use].route
    }

    /// True if another path has joined.
    pub fn has_spare(&self) -> bool {
        self.has_spare
    }

    pub fn deadline(&self) -> Time {
        self.due.min(self.suspect_at)
    }

    /// The addresses from which the link's packets are taken.
    pub fn joined(&self) -> impl Iterator<Item = SocketAddr> {
        self.all.iter().filter(|it| it.standing == Standing::Joined).map(|it| it.route.remote)
    }

    /// True if a path with other ends than the one in use could take over.
    pub fn has_working_spare(&self, now: Time) -> bool {
        let in_use = &self.all[self.in_use];
        let in_use = Route { local_ip: in_use.seen_at, ..in_use.route };
        self.all.iter().any(|it| it.is_usable() && !it.has_brought(in_use) && !it.is_down(now))
    }

    /// True if a path that is preferred to the one in use has failed.
    pub fn is_on_fallback(&self, ranks: &impl Ranks) -> bool {
        let present = rank(&self.all[self.in_use], ranks);
        self.all.iter().any(|it| it.is_usable() && rank(it, ranks) < present)
    }

    /// Says which paths this node is to try of its own accord.
    pub fn offer(&mut self, now: Time, routes: &[Route]) {
        let is = |path: &Candidate, route: &Route| {
            path.route == *route || (route.local_ip.is_some() && path.has_brought(*route))
        };
        for path in &mut self.all {
            let is_offered = routes.iter().any(|route| is(path, route));
            path.is_wanted |= is_offered && !path.is_offered && path.tries > 0;
            path.is_offered = is_offered;
        }
        for &route in routes {
            if !self.all.iter().any(|it| is(it, &route)) && self.make_room() {
                let mut path = Candidate::new(route, Standing::Unproven);
                (path.is_offered, path.is_wanted) = (true, true);
                self.all.push(path);
            }
        }
        self.wake(now);
    }

    /// Checks a path once. If that is answered, it can join.
    pub fn try_once(&mut self, now: Time, route: Route) {
        if self.all.iter().all(|it| it.route != route) && self.make_room() {
            self.all.push(Candidate::new(route, Standing::Unproven));
        }
        self.all.iter_mut().for_each(|it| it.is_wanted |= it.route == route);
        self.wake(now);
    }

    /// Stops taking packets from an address at which another connection has begun.
    pub fn surrender(&mut self, now: Time, address: SocketAddr) {
        for path in self.all.iter_mut().filter(|it| it.route.remote == address) {
            path.standing = Standing::Unproven;
        }
        self.wake(now);
    }

    /// Notes packets that the peer will acknowledge, at once if one `is_urgent`.
    pub fn on_sent(&mut self, now: Time, packets: usize, is_urgent: bool) {
        if !self.has_spare {
            return;
        }
        let path = &mut self.all[self.in_use];
        let silence = path.rtt() + SILENCE[usize::from(!is_urgent)];
        self.suspect_at = self.suspect_at.min(now + silence);
        self.packets += packets;
        if self.packets >= BUSY.0 && path.last_question().is_none_or(|it| now - it.at >= BUSY.1) {
            self.suspect(now);
        }
    }

    pub fn on_heard(&mut self) {
        self.suspect_at = Time::NEVER;
    }

    /// Has the path in use checked now, if there is another and no check of it is under way.
    pub fn suspect(&mut self, now: Time) {
        let path = &mut self.all[self.in_use];
        self.packets = 0;
        if self.has_spare && path.last_question().is_none_or(|it| it.is_answered) {
            (path.is_wanted, self.due) = (true, now);
        }
    }

    /// Takes the peer's question, and gives the answer unless it is a replay.
    pub fn on_question(&mut self, now: Time, route: Route, check: &Check) -> Option<Check> {
        if !self.is_new(check.number) {
            return None;
        }
        if check.token.number > self.token.number {
            self.token = check.token;
        }
        let is_joined = self.joined().any(|it| it == route.remote);
        // A dial's local address is guessed from the peer's path in use, until an answer shows it.
        let first = &mut self.all[0];
        if first.seen_at.is_none() && first.route.remote == route.remote && check.token.number > 0 {
            first.seen_at = route.local_ip;
        }
        if !self.all.iter().any(|it| it.has_brought(route)) && self.make_room() {
            self.all.push(Candidate::new(route, Standing::Unproven));
        }
        for path in self.all.iter_mut().filter(|it| it.has_brought(route)) {
            (path.told_rank, path.is_mutual) = (check.rank, check.is_joined);
            // Each question earns one in return, so a forged source address draws no more than that.
            let is_idle = path.last_question().is_none_or(|it| now - it.at >= path.patience());
            path.is_wanted |= is_idle && (!path.is_usable() || path.is_down(now));
        }
        if check.is_alarm {
            self.suspect(now);
        }
        self.wake(now);
        Some(Check { is_answer: true, is_joined, is_alarm: false, token: self.token, ..*check })
    }

    /// True if the check of this number has yet to be answered.
    pub fn awaits(&self, number: u32) -> bool {
        self.all.iter().any(|path| path.awaited(number).is_some())
    }

    /// Takes an answer. `may_join` is false if the address is another connection's.
    pub fn on_answer(&mut self, now: Time, route: Route, check: &Check, may_join: bool) -> Verdict {
        let found = self.all.iter().enumerate().find_map(|(nth, path)| {
            Some((nth, path.awaited(check.number).filter(|_| path.route.remote == route.remote)?))
        });
        let is_genuine = check.nonce == self.derive(NONCE, check.number);
        let Some((nth, question)) = found.filter(|_| is_genuine) else { return Verdict::Nothing };
        let is_ours = check.token.secret == self.derive(TOKEN, check.token.number);
        let shown = if is_ours { check.token.number } else { 0 };
        self.wake(now);
        let path = &mut self.all[nth];
        if shown < question.token {
            path.standing = Standing::Unproven;
            return Verdict::Twin;
        }
        path.on_answered(now, question);
        (path.seen_at, path.told_rank, path.is_mutual) =
            (route.local_ip, check.rank, check.is_joined);
        let mut verdict = Verdict::Nothing;
        match path.standing {
            Standing::Unproven => {
                path.standing = Standing::Answering { token: self.number + 1 };
                self.all[self.in_use].is_wanted = true;
            }
            Standing::Answering { token } if shown >= token && may_join => {
                path.join();
                verdict = Verdict::Joined;
            }
            Standing::Answering { token } => self.all[self.in_use].is_wanted |= self.shown < token,
            Standing::Joined if path.is_mutual => path.tries = 0,
            Standing::Joined => {}
        }
        if nth == self.in_use && shown > self.shown {
            for path in &mut self.all {
                let is_due = |token| (self.shown + 1..=shown).contains(&token);
                path.is_wanted |=
                    matches!(path.standing, Standing::Answering { token } if is_due(token));
            }
            self.shown = shown;
        }
        self.forget_copy_of(nth);
        verdict
    }

    /// Changes the path in use if another is better, and says why.
    pub fn choose(&mut self, now: Time, ranks: &impl Ranks) -> Option<Move> {
        let present = &self.all[self.in_use];
        let has_failed = !present.is_usable() || present.is_down(now) || present.is_lossy(now);
        let is_better = |it: &Candidate| match has_failed {
            // A peer that has stalled answers on no path, and is no reason to move.
            true if present.is_down(now) => it.last_answered() > present.last_answered(),
            true => !present.is_usable() || 2 * it.lost(now) < present.lost(now),
            false => it.lost(now) == 0 && rank(it, ranks) < rank(present, ranks),
        };
        let others = self.all.iter().enumerate().filter(|&(nth, _)| nth != self.in_use);
        let best = others
            .filter(|(_, it)| it.is_usable() && it.lost_in_a_row(now) == 0 && is_better(it))
            .min_by_key(|(_, it)| (it.is_lossy(now), rank(it, ranks)));
        // A peer that has restarted can say so only on the handshake's path.
        let is_lost = self.in_use > 0 && present.is_dead(now) && self.all[0].is_usable();
        self.in_use = best.map(|(nth, _)| nth).or(is_lost.then_some(0))?;
        (self.all[self.in_use].is_wanted, self.suspect_at) = (true, Time::NEVER);
        Some(if has_failed { Move::Failure } else { Move::Preference })
    }

    /// Gives `send` each check that is due. That returns false if it cannot pay for one.
    pub fn ask(&mut self, now: Time, mut send: impl FnMut(Route, Check) -> bool) {
        if self.suspect_at <= now {
            self.suspect_at = Time::NEVER;
            self.suspect(now);
        }
        while let Some(nth) = self.spare_where(|it| !it.is_offered && it.tries > MAX_LEARNED_TRIES)
        {
            self.remove(nth);
        }
        let in_use = self.in_use;
        self.has_spare = (0..self.all.len()).any(|nth| nth != in_use && self.all[nth].is_usable());
        self.due = Time::NEVER;
        let is_alarm = self.all[in_use].lost_in_a_row(now) > 0;
        let due = Vec::from_iter((0..self.all.len()).filter(|&nth| self.due_at(now, nth) <= now));
        for nth in due {
            let (number, remote) = (self.number + 1, self.all[nth].route.remote);
            let token = Token { number, secret: self.derive(TOKEN, number) };
            let check = Check {
                is_answer: false,
                is_joined: self.joined().any(|it| it == remote),
                is_alarm,
                rank: None,
                number,
                nonce: self.derive(NONCE, number),
                token: if nth == in_use { token } else { Token::default() },
            };
            if send(self.all[nth].route, check) {
                self.number = number;
                let question = Question { number, at: now, token: self.shown, is_answered: false };
                self.all[nth].on_asked(question);
            }
        }
        let next = (0..self.all.len()).map(|nth| self.due_at(now, nth)).min();
        // The path in use may be found down when its last check is lost.
        let last = self.all[in_use].last_question().filter(|it| !it.is_answered);
        let lost_at = last.map(|it| it.at + self.all[in_use].patience()).filter(|&at| at > now);
        let next = next.into_iter().chain(lost_at).min().unwrap_or(Time::NEVER);
        self.due = if next <= now { now + POSTPONEMENT } else { next };
    }

    /// When a path is next to be checked.
    fn due_at(&self, now: Time, nth: usize) -> Time {
        let (path, present) = (&self.all[nth], &self.all[self.in_use]);
        if path.is_wanted {
            return now;
        } else if nth == self.in_use && !self.has_spare {
            return Time::NEVER;
        }
        let Some(last) = path.last_question() else {
            return if path.is_usable() { now } else { Time::NEVER };
        };
        // While the path in use loses checks, each spare gets as many.
        let is_needed = present.last_question().is_some_and(|it| {
            present.lost_in_a_row(now) > 0 && (last.at < it.at || self.due_at_in_use() <= now)
        });
        let gap = if nth == self.in_use {
            return self.due_at_in_use();
        } else if path.standing == Standing::Unproven && !path.is_offered {
            return Time::NEVER;
        } else if !path.is_usable() {
            let most = if path.standing == Standing::Joined { KEEPALIVE } else { JOIN_GAPS[1] };
            doubled(JOIN_GAPS[0], path.tries, most)
        } else if is_needed {
            return now;
        } else if path.lost(now) > 0 || !last.is_answered {
            doubled(RECOVERY_GAP, path.tries.saturating_sub(1), KEEPALIVE)
        } else {
            KEEPALIVE
        };
        last.at + gap
    }

    fn due_at_in_use(&self) -> Time {
        let path = &self.all[self.in_use];
        path.last_question().map_or(Time::ZERO, |last| match last.is_answered {
            true => last.at + KEEPALIVE,
            false => {
                last.at + doubled(path.patience(), path.tries.saturating_sub(4), MAX_GAP_IN_USE)
            }
        })
    }

    fn wake(&mut self, now: Time) {
        if self.all.len() > 1 {
            self.due = now;
        }
    }

    /// A path that could be forgotten.
    fn spare_where(&self, is_wanted: impl Fn(&Candidate) -> bool) -> Option<usize> {
        (1..self.all.len()).find(|&nth| nth != self.in_use && is_wanted(&self.all[nth]))
    }

    fn make_room(&mut self) -> bool {
        let is_useless = |it: &Candidate| !it.is_offered && (!it.is_usable() || it.tries > 1);
        if let Some(nth) = self.spare_where(is_useless).filter(|_| self.all.len() == MAX_PATHS) {
            self.remove(nth);
        }
        self.all.len() < MAX_PATHS
    }

    /// A path that was learned from the peer may prove to be one for which the kernel chooses the same local address.
    fn forget_copy_of(&mut self, nth: usize) {
        let path = &self.all[nth];
        let copy = Route { local_ip: path.seen_at, ..path.route };
        if copy != path.route
            && path.is_usable()
            && let Some(nth) = self.spare_where(|it| it.route == copy && !it.is_offered)
        {
            self.remove(nth);
        }
    }

    fn remove(&mut self, nth: usize) {
        self.all.remove(nth);
        self.in_use -= usize::from(nth < self.in_use);
    }

    /// Notes the number of one of the peer's questions, and says whether it is surely new.
    fn is_new(&mut self, number: u32) -> bool {
        let (highest, bits) = &mut self.received;
        if number > *highest {
            (*bits, *highest) = (bits.checked_shl(number - *highest).unwrap_or(0), number);
        }
        let bit = 1u64.checked_shl(*highest - number).unwrap_or(0);
        bit & !std::mem::replace(bits, *bits | bit) != 0
    }

    fn derive(&self, purpose: u8, number: u32) -> [u8; 8] {
        let [a, b, c, d] = number.to_be_bytes();
        let hash = blake3::keyed_hash(&self.secret, &[purpose, a, b, c, d]);
        std::array::from_fn(|nth| hash.as_bytes()[nth])
    }
}

const NONCE: u8 = 0;
const TOKEN: u8 = 1;

fn doubled(gap: Duration, times: u32, most: Duration) -> Duration {
    (gap * (1 << times.min(12))).min(most.max(gap))
}

fn rank(path: &Candidate, ranks: &impl Ranks) -> u16 {
    let remote = path.told_rank.unwrap_or_else(|| ranks.remote(path.route.remote));
    u16::from(remote) + u16::from(ranks.local(path.seen_at))
}
