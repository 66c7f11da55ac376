//! What the harness's tasks share: the validators, the clock and the history.

use std::fs;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use anyhow::Result;
use swell_node::config::read_token;
use tokio::sync::{Notify, RwLock};

use super::board::Board;
use super::clock::RunClock;
use super::kernel::Fabric;
use super::node::Node;
use super::publication::Publication;
use super::setup::Setup;
use super::window::Window;
use crate::history::{self, Event, Record, Recorder, Run, Runner};
use crate::plan::{Action, Condition};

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
    /// The replacement of a disk holds this, so that the next one waits.
    pub roll: tokio::sync::Mutex<()>,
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
        let board = Arc::new(Board::create(
            &setup.board_file(),
            plan.validators.len(),
            plan.blocks.len(),
            plan.network.bottlenecks.len(),
        )?);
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
            roll: tokio::sync::Mutex::default(),
            logs,
            recorder: Mutex::new(Some(Ok(recorder))),
            setup,
        })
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

    /// Records the end of a process that ended by itself.
    pub async fn notice_crash(&self, node: &Node) {
        let mut slot = node.running.lock().await;
        if let Some(status) = slot.as_mut().and_then(|running| running.process.exit_status()) {
            *slot = None;
            self.record_crash(node, format!("{status}: {}", self.last_words(node.index)));
        }
    }

    /// Records a crash, and marks the validator as down.
    pub fn record_crash(&self, node: &Node, detail: String) {
        eprintln!("Validator {} crashed: {detail}", node.index);
        self.record(node.index, Event::Crashed { detail });
        node.condition.send_modify(|condition| condition.apply(Action::Kill));
    }

    /// The last lines of a validator's log.
    pub fn last_words(&self, index: usize) -> String {
        let log = fs::read_to_string(self.log_file(index)).unwrap_or_default();
        let lines: Vec<_> = log.lines().collect();
        lines[lines.len().saturating_sub(3)..].join(" | ")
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
