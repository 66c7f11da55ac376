//! Proposing and voting.

use std::marker::PhantomData;

use bytes::Bytes;
use commonware_actor::Feedback;
use commonware_consensus::simplex::Plan;
use commonware_consensus::simplex::types::{Activity, Context};
use commonware_consensus::{Automaton, CertifiableAutomaton, Relay, Reporter, Viewable};
use commonware_cryptography::blake3::Digest;
use commonware_cryptography::certificate::Scheme;
use swell_node::{Answer, Node, Root, Slot};
use tokio::sync::oneshot;

use crate::{Archive, Place, Slots};

/// Why a validator sits out a view. It is logged, and Simplex gets no answer.
pub type Error = Box<dyn std::error::Error + Send + Sync>;

/// The chain's own part. Its futures are dropped when Simplex moves on.
pub trait Application: Clone + Send + Sync + 'static {
    /// Makes the payload of this validator's block.
    fn build(&self, place: Place) -> impl Future<Output = Result<Bytes, Error>> + Send;

    /// Judges the payload of a proposal. Every validator must give the same answer.
    fn accepts(
        &self,
        place: Place,
        payload: Bytes,
    ) -> impl Future<Output = Result<bool, Error>> + Send;

    /// A block is final, and so are its ancestors. Simplex reports only some blocks, and in any order.
    fn on_finalised(&self, slot: Slot, root: Root);

    /// A slot is about to begin, or has begun. Give the node its validator set here, if that changes.
    fn prepare(&self, _slot: Slot) -> impl Future<Output = Result<(), Error>> + Send {
        async { Ok(()) }
    }

    /// The first slot of the validator set that is in force in a slot. With it, a node that has missed that set signs
    /// nothing by an older one.
    fn first_slot_of_set(&self, _slot: Slot) -> Option<Slot> {
        None
    }

    /// Another leader has made a proposal, whose block may be yet to arrive.
    fn on_proposal(&self, _place: Place) -> impl Future<Output = Result<(), Error>> + Send {
        async { Ok(()) }
    }

    /// A proposal's root is that of no block, and this validator votes against it.
    fn on_invalid(&self, _place: Place, _root: Root) {}
}

/// Simplex's automaton, relay and reporter for one epoch, with the signing scheme `S`.
#[derive(Clone)]
pub struct Adapter<A, S> {
    node: Node,
    archive: Archive,
    slots: Slots,
    application: A,
    scheme: PhantomData<fn() -> S>,
}

impl<A: Application, S: Scheme> Adapter<A, S> {
    /// Each block that this validator proposes or votes for is in the `archive` first.
    pub fn new(node: Node, archive: Archive, slots: Slots, application: A) -> Self {
        Self { node, archive, slots, application, scheme: PhantomData }
    }

    fn place(&self, context: &Context<Digest, S::PublicKey>) -> Place {
        let parent = Root::from_bytes(context.parent.1.0);
        Place { slot: self.slots.of(context.round.view()), parent }
    }

    async fn begin(&self, slot: Slot) -> Result<(), Error> {
        self.application.prepare(slot).await?;
        match self.application.first_slot_of_set(slot) {
            Some(first_slot) => Ok(self.node.advance_slot_in(slot, first_slot).await?),
            None => Ok(self.node.advance_slot(slot).await?),
        }
    }

    async fn publish(self, place: Place) -> Result<Digest, Error> {
        self.begin(place.slot).await?;
        self.node.ready().await?;
        let block = place.block(&self.application.build(place).await?);
        // The root is known as soon as the block is encoded, so the proposal travels beside it.
        let root = self.node.publish(place.slot, block.clone()).await?.root();
        // A proposal is its leader's vote too.
        self.archive.keep(root, block).await?;
        Ok(Digest(*root.as_bytes()))
    }

    async fn vote(self, place: Place, root: Root) -> Result<bool, Error> {
        self.begin(place.slot).await?;
        self.application.on_proposal(place).await?;
        let Answer::Available(block) = self.node.verdict(root).await? else {
            self.application.on_invalid(place, root);
            return Ok(false);
        };
        let is_acceptable = match Place::split(block.clone()) {
            Some((claimed, payload)) if claimed == place => {
                self.application.accepts(place, payload).await?
            }
            _ => false,
        };
        if is_acceptable {
            // The vote outlasts a crash, so the block must too.
            self.archive.keep(root, block).await?;
        }
        Ok(is_acceptable)
    }
}

impl<A: Application, S: Scheme> Automaton for Adapter<A, S> {
    type Context = Context<Digest, S::PublicKey>;
    type Digest = Digest;

    async fn propose(&mut self, context: Self::Context) -> oneshot::Receiver<Digest> {
        answer(self.clone().publish(self.place(&context)))
    }

    async fn verify(&mut self, context: Self::Context, payload: Digest) -> oneshot::Receiver<bool> {
        answer(self.clone().vote(self.place(&context), Root::from_bytes(payload.0)))
    }
}

/// A notarised root has the votes of honest validators that have its block on disk, so nothing is
/// left to certify.
impl<A: Application, S: Scheme> CertifiableAutomaton for Adapter<A, S> {}

/// Publishing has already sent the block, and whoever misses it fetches it.
impl<A: Application, S: Scheme> Relay for Adapter<A, S> {
    type Digest = Digest;
    type PublicKey = S::PublicKey;
    type Plan = Plan<S::PublicKey>;

    fn broadcast(&mut self, _: Digest, _: Self::Plan) -> Feedback {
        Feedback::Ok
    }
}

impl<A: Application, S: Scheme> Reporter for Adapter<A, S> {
    type Activity = Activity<S, Digest>;

    /// A certificate ends its view, so the next slot begins. Mere votes are anybody's word.
    fn report(&mut self, activity: Self::Activity) -> Feedback {
        let slot = self.slots.of(activity.view());
        match activity {
            Activity::Finalization(finalization) => {
                let root = Root::from_bytes(finalization.proposal.payload.0);
                self.application.on_finalised(slot, root);
            }
            Activity::Notarization(_) | Activity::Nullification(_) => {}
            _ => return Feedback::Ok,
        }
        let adapter = self.clone();
        // If this fails, so does the next proposal or vote, which logs why.
        tokio::spawn(async move { adapter.begin(slot.saturating_add(1)).await });
        Feedback::Ok
    }
}

/// Works on an answer until it is ready, or until Simplex has moved on and no longer wants it.
fn answer<T: Send + 'static>(
    work: impl Future<Output = Result<T, Error>> + Send + 'static,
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
