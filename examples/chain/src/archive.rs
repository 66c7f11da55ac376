//! Every block that this validator has voted for or finalised, each in a file.
//!
//! A vote is in Simplex's journal, and outlasts a crash. So its block must too, and for as long as it
//! may yet be finalised. Swell's verdict comes before Swell's own save, and its custody ends after so
//! many views, whether or not they finalise anything. A real chain would prune this store.

use std::fs::{self, File};
use std::io::{self, Write};
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex};

use anyhow::{Result, bail};
use bytes::Bytes;
use swell_node::{Error, Event, Node, Root};
use tokio::task::spawn_blocking;

#[derive(Clone)]
pub struct Archive {
    folder: PathBuf,
    /// All writes go through one temporary file.
    writing: Arc<Mutex<()>>,
}

impl Archive {
    pub fn open(folder: PathBuf) -> io::Result<Self> {
        fs::create_dir_all(&folder)?;
        sync_name(&folder)?;
        Ok(Self { folder, writing: Arc::default() })
    }

    /// Returns once the block is synced to disk.
    pub async fn keep(&self, root: Root, block: Bytes) -> io::Result<()> {
        let Self { folder, writing } = self.clone();
        spawn_blocking(move || {
            let _alone = writing.lock().unwrap();
            let (new, path) = (folder.join("new"), folder.join(root.to_string()));
            if !fs::read(&path).is_ok_and(|held| held == block) {
                let mut file = File::create(&new)?;
                file.write_all(&block)?;
                file.sync_all()?;
                fs::rename(new, &path)?;
            }
            sync_name(&path)
        })
        .await?
    }

    /// Gives the block, if it is there and has its root. Peers have those that this disk has damaged.
    pub async fn get(&self, root: Root) -> io::Result<Option<Bytes>> {
        let path = self.folder.join(root.to_string());
        let read = move || {
            let block = Bytes::from(fs::read(path)?);
            let encoded = swell_codec::encode(block.clone());
            match encoded.is_ok_and(|it| it.commitment().root() == root) {
                true => Ok(block),
                false => Err(io::Error::other("it has another root")),
            }
        };
        let block = spawn_blocking(read).await?.inspect_err(|error| {
            if error.kind() != io::ErrorKind::NotFound {
                tracing::warn!(%root, %error, "a block in the archive is damaged or unreadable");
            }
        });
        Ok(block.ok())
    }

    /// Gives Swell the blocks that peers look for, and that it does not have.
    pub async fn serve(self, node: Node) -> Result<()> {
        let mut events = node.events();
        while let Some(event) = events.next().await {
            if let Event::Wanted { root } = event
                && let Some(block) = self.get(root).await?
                && let Err(error) = node.supply(block).await
                // The peer is served from memory then.
                && !matches!(error, Error::TooManySupplied)
            {
                tracing::warn!(%root, %error, "a block was not supplied");
            }
        }
        bail!("the node stopped")
    }
}

/// Makes a new file's name last through a loss of power.
pub fn sync_name(path: &Path) -> io::Result<()> {
    File::open(path.parent().expect("a validator's files are in its folder"))?.sync_all()
}
