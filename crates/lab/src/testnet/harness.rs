//! What the harness's tasks share, and the order in which a run goes.

use std::fs;
use std::net::UdpSocket;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::{Duration, Instant, SystemTime};

use anyhow::{Context, Result};
use futures_util::future::{join_all, try_join_all};
use futures_util::{StreamExt, TryStreamExt, stream};
use swell_node::config::read_token;
use tokio::sync::{Notify, RwLock};

use super::board::{Board, monotonic};
use super::client::Publication;
use super::clock::{Agreement, RunClock};
use super::kernel::Fabric;
use super::memory;
use super::meter::Window;
use super::operator::Node;
use super::setup::{Setup, any_address};
use crate::history::{self, Event, Record, Recorder, Run, Runner};
use crate::plan::Condition;

/// Enough to keep every core busy, and few enough that none waits long for one.
const STARTING_AT_ONCE: usize = 64;
/// How long the clock is held for nodes that say that they are not ready.
const READY_WITHIN: Duration = Duration::from_secs(30);

/// One machine's part of a run.
pub struct Harness {
    pub setup: Setup,
    pub board: Arc<Board>,
    pub clock: RunClock,
    /// By validator. Those of other machines are `None`.
    nodes: Vec<Option<Node>>,
    /// By block.
    pub publications: Vec<Publication>,
    /// The windows that have been opened and not yet recorded.
    pub windows: Mutex<Vec<Window>>,
    pub fabric: Option<Fabric>,
    /// Says that a condition on the board has changed, for the kernel's links to follow.
    pub changed: Notify,
    /// Each audit holds this for reading, so that the run can wait for the last one's retries.
    pub audits: RwLock<()>,
    logs: PathBuf,
    /// The recorder; or its first error; or, once the history is closed, nothing.
    recorder: Mutex<Option<Result<Recorder, history::Error>>>,
}

/// These locks guard plain data, and a panic under one ends the run anyway.
pub fn locked<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(std::sync::PoisonError::into_inner)
}

impl Harness {
    /// Starts a history in `out`. No process is started yet.
    pub fn new(setup: Setup, fabric: Option<Fabric>, out: &Path) -> Result<Self> {
        let plan = &setup.plan;
        let board = Arc::new(Board::create(&setup.board_file(), plan.validators.len())?);
        let token = read_token(&setup.token_file())?;
        let nodes = plan.validators.iter().enumerate().map(|(index, validator)| {
            board.set_condition(index, &Condition::new(validator.link));
            setup.is_local(index).then(|| Node::new(&setup, index, &token))
        });
        let run = Run {
            runner: if fabric.is_some() { Runner::KernelTestnet } else { Runner::Testnet },
            stretch: setup.stretch,
            parts: setup.hosts.len(),
            plan: plan.clone(),
        };
        let recorder = Recorder::create(out, &run, setup.part)?;
        let logs = out.join(format!("logs-{}", setup.part));
        // An earlier run's would be mistaken for this one's.
        fs::remove_dir_all(&logs).ok();
        fs::create_dir(&logs)?;
        Ok(Self {
            nodes: nodes.collect(),
            clock: RunClock::new(board.clone(), setup.stretch),
            board,
            publications: plan.blocks.iter().map(|_| Publication::default()).collect(),
            windows: Mutex::default(),
            fabric,
            changed: Notify::new(),
            audits: RwLock::default(),
            logs,
            recorder: Mutex::new(Some(Ok(recorder))),
            setup,
        })
    }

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
        let operators = (0..plan.validators.len()).map(|v| tokio::spawn(self.clone().operate(v)));
        let blocks = (0..plan.blocks.len()).map(|b| tokio::spawn(self.clone().carry(b)));
        let tasks = operators.chain(blocks).map(|task| async { task.await? });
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
        Ok(Agreement::start(socket, leader, self.board.clone())?)
    }

    fn introduce(&self) {
        let plan = &self.setup.plan;
        let (validators, here) = (plan.validators.len(), self.nodes().count());
        let share = if here < validators { format!(" ({here} here)") } else { String::new() };
        eprintln!(
            "{}: {validators} validators{share}, {} blocks of up to {:.1} MB, about {:.0} s.",
            plan.name,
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

    /// This machine's validators.
    pub fn nodes(&self) -> impl Iterator<Item = &Node> {
        self.nodes.iter().flatten()
    }

    /// A validator, if it is this machine's.
    pub fn node(&self, index: usize) -> Option<&Node> {
        self.nodes[index].as_ref()
    }

    /// Where a validator's output goes.
    pub fn log_file(&self, index: usize) -> PathBuf {
        self.logs.join(format!("{index}.log"))
    }

    /// Adds to the history, and returns the time that it gave the record.
    pub fn record(&self, node: usize, event: Event) -> Duration {
        let now = self.clock.now();
        self.write(|recorder| recorder.record(&Record { t_s: now.as_secs_f64(), node, event }));
        now
    }

    /// Writes out the history so far, so that little is lost if the harness is killed.
    pub fn flush_history(&self) {
        self.write(Recorder::flush);
    }

    fn write(&self, write: impl FnOnce(&mut Recorder) -> Result<(), history::Error>) {
        let mut state = locked(&self.recorder);
        if let Some(Ok(recorder)) = &mut *state
            && let Err(error) = write(recorder)
        {
            *state = Some(Err(error));
        }
    }

    /// Ends the history. It fails if any record could not be written.
    pub fn close_history(&self) -> Result<()> {
        for index in self.setup.local() {
            // Most validators have banned nobody, and have no such file.
            let bans = fs::read_to_string(self.setup.bans_file(index)).unwrap_or_default();
            for line in bans.lines() {
                let record = serde_json::from_str(line)?;
                self.write(|recorder| recorder.record(&record));
            }
        }
        let recorder = locked(&self.recorder).take().transpose()?;
        Ok(recorder.map_or(Ok(()), |mut recorder| recorder.flush())?)
    }

    /// Leaves only the logs that say something.
    pub fn remove_empty_logs(&self) {
        for path in self.setup.local().map(|index| self.log_file(index)) {
            if fs::metadata(&path).is_ok_and(|file| file.len() == 0) {
                fs::remove_file(path).ok();
            }
        }
        fs::remove_dir(&self.logs).ok();
    }
}
