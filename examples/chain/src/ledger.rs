//! The finalised chain, as one validator has it.
//!
//! Simplex reports only some finalisations, and each is final for its ancestors too. So the ledger
//! walks back from the newest root until it meets its own last block. The same walk is all that a
//! restarted validator does to catch up: Swell fetches whatever it has missed of the retained slots,
//! and older blocks from the other validators' archives.

use std::fs::{self, File};
use std::io::{self, Read, Write};
use std::path::Path;
use std::sync::Arc;

use anyhow::{Context, Result};
use serde::{Deserialize, Serialize};
use swell_node::{Node, Root};
use swell_simplex::{Archive, Place};
use tokio::sync::watch;

use crate::block::GENESIS;

/// A finalised block.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Tip {
    pub view: u64,
    pub root: Root,
}

impl Tip {
    /// Moves on to a later block, and says whether it was one.
    pub fn advance(&mut self, to: Self) -> bool {
        let is_later = to.view > self.view;
        if is_later {
            *self = to;
        }
        is_later
    }
}

/// One line of a validator's log.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(tag = "type", rename_all = "snake_case")]
pub enum Entry {
    /// The next block of the chain, with the length and the hash of the bytes that were read.
    Finalised {
        view: u64,
        root: Root,
        bytes: usize,
        blake3: String,
    },
    /// Swell advised this validator to keep its block to so many bytes, since the network had a backlog.
    Advised {
        view: u64,
        bytes: usize,
    },
    /// This validator began to publish a block, or got one to vote on, at this time.
    Proposed {
        view: u64,
        unix_ms: u64,
    },
    Received {
        view: u64,
        unix_ms: u64,
    },
    /// This validator found a proposal invalid, and voted against it.
    Rejected {
        view: u64,
        root: Root,
    },
    /// This validator is crooked, and has proposed an inconsistent encoding.
    Poisoned {
        view: u64,
        root: Root,
    },
}

/// A file of entries, in JSON. Each is one write, so only a loss of power can tear one.
#[derive(Clone)]
pub struct Log(Arc<File>);

impl Log {
    /// Opens it for more entries, after the last whole one, and gives those that it has.
    pub fn open(path: &Path) -> Result<(Self, Vec<Entry>)> {
        let mut file = File::options().create(true).read(true).append(true).open(path)?;
        let mut text = Vec::new();
        file.read_to_end(&mut text)?;
        let (entries, length) = parse(&text);
        file.set_len(length as u64)?;
        File::open(path.parent().context("a log is in a folder")?)?.sync_all()?;
        Ok((Self(Arc::new(file)), entries))
    }

    /// What has been written so far.
    pub fn read(path: &Path) -> Vec<Entry> {
        parse(&fs::read(path).unwrap_or_default()).0
    }

    pub fn write(&self, entry: &Entry) {
        let line = serde_json::to_string(entry).expect("an entry is plain data") + "\n";
        (&*self.0).write_all(line.as_bytes()).expect("a validator cannot go on without its log");
    }

    async fn sync(&self) -> io::Result<()> {
        let file = self.0.clone();
        tokio::task::spawn_blocking(move || file.sync_data()).await?
    }
}

/// The entries before the first torn one, and their length.
fn parse(text: &[u8]) -> (Vec<Entry>, usize) {
    let mut length = 0;
    let entries = text.split_inclusive(|&byte| byte == b'\n').map_while(|line| {
        let entry = serde_json::from_slice(line.strip_suffix(b"\n")?).ok()?;
        length += line.len();
        Some(entry)
    });
    (entries.collect(), length)
}

/// The last block that a log has.
pub fn last_finalised(entries: &[Entry]) -> Tip {
    let last = entries.iter().rev().find_map(|entry| match *entry {
        Entry::Finalised { view, root, .. } => Some(Tip { view, root }),
        _ => None,
    });
    last.unwrap_or(Tip { view: 0, root: GENESIS })
}

/// Writes down every finalised block after `last`, in order, for as long as consensus runs.
pub async fn follow(
    node: Node,
    archive: Archive,
    log: Log,
    mut last: Tip,
    mut tips: watch::Receiver<Tip>,
) -> Result<()> {
    loop {
        let tip = *tips.wait_for(|tip| tip.view > last.view).await?;
        let (mut root, mut newest_first) = (tip.root, Vec::new());
        while root != last.root {
            let block = archive.obtain(&node, root).await.map_err(anyhow::Error::from_boxed)?;
            let (Place { slot: view, parent }, _) = Place::split(block.clone())
                .filter(|(place, _)| place.slot > last.view)
                .with_context(|| format!("{root} is finalised and does not extend this chain"))?;
            let blake3 = blake3::hash(&block).to_string();
            newest_first.push(Entry::Finalised { view, root, bytes: block.len(), blake3 });
            root = parent;
        }
        newest_first.iter().rev().for_each(|entry| log.write(entry));
        log.sync().await?;
        last = tip;
    }
}
