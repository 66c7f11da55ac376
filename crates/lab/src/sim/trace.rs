//! Everything that one validator's engine hears and says, a line each, for debugging a seed.

use std::time::Duration;

use swell_protocol::wire::{Message, Packet};
use swell_protocol::{Event, Input, Output, PeerId};

pub(super) fn input(now: Duration, input: &Input) {
    match input {
        Input::Packet(peer, packet) => self::packet(now, "from", *peer, packet),
        Input::Overhead { .. } => {}
        Input::Loaded(block, Ok(pieces)) => {
            line(now, format!("Loaded({block:?}, {} chunks)", pieces.chunks.len()));
        }
        other => line(now, format!("{other:?}")),
    }
}

pub(super) fn output(now: Duration, output: &Output) {
    let text = match output {
        Output::Rebuild(block, ..) => format!("Rebuild({block:?})"),
        Output::Save(header, kept) => format!("Save({:?}, {})", header.id(), kept.indexes().len()),
        Output::Answer(root, _) => format!("Answer({root:?})"),
        Output::Event(Event::Announced(header, _)) => format!("Announced({:?})", header.id()),
        Output::Event(Event::Custody(block, kept)) => {
            format!("Custody({block:?}, {:?})", kept.chunks)
        }
        Output::Event(Event::Dispersed(proof)) => format!("Dispersed({:?})", proof.header.id()),
        other => format!("{other:?}"),
    };
    line(now, text);
}

/// Acknowledgements and probes are left out.
pub(super) fn packet(now: Duration, way: &str, PeerId(peer): PeerId, packet: &Packet) {
    for (_, message) in &packet.messages {
        let text = match message {
            Message::Announce(alias, header) => format!("Announce({alias}, {:?})", header.id()),
            Message::Watch(header) => format!("Watch({:?})", header.id()),
            Message::Headers(headers) => {
                format!("Headers({:?})", Vec::from_iter(headers.iter().map(|h| h.id())))
            }
            Message::Receipts(block, receipts) => {
                format!("Receipts({block:?}, {})", receipts.len())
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
