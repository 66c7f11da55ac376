//! One of a link's paths: whether it has joined the link, and what became of its last checks.

use std::collections::VecDeque;
use std::net::IpAddr;
use std::time::Duration;

use swell_protocol::Time;

use crate::socket::Route;

/// A path is judged by so many checks.
const HISTORY: usize = 8;
/// It is lossy if so many of those were lost. A loss of 5% each way fakes that once in 200 times.
const LOSSY: usize = 4;
/// It is down if so many in a row were lost.
const DOWN: usize = 2;
/// A check is lost if it has no answer after twice the round trip and this. A late answer corrects that.
const SLACK: Duration = Duration::from_millis(80);
/// Assumed until the first answer.
const FIRST_RTT: Duration = Duration::from_millis(100);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Standing {
    /// Nothing has answered here, or only a process that lacked the link's tokens.
    Unproven,
    /// Something has answered. The path joins once an answer shows the token of this number, or a later one.
    Answering {
        token: u32,
    },
    Joined,
}

#[derive(Clone, Copy)]
pub struct Question {
    pub number: u32,
    pub at: Time,
    /// The newest token that the peer was then known to have.
    pub token: u32,
    pub is_answered: bool,
}

#[cfg_attr(test, derive(Clone))]
pub struct Candidate {
    /// With no local address, the kernel chooses one.
    pub route: Route,
    /// The local address at which its last check came.
    pub seen_at: Option<IpAddr>,
    pub standing: Standing,
    /// True if the peer last said that it has joined this node's end.
    pub is_mutual: bool,
    /// True if this node tries it of its own accord, and not only because the peer does.
    pub is_offered: bool,
    /// The rank that the peer gives its end.
    pub told_rank: Option<u8>,
    /// True if it is to be checked now.
    pub is_wanted: bool,
    /// The checks since it last joined, or answered as a usable path.
    pub tries: u32,
    rtt: Option<Duration>,
    /// Oldest first.
    questions: VecDeque<Question>,
}

impl Candidate {
    pub fn new(route: Route, standing: Standing) -> Self {
        Self {
            route,
            seen_at: route.local_ip,
            standing,
            is_mutual: standing == Standing::Joined,
            is_offered: false,
            told_rank: None,
            is_wanted: false,
            tries: 0,
            rtt: None,
            questions: VecDeque::new(),
        }
    }

    /// True if a datagram that came by `route` came by this path.
    pub fn has_brought(&self, route: Route) -> bool {
        self.route.remote == route.remote && self.seen_at == route.local_ip
    }

    /// True if both ends take the link's packets on it.
    pub fn is_usable(&self) -> bool {
        self.standing == Standing::Joined && self.is_mutual
    }

    pub fn rtt(&self) -> Duration {
        self.rtt.unwrap_or(FIRST_RTT)
    }

    pub fn patience(&self) -> Duration {
        2 * self.rtt() + SLACK
    }

    pub fn last_question(&self) -> Option<Question> {
        self.questions.back().copied()
    }

    /// The number of the last check that it has answered.
    pub fn last_answered(&self) -> u32 {
        self.questions.iter().rev().find(|it| it.is_answered).map_or(0, |it| it.number)
    }

    pub fn on_asked(&mut self, question: Question) {
        if self.questions.len() == HISTORY {
            self.questions.pop_front();
        }
        self.questions.push_back(question);
        (self.is_wanted, self.tries) = (false, self.tries.saturating_add(1));
    }

    /// The check of this number, if it awaits its answer.
    pub fn awaited(&self, number: u32) -> Option<Question> {
        self.questions.iter().find(|it| it.number == number && !it.is_answered).copied()
    }

    pub fn on_answered(&mut self, now: Time, question: Question) {
        let sample = now - question.at;
        self.rtt = Some(self.rtt.map_or(sample, |rtt| (3 * rtt + sample) / 4));
        self.questions.iter_mut().for_each(|it| it.is_answered |= it.number == question.number);
    }

    /// The checks before a path joins say nothing of how it does now. One more tells the peer that it may use the path.
    pub fn join(&mut self) {
        self.questions.retain(|it| it.is_answered);
        (self.standing, self.tries, self.is_wanted) = (Standing::Joined, 0, true);
    }

    /// Whether each check whose time is over was lost, the latest first.
    fn losses(&self, now: Time) -> impl Iterator<Item = bool> {
        let patience = self.patience();
        let is_decided = move |it: &&Question| it.is_answered || now - it.at >= patience;
        self.questions.iter().rev().filter(is_decided).map(|it| !it.is_answered)
    }

    /// How many checks in a row it has lost.
    pub fn lost_in_a_row(&self, now: Time) -> usize {
        self.losses(now).take_while(|&is_lost| is_lost).count()
    }

    pub fn lost(&self, now: Time) -> usize {
        self.losses(now).filter(|&is_lost| is_lost).count()
    }

    pub fn is_down(&self, now: Time) -> bool {
        self.lost_in_a_row(now) >= DOWN
    }

    pub fn is_lossy(&self, now: Time) -> bool {
        self.lost(now) >= LOSSY
    }

    /// True if it has lost every check that it is judged by.
    pub fn is_dead(&self, now: Time) -> bool {
        self.lost_in_a_row(now) >= HISTORY - 1
    }
}
