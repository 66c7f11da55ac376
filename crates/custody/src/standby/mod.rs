//! Gets blocks out of a process that is on standby.
//!
//! Its twin has the key's links, and may lack what this disk has confirmed. But it keeps connections to a few peers,
//! to hear its twin through. Such a peer asks it for each block that the peer lacks and that somebody looks for.
//! The peer [pulls](Pulls) the block, takes over its term as in a drain, and then serves it in the usual way.
//! It also reads the standby's [list](StandbyLists), since no other may have those headers.

mod lists;
mod pulls;
mod serving;

use swell_codec::Root;
use swell_types::PeerId;
use swell_types::wire::Spare;

use self::lists::StandbyLists;
pub use self::pulls::Pulled;
use self::pulls::{Pulls, WANT_AGAIN};
use self::serving::Serving;
use crate::Output;
use crate::cx::Cx;
use crate::holdings::Holdings;

/// So many roots are asked about in a tick: usually, and while a standby is known to be connected.
const ASKS_PER_TICK: [usize; 2] = [2, 16];

#[derive(Clone, Debug, Default)]
pub struct Standby {
    /// The side of a peer at which processes stand by.
    pub lists: StandbyLists,
    pub pulls: Pulls,
    own_asks: usize,
    /// The peers' searches that have been passed on in this tick.
    passed_on: usize,
    /// The side of the process that is on standby.
    pub serving: Serving,
}

pub fn send(cx: &mut Cx, to: Option<PeerId>, message: Spare) {
    cx.outputs.push_back(Output::Spare(to, Box::new(message)));
}

impl Standby {
    /// A peer looks for a block, and may have no connection to a standby itself.
    pub fn pass_on_search(&mut self, cx: &mut Cx, holdings: &Holdings, root: Root) {
        let Self { lists, passed_on, .. } = self;
        if lists.has_standby() && *passed_on < ASKS_PER_TICK[1] && holdings.lacks_block(root) {
            self.passed_on += 1;
            self.pulls.ask(cx, root);
        }
    }

    pub fn on_tick(&mut self, cx: &mut Cx, holdings: &mut Holdings) {
        self.passed_on = 0;
        self.serving.on_tick(cx, holdings);
        self.pulls.on_tick(cx);
        self.lists.on_tick(cx, holdings);
        let waiting = holdings.requests.iter().filter(|(_, it)| cx.now - it.since >= WANT_AGAIN);
        let unoffered = holdings.jobs.fetches().filter(|(_, is_unoffered)| *is_unoffered);
        let sought = waiting.map(|it| *it.0).chain(unoffered.map(|it| it.0.commitment.root()));
        let sought = Vec::from_iter(sought.filter(|&root| holdings.lacks_block(root)));
        for _ in 0..ASKS_PER_TICK[usize::from(self.lists.has_standby())].min(sought.len()) {
            self.own_asks = (self.own_asks + 1) % sought.len();
            self.pulls.ask(cx, sought[self.own_asks]);
        }
    }
}
