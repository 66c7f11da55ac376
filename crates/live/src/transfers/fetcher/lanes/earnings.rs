//! What one block shows of the uplinks that this node's sources claim, where [claims can be earned](crate::overlay::CostModel::doublings).
//!
//! A provider earns by delivering its lane, and loses by falling behind. A lane's members add up its uplink and never
//! subscribe to each other, so a lane-mate earns by the seeds that it copies.

use std::collections::BTreeMap;

use super::View;
use crate::PeerId;
use crate::cx::Cx;
use crate::overlay::Contacts;
use crate::signal::{Service, Signal};

/// A source has kept up if it brought this share of its part of the new chunks.
const KEEPING_UP: f64 = 0.5;

/// The new chunks that each peer has brought. They are not counted where nothing can be earned.
pub(super) struct Earnings(Option<BTreeMap<PeerId, u32>>);

impl Earnings {
    pub fn of(contacts: &Contacts) -> Self {
        Self((contacts.cost().doublings > 0).then(BTreeMap::new))
    }

    pub fn on_chunk(&mut self, peer: PeerId) {
        if let Some(counts) = &mut self.0 {
            *counts.entry(peer).or_default() += 1;
        }
    }

    /// Once the block is in: credits the mates that have kept up, and debits the providers that have not.
    pub fn settle(&self, cx: &mut Cx, proposer: Option<PeerId>, view: &View) {
        let Some(counts) = &self.0 else { return };
        let contacts = view.overlay.contacts();
        let all = f64::from(counts.values().sum::<u32>());
        let has_kept_up = |peer, share: f64| {
            f64::from(counts.get(&peer).copied().unwrap_or(0)) > KEEPING_UP * share * all
        };
        for lane in 0..contacts.lane_count() {
            if contacts.my_lane() == Some(lane) {
                let share = view.share(lane) / contacts.epoch().lanes().members(lane).len() as f64;
                for mate in contacts.of_lane(lane).filter(|&it| has_kept_up(it, share)) {
                    // Copies do not make up for a strike.
                    if !view.peers.scores.is_avoided(cx.now, mate) {
                        cx.raise(Signal::Service(mate, Service::Delivered));
                    }
                }
            } else if let Some(provider) = view.overlay.provider(lane)
                && Some(provider) != proposer
                && !has_kept_up(provider, view.share(lane))
            {
                cx.raise(Signal::Service(provider, Service::Slow));
            }
        }
    }
}
