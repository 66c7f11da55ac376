//! The settings that say what must allow a node's signatures.

use std::path::PathBuf;
use std::sync::Arc;

use swell_guard::{EtcdAccess, GuardSetting, SharedGuard};

use super::Builder;
use crate::guards::Network;
#[cfg(feature = "etcd")]
use crate::{GuardInit, Slot, StartError};

impl Builder {
    /// What must allow a signature besides the node's own record: `peers`, `local` or `etcd://HOST:PORT,…`, parsed.
    ///
    /// The default is `peers`, with which a spare takes over after a crash only when it is
    /// [promoted](crate::Node::promote). etcd needs the feature `etcd`, and an [id file](Self::guard_id_file).
    pub fn guard(mut self, guard: GuardSetting) -> Self {
        (self.guards.setting, self.guards.custom) = (guard, None);
        self
    }

    /// Uses the embedder's own record as the guard that all processes of this key share.
    pub fn shared_guard(mut self, guard: impl SharedGuard) -> Self {
        self.guards.custom = Some(Arc::new(guard));
        self
    }

    /// The certificates and the login for etcd.
    pub fn guard_access(mut self, access: EtcdAccess) -> Self {
        self.guards.access = access;
        self
    }

    /// The file for the id of the key's guard on etcd. Keep it with the key. While it exists, the node does
    /// not start without a shared guard.
    pub fn guard_id_file(mut self, path: impl Into<PathBuf>) -> Self {
        self.guards.id_file = Some(path.into());
        self
    }

    /// A folder outside the data directory for a second record of the signed slots, so that a node whose
    /// directory is emptied or restored does not sign them again. With a shared guard it is not used.
    pub fn guard_dir(mut self, folder: impl Into<PathBuf>) -> Self {
        self.guards.folder = Some(folder.into());
        self
    }

    /// Where the node would keep that second record.
    pub fn second_guard_file(&self) -> Option<PathBuf> {
        self.guards.second_file(&self.network()).filter(|_| self.following.upstreams.is_empty())
    }

    /// Binds the key to its etcd: writes a new random id there and in the [id file](Self::guard_id_file). It blocks.
    ///
    /// Call it once for a key, and again after etcd has been restored. Never call it at every start, since nodes
    /// with the old id then sign nothing. The key may sign from `floor` on. By default that is above the present
    /// slot, as the clock, [`slot`](Self::slot) or the data directory shows it. It refuses a floor that is not above
    /// every slot that etcd or this host's files show to be signed.
    #[cfg(feature = "etcd")]
    pub fn init_guard(&self, floor: Option<Slot>) -> Result<GuardInit, StartError> {
        let slot_ms = self.config.slot_duration.as_millis().max(1) as u64;
        let present = match self.genesis_unix_ms {
            Some(genesis) => Some(crate::unix_ms().saturating_sub(genesis) / slot_ms),
            None => self.slot.max(self.read_directory(swell_store::last_slot)?),
        };
        if floor.is_some_and(|floor| floor > crate::MAX_SLOT) {
            return Err(crate::Error::SlotTooLarge.into());
        }
        if let Some(floor) = floor
            && let Some(signed) = self.last_signed()?.filter(|&signed| signed >= floor)
        {
            return Err(crate::guards::GuardSetupError::LowFloor(signed).into());
        }
        self.guards.init(&self.network(), floor, (present, self.config.calendar()))
    }

    /// The floor of the key's record, if etcd answers and has the key's id. It blocks, and changes nothing.
    #[cfg(feature = "etcd")]
    pub fn check_guard(&self) -> Result<Slot, StartError> {
        self.guards.read_floor(&self.network())
    }

    /// The last slot that either guard file shows to be signed.
    #[cfg(feature = "etcd")]
    fn last_signed(&self) -> Result<Option<Slot>, StartError> {
        let first = self.read_directory(swell_store::last_signed)?;
        let Some(path) = self.guards.second_path(&self.network()) else { return Ok(first) };
        match swell_store::SecondGuard::last_signed(&path, &self.config.chain, &self.config.key) {
            Ok(second) => Ok(first.max(second)),
            Err(cause) => Err(StartError::Store { path, cause: cause.into() }),
        }
    }

    pub(super) fn network(&self) -> Network {
        Network::of(&self.config, self.genesis_unix_ms)
    }
}
