//! Everything that one validator's engine hears, decides and says, a line each, for debugging a seed.

use std::cell::Cell;
use std::fmt;
use std::time::Duration;

use swell_protocol::custody::{self, DiskJob, DiskNews};
use swell_protocol::wire::{Message, Packet};
use swell_protocol::{Engine, Event, Input, Output, PeerId, Swarm, Time, live};
use tracing_subscriber::filter::dynamic_filter_fn;
use tracing_subscriber::fmt::format::Writer;
use tracing_subscriber::prelude::*;

use super::clock::Clock;

thread_local! {
    /// The virtual time, while this thread is inside the traced validator's engine.
    static TRACED_AT: Cell<Option<Duration>> = const { Cell::new(None) };
}

/// From now on, prints the `tracing` events that are raised within [`decisions`].
pub(super) fn print_decisions() {
    let clock: fn(&mut Writer) -> fmt::Result =
        |line| write!(line, "{:9.3}", TRACED_AT.get().unwrap_or_default().as_secs_f64());
    let lines = tracing_subscriber::fmt::layer().with_writer(std::io::stderr).with_timer(clock);
    let is_traced = dynamic_filter_fn(|_, _| TRACED_AT.get().is_some());
    tracing_subscriber::registry().with(lines.with_filter(is_traced)).init();
}

/// Prints all that passes between this engine and its process, whose clock this is.
pub(super) fn wrap(inner: Box<dyn Engine>, clock: Clock) -> Box<dyn Engine> {
    Box::new(Traced { inner, clock, now: Duration::ZERO })
}

struct Traced {
    inner: Box<dyn Engine>,
    clock: Clock,
    /// The true time of the last call.
    now: Duration,
}

impl Engine for Traced {
    fn handle(&mut self, now: Time, input: Input) {
        self.now = self.clock.when(now);
        self::input(self.now, &input);
        decisions(self.now, || self.inner.handle(now, input));
    }

    fn handle_run(&mut self, now: Time, peer: PeerId, run: swell_protocol::wire::Run) {
        self.now = self.clock.when(now);
        run.clone().into_packets().for_each(|it| packet(self.now, "from", peer, &it));
        decisions(self.now, || self.inner.handle_run(now, peer, run));
    }

    fn poll_transmit(&mut self, now: Time) -> Option<(PeerId, Packet)> {
        self.now = self.clock.when(now);
        let next = decisions(self.now, || self.inner.poll_transmit(now));
        next.inspect(|(peer, sent)| packet(self.now, "to", *peer, sent))
    }

    fn poll_output(&mut self) -> Option<Output> {
        self.inner.poll_output().inspect(|next| output(self.now, next))
    }

    fn deadline(&self) -> Time {
        self.inner.deadline()
    }

    fn swarm(&self) -> &Swarm {
        self.inner.swarm()
    }
}

/// Makes a call into the engine, and prints the events that it raises.
fn decisions<T>(now: Duration, call: impl FnOnce() -> T) -> T {
    TRACED_AT.set(Some(now));
    let result = call();
    TRACED_AT.set(None);
    result
}

fn input(now: Duration, input: &Input) {
    match input {
        Input::Live(live::Input::Packet(peer, packet)) => self::packet(now, "from", *peer, packet),
        Input::Live(live::Input::Overhead { .. }) => {}
        Input::Custody(custody::Input::Disk(DiskNews::Loaded(root, Ok(pieces)))) => {
            line(now, format!("Loaded({root:?}, {} chunks)", pieces.chunks.len()));
        }
        other => line(now, format!("{other:?}")),
    }
}

fn output(now: Duration, output: &Output) {
    let text = match output {
        Output::Live(live::Output::Rebuild(block, ..)) => format!("Rebuild({block:?})"),
        Output::Disk(DiskJob::Age(_)) => return,
        Output::Disk(DiskJob::Save(save)) => {
            let claims =
                Vec::from_iter(save.claims.iter().map(|claim| (claim.key(), claim.slot())));
            let (root, chunks) = (save.commitment.root(), save.chunks.indexes().len());
            format!("Save({}, {root:?}, {claims:?}, {chunks} chunks)", save.id)
        }
        Output::Answer(root, _) => format!("Answer({root:?})"),
        Output::Event(Event::Announced(header, _)) => format!("Announced({:?})", header.id()),
        Output::Event(Event::Custody { block, receipt, .. }) => {
            format!("Custody({block:?}, {:?})", receipt.chunks)
        }
        Output::Event(Event::Dispersed(proof)) => format!("Dispersed({:?})", proof.header.id()),
        other => format!("{other:?}"),
    };
    line(now, text);
}

/// Acknowledgements and probes are left out.
fn packet(now: Duration, way: &str, PeerId(peer): PeerId, packet: &Packet) {
    for (_, message) in &packet.messages {
        let text = match message {
            Message::Announce(alias, header) => format!("Announce({alias}, {:?})", header.id()),
            Message::Watch(header) => format!("Watch({:?})", header.id()),
            Message::Receipts(block, receipts) => {
                format!("Receipts({block:?}, {})", receipts.0.len())
            }
            other => format!("{other:?}"),
        };
        line(now, format!("{way} {peer}: {text}"));
    }
    if let Some(piece) = &packet.piece {
        line(now, format!("{way} {peer}: {:?} of {}, {:?}", piece.id, piece.alias, piece.hop));
    }
}

fn line(now: Duration, text: String) {
    eprintln!("{:9.3}  {text}", now.as_secs_f64());
}
