//! Slows the protocol's time, for tests of what a recipe saves.
//!
//! A receiver that gains nothing for 150 ms rightly asks for the block's own chunks, and then the recipe
//! saves little. In slow motion all of the protocol's timers keep their proportions and that one takes
//! 7.5 s, so a busy machine is still a quick one.

use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use swell_node::Builder;
use swell_protocol::wire::Packet;
use swell_protocol::{Engine, Input, Output, PeerId, Swarm, Time};

const SLOWER: u32 = 50;
/// It ends by itself before the transport, whose clock is not slowed, takes a quiet link for dead.
const LONGEST: Duration = Duration::from_secs(20);

/// One switch for all the nodes of a network.
#[derive(Clone, Default)]
pub struct SlowMotion(Arc<Mutex<Option<Instant>>>);

impl SlowMotion {
    pub fn fit(&self, builder: Builder) -> Builder {
        let switch = self.clone();
        builder.wrap_engine(|swarm| Box::new(Slowed { swarm, switch, last: None }))
    }

    pub fn begin(&self) {
        *self.0.lock().unwrap() = Some(Instant::now() + LONGEST);
    }

    pub fn end(&self) {
        *self.0.lock().unwrap() = None;
    }

    fn factor(&self) -> u32 {
        if self.0.lock().unwrap().is_some_and(|end| Instant::now() < end) { SLOWER } else { 1 }
    }
}

struct Slowed {
    swarm: Swarm,
    switch: SlowMotion,
    /// The last time that the driver gave, and what the swarm was told then.
    last: Option<(Time, Time)>,
}

impl Slowed {
    fn inner(&mut self, now: Time) -> Time {
        let (outer, inner) = self.last.unwrap_or((now, now));
        self.last.insert((now, inner + (now - outer) / self.switch.factor())).1
    }
}

impl Engine for Slowed {
    fn handle(&mut self, now: Time, input: Input) {
        let now = self.inner(now);
        self.swarm.handle(now, input);
    }

    fn poll_transmit(&mut self, now: Time) -> Option<(PeerId, Packet)> {
        let now = self.inner(now);
        self.swarm.poll_transmit(now)
    }

    fn poll_output(&mut self) -> Option<Output> {
        self.swarm.poll_output()
    }

    fn deadline(&self) -> Time {
        let Some((outer, inner)) = self.last else { return self.swarm.deadline() };
        let wait = (self.swarm.deadline() - inner).min(LONGEST);
        // The switch wakes nobody.
        outer + (wait * self.switch.factor()).min(Duration::from_millis(10))
    }

    fn swarm(&self) -> &Swarm {
        &self.swarm
    }
}
