//! The sending half of an emulated link: the uplink, and the datagrams that wait in it.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use swell_node::{Burst, Route};

use super::{STAMP_BYTES, true_link};
use crate::links::{Fate, HEADER_BYTES, MAX_DATAGRAM_BYTES, Packet, Shaper};
use crate::testnet::board::{Board, Count};
use crate::testnet::setup::Setup;

/// Datagrams for another machine that depart this close together wait for each other.
const RUN_SPAN: Duration = Duration::from_micros(500);

pub struct Outbound {
    index: usize,
    stretch: f64,
    board: Arc<Board>,
    /// For each validator, whether it is on this machine.
    is_local: Vec<bool>,
    uplink: Shaper<Outgoing>,
    /// For other machines, in order of departure. The uplink's queue bounds it.
    departing: VecDeque<(Parcel, Vec<u8>)>,
}

/// A datagram that waits in the uplink.
struct Outgoing {
    peer: usize,
    route: Route,
    bytes: Vec<u8>,
}

impl Packet for Outgoing {
    fn wire_bytes(&self) -> usize {
        self.bytes.len() + HEADER_BYTES
    }
}

/// A burst for the kernel, without its bytes.
#[derive(Clone, Copy)]
pub struct Parcel {
    pub peer: usize,
    pub route: Route,
    /// When it leaves the uplink.
    pub departure: Duration,
    pub bytes: usize,
    pub segment_bytes: usize,
}

/// The bursts that one thread is to give the kernel, once it has let go of the uplink.
#[derive(Default)]
pub struct Tray {
    pub parcels: Vec<Parcel>,
    /// Their bytes, end to end.
    pub bytes: Vec<u8>,
}

impl Outbound {
    pub fn new(setup: &Setup, index: usize, board: Arc<Board>) -> Self {
        let (plan, stretch) = (&setup.plan, setup.stretch);
        let queue = plan.queues(index).up.stretched(stretch);
        Self {
            uplink: Shaper::new(true_link(&board, index, stretch).up_bps, queue),
            is_local: (0..plan.validators.len()).map(|peer| setup.is_local(peer)).collect(),
            departing: VecDeque::new(),
            index,
            stretch,
            board,
        }
    }

    pub fn send(&mut self, now: Duration, peer: usize, burst: Burst<'_>, tray: &mut Tray) {
        let Burst { route, segment_bytes, .. } = burst;
        self.uplink.set_rate(true_link(&self.board, self.index, self.stretch).up_bps);
        let datagrams = burst.bytes.chunks(segment_bytes);
        let datagrams = datagrams.filter(|datagram| datagram.len() <= MAX_DATAGRAM_BYTES);
        match &mut self.uplink {
            Shaper::Fifo(cap) => {
                let mut offer = |datagram: &[u8]| cap.offer(now, datagram.len() + HEADER_BYTES);
                let departures: Vec<_> = datagrams.map(|bytes| (offer(bytes), bytes)).collect();
                self.depart(peer, route, segment_bytes, &departures, tray);
            }
            Shaper::Fair(queues) => {
                let mut settled = Vec::new();
                for datagram in datagrams {
                    let outgoing = Outgoing { peer, route, bytes: datagram.to_vec() };
                    queues.offer(now, peer, outgoing, |sent, fate| settled.push((sent, fate)));
                }
                queues.advance(now, |sent, fate| settled.push((sent, fate)));
                self.depart_each(settled, tray);
            }
        }
    }

    /// Sends datagrams of one burst, each with the time at which it leaves the uplink, if it does.
    fn depart(
        &mut self,
        peer: usize,
        route: Route,
        segment_bytes: usize,
        departures: &[(Option<Duration>, &[u8])],
        tray: &mut Tray,
    ) {
        let (mut run_began, mut sent, mut egress_bytes) = (None, 0, 0);
        for &(departure, datagram) in departures {
            let Some(departure) = departure else {
                self.board.add(self.index, Count::UplinkDrops, 1);
                self.board.add(self.index, Count::UplinkDropBytes, datagram.len() + HEADER_BYTES);
                continue;
            };
            sent += 1;
            egress_bytes += datagram.len() + HEADER_BYTES;
            let parcel = Parcel { peer, route, departure, bytes: 0, segment_bytes };
            if self.is_local[peer] {
                if sent == 1 {
                    tray.parcels
                        .push(Parcel { segment_bytes: segment_bytes + STAMP_BYTES, ..parcel });
                }
                tray.parcels.last_mut().expect("it has one").bytes += STAMP_BYTES + datagram.len();
                tray.bytes.extend((departure.as_nanos() as u64).to_le_bytes());
                tray.bytes.extend_from_slice(datagram);
            } else if let Some((run, bytes)) = self.departing.back_mut()
                && run_began.is_some_and(|began| departure - began <= RUN_SPAN)
            {
                run.departure = departure;
                bytes.extend_from_slice(datagram);
            } else {
                run_began = Some(departure);
                self.departing.push_back((parcel, datagram.to_vec()));
            }
        }
        self.board.add(self.index, Count::Sent, sent);
        self.board.add(self.index, Count::EgressBytes, egress_bytes);
    }

    /// Sends datagrams that have waited in the uplink, and no longer form bursts.
    fn depart_each(&mut self, settled: Vec<(Outgoing, Fate)>, tray: &mut Tray) {
        for (Outgoing { peer, route, bytes }, fate) in settled {
            let departure = if let Fate::Delivered(at) = fate { Some(at) } else { None };
            self.depart(peer, route, bytes.len(), &[(departure, &bytes)], tray);
        }
    }

    /// Sends what has waited until `now`.
    pub fn advance(&mut self, now: Duration, tray: &mut Tray) {
        let mut settled = Vec::new();
        self.uplink.advance(now, |sent, fate| settled.push((sent, fate)));
        self.depart_each(settled, tray);
        while let Some((run, bytes)) = self.departing.pop_front_if(|it| it.0.departure <= now) {
            tray.parcels.push(Parcel { bytes: bytes.len(), ..run });
            tray.bytes.extend_from_slice(&bytes);
        }
    }

    pub fn due(&self) -> Option<Duration> {
        let departing = self.departing.front().map(|(run, _)| run.departure);
        self.uplink.next_due().into_iter().chain(departing).min()
    }

    /// True if one call may send what another has queued, so that the order holds only while calls take turns.
    pub fn holds_back(&self) -> bool {
        matches!(self.uplink, Shaper::Fair(_))
    }
}
