//! What a session does with the frames that QUIC brings it.

use bytes::Bytes;
use swell_protocol::live::Input;
use swell_protocol::wire::{FRAMING_BYTES, Malformed};
use swell_protocol::{PeerId, Time};

use super::{Overdrawn, Session, Stage};
use crate::clock::Now;
use crate::transport::fragments::{BASE_FRAME_BYTES, Fragments, Joined};
use crate::transport::frame::{Fragment, Frame};
use crate::transport::inputs::Inputs;
use crate::transport::wire::Wire;

impl Session {
    /// Decrypts the datagrams that have arrived, and adds their packets to `inputs`.
    pub fn decrypt(&mut self, now: Now, wire: &mut Wire, inputs: &mut Inputs) {
        self.is_overdrawn |= std::mem::take(&mut self.arrivals).into_iter().any(|datagram| {
            self.connection.handle_event(datagram);
            self.receive(now, wire, inputs).is_err()
        });
    }

    /// Acts on the frames that one UDP datagram has brought, and adds its packets to `inputs`.
    pub fn receive(
        &mut self,
        now: Now,
        wire: &mut Wire,
        inputs: &mut Inputs,
    ) -> Result<(), Overdrawn> {
        let (Stage::Unconfirmed(peer) | Stage::Settled(peer) | Stage::Aside(peer)) = self.stage
        else {
            return Ok(());
        };
        let is_aside = self.stage == Stage::Aside(peer);
        let (mut is_first, mut may_probe) = (true, false);
        while let Some(bytes) = self.connection.datagrams().recv() {
            if !is_aside {
                self.settle(peer);
            }
            self.heard(now.time);
            if bytes.len() > BASE_FRAME_BYTES {
                self.path.on_long_frame(now.time);
            }
            let frame = Frame::decode(bytes);
            let is_about_probe = matches!(frame, Ok(Frame::Query { .. } | Frame::Reply { .. }));
            may_probe |= is_about_probe;
            // An honest peer gives each packet and fragment a datagram of its own.
            if !std::mem::take(&mut is_first)
                || is_about_probe
                || matches!(frame, Ok(Frame::Twin(_) | Frame::Clock { .. } | Frame::Unknown(_)))
            {
                self.spend_frames(now.time, 1)?;
            }
            let packet = frame.and_then(|frame| self.handle_frame(now, wire, frame));
            if !is_aside {
                self.deliver(peer, packet, inputs);
            } else if let Ok(Some(packet)) = packet {
                self.earn(packet.len() + FRAMING_BYTES);
                self.aside_packets.push_back(packet);
            }
        }
        let longest_bytes = self.window.take_longest_acknowledged();
        self.path.on_acknowledged(longest_bytes, self.window.acknowledged());
        if may_probe {
            self.probe_path(now, wire);
        }
        if self.stage == Stage::Unconfirmed(peer)
            && self.connection.stats().frame_rx.handshake_done > 0
        {
            self.settle(peer);
        }
        Ok(())
    }

    /// Passes on what a frame has held or completed.
    pub(super) fn deliver(
        &mut self,
        peer: PeerId,
        packet: Result<Option<Bytes>, Malformed>,
        inputs: &mut Inputs,
    ) {
        match packet {
            Ok(Some(packet)) => {
                self.earn(packet.len() + FRAMING_BYTES);
                inputs.push_packet(peer, packet);
            }
            Ok(None) => {}
            Err(Malformed) => inputs.push_back(Input::Malformed(peer)),
        }
    }

    /// Acts on one frame, and gives the packet that it holds or completes.
    fn handle_frame(
        &mut self,
        now: Now,
        wire: &mut Wire,
        frame: Frame,
    ) -> Result<Option<Bytes>, Malformed> {
        match frame {
            Frame::Packet(packet) => return Ok(Some(packet)),
            Frame::Fragment(fragment) => return join(&mut self.fragments, fragment, wire),
            Frame::Clock { second, confirms } => {
                self.bypass.iter_mut().for_each(|it| it.on_clock(now.time, second, confirms))
            }
            // A probe's short frame proves nothing: QUIC may have sent it in another datagram.
            Frame::Probe { frame_bytes: ..BASE_FRAME_BYTES, .. } => {}
            Frame::Probe { id, .. } => self.path.on_peer_probe(id),
            Frame::Query { id } => {
                let arrived = self.path.on_query(now.time, id);
                if !self.send_if_affordable(now, wire, Frame::Reply { id, arrived }) {
                    wire.counters().dropped.unaffordable += 1;
                }
            }
            Frame::Unknown(_) => wire.counters().dropped.unknown_frame += 1,
            Frame::Twin(frame) => self.twin_frames.push_back(*frame),
            Frame::Reply { id, arrived } => self.path.on_reply(id, arrived, wire.access_link()),
        }
        Ok(None)
    }

    /// Charges the peer for those of QUIC's own frames that make QUIC store or compute something.
    pub fn charge_quic_frames(&mut self, now: Time) -> Result<(), Overdrawn> {
        let frames = self.connection.stats().frame_rx;
        let others = frames.new_connection_id
            + frames.retire_connection_id
            + frames.new_token
            + frames.crypto;
        let totals = [others, frames.path_challenge, frames.datagram];
        let paid = std::mem::replace(&mut self.paid_frames, totals);
        let [others, challenges, datagrams] = [0, 1, 2].map(|kind| totals[kind] - paid[kind]);
        if challenges > 0 {
            self.bypass.iter_mut().for_each(|bypass| bypass.close(now));
        }
        // When our address changes, an honest peer puts a challenge beside each datagram for a round trip.
        let unpaid = others + challenges.saturating_sub(datagrams);
        self.spend_frames(now, unpaid as usize)
    }

    pub(super) fn spend_frames(&mut self, now: Time, frames: usize) -> Result<(), Overdrawn> {
        let paid = self.allowance().is_none_or(|allowance| allowance.spend_frames(now, frames));
        if paid { Ok(()) } else { Err(Overdrawn) }
    }
}

/// Adds a fragment, and gives the packet that it completes.
pub(super) fn join(
    fragments: &mut Fragments,
    fragment: Fragment,
    wire: &Wire,
) -> Result<Option<Bytes>, Malformed> {
    match fragments.join(fragment)? {
        Joined::Packet(packet) => return Ok(Some(packet)),
        Joined::Incomplete { evicted } => wire.counters().dropped.incomplete += evicted,
    }
    Ok(None)
}
