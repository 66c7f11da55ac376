//! One direction of the link: its meter, its controller, and what the last period showed.

use std::time::Duration;

use super::burst::{BurstMeter, Grain, PeakMeter};
use super::controller::{Controller, Flow};
use super::meter::{Meter, Reading, median};
use super::{PADDED_BYTES, PERIOD, STANDING_QUEUE, Sample};
use crate::{IndexSet, PeerId, Time};

/// This many of a flow's first pieces say whether a queue was there before them.
const FIRST_PIECES: usize = 5;

pub(super) struct Gauge {
    pub meter: Meter,
    /// Present while a burst is under way.
    pub burst: Option<BurstMeter>,
    peak: PeakMeter,
    pub controller: Controller,
    /// The bytes that have arrived, or been acknowledged, since the period began.
    delivered_bytes: usize,
    began_at: Time,
    /// The peers whose paths have carried pieces since then. Others carry too little to be read, or
    /// trains that are meant to fill the link at their far end.
    pub carriers: IndexSet,
    /// When the first pieces of a flow passed the link, and the queue that they met. It is `None` from
    /// the flow's first reading until it ends.
    pub first_pieces: Option<Vec<(Time, Duration)>>,
    /// What the last period showed.
    pub queue: Duration,
    pub is_dropping: bool,
}

impl Gauge {
    pub fn new(now: Time, controller: Controller) -> Self {
        Self {
            meter: Meter::new(),
            burst: None,
            peak: PeakMeter::default(),
            controller,
            delivered_bytes: 0,
            began_at: now,
            carriers: IndexSet::default(),
            first_pieces: None,
            queue: Duration::ZERO,
            is_dropping: false,
        }
    }

    pub fn observe(&mut self, peer: PeerId, sample: Sample) {
        self.delivered_bytes += sample.bytes;
        self.meter.observe(peer, sample);
        if let Some(burst) = &mut self.burst {
            burst.observe(peer, sample);
        }
    }

    /// Lets pieces raise the estimate by the rate that they reached for a moment.
    pub fn read_peak(&mut self, sample: Sample, grain: Grain) {
        if sample.arrived > 0
            && let Some(rate) = self.peak.observe(sample, grain)
        {
            self.controller.on_peak(rate);
        }
    }

    pub fn on_pieces(&mut self, peer: PeerId, sample: Sample) {
        self.carriers.insert(peer.0);
        if let Some(first) = self.first_pieces.as_mut().filter(|_| sample.arrived > 0) {
            first.push((sample.sent_at, sample.queue));
            first.sort_unstable();
            first.truncate(FIRST_PIECES);
        }
    }

    /// Forgets what has been counted.
    pub fn restart(&mut self, now: Time) {
        self.meter.restart(now..Time::NEVER);
        self.burst = None;
        (self.delivered_bytes, self.began_at) = (0, now);
    }

    pub fn end_period(
        &mut self,
        now: Time,
        reading: Option<Reading>,
        flow: Flow,
        may_compete: bool,
    ) {
        let span = (now - std::mem::replace(&mut self.began_at, now)).max(PERIOD);
        let delivered = std::mem::take(&mut self.delivered_bytes) as f64 / span.as_secs_f64();
        let finding = self.controller.on_traffic(reading, delivered, flow);
        // A queue that even the first pieces met is another flow's, unless they could have made it themselves.
        let own_queue_s = (FIRST_PIECES * PADDED_BYTES) as f64 / self.controller.rate();
        if let Some(first) = self.first_pieces.take_if(|_| reading.is_some())
            && median(first.iter().map(|(_, queue)| queue.as_secs_f64()))
                > Some(STANDING_QUEUE.as_secs_f64().max(own_queue_s))
            && may_compete
        {
            self.controller.begin_competing();
        }
        self.queue = reading.map_or(Duration::ZERO, |reading| reading.queue);
        self.is_dropping = finding.is_some_and(|finding| finding.dropped > 0.0);
    }
}
