//! Decides between *twins*, which are processes with the same key. No signature's safety rests on this.
//!
//! A peer that has two connections from one key asks each for a signed beacon, and passes it to the other. The process
//! with the higher [`Rank`] wins, then the one with the higher revision, and then the one with the lower identifier.
//!
//! The loser *stands by*: it gives up the key's links for [`STANDBY`], counted from when it sent the beacon that the
//! winner's beacon echoes. So only a living holder of the key can start or extend that, and a replay gains nothing.
//!
//! With no shared guard, the loser also notes on its disk that it is a spare. **Two processes never both do so.** The
//! loser needs the winner's echo of a beacon that it sent in its present standby. So the winner did not stand by at some
//! moment within the loser's standby, and was no spare then. That cannot hold both ways, since a standby ends as a spare.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::time::Duration;

use swell_types::wire::grants::{ProcessId, Taken, Ticket};
use swell_types::wire::signing::{Moment, Presence, Rank};
use swell_types::{PeerId, Time};

/// Twins exchange beacons this often, through each peer that connects them.
pub const BEACON_GAP: Duration = Duration::from_millis(250);
/// A peer gives a key's link to a second process once the first has not answered for this long.
pub const TAKEOVER_SILENCE: Duration = Duration::from_millis(1500);
/// A process that has not run for this long may have been replaced. This is less than
/// [`TAKEOVER_SILENCE`] by more than a round trip.
pub(crate) const LONGEST_PAUSE: Duration = Duration::from_secs(1);
/// A process stands by for this long after each proof that its twin lives.
pub(crate) const STANDBY: Duration = Duration::from_secs(3);

/// A process that stands by answers so many of a winner's beacons, and then one after each [`ECHO_GAP`].
const FIRST_ECHOES: u32 = 4;
const ECHO_GAP: Duration = Duration::from_secs(1);

/// What this process has heard of its twins.
#[derive(Clone, Debug, Default)]
pub(crate) struct Twins {
    /// This process's name in beacons.
    process: ProcessId,
    /// See [`Presence::released`].
    pub released: Option<(ProcessId, Taken)>,
    /// The rank of the twin to which this process has last yielded.
    pub winner: Option<Rank>,
    /// The last twin that has been heard to have the key's grants.
    pub holder: Option<ProcessId>,
    /// See [`Moment::phase`].
    phase: u64,
    /// The last beacon that each peer has passed on.
    relayed: BTreeMap<PeerId, Moment>,
    yielded: Option<Yielded>,
    /// The last twin that has said that it stops. Its earlier beacons may still come.
    ended: Option<ProcessId>,
    echoes: Echoes,
}

/// A twin that has said that it stands by.
#[derive(Clone, Copy, Debug)]
struct Yielded {
    process: ProcessId,
    /// When this process sent the beacon that it has answered so.
    at: Time,
    ticket: Option<Ticket>,
}

/// Counts the replies of a process that stands by. A winner that has restarted has no other proof of it.
#[derive(Clone, Debug, Default)]
struct Echoes {
    winner: ProcessId,
    count: u32,
    due_at: Time,
}

/// What a twin's beacon shows.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Heard {
    /// Nothing: it is this process's own, or too old.
    Nothing,
    /// It answers no beacon. Any peer could have repeated it.
    Call,
    /// The twin lives, and has answered a beacon of this phase that was sent at this time.
    Echo(Time),
    /// The twin has answered such a beacon, and stops.
    Farewell,
}

impl Twins {
    pub fn new(process: ProcessId) -> Self {
        Self { process, ..Self::default() }
    }

    pub fn moment(&self, now: Time) -> Moment {
        Moment { process: self.process, phase: self.phase, nanos: now.as_nanos() }
    }

    /// Voids the echoes of all earlier beacons.
    pub fn begin_phase(&mut self) {
        self.phase += 1;
        self.echoes = Echoes::default();
    }

    /// Takes a beacon whose signature has been checked.
    pub fn hear(&mut self, now: Time, peer: PeerId, twin: &Presence) -> Heard {
        let (own, process) = (self.moment(now), twin.sent.process);
        if process == own.process || self.ended == Some(process) {
            return Heard::Nothing;
        }
        self.relayed.insert(peer, twin.sent);
        let Some(echo) = twin.echo else { return Heard::Call };
        let at = Time::from_nanos(echo.nanos);
        if twin.is_last && echo.process == own.process {
            self.ended = Some(process);
            self.yielded.take_if(|it| it.process == process);
        }
        if (echo.process, echo.phase) != (own.process, own.phase) || now - at >= STANDBY {
            return Heard::Nothing;
        } else if twin.is_last {
            return Heard::Farewell;
        } else if self.yielded.is_none_or(|it| it.at <= at) {
            let yielded = Yielded { process, at, ticket: twin.ticket };
            self.yielded = (twin.rank == Rank::Standby).then_some(yielded);
        }
        Heard::Echo(at)
    }

    fn yielded(&self, now: Time) -> Option<Yielded> {
        self.yielded.filter(|it| now - it.at < STANDBY)
    }

    /// True while this process hears its twin stand by.
    pub fn has_yielded(&self, now: Time) -> bool {
        self.yielded(now).is_some()
    }

    /// True if a twin has stood by, and has fallen silent without a last beacon.
    pub fn has_lost_spare(&self, now: Time) -> bool {
        self.yielded.is_some() && !self.has_yielded(now)
    }

    /// The ticket of that twin, if it is a spare.
    pub fn waiting_spare(&self, now: Time) -> Option<Ticket> {
        self.yielded(now)?.ticket
    }

    /// The peers that have passed on a beacon, each with the last.
    pub fn relays(&self) -> Vec<(PeerId, Moment)> {
        self.relayed.clone().into_iter().collect()
    }

    /// True for the first few beacons of each winner, and for some later ones.
    pub fn is_echo_due(&mut self, now: Time, winner: ProcessId) -> bool {
        let Echoes { winner: last, count, due_at } = self.echoes;
        let count = if winner == last { count.saturating_add(1) } else { 1 };
        // Any of them may be lost, and the peers' allowances do not pay for a reply to each.
        let is_due = count <= FIRST_ECHOES || due_at <= now;
        self.echoes =
            Echoes { winner, count, due_at: if is_due { now + ECHO_GAP } else { due_at } };
        is_due
    }
}

/// True if the process with the first presence is to have the key's links.
pub(crate) fn wins(own: &Presence, twin: &Presence) -> bool {
    let strength = |it: &Presence| (it.rank, it.revision, Reverse(it.sent.process));
    strength(own) > strength(twin)
}
