//! The context that every part is called with: the time, randomness, the budget for repair, and a place for its results.

use std::collections::VecDeque;

use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;

use crate::explain::{Records, Step};
use crate::repair::RepairBudget;
use crate::seam::Report;
use crate::signal::Signal;
use crate::wire::Message;
use crate::{BlockId, Counters, Dropped, Event, Incident, Output, PeerId, Time};

/// The signals, or outputs, that room is kept for.
const USUAL_BURST: usize = 128;

/// It is passed down with each call, and no part stores it.
pub(crate) struct Cx {
    pub now: Time,
    pub rng: ChaCha8Rng,
    pub counters: Counters,
    pub records: Records,
    pub repair: RepairBudget,
    /// The largest [scale](crate::Membership::scale) so far, by which the limits of followers and upstreams grow.
    pub scale: usize,
    /// The router empties this before it returns to the driver.
    signals: VecDeque<Signal>,
    /// The driver empties these three after every batch of inputs.
    outputs: VecDeque<Output>,
    reports: VecDeque<Report>,
    events: VecDeque<Event>,
}

impl Cx {
    pub fn new(now: Time, seed: [u8; 32]) -> Self {
        Self {
            now,
            rng: ChaCha8Rng::from_seed(seed),
            counters: Counters::default(),
            records: Records::default(),
            repair: RepairBudget::new(now),
            scale: 1,
            signals: VecDeque::new(),
            outputs: VecDeque::new(),
            reports: VecDeque::new(),
            events: VecDeque::new(),
        }
    }

    /// Tells another part something.
    pub fn raise(&mut self, signal: Signal) {
        self.records.on_signal(self.now, &signal);
        self.signals.push_back(signal);
    }

    pub fn has_signals(&self) -> bool {
        !self.signals.is_empty()
    }

    /// Sends a control message, if the peer is connected.
    pub fn send(&mut self, peer: PeerId, message: Message) {
        self.raise(Signal::Send(peer, message));
    }

    /// Gives the driver something to do.
    pub fn output(&mut self, output: Output) {
        self.records.on_output(self.now, &output);
        self.outputs.push_back(output);
    }

    /// Tells custody and signing something.
    pub fn report(&mut self, report: Report) {
        self.records.on_report(self.now, &report);
        self.reports.push_back(report);
    }

    /// Gives the chain news.
    pub fn emit(&mut self, event: Event) {
        self.events.push_back(event);
    }

    /// Notes for the operator something that has happened to a block or its recipe.
    pub fn note(&mut self, block: BlockId, step: Step<PeerId>) {
        self.records.note(self.now, block, step);
    }

    pub fn count_drop(&mut self, kind: Dropped) {
        self.counters.dropped.add(kind, 1);
    }

    pub fn count(&mut self, incident: Incident) {
        self.counters.incidents.add(incident, 1);
    }

    /// Gives back the room that a burst took.
    pub fn shrink(&mut self) {
        self.signals.shrink_to(USUAL_BURST);
        self.outputs.shrink_to(USUAL_BURST);
        self.reports.shrink_to(USUAL_BURST);
    }

    pub fn next_signal(&mut self) -> Option<Signal> {
        let signal = self.signals.pop_front();
        if signal.is_none() {
            // The ring begins again at its start, which is in the processor's cache.
            self.signals.clear();
        }
        signal
    }

    pub fn next_report(&mut self) -> Option<Report> {
        self.reports.pop_front()
    }

    pub fn next_event(&mut self) -> Option<Event> {
        self.events.pop_front()
    }

    pub fn next_output(&mut self) -> Option<Output> {
        self.outputs.pop_front()
    }
}
