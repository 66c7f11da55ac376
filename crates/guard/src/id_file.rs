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
    parse(&text).ok_or_else(|| fault("it is not 32 hex digits".into()))
}

fn parse(text: &str) -> Option<GuardId> {
    let bytes = FromHex::from_hex(text.trim_start_matches('\u{feff}').trim()).ok()?;
    Some(GuardId { bytes })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_id_is_read_as_an_editor_saves_it() {
        let digits = "aB".repeat(16);
        for text in [digits.clone(), format!(" {digits}\n\n"), format!("\u{feff}{digits}\r\n")] {
            assert_eq!(parse(&text).map(|id| id.bytes), Some([0xab; 16]));
        }
        assert!(parse(&digits[2..]).is_none());
    }
}
