//! The contract between the protocol and whatever drives it.
//!
//! A driver loops: hand over what has happened, take packets until there are none, take outputs
//! until there are none, sleep until the deadline or the next input. Packets are pulled, so a
//! driver that is behind sends late but never drops. Slow work (coding, disks, handshakes) is asked
//! for by an [`Output`] and reported by an [`Input`], so it never holds up relaying.

use std::sync::Arc;

use swell_codec::Root;
use swell_types::wire::grants::{GrantFile, Path};
use swell_types::wire::signing::Beacon;
use swell_types::wire::{Packet, Run};
use swell_types::{
    Answer, Enrolment, Epoch, Event, GuardNews, PeerId, PublicKey, Slot, Span, Time,
};

use crate::{Faults, Query, QueryId, Reply, Swarm, addresses, custody, live, signing};

/// A [`Swarm`], or something wrapped around one.
///
/// A [`PeerId`] names a connection here, which may be a [follower's](crate::FollowerId::connection).
pub trait Engine: Send {
    /// Tells it what has happened. `now` never goes backwards, across all methods.
    fn handle(&mut self, now: Time, input: Input);

    /// Tells it of a run of packets. By default they are [handled](Self::handle) one by one, so that a wrapper sees each.
    fn handle_run(&mut self, now: Time, peer: PeerId, run: Run) {
        run.into_packets().for_each(|it| self.handle(now, live::Input::Packet(peer, it).into()));
    }

    /// Runs the timers that are due, and gives the next packet to send now.
    ///
    /// Call it until it gives `None`: after every batch of inputs (of 128 packets at most, or
    /// acknowledgements fall behind), and at the [`deadline`](Self::deadline). Consecutive packets
    /// tend to be for one peer and of one size, so that they can leave in one system call.
    fn poll_transmit(&mut self, now: Time) -> Option<(PeerId, Packet)>;

    /// For a wrapper that meters the engine: every packet so far has reached the socket.
    fn on_flushed(&mut self) {}

    /// The next thing to do or report. Drain it after [`poll_transmit`](Self::poll_transmit).
    fn poll_output(&mut self) -> Option<Output>;

    /// When to poll again if nothing happens. A few milliseconds late costs no throughput.
    fn deadline(&self) -> Time;

    /// For questions that change nothing.
    fn swarm(&self) -> &Swarm;
}

/// Something that happened.
#[derive(Clone, Debug)]
pub enum Input {
    /// A slot has begun. Slots may be skipped. Going back means that a wrong clock or guess was put
    /// right. A clock's step back is ignored if it is so small that blocks would still be taken.
    Slot(Slot),
    /// The chain names a slot's proposer, where there is no schedule. It may come before the slot
    /// or after it. It is ignored unless [`Swarm::may_name_proposer`] agrees.
    Proposer(Slot, PublicKey),
    /// The chain says which validator set is in force. A node that lacks it acts as it does after a last slot.
    SetInForce {
        /// The slot that has begun, or is about to.
        slot: Slot,
        /// Where its set begins.
        first_slot: Slot,
    },
    /// The validator set will change. It must come from [`Epoch::next`] of the newest epoch, and
    /// should be given a few slots ahead, so that its links are up in time.
    Epoch(Arc<Epoch>),
    /// A client asks something. It gets one [`Output::Reply`], unless it is cancelled.
    Query {
        /// The reply has it too.
        id: QueryId,
        /// The question.
        query: Query,
        /// The reply comes by this time, or for a get within its [grace](crate::BlockQuery::grace).
        deadline: Time,
    },
    /// The client of a query has gone.
    Cancel(QueryId),
    /// What is now wrong with the validator sets and the files. Readiness and replies depend on it.
    Faults(Faults),
    /// For the live path.
    Live(live::Input),
    /// For custody.
    Custody(custody::Input),
    /// For the directory of address records. With none of these, it does nothing.
    Addresses(addresses::Input),
    /// The two ends of a validator's link, before it is announced. With none, a peer that has crashed waits for its key.
    Path(PeerId, Path),
    /// A beacon has come from a peer, outside its link. With `None`, a connection can now carry beacons.
    Beacon(PeerId, Option<Box<Beacon>>),
    /// What the disk has of [`Output::Witnessed`]: at the start, and again after a failed read.
    Witnessed {
        /// The spans that were read.
        spans: Vec<Span>,
        /// True if the disk may have more.
        is_unread: bool,
    },
    /// The spans on the disk may lack headers of this slot and of earlier ones, as after an [`Output::Missed`].
    Missed(Slot),
    /// What the disk says of [`Output::Grants`].
    Grants(signing::GrantNews),
    /// What the shared guard or the operator says.
    Guard(GuardNews),
    /// For the tips.
    Tips(crate::tips::Input),
    /// The process is about to end. The driver gives it no block after this.
    Stopping,
}

impl From<live::Input> for Input {
    fn from(input: live::Input) -> Self {
        Self::Live(input)
    }
}

impl From<crate::tips::Input> for Input {
    fn from(input: crate::tips::Input) -> Self {
        Self::Tips(input)
    }
}

impl From<custody::Input> for Input {
    fn from(input: custody::Input) -> Self {
        Self::Custody(input)
    }
}

impl From<custody::DiskNews> for Input {
    fn from(news: custody::DiskNews) -> Self {
        Self::Custody(custody::Input::Disk(news))
    }
}

/// Something for the driver to do.
#[derive(Clone, Debug)]
pub enum Output {
    /// For the transport or the codec.
    Live(live::Output),
    /// For whatever dials.
    Addresses(addresses::Output),
    /// For the disk.
    Disk(custody::DiskJob),
    /// Keep these spans of other validators' signatures. They cover all earlier ones, and must be synced
    /// before a later [`Delete`](custody::DiskJob::Delete) removes a file.
    Witnessed(Vec<Span>),
    /// Keep that those spans may lack headers of this slot, and of earlier ones.
    Missed(Slot),
    /// Sync this file, and then answer with [`Saved`](signing::GrantNews::Saved).
    Grants(Box<GrantFile>),
    /// Store this in the shared guard unless that has one, and give it to later processes as [`GuardNews::Enrolled`].
    Enrolled(Enrolment),
    /// Send a beacon to this peer, outside its link.
    Beacon(PeerId, Box<Beacon>),
    /// As [`custody::Output::Spare`].
    Spare(Option<PeerId>, Box<swell_types::wire::Spare>),
    /// The outcome of [`Supply`](custody::Input::Supply).
    Supplied(Root, Result<(), custody::SupplyError>),
    /// The supplies of this root that are saved may be answered. With false they have failed, for lack of a keeper.
    Recorded(Root, bool),
    /// Let in no validators of the epochs that end before this slot, but keep their sets: if the clock
    /// is put right, an earlier slot follows.
    Expire(Slot),
    /// Delete the validator sets that end before this slot.
    Prune(Slot),
    /// The reply to an [`Input::Query`].
    Reply {
        /// The query's.
        id: QueryId,
        /// What to tell the client.
        reply: Reply,
    },
    /// A root has its verdict. Clients that wait for it also get a [`Reply`](Self::Reply).
    Answer(Root, Answer),
    /// From the tips. It comes only at a follower that trusts its upstreams, and at a node that such a one asks.
    Tips(crate::tips::Output),
    /// Something to tell the chain.
    Event(Event),
}
