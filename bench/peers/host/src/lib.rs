//! The host's side of the protocol that `bench/peers/harness.py` describes.
//!
//! Orders come in on standard input and reports go out on standard output, one JSON value a line.
//! Each delivered block is joined and hashed on a separate thread, so that the check delays no later block.
//! The harness compares the hashes. It knows that thread by its name, and keeps it off starved cores.

use std::collections::HashMap;
use std::path::PathBuf;
use std::sync::mpsc;

use anyhow::{Context, Result};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use sha2::{Digest, Sha256};
use tokio::sync::mpsc::{UnboundedReceiver, unbounded_channel};

/// An order that the system under test must carry out.
#[derive(Deserialize)]
#[serde(tag = "do", rename_all = "snake_case")]
pub enum Order {
    Connect,
    /// Comes to every host before the clock starts. Only the proposer may read `source`.
    Prepare {
        block: u32,
        proposer: usize,
        size_bytes: usize,
        source: PathBuf,
    },
    /// Comes to every host when the block is due, whether or not earlier blocks have arrived.
    Publish {
        block: u32,
    },
}

#[derive(Deserialize)]
#[serde(tag = "do", rename_all = "snake_case")]
enum Input {
    Close {
        block: u32,
    },
    #[serde(untagged)]
    Order(Order),
}

#[derive(Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Report {
    Listening,
    Connected,
    Prepared,
    Have(u32),
    /// The SHA-256 of the host's copy, if the block came.
    Closed(Option<String>),
}

impl Report {
    pub fn send(&self) {
        println!("{}", serde_json::to_string(self).expect("a report is plain data"));
    }
}

enum Check {
    Hash { block: u32, join: Box<dyn FnOnce() -> Vec<u8> + Send + Sync> },
    Close { block: u32 },
}

/// Takes the blocks that the system under test has received and verified.
#[derive(Clone)]
pub struct Deliveries(mpsc::Sender<Check>);

impl Deliveries {
    /// Stops the block's clock, and only then calls `join` for its bytes.
    pub fn deliver(&self, block: u32, join: impl FnOnce() -> Vec<u8> + Send + Sync + 'static) {
        Report::Have(block).send();
        self.0
            .send(Check::Hash { block, join: Box::new(join) })
            .expect("the checker outlives its senders");
    }
}

fn check(checks: mpsc::Receiver<Check>) {
    let mut hashes = HashMap::new();
    for check in checks {
        match check {
            Check::Hash { block, join } => {
                hashes.insert(block, format!("{:x}", Sha256::digest(join())));
            }
            Check::Close { block } => Report::Closed(hashes.remove(&block)).send(),
        }
    }
}

/// Reads the host's setup. The orders end when the harness closes standard input.
pub fn start<Setup: DeserializeOwned>() -> Result<(Setup, UnboundedReceiver<Order>, Deliveries)> {
    let setup = serde_json::from_str(&std::io::stdin().lines().next().context("no setup")??)?;
    let (checker, checks) = mpsc::channel();
    let deliveries = Deliveries(checker.clone());
    let (sender, orders) = unbounded_channel();
    std::thread::Builder::new().name("check".into()).spawn(|| check(checks))?;
    std::thread::spawn(move || {
        let pass_on = |line: std::io::Result<String>| -> Result<()> {
            match serde_json::from_str(&line?)? {
                Input::Close { block } => checker.send(Check::Close { block })?,
                Input::Order(order) => sender.send(order)?,
            }
            Ok(())
        };
        std::io::stdin().lines().try_for_each(pass_on).expect("an order could not be passed on");
    });
    Ok((setup, orders, deliveries))
}
