//! The settings that say what must allow a node's signatures.

use std::path::PathBuf;
use std::sync::Arc;

use swell_guard::{EtcdAccess, GuardSetting, SharedGuard};

use super::Builder;
use crate::guards::Network;
#[cfg(feature = "etcd")]
use crate::{
    GuardInit, Slot, StartError,
    guards::floor::{Knowledge, Present},
};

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
    /// directory is emptied or restored does not sign them again. With a shared guard it is only read.
    pub fn guard_dir(mut self, folder: impl Into<PathBuf>) -> Self {
        self.guards.folders.named = Some(folder.into());
        self
    }

    /// Where the node would keep that second record.
    pub fn second_guard_file(&self) -> Option<PathBuf> {
        let is_kept = self.guards.keeps_second_file() && self.following.upstreams.is_empty();
        self.guards.places(&self.network()).second().filter(|_| is_kept)
    }

    /// Binds the key to its etcd: writes a new random id there and in the [id file](Self::guard_id_file). It blocks.
    ///
    /// Call it once for a key, and again after etcd has been restored. Never call it at every start, since nodes
    /// with the old id then sign nothing. The key may sign from `floor` on. By default that is above the present
    /// slot, as the clock, [`slot`](Self::slot) or the guard files show it. It refuses a floor that is not above
    /// every slot that etcd or this host's files show to be signed, but for those that are far ahead of the chain.
    #[cfg(feature = "etcd")]
    pub fn init_guard(&self, floor: Option<Slot>) -> Result<GuardInit, StartError> {
        if floor.is_some_and(|floor| floor > crate::MAX_SLOT) {
            return Err(crate::Error::SlotTooLarge.into());
        }
        self.guards.init(&self.network(), floor, &self.knowledge()?)
    }

    /// The floor of the key's record, if etcd has the key's id and would take a claim. It blocks, and claims nothing.
    #[cfg(feature = "etcd")]
    pub fn check_guard(&self) -> Result<Slot, StartError> {
        self.guards.read_floor(&self.network())
    }

    /// The addresses in the guard's setting that lead to another etcd cluster than most do. It blocks.
    #[cfg(feature = "etcd")]
    pub fn stray_guard_members(&self) -> Result<Vec<String>, StartError> {
        self.guards.strangers(&self.network())
    }

    /// What the clock and all guard files of this host show.
    #[cfg(feature = "etcd")]
    fn knowledge(&self) -> Result<Knowledge, StartError> {
        use swell_store::GuardHistory;

        let first = self.read_directory(GuardHistory::of_directory)?;
        let slot_ms = self.config.slot_duration.as_millis().max(1) as u64;
        let present = match self.genesis_unix_ms {
            Some(genesis) => Present::Clock(crate::unix_ms().saturating_sub(genesis) / slot_ms),
            None => Present::Told {
                told: self.slot.max(self.read_directory(swell_store::last_told)?),
                reserved: first.reserved().next_back(),
            },
        };
        let mut files = vec![first];
        for path in self.guards.places(&self.network()).existing() {
            let file = GuardHistory::of_file(&path, &self.config.chain, &self.config.key);
            files.push(file.map_err(|cause| StartError::Store { path, cause: cause.into() })?);
        }
        let reserved = files.iter().flat_map(GuardHistory::reserved).collect();
        let recorded = files.iter().flat_map(GuardHistory::recorded).collect();
        Ok(Knowledge::new(self.config.calendar(), present, reserved, &recorded))
    }

    pub(super) fn network(&self) -> Network {
        Network::of(&self.config, self.genesis_unix_ms)
    }
}
