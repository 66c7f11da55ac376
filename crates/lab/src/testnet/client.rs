//! The validators' clients: they publish, ask for blocks and listen to events.
//!
//! Everything costly is done before a block's clock starts. The harness makes the bytes, their root
//! and their digest in the quiet end of the slot before, so that from the publish call on it only
//! copies and compares.

use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::{Arc, Mutex, Weak};
use std::time::Duration;

use anyhow::{Result, anyhow};
use bytes::Bytes;
use swell_codec::{Commitment, Root};
use swell_node::Event as Notice;
use swell_protocol::RETAINED_SLOTS;
use tokio::sync::OnceCell;

use super::api::{Events, Expected};
use super::harness::{Harness, locked};
use super::meter::window_end;
use super::operator::Node;
use crate::adversary;
use crate::history::{Answer, Digest, Event};
use crate::plan::{Action, Block, Conduct};

/// How long before its publish a block is made.
const PREPARE_AHEAD: Duration = Duration::from_millis(1500);
/// How long a publish call waits for its block to be dispersed.
const DISPERSE_WITHIN: Duration = Duration::from_secs(12);
/// The pause before a call that broke off or was refused is made again.
const RETRY_AFTER: Duration = Duration::from_millis(100);

/// What the harness knows of one of the plan's blocks.
#[derive(Default)]
pub struct Publication {
    variants: OnceCell<Vec<Variant>>,
    /// How many clients of live nodes are waiting for it to come on time.
    pub awaited: AtomicUsize,
    /// When each of the others had its answer.
    answered: Mutex<Vec<Duration>>,
}

impl Publication {
    /// What its proposer commits to, once it has been made.
    pub fn commitments(&self) -> impl Iterator<Item = Commitment> {
        self.variants.get().into_iter().flatten().map(|variant| variant.commitment)
    }
}

struct Variant {
    commitment: Commitment,
    digest: Digest,
    /// A long run cannot keep every block, so the bytes are made again if they are wanted again.
    bytes: tokio::sync::Mutex<Weak<Vec<u8>>>,
}

struct Shared(Arc<Vec<u8>>);

impl AsRef<[u8]> for Shared {
    fn as_ref(&self) -> &[u8] {
        &self.0
    }
}

impl Variant {
    fn make(block: &Block, variant: u32) -> Self {
        let encoded = adversary::encoding(block, variant);
        let (commitment, digest) = (encoded.commitment(), Digest::of(&encoded.block()));
        Self { commitment, digest, bytes: Default::default() }
    }
}

fn bytes_of(block: &Block, variant: u32) -> Vec<u8> {
    if block.conduct.is_honest() {
        block.bytes(variant)
    } else {
        adversary::encoding(block, variant).block().into()
    }
}

async fn off_thread<T: Send + 'static>(work: impl FnOnce() -> T + Send + 'static) -> T {
    match tokio::task::spawn_blocking(work).await.map_err(|error| error.try_into_panic()) {
        Ok(result) => result,
        Err(Ok(panic)) => std::panic::resume_unwind(panic),
        // The runtime is shutting down, and will drop this task too.
        Err(Err(_)) => std::future::pending().await,
    }
}

impl Harness {
    async fn variants(&self, block: usize) -> &[Variant] {
        let planned = self.setup.plan.blocks[block].clone();
        let make = move || (0..planned.variants()).map(|v| Variant::make(&planned, v)).collect();
        self.publications[block].variants.get_or_init(|| off_thread(make)).await
    }

    async fn expected(&self, block: usize, variant: u32) -> Expected {
        let known = &self.variants(block).await[variant as usize];
        let mut cached = known.bytes.lock().await;
        let bytes = match cached.upgrade() {
            Some(bytes) => bytes,
            None => {
                let planned = self.setup.plan.blocks[block].clone();
                Arc::new(off_thread(move || bytes_of(&planned, variant)).await)
            }
        };
        *cached = Arc::downgrade(&bytes);
        Expected { bytes: Bytes::from_owner(Shared(bytes)), digest: known.digest }
    }

    /// Does this machine's part for one block: the publish, the clients, and counting the bytes.
    pub async fn carry(self: Arc<Self>, block: usize) -> Result<()> {
        let plan = &self.setup.plan;
        let planned = &plan.blocks[block];
        self.clock.until(planned.at.saturating_sub(PREPARE_AHEAD)).await;
        let mut held = Vec::new();
        for variant in 0..planned.variants() {
            held.push(self.expected(block, variant).await);
        }
        let root = self.variants(block).await[0].commitment.root();
        let honest = plan.honest();

        self.clock.until(planned.at).await;
        self.open_window(block)?;
        let publish = async {
            let Some(proposer) = self.node(planned.proposer) else { return Ok(()) };
            self.publish(proposer, block, held[0].bytes.clone()).await
        };
        let deliver = async {
            // The publish call goes first.
            tokio::task::yield_now().await;
            let asks =
                |node: &&Node| honest[node.index] && plan.is_member(node.index, planned.slot);
            for node in self.nodes().filter(asks) {
                let on_time = node.index != planned.proposer && node.condition.borrow().is_live();
                self.publications[block].awaited.fetch_add(on_time.into(), Ordering::Relaxed);
                tokio::spawn(self.clone().first_fetch(node.index, block, on_time));
            }
            self.show_progress(block).await;
        };
        let count = self.record_window(block, root);
        let (published, (), counted) = tokio::join!(publish, deliver, count);
        published.and(counted)
    }

    async fn publish(self: &Arc<Self>, node: &Node, block: usize, bytes: Bytes) -> Result<()> {
        let planned = &self.setup.plan.blocks[block];
        let variants = self.variants(block).await;
        self.record(node.index, Event::PubStart { block });
        // The call answers only once the block is dispersed, and is then held to the first root.
        for (variant, Variant { commitment, digest, .. }) in (0..).zip(variants) {
            let (root, layout, digest) = (commitment.root().into(), commitment.layout(), *digest);
            let (n, k) = (layout.n(), layout.k());
            self.record(node.index, Event::PubRoot { block, variant, root, n, k, digest });
        }
        let call = node.api.publish(planned.slot, bytes, self.clock.real(DISPERSE_WITHIN));
        let done = call.await.and_then(|root| {
            let right = root == variants[0].commitment.root() || !planned.conduct.is_honest();
            right.then_some(()).ok_or_else(|| anyhow!("it gave the wrong root, {root}"))
        });
        let error = done.err().map(|error| format!("{error:#}"));
        if let Some(error) = error.as_ref().filter(|_| planned.conduct == Conduct::Honest) {
            eprintln!("Publishing block {} failed: {error}", block + 1);
        }
        let dies = error.is_none() && planned.conduct == Conduct::DiesWhenDispersed;
        self.record(node.index, Event::PubDone { block, error });
        if dies { self.apply(node, Action::Kill).await } else { Ok(()) }
    }

    async fn first_fetch(self: Arc<Self>, index: usize, block: usize, on_time: bool) {
        let answered = self.clone().obtain(index, block).await;
        let publication = &self.publications[block];
        if on_time {
            locked(&publication.answered).extend(answered);
            publication.awaited.fetch_sub(1, Ordering::Relaxed);
        }
    }

    /// Asks a node for a block until it is available or invalid, and says when that was. It gives
    /// up when the block has left custody.
    pub async fn obtain(self: Arc<Self>, index: usize, block: usize) -> Option<Duration> {
        let (plan, node) = (&self.setup.plan, self.node(index)?);
        let variant = plan.blocks[block].variant_for(index);
        let root = self.variants(block).await[variant as usize].commitment.root();
        let expires = plan.slot_start(plan.blocks[block].slot + RETAINED_SLOTS);
        let (timeout_s, timeout) = (plan.node.get_timeout_s, self.clock.real(plan.get_timeout()));
        loop {
            node.up().await;
            let expected = self.expected(block, variant).await;
            let asked = self.record(index, Event::GetStart { root: root.into(), timeout_s });
            if let Ok(answer) = node.api.block(root, timeout, &expected).await {
                let now = self.record(index, Event::GetEnd { root: root.into(), answer });
                if answer != Answer::Missing {
                    return Some(now);
                }
            }
            self.clock.until(asked + RETRY_AFTER).await;
            if self.clock.now() >= expires.min(plan.end) {
                return None;
            }
        }
    }

    /// Prints a line once every client here has the block, or the window has closed.
    async fn show_progress(&self, block: usize) {
        let (plan, publication) = (&self.setup.plan, &self.publications[block]);
        let planned = &plan.blocks[block];
        let closes = window_end(planned);
        while publication.awaited.load(Ordering::Relaxed) > 0 && self.clock.now() < closes {
            tokio::time::sleep(RETRY_AFTER).await;
        }
        let mut times = locked(&publication.answered).clone();
        times.sort();
        let asked = times.len() + publication.awaited.load(Ordering::Relaxed);
        let after = |rank: usize| match times.get(rank) {
            Some(time) => format!("{:.2} s", time.saturating_sub(planned.at).as_secs_f64()),
            None => "-".into(),
        };
        eprintln!(
            "block {:>3}/{}  {:>5.1} MB from {:<4} answered at {}/{asked}  median {}  last {}",
            block + 1,
            plan.blocks.len(),
            planned.size_bytes as f64 / 1e6,
            planned.proposer,
            times.len(),
            after(asked / 2),
            after(asked.saturating_sub(1)),
        );
    }

    /// Records a node's events for as long as its process lives.
    pub async fn listen(self: Arc<Self>, index: usize, mut events: Events) {
        let Some(node) = self.node(index) else { return };
        while let Some(notice) = events.next().await {
            match notice {
                Ok(notice) => self.take_notice(node, notice),
                Err(error) => eprintln!("Validator {index} sent an unreadable event: {error}"),
            }
        }
        // The stream ends a moment before the process has.
        tokio::time::sleep(RETRY_AFTER).await;
        self.notice_crash(node).await;
    }

    fn take_notice(&self, node: &Node, notice: Notice) {
        let report = |root: Root, answer| Event::Report { root: root.into(), answer };
        let event = match notice {
            Notice::Available { root, first_chunk_ms, last_chunk_ms, verdict_ms, .. } => {
                let now_s = self.clock.now().as_secs_f64();
                let at = |ms: f64| Some(now_s - (verdict_ms - ms) / 1e3);
                Event::Timing {
                    root: root.into(),
                    first_chunk_s: at(first_chunk_ms),
                    k_chunks_s: at(last_chunk_ms),
                    rebuilt_s: at(verdict_ms),
                }
            }
            Notice::Invalid { root, .. } => report(root, Answer::Invalid),
            Notice::Missing { root, .. } => report(root, Answer::Missing),
            Notice::Custody { root, receipt, .. } => {
                locked(&node.acknowledged).entry(root).or_default().add_all(&receipt.chunks);
                Event::CustodyAck { root: root.into(), indexes: receipt.chunks.runs() }
            }
            Notice::Equivocation { slot, .. } => Event::Equivocation { slot },
            Notice::Lagged { missed } => {
                return eprintln!("The history lacks {missed} events of validator {}.", node.index);
            }
            Notice::Announced { .. } | Notice::Dispersed { .. } => return,
        };
        self.record(node.index, event);
    }
}
