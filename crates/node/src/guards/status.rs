//! What the status says of a node's right to sign.

use serde::{Deserialize, Serialize};
use swell_protocol::{SigningRole, Swarm};

use super::Guards;

/// Who allows this node's signatures, and whether it is the key's active process.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "http", derive(utoipa::ToSchema))]
pub struct SigningStatus {
    /// What must allow a signature, besides the node's own record.
    pub guard: GuardKind,
    /// Whether it signs for its key.
    pub role: Role,
    /// True for a spare that will not take over after a crash until it is promoted.
    pub needs_promotion: bool,
    /// True for a spare that hears an active node with the right to sign.
    #[serde(default)]
    pub hears_active: bool,
    /// Why the shared guard or the second guard file cannot be used, so that the node skips its turns.
    pub guard_fault: Option<String>,
    /// The shared guard refuses all lower slots.
    pub guard_floor: Option<u64>,
    /// The second guard file, if the node has one.
    pub second_guard_file: Option<String>,
    /// Why a guard file outside the data directory is not in use. The node signs, and may do so twice if it loses that directory.
    #[serde(default)]
    pub guard_warning: Option<String>,
}

/// What must allow a signature, besides the node's own record.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "http", derive(utoipa::ToSchema))]
#[serde(rename_all = "snake_case")]
pub enum GuardKind {
    /// The other validators.
    #[default]
    Peers,
    /// Nothing.
    Local,
    /// A shared guard on etcd.
    Etcd,
    /// A shared guard that the embedder has given.
    Custom,
}

/// What a process is to its key.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "http", derive(utoipa::ToSchema))]
#[serde(rename_all = "snake_case")]
pub enum Role {
    /// It signs, or will when it has heard its peers.
    #[default]
    Active,
    /// It leaves the key to another process.
    Spare,
}

impl Guards {
    pub fn status(&self, swarm: &Swarm) -> SigningStatus {
        SigningStatus {
            guard: self.kind,
            role: match swarm.signing_role() {
                SigningRole::Active => Role::Active,
                SigningRole::Spare => Role::Spare,
            },
            needs_promotion: self.needs_promotion(swarm),
            hears_active: swarm.hears_holder(),
            guard_fault: self.fault().map(|fault| fault.to_string()).or_else(|| self.files.fault()),
            guard_floor: self.shared.as_ref().map(|it| it.floor()),
            second_guard_file: self.files.second_path().map(|it| it.display().to_string()),
            guard_warning: self.files.exposure().map(Into::into),
        }
    }

    pub(super) fn needs_promotion(&self, swarm: &Swarm) -> bool {
        self.kind == GuardKind::Peers && swarm.signing_role() == SigningRole::Spare
    }
}
