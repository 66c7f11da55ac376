//! Connects the [polls of timings](crate::timings) to the links, and to this node's own records.

use swell_codec::Root;
use swell_types::seam::{Command, Report};
use swell_types::wire::Control;
use swell_types::wire::timings::Timings;
use swell_types::{FollowerId, Slot};

use super::Swarm;
use crate::explain::Explanation;
use crate::timings::Order;
use crate::{Output, QueryId};

impl Swarm {
    fn explanation(&self, (root, slot): (Root, Option<Slot>)) -> Option<Explanation> {
        let newest = self.custody.custodian().blocks(Some(root), slot, 1, self.live.members());
        let (_, mut block) = newest.into_iter().next()?;
        self.live.complete(&mut block);
        Some(self.live.explain(block))
    }

    pub(super) fn begin_poll(&mut self, id: QueryId, block: (Root, Option<Slot>)) {
        let own = self.explanation(block);
        self.polls.begin(id, block, own, self.live.members(), self.is_follower);
    }

    pub(super) fn tell_polls(&mut self, report: &Report) {
        match report {
            Report::Tick(links) => self.polls.on_tick(self.now, self.live.members(), links),
            Report::Message(peer, control)
                if !self.is_follower && FollowerId::of(*peer).is_none() =>
            {
                match **control {
                    Control::Timings { message: Timings::Ask { root, slot } } => {
                        let own = self.explanation((root, slot));
                        self.polls.answer(*peer, (root, slot), own);
                    }
                    Control::Timings {
                        message: Timings::Answer { root, slot, is_known, timed },
                    } => {
                        self.polls.on_answer(self.now, *peer, (root, slot), is_known, timed);
                    }
                    _ => {}
                }
            }
            _ => {}
        }
    }

    pub(super) fn on_poll_order(&mut self, order: Order) {
        match order {
            Order::Send(peer, message) => {
                self.live.obey(self.now, Command::Send(peer, Box::new(message.into())))
            }
            Order::Reply(id, reply) => self.outputs.push_back(Output::Reply { id, reply }),
        }
    }
}
