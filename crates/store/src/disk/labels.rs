//! Numbers that a directory carries in the names of its extended attributes.
//!
//! Copying files into it leaves them there, and a tool that copies attributes too only adds others.

use std::path::Path;

use rustix::fs::{XattrFlags, listxattr, removexattr, setxattr};

const PREFIX: &str = "user.swell.signed.";

pub(super) fn read(directory: &Path) -> Vec<u64> {
    let mut names = [0; 4096];
    let length = listxattr(directory, &mut names[..]).unwrap_or(0);
    let names = names[..length].split(|&byte| byte == 0);
    names.filter_map(|name| str::from_utf8(name).ok()?.strip_prefix(PREFIX)?.parse().ok()).collect()
}

/// The old ones stay unless the new one has been set.
pub(super) fn replace(directory: &Path, label: Option<u64>) {
    let (old, name) = (read(directory), |label| format!("{PREFIX}{label}"));
    let set = |label| setxattr(directory, name(label), &[], XattrFlags::empty()).is_ok();
    if label.is_none_or(|label| old.contains(&label) || set(label)) {
        for label in old.into_iter().filter(|&it| Some(it) != label) {
            removexattr(directory, name(label)).ok();
        }
    }
}
