//! The bypass: bursts of packets that travel beside their QUIC connection, under keys that its handshake exports.
//!
//! QUIC keeps state for each packet, which doubles a packet's cost and ties a connection to one thread. The protocol
//! needs none of that state. So a burst goes as *sealed datagrams*, which any thread can write or read, much as SRTP
//! travels beside DTLS (RFC 5764). journal/the-bypass.md has the measurements.
//!
//! QUIC still makes and ends connections, follows addresses, finds the MTU and carries the links that have no bursts. It also
//! carries the bursts unless the peer keeps confirming that most sealed datagrams arrive, which this module decides.

mod cipher;
mod opening;
mod sealing;

use std::sync::Arc;
use std::time::Duration;

use quinn_proto::{Connection, ConnectionHandle};
use swell_protocol::Time;
use swell_protocol::wire::Packet;

use self::cipher::{Secret, SendKeys};
pub use self::opening::{Arrival, Opened, Opener, Openers, open};
pub use self::sealing::{Batch, Outbox};
use super::fragments::Fragments;
use super::frame::Frame;
use crate::socket::Route;

/// Fewer packets than this at one time go through QUIC, unless a confirmation is still good. They never ask for one.
const MIN_PACKETS: usize = 8;
/// A confirmation is good for this long. The next burst after that asks for another.
const CONFIRMED_FOR: Duration = Duration::from_millis(200);
/// A peer that has used the bypass is told this node's clock this often, beside some packet. Meanwhile the two part by 3 s,
/// if one is slewed as fast as chrony does.
const CLOCK_REFRESH: Duration = Duration::from_secs(36);
/// A peer whose datagrams do not open is told this node's clock no more often than this.
const CLOCK_GAP: Duration = Duration::from_millis(500);
/// A confirmation may take twice the round trip and the first of these, but no longer than the second.
const PATIENCE: [Duration; 2] = [Duration::from_millis(150), Duration::from_millis(500)];
/// A receiver confirms no more often than this.
const CONFIRMATION_GAP: Duration = Duration::from_millis(50);
/// It confirms only if this share has arrived since its last confirmation. A firewall may ration what is not QUIC.
const LEAST_ARRIVED: f64 = 2.0 / 3.0;
/// The time between trials doubles from the first of these to the second, and falls again while the bypass works.
const TRIAL_GAPS: [Duration; 2] = [Duration::from_millis(500), Duration::from_secs(32)];

/// Whether this node's sealed datagrams are known to reach the peer.
#[derive(Clone, Copy)]
enum State {
    /// They are not. One is tried at this time.
    Closed {
        trial_at: Time,
    },
    Confirmed {
        at: Time,
    },
    /// Packets of this length or more ask for a confirmation. A shorter one's would say nothing of the path's MTU.
    Asking {
        since: Time,
        bytes: usize,
    },
}

/// How a session's waiting packets are to be sent.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Way {
    Quic,
    /// Through QUIC, but for one packet that tries the bypass.
    Trial,
    Sealed,
}

/// One connection's bypass, in both directions.
pub struct Bypass {
    state: State,
    trial_gap: Duration,
    /// When the handshake ended, and the seconds since then that the opener knows of.
    began_at: Time,
    second: u32,
    /// How far the peer's count was ahead of that when it last told it.
    peers_lead: i64,
    /// When the peer was last told this node's count.
    told_at: Option<Time>,
    keys: SendKeys,
    pub outbox: Arc<Outbox>,
    pub opener: Arc<Opener>,
    /// For split packets whose sealed datagrams were not read together.
    pub fragments: Fragments,
    confirm_at: Time,
    /// The opener's counts, as they were at the last confirmation.
    counts: [u64; 2],
    /// When a question last came, if it went unanswered because of losses.
    refused_at: Option<Time>,
}

impl Bypass {
    /// The bypass of a connection whose handshake has finished.
    pub fn of(now: Time, handle: ConnectionHandle, connection: &Connection) -> Option<Box<Self>> {
        let mut secrets = [Secret::default(); 2];
        let tls = connection.crypto_session();
        tls.export_keying_material(secrets.as_flattened_mut(), b"EXPORTER-swell-bypass", b"")
            .ok()?;
        let [of_dialler, of_other] = secrets;
        let (own, peers) = match connection.side().is_client() {
            true => (of_dialler, of_other),
            false => (of_other, of_dialler),
        };
        Some(Box::new(Self {
            state: State::Closed { trial_at: Time::ZERO },
            trial_gap: TRIAL_GAPS[0],
            began_at: now,
            second: 0,
            peers_lead: 0,
            told_at: None,
            keys: SendKeys::new(own),
            outbox: Arc::default(),
            opener: Arc::new(Opener::new(handle, peers)),
            fragments: Fragments::default(),
            confirm_at: Time::ZERO,
            counts: [0; 2],
            refused_at: None,
        }))
    }

    /// Tells the opener the time, and gives the seconds since the handshake.
    pub fn advance(&mut self, now: Time) -> u32 {
        let second = (now - self.began_at).as_secs() as u32;
        if std::mem::replace(&mut self.second, second) != second {
            self.opener.advance(second);
        }
        second
    }

    /// Chooses the way for so many packets. None may overtake a batch that a helper has yet to send.
    pub fn choose(&mut self, now: Time, packets: usize, rtt: Duration) -> Way {
        let patience = PATIENCE[1].min(PATIENCE[0] + 2 * rtt);
        if matches!(self.state, State::Asking { since, .. } if now - since > patience) {
            self.close(now);
        }
        match self.state {
            _ if self.outbox.is_busy() => Way::Sealed,
            State::Confirmed { at } if now - at < CONFIRMED_FOR => Way::Sealed,
            _ if packets < MIN_PACKETS => Way::Quic,
            State::Closed { trial_at, .. } if now < trial_at => Way::Quic,
            State::Closed { .. } => {
                self.state = State::Closed { trial_at: now + self.trial_gap };
                self.trial_gap = TRIAL_GAPS[1].min(2 * self.trial_gap);
                Way::Trial
            }
            State::Confirmed { .. } | State::Asking { .. } => Way::Sealed,
        }
    }

    /// Numbers these packets' datagrams, whose frames have at most `frame_bytes`.
    pub fn batch(
        &mut self,
        now: Time,
        route: Route,
        packets: Vec<Packet>,
        frame_bytes: usize,
    ) -> Batch {
        if matches!(self.state, State::Confirmed { at } if now - at >= CONFIRMED_FOR) {
            let bytes = packets.iter().map(Packet::encoded_len).max().unwrap_or(0);
            self.state = State::Asking { since: now, bytes };
        }
        let asking_bytes = match self.state {
            State::Closed { .. } => 0,
            State::Confirmed { .. } => usize::MAX,
            State::Asking { bytes, .. } => bytes,
        };
        let second = (i64::from(self.advance(now)) + self.peers_lead) as u32;
        Batch::new(&self.outbox, &mut self.keys, second, route, packets, frame_bytes, asking_bytes)
    }

    /// The path has changed or failed, and must be tried again. That is at once, unless it has failed lately.
    pub fn close(&mut self, now: Time) {
        if !matches!(self.state, State::Closed { .. }) {
            self.state =
                State::Closed { trial_at: now + self.trial_gap.saturating_sub(2 * TRIAL_GAPS[0]) };
        }
    }

    /// The link has moved to another path, which is tried at once.
    pub fn reset(&mut self, now: Time) {
        (self.state, self.trial_gap) = (State::Closed { trial_at: now }, TRIAL_GAPS[0]);
    }

    /// The peer has told its count of seconds. If that was held up on the way, datagrams seem older, and never fresher.
    pub fn on_clock(&mut self, now: Time, second: u32, confirms: bool) {
        self.peers_lead = i64::from(second) - i64::from(self.advance(now));
        if confirms {
            self.on_confirmation(now);
        }
    }

    /// Whether to tell the peer this node's clock, unasked. It may be wrong about that if its datagrams `are_unreadable`.
    pub fn is_clock_due(&self, now: Time, are_unreadable: bool) -> bool {
        let gap = if are_unreadable { CLOCK_GAP } else { CLOCK_REFRESH };
        self.told_at.map_or(are_unreadable, |at| now - at >= gap)
    }

    /// The frame that tells it.
    pub fn tell_clock(&mut self, now: Time, confirms: bool) -> Frame {
        self.told_at = Some(now);
        Frame::Clock { second: self.advance(now), confirms }
    }

    fn on_confirmation(&mut self, now: Time) {
        if let State::Asking { .. } = self.state {
            self.trial_gap = TRIAL_GAPS[0].max(self.trial_gap * 3 / 4);
        }
        self.state = State::Confirmed { at: now };
    }

    /// The peer has asked for a confirmation. Says whether to send one.
    pub fn on_question(&mut self, now: Time) -> bool {
        if now < self.confirm_at {
            return false;
        }
        let counts = self.opener.counts();
        let [arrived, sent] = [0, 1].map(|nth| (counts[nth] - self.counts[nth]) as f64);
        // A question that follows a refusal and a pause is a new trial.
        let is_trial = self.refused_at.is_some_and(|at| now - at > TRIAL_GAPS[0] / 2);
        let confirms = is_trial || arrived >= LEAST_ARRIVED * sent;
        self.refused_at = (!confirms).then_some(now);
        if confirms {
            (self.confirm_at, self.counts) = (now + CONFIRMATION_GAP, counts);
        }
        confirms
    }
}
