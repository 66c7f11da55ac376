//! The order in which a run goes: agree on the time, start the validators, then play the plan.

use std::net::UdpSocket;
use std::sync::Arc;
use std::time::{Duration, Instant, SystemTime};

use anyhow::{Context, Result};
use futures_util::future::{join_all, try_join_all};
use futures_util::{StreamExt, TryStreamExt, stream};

use super::board::monotonic;
use super::clock::Agreement;
use super::harness::Harness;
use super::memory;
use super::setup::any_address;
use crate::history::Event;

/// Enough to keep every core busy, and few enough that none waits long for one.
const STARTING_AT_ONCE: usize = 64;
/// How long the clock is held for nodes that say that they are not ready.
const READY_WITHIN: Duration = Duration::from_secs(30);

impl Harness {
    /// Starts the validators and executes the plan. They are left as the plan leaves them.
    pub async fn run(self: &Arc<Self>, start_at: Option<f64>) -> Result<()> {
        let agreement = start_at.map(|start_at| self.agree_on_time(start_at)).transpose()?;
        self.introduce();
        let (nodes, block_bytes) = (self.nodes().count(), self.setup.plan.max_block_bytes());
        let _warmed = tokio::task::spawn_blocking(move || memory::warm(nodes, block_bytes)).await?;
        let began = Instant::now();
        // A spawned task is on one of the runtime's own threads, which last as long as it does.
        let starts = stream::iter(self.setup.local()).map(|index| {
            let harness = self.clone();
            async move { tokio::spawn(async move { harness.start(index).await }).await? }
        });
        starts.buffer_unordered(STARTING_AT_ONCE).try_collect::<()>().await?;
        if agreement.is_none() {
            self.await_readiness(began).await;
            self.board.set_clock(monotonic(), 0);
        } else if self.board.clock() > 0 {
            eprintln!("The nodes started {:.1?} into the run; start earlier.", self.clock.now());
        }

        let plan = &self.setup.plan;
        self.begin_asking();
        let operators = (0..plan.validators.len()).map(|v| tokio::spawn(self.clone().operate(v)));
        let blocks = (0..plan.blocks.len()).map(|b| tokio::spawn(self.clone().carry(b)));
        let items = (0..plan.blocks.len()).map(|b| tokio::spawn(self.clone().collect_items(b)));
        let tasks = operators.chain(blocks).chain(items).map(|task| async { task.await? });
        let tasks = try_join_all(tasks.collect::<Vec<_>>());
        let work = async {
            tokio::try_join!(tasks, self.watch_host(agreement.as_ref()), self.steer_kernel())
        };
        let (metering, ending) = (tokio::spawn(self.clone().meter()), self.clock.until(plan.end));
        tokio::select! {
            Err(error) = work => return Err(error),
            () = ending => {}
        }
        metering.await??;
        drop(self.audits.write().await);
        if agreement.is_some_and(|agreement| agreement.error().is_none()) {
            eprintln!(
                "Machine 0 never told us the time, so this part's times may be off; check --hosts."
            );
        }
        self.record(self.setup.part, Event::End);
        Ok(())
    }

    fn agree_on_time(&self, start_at: f64) -> Result<Agreement> {
        let since_s = SystemTime::UNIX_EPOCH.elapsed()?.as_secs_f64() - start_at;
        self.board.set_clock(monotonic(), (since_s * 1e9) as i64);
        let own = self.setup.clock_address(self.setup.part);
        let socket = UdpSocket::bind(if self.setup.on_loopback() { own } else { any_address(own) })
            .with_context(|| format!("cannot use port {}; give another --port", own.port()))?;
        let leader = (self.setup.part > 0).then(|| self.setup.clock_address(0));
        Ok(Agreement::start(socket, leader, start_at, self.board.clone())?)
    }

    fn introduce(&self) {
        let plan = &self.setup.plan;
        let (nodes, here) = (plan.validators.len(), self.nodes().count());
        let followers = match plan.followers().len() {
            0 => String::new(),
            count => format!(" and {count} followers"),
        };
        let share = if here < nodes { format!(" ({here} here)") } else { String::new() };
        eprintln!(
            "{}: {} validators{followers}{share}, {} blocks of up to {:.1} MB, about {:.0} s.",
            plan.name,
            plan.validator_count(),
            plan.blocks.len(),
            plan.max_block_bytes() as f64 / 1e6,
            self.clock.real(plan.end).as_secs_f64(),
        );
    }

    async fn await_readiness(&self, began: Instant) {
        let limit = self.clock.real(READY_WITHIN);
        let founders = self.nodes().filter(|node| self.setup.plan.is_member(node.index, 0));
        let waits = founders.map(|node| {
            tokio::time::timeout(limit, async {
                while !node.api.passes("/readyz").await {
                    tokio::time::sleep(Duration::from_millis(250)).await;
                }
            })
        });
        match join_all(waits).await.iter().filter(|wait| wait.is_err()).count() {
            0 => {
                eprintln!("All are ready after {:.1} s. Warming up.", began.elapsed().as_secs_f64())
            }
            late => eprintln!("{late} validators are not ready after {limit:.0?}. Going on."),
        }
    }

    /// Keeps the kernel's links as the board says, if there are any.
    async fn steer_kernel(&self) -> Result<()> {
        let Some(fabric) = &self.fabric else { return Ok(()) };
        let validators = &self.setup.plan.validators;
        let mut links: Vec<_> = validators.iter().map(|validator| validator.link).collect();
        loop {
            self.changed.notified().await;
            let conditions: Vec<_> = (0..links.len()).map(|v| self.board.condition(v)).collect();
            let wanted = conditions.iter().map(|condition| condition.link).enumerate();
            let changes: Vec<_> = wanted.filter(|(v, link)| links[*v] != *link).collect();
            changes.iter().for_each(|(v, link)| links[*v] = *link);
            fabric.set_cuts(&conditions)?;
            fabric.set_links(&changes)?;
        }
    }
}
