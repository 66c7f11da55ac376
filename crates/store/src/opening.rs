//! Taking a directory into use: listing it, learning whose it is, and reading the guard.
//!
//! Only another's identity, or a lack of permission, stops a node. Any other step that fails is left
//! for the next attempt, and the store does meanwhile what the steps before it allow.

use std::io;

use crate::{Fault, OpenError, Store, guard, identity, locked};

#[derive(Default)]
pub(crate) struct Opening {
    /// Whether a node has run here. Absent until the directory has been listed.
    is_used: Option<bool>,
    /// Whether the identity has been read, or written.
    is_identified: bool,
}

impl Store {
    /// Whether a node had run in this directory before it was opened, or may have.
    pub fn was_used(&self) -> bool {
        locked(&self.opening).is_used != Some(false)
    }

    /// Does what is left to do, and notes in the store's health why that was not all.
    pub(crate) fn go_on_opening(&self) -> Result<(), OpenError> {
        let mut opening = locked(&self.opening);
        let mut step = "the data directory";
        let outcome = self.take_steps(&mut opening, &mut step);
        let (fault, outcome) = match outcome {
            Ok(()) => (None, Ok(())),
            Err(OpenError::Io(error)) => {
                let is_forbidden = error.kind() == io::ErrorKind::PermissionDenied;
                let (cause, refusal) = (format!("{step}: {error}"), io::Error::from(error.kind()));
                let fault = if opening.is_used == Some(false) {
                    error.into()
                } else {
                    Fault::Unread(cause)
                };
                (Some(fault), if is_forbidden { Err(refusal.into()) } else { Ok(()) })
            }
            Err(foreign) => {
                self.disk.set_open(false);
                self.guard.close();
                (Some(Fault::Failed(foreign.to_string())), Err(foreign))
            }
        };
        locked(&self.health).unopened = fault;
        outcome
    }

    fn take_steps(&self, opening: &mut Opening, step: &mut &str) -> Result<(), OpenError> {
        let (disk, (chain, key)) = (&*self.disk.inner, &self.owner);
        let is_used = match opening.is_used {
            Some(is_used) => is_used,
            None => {
                let names = disk.list()?;
                self.custody.discover(&names);
                locked(&self.health).is_listed = true;
                *opening.is_used.insert(names.iter().any(|name| name == identity::NAME))
            }
        };
        let mut unread = Ok(());
        // With its identity lost, another's files would read as empty, and be pruned.
        let check_seal =
            || match !identity::resembles(disk, chain, key) && self.guard.is_anothers(disk) {
                true => Err(OpenError::OtherSeal),
                false => Ok(()),
            };
        if !opening.is_identified && !is_used {
            check_seal()?;
            // The guard comes first, so that a marked directory has always had one.
            self.guard.open(disk, false)?;
            identity::write(disk, chain, key)?;
        } else if !opening.is_identified {
            *step = identity::NAME;
            let mended = match identity::check(disk, chain, key) {
                Ok(true) => Ok(()),
                Ok(false) => check_seal().map(|()| identity::write(disk, chain, key))?,
                // The operator has deleted a file that could never be read.
                Err(OpenError::Io(error)) if error.kind() == io::ErrorKind::NotFound => {
                    check_seal()?;
                    identity::write(disk, chain, key)
                }
                // What bears our seal shows whose directory this is, if not its format.
                Err(OpenError::Io(error))
                    if self.guard.is_in(disk) || self.usage().custody_blocks > 0 =>
                {
                    unread = Err(error.into());
                    Ok(())
                }
                Err(error) => return Err(error),
            };
            // The last process may have died with names unsynced. A failing disk does not stop us.
            if let Err(error) = mended.and_then(|()| disk.sync_names()) {
                tracing::warn!(%error, "cannot sync the data directory; check the disk");
            }
        }
        opening.is_identified = unread.is_ok();
        self.disk.set_open(true);
        self.guard.open(disk, is_used).inspect_err(|_| *step = guard::NAME)?;
        unread
    }
}
