//! The harness's record of one validator: its process, its API and its condition.

use std::collections::BTreeMap;
use std::sync::Mutex;
use std::sync::atomic::{AtomicBool, AtomicUsize};
use std::time::Duration;

use swell_codec::Root;
use swell_protocol::IndexSet;
use tokio::sync::{Notify, watch};

use super::api::Api;
use super::process::Process;
use super::setup::Setup;
use crate::plan::Condition;

/// One of this machine's validators.
pub struct Node {
    pub index: usize,
    pub api: Api,
    /// What the steps so far have made of it, which its client waits on.
    pub condition: watch::Sender<Condition>,
    /// All that it has ever acknowledged, for audits.
    pub acknowledged: Mutex<BTreeMap<Root, IndexSet>>,
    /// Its process, from when that answers until it ends.
    pub running: tokio::sync::Mutex<Option<Running>>,
    /// How many of the plan's validator sets it has confirmed. It is never told those again, unless
    /// its disk is tampered with.
    pub epochs_known: tokio::sync::Mutex<usize>,
    /// Tells its client's open calls to give up.
    pub give_up: Notify,
    /// How often its process has been started.
    pub starts: AtomicUsize,
    /// The run is over, and it is not to be started again.
    pub retired: AtomicBool,
}

/// One life of a validator.
pub struct Running {
    pub process: Process,
    /// How much of its CPU time is in the history, or was spent before the first block.
    pub accounted_cpu: Duration,
}

impl Node {
    /// A validator that has yet to be started.
    pub fn new(setup: &Setup, index: usize, token: &str) -> Self {
        Self {
            index,
            api: Api::new(setup.api(index), token),
            condition: watch::Sender::new(Condition::new(setup.plan.validators[index].link)),
            acknowledged: Mutex::default(),
            running: tokio::sync::Mutex::default(),
            epochs_known: tokio::sync::Mutex::new(1),
            give_up: Notify::new(),
            starts: AtomicUsize::new(0),
            retired: AtomicBool::new(false),
        }
    }

    /// Waits until it can answer its client.
    pub async fn up(&self) {
        self.condition.subscribe().wait_for(Condition::is_up).await.expect("we hold the sender");
    }
}
