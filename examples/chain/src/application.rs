//! All that lies between Simplex and Swell.
//!
//! | Simplex | Swell |
//! |---|---|
//! | a view | a slot |
//! | its leader | the slot's proposer |
//! | a payload | a root |
//! | propose | publish |
//! | vote yes, vote no, or not yet | available, invalid, or missing |

use std::time::Duration;

use anyhow::Result;
use commonware_actor::Feedback;
use commonware_consensus::simplex::Plan;
use commonware_consensus::simplex::elector::{Elector, RoundRobinElector};
use commonware_consensus::simplex::scheme::ed25519::Scheme;
use commonware_consensus::simplex::types::{Activity, Context};
use commonware_consensus::types::{Epoch, Round, View};
use commonware_consensus::{Automaton, CertifiableAutomaton, Relay, Reporter, Viewable};
use commonware_cryptography::blake3::Digest;
use commonware_cryptography::ed25519::PublicKey;
use swell_node::{Answer, Node, Root, Schedule, Slot, unix_ms};
use tokio::sync::{oneshot, watch};
use tokio::time::Instant;

use crate::archive::Archive;
use crate::block::{self, Place};
use crate::crooked;
use crate::epochs::Epochs;
use crate::ledger::{Entry, Log, Tip};
use crate::mempool::Mempool;

/// Simplex's choice of leaders, as Swell's schedule. The roster is in the order of its participants.
#[derive(Debug)]
pub struct Leaders(pub RoundRobinElector<Scheme>);

impl Schedule for Leaders {
    fn proposer(&self, slot: Slot) -> Option<usize> {
        Some(self.0.elect(Round::new(Epoch::zero(), View::new(slot)), ()).get() as usize)
    }
}

#[derive(Clone)]
pub struct Application {
    pub node: Node,
    pub epochs: Epochs,
    pub mempool: Mempool,
    pub archive: Archive,
    /// The least time between two proposals, and when the last one was seen.
    pub block_time: Duration,
    pub proposed_at: watch::Sender<Instant>,
    pub is_crooked: bool,
    pub log: Log,
    /// The latest finalised block, for the ledger to follow.
    pub tip: watch::Sender<Tip>,
}

impl Application {
    async fn publish(self, place: Place) -> Result<Digest> {
        self.epochs.begin(place.view).await?;
        self.node.ready().await?;
        let due = *self.proposed_at.borrow() + self.block_time;
        tokio::time::sleep_until(due).await;
        let block = place.fill(&self.mempool.take());
        self.log.write(&Entry::Proposed { view: place.view, unix_ms: unix_ms() });
        // The root is known as soon as the block is encoded, so the proposal travels beside it.
        let mut root = self.node.publish(place.view, block.clone()).await?.root();
        // A proposal is its leader's vote too.
        self.archive.keep(root, block.clone()).await?;
        if self.is_crooked {
            root = crooked::encode(block).commitment().root();
            self.log.write(&Entry::Poisoned { view: place.view, root });
        }
        Ok(Digest(*root.as_bytes()))
    }

    async fn vote(self, place: Place, root: Root) -> Result<bool> {
        self.proposed_at.send_replace(Instant::now());
        self.epochs.begin(place.view).await?;
        if self.node.status().await?.next_turn == Some(place.view + 1) {
            self.mempool.expect_turn(place.view + 1).await;
        }
        Ok(match self.node.verdict(root).await? {
            Answer::Available(block) => {
                self.log.write(&Entry::Received { view: place.view, unix_ms: unix_ms() });
                let transactions = block::transactions(&block);
                transactions.as_ref().inspect(|transactions| self.mempool.remove(transactions));
                let is_acceptable = transactions.is_some() && Place::of(&block) == Some(place);
                if is_acceptable {
                    // The vote outlasts a crash, so the block must too.
                    self.archive.keep(root, block).await?;
                }
                is_acceptable
            }
            Answer::Invalid(_) => {
                self.log.write(&Entry::Rejected { view: place.view, root });
                false
            }
        })
    }
}

impl Automaton for Application {
    type Context = Context<Digest, PublicKey>;
    type Digest = Digest;

    async fn propose(&mut self, context: Self::Context) -> oneshot::Receiver<Digest> {
        answer(self.clone().publish(place(&context)))
    }

    async fn verify(&mut self, context: Self::Context, payload: Digest) -> oneshot::Receiver<bool> {
        answer(self.clone().vote(place(&context), Root::from_bytes(payload.0)))
    }
}

/// A notarised root has the votes of honest validators that have its block on disk, so nothing is
/// left to certify.
impl CertifiableAutomaton for Application {}

/// Publishing has already sent the block, and whoever misses it fetches it.
impl Relay for Application {
    type Digest = Digest;
    type PublicKey = PublicKey;
    type Plan = Plan<PublicKey>;

    fn broadcast(&mut self, _: Digest, _: Self::Plan) -> Feedback {
        Feedback::Ok
    }
}

impl Reporter for Application {
    type Activity = Activity<Scheme, Digest>;

    /// A certificate ends its view, so the next slot begins. Mere votes are anybody's word.
    fn report(&mut self, activity: Self::Activity) -> Feedback {
        let view = activity.view().get();
        match activity {
            Activity::Finalization(finalization) => {
                let latest = Tip { view, root: Root::from_bytes(finalization.proposal.payload.0) };
                self.tip.send_if_modified(|tip| tip.advance(latest));
            }
            Activity::Notarization(_) | Activity::Nullification(_) => {}
            _ => return Feedback::Ok,
        }
        let epochs = self.epochs.clone();
        tokio::spawn(async move { epochs.begin(view + 1).await });
        Feedback::Ok
    }
}

fn place(context: &Context<Digest, PublicKey>) -> Place {
    Place { view: context.round.view().get(), parent: Root::from_bytes(context.parent.1.0) }
}

/// Works on an answer until it is ready, or until Simplex has moved on and no longer wants it.
fn answer<T: Send + 'static>(
    work: impl Future<Output = Result<T>> + Send + 'static,
) -> oneshot::Receiver<T> {
    let (mut sender, receiver) = oneshot::channel();
    tokio::spawn(async move {
        tokio::select! {
            result = work => match result {
                Ok(answer) => _ = sender.send(answer),
                Err(error) => tracing::warn!(%error, "this validator sits out a view"),
            },
            () = sender.closed() => {}
        }
    });
    receiver
}
