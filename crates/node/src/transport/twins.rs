//! Connections of twins: processes that run with the same key.
//!
//! A key has one link, and the process that has it keeps it for as long as it answers. A connection from
//! another address is *set aside*: the protocol does not see it, and it carries only [`TwinFrame`]s and
//! [`Spare`] messages. This node passes beacons between the two processes, which then decide for themselves which one has the links.
//! If a shared guard has decided that, the process with its newest lease gets the link at once.
//!
//! A process on standby sets all its own connections aside, and keeps a few to hear its twin through. It
//! neither dials nor answers dials, so it takes no link from the active process.

use std::collections::{BTreeMap, VecDeque};
use std::net::Ipv4Addr;
use std::time::Duration;

use quinn_proto::ConnectionHandle;
use swell_protocol::live::Input;
use swell_protocol::signing::{BEACON_GAP, TAKEOVER_SILENCE};
use swell_protocol::wire::grants::Path;
use swell_protocol::wire::signing::{Beacon, Rank, TwinFrame};
use swell_protocol::wire::{Field, Spare};
use swell_protocol::{FollowerId, PeerId, Time};

use super::session::Stage;
use super::{DONE, REPLACED, Transport};
use crate::clock::Now;
use crate::places;
use crate::socket::source_ip;

/// At most this many connections of one key are set aside. A further one replaces the oldest.
const MAX_ASIDE: usize = 3;
/// A process on standby hears its twin through this many peers.
const RELAYS: usize = 4;
/// It asks each of them this often, which their allowances pay for.
const STANDBY_GAP: Duration = Duration::from_millis(750);
/// A link is taken over only if at least this many frames went unanswered, since a few may be lost.
const MIN_UNANSWERED: u32 = 4;

#[derive(Default)]
pub struct Twins {
    is_standby: bool,
    /// Oldest first.
    aside: Vec<Aside>,
    /// The newest revision of a shared guard's lease that a process of each validator has shown.
    leases: BTreeMap<PeerId, u64>,
    /// For the signer: a peer's request for a beacon, or a beacon that the peer has relayed.
    heard: VecDeque<(PeerId, Option<Box<Beacon>>)>,
    /// For the signer: the two ends of each new link.
    paths: VecDeque<(PeerId, Path)>,
    /// For custody.
    messages: VecDeque<(PeerId, Box<Spare>)>,
}

#[derive(Clone, Copy)]
struct Aside {
    handle: ConnectionHandle,
    peer: PeerId,
    role: Role,
    due: Time,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Role {
    /// The other end wants its key's link.
    Waiting,
    /// The other end is on standby.
    Spare,
    /// This process is on standby, and has not heard its twin through this connection.
    Idle,
    /// This process is on standby, and hears its twin through this connection.
    Relay,
}

impl Twins {
    pub fn is_standby(&self) -> bool {
        self.is_standby
    }

    pub fn deadline(&self) -> Time {
        self.aside.iter().map(|aside| aside.due).min().unwrap_or(Time::NEVER)
    }

    pub fn forget(&mut self, handle: ConnectionHandle) {
        self.aside.retain(|aside| aside.handle != handle);
    }

    fn handles(&self, is_wanted: impl Fn(&Aside) -> bool) -> Vec<ConnectionHandle> {
        self.aside.iter().filter(|aside| is_wanted(aside)).map(|aside| aside.handle).collect()
    }

    /// True if no process of this key has shown so new a lease before. So each lease takes the link only once, and a
    /// process that has yet to notice the end of its own cannot take it back.
    fn note_lease(&mut self, peer: PeerId, revision: u64) -> bool {
        let newest = self.leases.entry(peer).or_default();
        revision > std::mem::replace(newest, revision.max(*newest))
    }

    fn set_role(&mut self, handle: ConnectionHandle, role: Role) {
        self.aside.iter_mut().filter(|it| it.handle == handle).for_each(|it| it.role = role);
    }
}

impl Transport {
    /// The next request for a beacon, or relayed beacon, for the signer.
    pub fn poll_beacon(&mut self) -> Option<(PeerId, Option<Box<Beacon>>)> {
        self.twins.heard.pop_front()
    }

    /// The two ends of the next new link, for the signer. It must have them before the link is announced.
    pub fn poll_path(&mut self) -> Option<(PeerId, Path)> {
        self.twins.paths.pop_front()
    }

    /// Notes the two ends of a connection that becomes a validator's link.
    pub(super) fn note_path(&mut self, handle: ConnectionHandle, peer: PeerId) {
        let Some(session) =
            self.sessions[handle.0].as_ref().filter(|_| FollowerId::of(peer).is_none())
        else {
            return;
        };
        let (mut local, remote) = (self.wire.socket().local_addr(), session.remote());
        if self.sentries().is_some() {
            // Peers get a hash of this, from which they could work out a real address.
            local = (Ipv4Addr::UNSPECIFIED, 0).into();
        } else if local.ip().is_unspecified() {
            let ip = session.connection.local_ip().or_else(|| source_ip(local.ip(), remote));
            local.set_ip(ip.unwrap_or(local.ip()));
        }
        let [local, remote] = [local, remote].map(places::of_address);
        self.twins.paths.push_back((peer, Path { local, remote }));
    }

    /// Sends this process's beacon to a peer.
    pub fn send_beacon(&mut self, now: Now, peer: PeerId, beacon: Beacon) {
        let handles = match self.twins.is_standby {
            true => self.twins.handles(|aside| aside.peer == peer),
            false => Vec::from_iter(self.by_peer.get(&peer).copied()),
        };
        self.send_twin_frame(now, handles, &TwinFrame::Own { beacon });
    }

    /// The next message between a process on standby and its peer, for custody.
    pub fn poll_spare(&mut self) -> Option<(PeerId, Box<Spare>)> {
        self.twins.messages.pop_front()
    }

    /// Sends such a message to one key, or else to every process that stands by at this node.
    pub fn send_spare(&mut self, now: Now, to: Option<PeerId>, message: &Spare) {
        let is_addressed = |aside: &Aside| match aside.role {
            Role::Spare => to.is_none_or(|peer| peer == aside.peer),
            Role::Idle | Role::Relay => to == Some(aside.peer),
            Role::Waiting => false,
        };
        for handle in self.twins.handles(is_addressed) {
            if let Some(session) = &mut self.sessions[handle.0] {
                session.send_bytes(now, &mut self.wire, message.encoded().into());
                self.activate(handle);
            }
        }
    }

    /// Acts on a connection's frames for twins, and on its packets if it is set aside.
    pub(super) fn pass_on_twin_frames(&mut self, now: Now, handle: ConnectionHandle) {
        while let Some(session) = &mut self.sessions[handle.0]
            && let Stage::Settled(peer) | Stage::Aside(peer) = session.stage
            && let Some(frame) = session.twin_frames.pop_front()
        {
            self.on_twin_frame(now, handle, peer, &frame);
        }
        while let Some(session) = &mut self.sessions[handle.0]
            && let Stage::Aside(peer) = session.stage
            && let Some(packet) = session.aside_packets.pop_front()
        {
            self.on_aside_packet(peer, &packet);
        }
    }

    /// Takes a packet of a connection that is set aside. It may also be one from when that was a link.
    fn on_aside_packet(&mut self, peer: PeerId, packet: &[u8]) {
        if let Ok(message) = Spare::decoded(packet)
            && message.is_question() == self.twins.is_standby
        {
            self.twins.messages.push_back((peer, Box::new(message)));
        }
    }

    /// Gives up all links when this process yields to its twin. Dials wait until it no longer does.
    pub fn set_standby(&mut self, now: Now, is_standby: bool) {
        if std::mem::replace(&mut self.twins.is_standby, is_standby) == is_standby {
            return;
        }
        self.sentries().inspect(|sentries| sentries.set_standby(is_standby));
        for handle in self.twins.handles(|_| true) {
            self.remove(now, handle, DONE);
        }
        for (peer, handle) in self.by_peer.clone() {
            match self.sessions[handle.0].as_ref().map(|session| session.stage) {
                Some(Stage::Settled(_)) if FollowerId::of(peer).is_none() => {
                    self.demote(now, handle, peer, Role::Idle);
                }
                _ => self.lose(now, handle, DONE),
            }
        }
    }

    /// True if a finished handshake must not replace its key's link, since that may be another process's.
    /// A process that dials from one of the link's own addresses has restarted.
    pub(super) fn is_contested(&self, handle: ConnectionHandle, peer: PeerId) -> bool {
        let session = |handle: &ConnectionHandle| self.sessions[handle.0].as_ref();
        let both = self.by_peer.get(&peer).and_then(session).zip(session(&handle));
        FollowerId::of(peer).is_none()
            && both.is_some_and(|(old, new)| {
                let is_same = old.remote() == new.remote() || old.aliases.contains(&new.remote());
                old.stage == Stage::Settled(peer) && !is_same
            })
    }

    /// Has a contested connection wait until its key's link is free.
    pub(super) fn hold(&mut self, now: Now, handle: ConnectionHandle, peer: PeerId) {
        self.set_aside(now, handle, peer, Role::Waiting);
    }

    fn set_aside(&mut self, now: Now, handle: ConnectionHandle, peer: PeerId, role: Role) {
        let others = self.twins.handles(|aside| aside.peer == peer);
        if others.len() >= MAX_ASIDE {
            self.remove(now, others[0], REPLACED);
        }
        if let Some(session) = &mut self.sessions[handle.0] {
            session.stage = Stage::Aside(peer);
            session.heard(now.time);
            self.twins.aside.push(Aside { handle, peer, role, due: now.time });
        }
    }

    fn demote(&mut self, now: Now, handle: ConnectionHandle, peer: PeerId, role: Role) {
        let allowance = *self.allowance(peer);
        self.allowances.insert(peer, allowance);
        self.by_peer.remove(&peer);
        self.inputs.push_back(Input::Disconnected(peer));
        self.set_aside(now, handle, peer, role);
    }

    fn on_twin_frame(
        &mut self,
        now: Now,
        handle: ConnectionHandle,
        peer: PeerId,
        frame: &TwinFrame,
    ) {
        match *frame {
            TwinFrame::Prompt => self.twins.heard.push_back((peer, None)),
            TwinFrame::Relayed { beacon } => {
                self.twins.heard.push_back((peer, Some(beacon.into())));
                let relays = self.twins.handles(|aside| aside.role == Role::Relay);
                if self.twins.is_standby && relays.len() < RELAYS {
                    self.twins.set_role(handle, Role::Relay);
                }
            }
            TwinFrame::Own { .. } if self.twins.is_standby || FollowerId::of(peer).is_some() => {}
            TwinFrame::Own { beacon } => {
                let link = self.by_peer.get(&peer).copied();
                let others = match link == Some(handle) {
                    true => self.twins.handles(|aside| aside.peer == peer),
                    false => Vec::from_iter(link),
                };
                self.send_twin_frame(now, others, &TwinFrame::Relayed { beacon });
                match beacon.presence.rank {
                    Rank::Standby if link == Some(handle) => {
                        self.demote(now, handle, peer, Role::Spare);
                    }
                    Rank::Standby => self.twins.set_role(handle, Role::Spare),
                    Rank::Leased => {
                        let is_newest = self.twins.note_lease(peer, beacon.presence.revision);
                        match is_newest && link != Some(handle) {
                            true => self.give_link(now, handle, peer),
                            false => self.twins.set_role(handle, Role::Waiting),
                        }
                    }
                    _ => {}
                }
            }
        }
    }

    /// Runs the timers of the connections that are set aside.
    pub(super) fn tend_twins(&mut self, now: Now) {
        while let Some(aside) = self.twins.aside.iter_mut().find(|aside| aside.due <= now.time) {
            let Aside { handle, peer, role, .. } = *aside;
            aside.due = now.time + if role == Role::Waiting { BEACON_GAP } else { STANDBY_GAP };
            match role {
                Role::Spare => {}
                Role::Waiting if self.is_link_free(now.time, peer) => {
                    self.give_link(now, handle, peer);
                }
                Role::Waiting => {
                    let both = self.by_peer.get(&peer).copied().into_iter().chain([handle]);
                    self.send_twin_frame(now, both.collect(), &TwinFrame::Prompt);
                }
                Role::Idle if self.twins.handles(|it| it.role == Role::Relay).len() == RELAYS => {
                    self.remove(now, handle, DONE);
                }
                Role::Idle | Role::Relay => self.twins.heard.push_back((peer, None)),
            }
        }
    }

    fn give_link(&mut self, now: Now, handle: ConnectionHandle, peer: PeerId) {
        self.twins.forget(handle);
        self.sessions[handle.0].iter_mut().for_each(|session| session.settle(peer));
        self.link(now, handle, peer);
    }

    fn is_link_free(&self, now: Time, peer: PeerId) -> bool {
        let link = self.by_peer.get(&peer).and_then(|handle| self.sessions[handle.0].as_ref());
        link.is_none_or(|session| {
            let (frames, since) = session.unanswered;
            matches!(session.stage, Stage::Dialling(..))
                || (frames >= MIN_UNANSWERED && now - since >= TAKEOVER_SILENCE)
        })
    }

    fn send_twin_frame(&mut self, now: Now, handles: Vec<ConnectionHandle>, frame: &TwinFrame) {
        for handle in handles {
            if let Some(session) = &mut self.sessions[handle.0] {
                session.send_twin_frame(now, &mut self.wire, frame);
                self.activate(handle);
            }
        }
    }
}
