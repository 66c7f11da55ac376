//! The context that every part of custody is called with.

use std::collections::VecDeque;

use rand_chacha::ChaCha8Rng;
use swell_types::seam::{Command, Links};
use swell_types::wire::Control;
use swell_types::{Config, Event, Membership, PeerId, Time};

use crate::Output;

/// What a part can read, and the place for its results. No part stores it.
pub struct Cx<'a> {
    pub now: Time,
    pub config: &'a Config,
    pub members: &'a Membership,
    /// The last tick's snapshot, with the links that have come and gone since.
    pub links: &'a Links,
    pub rng: &'a mut ChaCha8Rng,
    pub outputs: &'a mut VecDeque<Output>,
}

impl Cx<'_> {
    pub fn command(&mut self, command: Command) {
        self.outputs.push_back(Output::Live(command));
    }

    pub fn send(&mut self, peer: PeerId, message: impl Into<Control>) {
        self.command(Command::Send(peer, Box::new(message.into())));
    }

    pub fn report(&mut self, event: Event) {
        self.outputs.push_back(Output::Event(event));
    }
}
