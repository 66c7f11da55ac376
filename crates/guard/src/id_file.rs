//! The file beside a key that names its shared guard: one line of hex, which is no secret.

use std::path::{Path, PathBuf};

use hex::FromHex;

use crate::{GuardFault, GuardId};

/// Where the id of the key in this file is kept.
pub fn beside(key_file: &Path) -> PathBuf {
    key_file.with_added_extension("guard-id")
}

/// The file's text.
pub fn text(id: GuardId) -> String {
    hex::encode(id.bytes) + "\n"
}

/// Reads the id.
pub fn read(path: &Path) -> Result<GuardId, GuardFault> {
    let fault = |cause| GuardFault::NoIdFile(format!("{} has no id ({cause})", path.display()));
    let text = std::fs::read_to_string(path).map_err(|error| fault(error.to_string()))?;
    let bytes = FromHex::from_hex(text.trim()).map_err(|_| fault("it is not 32 hex digits".into()));
    Ok(GuardId { bytes: bytes? })
}
