//! Which gaps in custody nobody can fill, and the search for holders that are no longer linked.
//!
//! A gap is *hopeless* once the links have had their say and too little has been on offer for a while, or once a
//! few peers' claims have failed again and again. It is sought all the same, but keeps no node from being ready.
//! A question that waits, or a claim that was late, is nobody's say. So a node that is busy gives up on nothing.
//! A lister with a slow disk fails most fetches, the more so the more there are at once. So while it sends something, an
//! emptied node counts none of those, and tries those blocks one at a time.
//!
//! Links lead to every lane of the current set. The holders of an earlier set's block may all have left, so
//! they are dialled: quickly until the gap is hopeless, and then now and then. So are those who have listed a
//! block, whatever its slot: a link to one that has left ends when it is idle, and nothing else makes it again.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use super::inventory::{ABSENCE, Inventory};
use super::owed::{can_be_filled, reachable_goal};
use crate::catalog::Record;
use crate::cx::Cx;
use crate::signal::Signal;
use crate::transfers::Env;
use crate::{BlockId, Epoch, IndexSet, PeerId, Time};

/// A holder that is slow to answer has so long, which is also time for the links of a start to come up.
const PATIENCE: Duration = Duration::from_secs(4);
/// One that has listed or claimed the block has longer, which outlasts its cap if it is the proposer.
const LONG_PATIENCE: Duration = Duration::from_secs(12);
/// Liars can claim anything. After so many fetches, claims count only if over a third of the links claim it all.
const MAX_FETCHES: u32 = 5;
/// Fewer fetches of a gap can fail by mishap.
const SLOW_AFTER: u32 = 2;
/// A lister is *at work* for so long after it has sent what it was asked for. A gap waits less between its fetches.
const AT_WORK: Duration = Duration::from_secs(90);
/// A running node that has lost custody has so long for slow holders, as an emptied one has.
const AFTER_LOSS: Duration = Duration::from_secs(600);
/// So many links must all have their say. Of more, two thirds will do, and those that have listed the block.
const FEW_LINKS: usize = 8;
/// The time between dials, while some gap has hope and while none has.
const DIAL_GAP: Duration = Duration::from_millis(250);
const HOPELESS_DIAL_GAP: Duration = Duration::from_secs(5);
/// A gap keeps its hope for so many dials. With a third of the holders down, they reach nearly every lane.
const MAX_DIALS: usize = 64;
/// Such a link is kept for this long, unless it is of use.
const LINGER: Duration = Duration::from_secs(4);

#[derive(Default)]
pub(super) struct Prospects {
    /// Since when each of these gaps could not be filled.
    stuck: BTreeMap<BlockId, Time>,
    hopeless: BTreeSet<BlockId>,
    /// The listers at work of each gap in view that has [had enough fetches](slow_among), while this node has time for those.
    slow: BTreeMap<BlockId, IndexSet>,
    lost_at: Option<Time>,
    /// When each validator was last dialled for a gap, and when any was.
    dialled: BTreeMap<PeerId, Time>,
    dialled_at: Option<Time>,
}

impl Prospects {
    pub fn is_hopeless(&self, id: BlockId) -> bool {
        self.hopeless.contains(&id)
    }

    pub fn is_stuck(&self, id: BlockId) -> bool {
        self.stuck.contains_key(&id)
    }

    /// Whether a gap's listers are slow, and all have another such gap among those that are `under_way`.
    pub fn waits_for_listers(&self, id: BlockId, under_way: impl Iterator<Item = BlockId>) -> bool {
        let Some(listers) = self.slow.get(&id) else { return false };
        let mut busy = IndexSet::EMPTY;
        under_way.filter_map(|it| self.slow.get(&it)).for_each(|it| busy.add_all(it));
        listers.is_subset(&busy)
    }

    /// The gaps that are stuck, and not yet hopeless.
    pub fn doubtful(&self) -> impl Iterator<Item = BlockId> {
        self.stuck.keys().copied().filter(|&id| !self.is_hopeless(id))
    }

    pub fn stuck(&self) -> impl Iterator<Item = BlockId> {
        self.stuck.keys().copied()
    }

    pub fn hopeless(&self) -> usize {
        self.hopeless.len()
    }

    pub fn on_loss(&mut self, now: Time) {
        self.lost_at = Some(now);
    }

    pub fn forget(&mut self, id: BlockId) {
        self.stuck.remove(&id);
        self.hopeless.remove(&id);
    }

    /// Housekeeping: judges the gaps that are in view or doubtful, each with the number of its fetches so far.
    pub fn tend<'a>(
        &mut self,
        cx: &mut Cx,
        in_view: impl Iterator<Item = (&'a Record, u32)>,
        is_gap: impl Fn(BlockId) -> bool,
        inventory: &Inventory,
        env: &Env,
    ) {
        let members = &env.peers.members;
        let is_in_touch = env.peers.links.live().next().is_some() || is_alone(env);
        self.stuck.retain(|&id, _| is_in_touch && is_gap(id));
        self.hopeless.retain(|id| self.stuck.contains_key(id));
        let (mut strangers, mut absent, mut has_hope) = (BTreeMap::new(), BTreeSet::new(), false);
        let (now, is_patient) = (cx.now, inventory.is_patient(cx.now));
        let is_loss_recent = self.lost_at.is_some_and(|at| now - at < AFTER_LOSS);
        self.slow.clear();
        for (record, fetches) in in_view.filter(|_| is_in_touch) {
            let id = record.header.id();
            let listers = || inventory.listers(id.root).filter(|&it| env.peers.links.is_live(it));
            let is_listed = listers().next().is_some();
            // No list has told of what was lost under a running node, so any link may be its slow holder.
            let slow = match is_loss_recent && !env.custody.lost(id).is_empty() {
                true => slow_among(now, env.peers.links.live(), fetches, env),
                false => slow_among(now, listers().filter(|_| is_patient), fetches, env),
            };
            let is_excused = slow.iter().any(|it| has_claim(PeerId(it), record, env));
            let failures = if is_excused { SLOW_AFTER } else { fetches };
            self.slow.extend((!slow.is_empty()).then_some((id, slow)));
            match is_stuck(now, record, failures, listers(), env) {
                Some(true) => {}
                Some(false) => {
                    self.forget(id);
                    continue;
                }
                // It has left the view since, and its lookup has ended with nothing new.
                None if self.is_stuck(id) && !is_listed && env.holders.get(id.root).is_none() => {}
                None => continue,
            }
            let dials = earlier_epoch(id, env).map_or(0, |epoch| {
                let unlinked = || unlinked(cx.now, epoch, env);
                strangers.entry(epoch.first_slot()).or_insert_with(unlinked).len()
            });
            let gone = Vec::from_iter(inventory.listers(id.root).filter(|&it| may_return(it, env)));
            // A block can wait behind others for long, and what is waited out may be over by its turn.
            let is_past_cap =
                |it| inventory.age(cx.now) >= LONG_PATIENCE && has_claim(it, record, env);
            let patience = match fetches {
                _ if inventory.is_recovering() && !gone.is_empty() => {
                    let is_afar = |&it: &PeerId| members.is_hidden(it) && members.is_out_of_reach();
                    if gone.iter().all(is_afar) { super::afar::PATIENCE } else { ABSENCE }
                }
                _ if inventory.has_run_out(cx.now, record, env) => PATIENCE,
                0 if listers().all(is_past_cap) => PATIENCE,
                _ => LONG_PATIENCE,
            };
            let since = *self.stuck.entry(id).or_insert(cx.now);
            if cx.now - since >= patience + DIAL_GAP * dials.min(MAX_DIALS) as u32 {
                self.hopeless.insert(id);
            }
            has_hope |= (dials > 0 || !gone.is_empty()) && !self.is_hopeless(id);
            absent.extend(gone);
        }
        let gap = if has_hope { DIAL_GAP } else { HOPELESS_DIAL_GAP };
        if self.dialled_at.is_none_or(|at| cx.now - at >= gap) {
            let epochs = env.peers.members.epochs();
            absent.retain(|&peer| epochs.iter().any(|it| env.peers.can_dial(now, it, peer)));
            self.dial(cx, strangers.into_values().flatten().chain(absent), env);
        }
    }

    /// Dials the one that was dialled longest ago. Nodes begin at different ones.
    fn dial(&mut self, cx: &mut Cx, strangers: impl Iterator<Item = PeerId>, env: &Env) {
        let (links, me) = (&env.peers.links, env.peers.members.me());
        let due = strangers.filter(|&it| links.scout_room() > 0 && links.is_dial_due(cx.now, it));
        if let Some(peer) = due.min_by_key(|&it| (self.dialled.get(&it), Some(it) < me, it)) {
            self.dialled.insert(peer, cx.now);
            self.dialled_at = Some(cx.now);
            cx.raise(Signal::Scout(peer, LINGER));
        }
    }
}

/// Whether the links have nothing more for this gap. There is no answer until they have had their say.
fn is_stuck(
    now: Time,
    record: &Record,
    fetches: u32,
    mut listers: impl Iterator<Item = PeerId>,
    env: &Env,
) -> Option<bool> {
    let lookup = env.holders.get(record.header.id().root)?;
    let is_stuck = if can_be_filled(record, env) {
        fetches >= MAX_FETCHES
            && 3 * lookup.whole_holders().count() <= env.peers.links.live().count()
    } else {
        fetches > 0 || reachable_goal(record, false, env).is_none()
    };
    let links = &env.peers.links;
    let has_had_say = |peer| links.get(peer).is_some_and(|it| lookup.has_had_say(now, peer, it));
    let mut have_had_say = || {
        let (all, heard) =
            (links.live().count(), links.live().filter(|&it| has_had_say(it)).count());
        heard == all
            || (all > FEW_LINKS
                && 3 * heard >= 2 * all
                && lookup.is_exhausted()
                && listers.all(has_had_say))
    };
    (!is_stuck || have_had_say()).then_some(is_stuck)
}

/// Those of a gap's possible holders that are at work, if it has had enough fetches. One of several may be its
/// proposer, which serves only an asker that soon comes back, so the first fetches must not wait for others.
fn slow_among(now: Time, peers: impl Iterator<Item = PeerId>, fetches: u32, env: &Env) -> IndexSet {
    if fetches < SLOW_AFTER {
        return IndexSet::EMPTY;
    }
    let peers = Vec::from_iter(peers);
    let is_due = peers.len() == 1 || fetches >= MAX_FETCHES;
    peers.into_iter().filter(|&it| is_due && is_at_work(now, it, env)).map(|it| it.0).collect()
}

/// An earlier release gives no list, and is only taken to have what it has the headers of.
fn is_at_work(now: Time, peer: PeerId, env: &Env) -> bool {
    env.peers.links.is_recent(peer)
        && env.peers.scores.delivered_at(peer).is_some_and(|at| now - at < AT_WORK)
}

fn has_claim(peer: PeerId, record: &Record, env: &Env) -> bool {
    let lookup = env.holders.get(record.header.id().root);
    lookup.is_some_and(|it| it.claims().any(|(holder, _)| holder == peer))
}

/// Whether a peer has no link, and could have one again. One whose last set has expired cannot.
fn may_return(peer: PeerId, env: &Env) -> bool {
    !env.peers.links.is_live(peer) && env.peers.members.admits(peer)
}

fn is_alone(env: &Env) -> bool {
    let members = &env.peers.members;
    members.current_epoch().roster().validators().iter().all(|it| it.key == members.key())
}

/// The block's epoch, if that is over.
fn earlier_epoch<'a>(id: BlockId, env: &Env<'a>) -> Option<&'a Arc<Epoch>> {
    let members = &env.peers.members;
    members.epoch_of(id.slot).filter(|it| it.first_slot() < members.current_epoch().first_slot())
}

fn unlinked(now: Time, epoch: &Epoch, env: &Env) -> Vec<PeerId> {
    let members = (0..epoch.lanes().count()).flat_map(|lane| epoch.lanes().members(lane));
    let view = env.peers.for_overlay();
    let is_stranger =
        |&it: &PeerId| view.links.get(it).is_none() && view.is_reachable(now, epoch, it);
    members.copied().filter(is_stranger).collect()
}
