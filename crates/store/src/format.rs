//! The format's version, and the names of files that several parts look for.

/// The version of the format that `docs/storage.md` describes.
pub const FORMAT_VERSION: u32 = 6;

/// The file that names the format and the owner.
pub(crate) const IDENTITY: &str = "identity";

pub(crate) fn segment_name(number: u64) -> String {
    format!("{number:012}.custody")
}

pub(crate) fn segment_number(name: &str) -> Option<u64> {
    let number = name.strip_suffix(".custody").filter(|digits| digits.len() == 12)?.parse().ok()?;
    (segment_name(number) == name).then_some(number)
}
