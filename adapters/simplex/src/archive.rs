//! Every block that this validator has voted for or finalised, each in a file.
//!
//! A vote is in Simplex's journal, and outlasts a crash. So its block must too, and for as long as it
//! may yet be finalised. Swell's verdict comes before Swell's own save, and its custody ends after so
//! many views, whether or not they finalise anything.

use std::fs::{self, File};
use std::io::{self, Write};
use std::path::{Path, PathBuf};
use std::time::Duration;

use bytes::Bytes;
use swell_node::{Answer, Error, Event, Node, Root};
use tokio::task::spawn_blocking;

/// The operator is told this often that a finalised block has not come.
const PATIENCE: Duration = Duration::from_secs(20);

/// A folder with the blocks that this validator has voted for or finalised. It grows until the chain
/// [removes](Self::remove) some.
#[derive(Clone)]
pub struct Archive {
    folder: PathBuf,
}

impl Archive {
    /// Makes the folder, if there is none. A folder may be open more than once.
    pub fn open(folder: PathBuf) -> io::Result<Self> {
        fs::create_dir_all(&folder)?;
        sync_name(&std::path::absolute(&folder)?)?;
        Ok(Self { folder })
    }

    /// Returns once the block is synced to disk.
    pub async fn keep(&self, root: Root, block: Bytes) -> io::Result<()> {
        let folder = self.folder.clone();
        spawn_blocking(move || {
            // All writes go through one temporary file, so the lock is on the folder itself.
            let alone = File::open(&folder)?;
            alone.lock()?;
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

    /// Gives a finalised block, from the archive or else from peers, for as long as that takes. It is then
    /// in the archive.
    pub async fn obtain(&self, node: &Node, root: Root) -> Result<Bytes, crate::Error> {
        loop {
            if let Some(block) = self.get(root).await? {
                return Ok(block);
            }
            let Ok(answer) = tokio::time::timeout(PATIENCE, node.verdict(root)).await else {
                tracing::warn!(%root, "no peer has given a finalised block");
                continue;
            };
            let Answer::Available(block) = answer? else {
                return Err(format!(
                    "{root} is finalised and invalid, so over a third of the validators lie"
                )
                .into());
            };
            self.keep(root, block.clone()).await?;
            return Ok(block);
        }
    }

    /// Deletes a block: one that can never be finalised, or that no peer will need from this validator.
    pub async fn remove(&self, root: Root) -> io::Result<()> {
        let path = self.folder.join(root.to_string());
        match spawn_blocking(move || fs::remove_file(path)).await? {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
            outcome => outcome,
        }
    }

    /// Gives Swell the blocks that peers look for, and that it does not have, until the node stops.
    pub async fn serve(self, node: Node) -> io::Result<()> {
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
        Ok(())
    }
}

/// Makes a new file's name last through a loss of power.
fn sync_name(path: &Path) -> io::Result<()> {
    path.parent().map_or(Ok(()), |folder| File::open(folder)?.sync_all())
}
