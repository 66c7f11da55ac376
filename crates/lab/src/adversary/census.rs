//! Counts a node's links from outside its swarm, by the connections that its driver reports.

use std::collections::BTreeSet;

use swell_protocol::{Input, Output, PeerId, live};

/// The links of one process.
#[derive(Debug, Default)]
pub struct Census(BTreeSet<PeerId>);

impl Census {
    /// Takes an input into account. If it brings a link, this gives how many there are now.
    pub fn input(&mut self, input: &Input) -> Option<usize> {
        match input {
            Input::Live(live::Input::Connected { peer, .. }) => {
                self.0.insert(*peer).then_some(self.0.len())
            }
            Input::Live(live::Input::Disconnected(peer)) => {
                self.0.remove(peer);
                None
            }
            _ => None,
        }
    }

    /// Takes an output into account.
    pub fn output(&mut self, output: &Output) {
        if let Output::Live(live::Output::Close(peer)) = output {
            self.0.remove(peer);
        }
    }
}
