//! A session's use of its [bypass](crate::transport::bypass).

use std::sync::Arc;

use swell_protocol::live::Input;
use swell_protocol::wire::{FRAMING_BYTES, Malformed, Packet};

use super::receiving::join;
use super::{Session, Stage};
use crate::clock::Now;
use crate::transport::budget::Priority;
use crate::transport::bypass::{Batch, Opened, Opener, Way};
use crate::transport::frame::Frame;
use crate::transport::inputs::Inputs;
use crate::transport::wire::Wire;

impl Session {
    /// Sends the protocol's packets that are waiting, or gives them as a batch for the caller to send.
    pub fn send_outgoing(&mut self, now: Now, wire: &mut Wire) -> Option<Batch> {
        let packets = Some(std::mem::take(&mut self.outgoing)).filter(|it| !it.is_empty())?;
        if self.bypass.as_ref().is_some_and(|bypass| bypass.is_clock_due(now.time, false)) {
            self.tell_clock(now, wire, false);
        }
        if let Some(link) = self.link.as_mut().filter(|link| link.paths.has_spare()) {
            let urgency = packets.iter().filter_map(|it| Some(it.stamp?.urgent)).max();
            urgency.inspect(|&is_urgent| link.paths.on_sent(now.time, packets.len(), is_urgent));
        }
        let way = self.choose_way(now, packets.len());
        if way == Way::Sealed {
            self.probe_path(now, wire);
            // No packet of QUIC's may come for its acknowledgements to ride on.
            self.run_timers(now, wire);
            return self.batch(now, wire, packets);
        }
        for (nth, packet) in packets.iter().enumerate() {
            // If a trial is lost, the packets around it show that at once.
            if way == Way::Trial && nth == packets.len() / 2 {
                self.flush(now, wire);
                self.batch(now, wire, vec![packet.clone()])?.send(now.real, wire);
            } else {
                self.send(now, wire, packet);
                self.probe_path(now, wire);
            }
        }
        self.flush(now, wire);
        None
    }

    fn choose_way(&mut self, now: Now, packets: usize) -> Way {
        // A peer can claim to have moved to anybody's address. Only QUIC checks that before it sends much there.
        let is_proved = matches!(self.stage, Stage::Settled(_)) && self.remote() == self.origin;
        let Some(bypass) = self.bypass.as_mut().filter(|_| is_proved) else { return Way::Quic };
        if bypass.outbox.take_refusal() {
            self.path.on_refused(self.payload_bytes.into());
        }
        bypass.choose(now.time, packets, self.connection.rtt())
    }

    /// Makes a batch, and accounts for all that it will take on the wire.
    fn batch(&mut self, now: Now, wire: &mut Wire, packets: Vec<Packet>) -> Option<Batch> {
        let (route, limit) = (self.route, self.frame_limit());
        let batch = self.bypass.as_mut()?.batch(now.time, route, packets, limit);
        if batch.split_packets > 0 {
            wire.counters().split_packets += u64::from(batch.split_packets);
            self.path.on_split(batch.split_packets);
        }
        self.earn(batch.counted_bytes);
        wire.report(self.peer(), batch.overhead_bytes);
        Some(batch)
    }

    pub fn has_opener(&self, opener: &Arc<Opener>) -> bool {
        self.bypass.as_ref().is_some_and(|bypass| Arc::ptr_eq(&bypass.opener, opener))
    }

    /// Acts on what its sealed datagrams have brought, and adds their packets to `inputs`.
    pub fn on_opened(&mut self, now: Now, wire: &mut Wire, inputs: &mut Inputs, opened: Opened) {
        let (Some(peer), Some(bypass)) = (self.peer(), &mut self.bypass) else { return };
        match opened {
            Opened::Run(run) => {
                self.earn(run.chunks().len() * run.wire_bytes_each());
                inputs.push_back(Input::Run(peer, run));
            }
            Opened::Proof(packet) => {
                self.earn(packet.wire_bytes());
                inputs.push_back(Input::Packet(peer, packet));
            }
            Opened::Frame(bytes) => {
                let mut is_unknown = false;
                let packet = Frame::decode(bytes).and_then(|frame| match frame {
                    Frame::Packet(packet) => Ok(Some(packet)),
                    Frame::Fragment(fragment) => join(&mut bypass.fragments, fragment, wire),
                    Frame::Unknown(_) => {
                        wire.counters().dropped.unknown_frame += 1;
                        is_unknown = true;
                        Ok(None)
                    }
                    _ => Err(Malformed),
                });
                self.is_overdrawn |= is_unknown && self.spend_frames(now.time, 1).is_err();
                self.deliver(peer, packet, inputs);
            }
            Opened::Question => {
                if bypass.on_question(now.time) {
                    self.tell_clock(now, wire, true);
                }
            }
            // Anybody could have sent it, so it is no sign of life.
            Opened::Unreadable(datagrams) => {
                wire.counters().dropped.stray += datagrams as u64;
                if bypass.is_clock_due(now.time, true) {
                    self.tell_clock(now, wire, false);
                }
                return;
            }
        }
        self.heard(now.time);
    }

    /// Queues the frame for the next flush, so that it can share a datagram with an acknowledgement.
    fn tell_clock(&mut self, now: Now, wire: &mut Wire, confirms: bool) {
        let Some(bypass) = &mut self.bypass else { return };
        let frame = bypass.tell_clock(now.time, confirms).encode();
        let priority = if confirms { Priority::Medium } else { Priority::Low };
        if self.meter.pay(now.time, &mut wire.cap(), frame.len() + FRAMING_BYTES, priority) {
            self.push(wire, frame);
        }
    }
}
