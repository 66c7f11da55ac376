//! A validator that commits to chunks which encode no block.
//!
//! Only one parity chunk is wrong. The data chunks are a perfectly good block with the right
//! parent, so a node that decoded them and looked no further would vote for it. Its recipe is that of
//! the good block too, so the same goes for a node that only assembled it.

use std::sync::Arc;

use bytes::Bytes;
use commonware_consensus::{Automaton, CertifiableAutomaton, Viewable};
use commonware_cryptography::blake3::Digest;
use swell_codec::Encoded;
use swell_node::Root;
use swell_protocol::wire::Packet;
use swell_protocol::{Engine, Input, Output, PeerId, Swarm, Time, live};
use swell_simplex::Archive;
use tokio::sync::oneshot;

use crate::ledger::{Entry, Log};

/// What it sends in the place of a block.
fn encode(block: Bytes) -> Encoded {
    let honest = swell_codec::encode(block).expect("the node has taken this block");
    let layout = honest.commitment().layout();
    let mut chunks: Vec<_> = (0..layout.n()).map(|i| honest.chunk(i).bytes().clone()).collect();
    let parity = chunks.last_mut().expect("every block has chunks");
    *parity = parity.iter().map(|byte| !byte).collect();
    Encoded::commit_unchecked(layout.block_bytes(), chunks).expect("the layout is unchanged")
}

/// An honest swarm, whose blocks are swapped on their way in.
pub struct Crooked {
    swarm: Swarm,
    /// It waits for its block, since it must name the crooked root.
    hint: Option<live::Input>,
}

impl Crooked {
    pub fn new(swarm: Swarm) -> Self {
        Self { swarm, hint: None }
    }
}

impl Engine for Crooked {
    fn handle(&mut self, now: Time, input: Input) {
        match input {
            Input::Live(hint @ live::Input::Hint { .. }) => self.hint = Some(hint),
            Input::Live(live::Input::Publish(slot, honest)) => {
                let block = Arc::new(encode(honest.block()));
                if let Some(mut hint) = self.hint.take() {
                    if let live::Input::Hint { root, .. } = &mut hint {
                        *root = block.commitment().root();
                    }
                    self.swarm.handle(now, Input::Live(hint));
                }
                self.swarm.handle(now, Input::Live(live::Input::Publish(slot, block)));
            }
            input => self.swarm.handle(now, input),
        }
    }

    fn poll_transmit(&mut self, now: Time) -> Option<(PeerId, Packet)> {
        self.swarm.poll_transmit(now)
    }

    fn poll_output(&mut self) -> Option<Output> {
        self.swarm.poll_output()
    }

    fn deadline(&self) -> Time {
        self.swarm.deadline()
    }

    fn swarm(&self) -> &Swarm {
        &self.swarm
    }
}

/// An honest automaton. At a crooked validator, its proposals are swapped for the roots that are sent.
#[derive(Clone)]
pub struct Proposer<A> {
    pub honest: A,
    /// Only a crooked validator has these.
    pub crooked: Option<(Archive, Log)>,
}

impl<A: Automaton<Digest = Digest, Context: Viewable + Send>> Automaton for Proposer<A> {
    type Context = A::Context;
    type Digest = Digest;

    async fn propose(&mut self, context: Self::Context) -> oneshot::Receiver<Digest> {
        let (view, honest) = (context.view().get(), self.honest.propose(context).await);
        let Some((archive, log)) = self.crooked.clone() else { return honest };
        let (sender, swapped) = oneshot::channel();
        tokio::spawn(async move {
            let block = archive.get(Root::from_bytes(honest.await.ok()?.0)).await.ok()??;
            let root = encode(block).commitment().root();
            log.write(&Entry::Poisoned { view, root });
            sender.send(Digest(*root.as_bytes())).ok()
        });
        swapped
    }

    async fn verify(&mut self, context: Self::Context, payload: Digest) -> oneshot::Receiver<bool> {
        self.honest.verify(context, payload).await
    }
}

impl<A: Automaton<Digest = Digest, Context: Viewable + Send>> CertifiableAutomaton for Proposer<A> {}
