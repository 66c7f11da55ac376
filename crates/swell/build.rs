//! Names this build: by its commit, if Git knows one, and by a digest of its sources, which shows any edit.

use std::fs;
use std::hash::{DefaultHasher, Hash, Hasher};
use std::path::{Path, PathBuf};
use std::process::Command;

fn main() {
    // A crate from a registry has no workspace around it, and its version says what it is.
    let is_workspace = Path::new("../node/src").is_dir();
    let crates = if is_workspace { entries(Path::new("..")) } else { vec![".".into()] };
    let parts = crates.iter().flat_map(|it| ["src", "Cargo.toml"].map(|part| it.join(part)));
    let lock = is_workspace.then(|| "../../Cargo.lock".into());
    let mut sources = DefaultHasher::new();
    for path in parts.chain(lock).filter(|path| path.exists()) {
        println!("cargo::rerun-if-changed={}", path.display());
        digest(&path, &mut sources);
    }

    let is_checkout = is_workspace && Path::new("../../.git").exists();
    let commit = is_checkout.then(commit).flatten().map(|it| it + ".").unwrap_or_default();
    println!("cargo::rustc-env=SWELL_BUILD={commit}{:08x}", sources.finish() >> 32);
}

fn commit() -> Option<String> {
    let git = |arguments: &[&str]| {
        let output = Command::new("git").args(arguments).output().ok()?;
        output.status.success().then(|| String::from_utf8_lossy(&output.stdout).trim().to_owned())
    };
    // Git adds a line to this log whenever HEAD moves.
    let log = git(&["rev-parse", "--git-path", "logs/HEAD"])?;
    if Path::new(&log).exists() {
        println!("cargo::rerun-if-changed={log}");
    }
    git(&["rev-parse", "--short=12", "HEAD"])
}

fn entries(folder: &Path) -> Vec<PathBuf> {
    let entries = fs::read_dir(folder).into_iter().flatten().flatten();
    let mut paths = Vec::from_iter(entries.map(|entry| entry.path()));
    paths.sort();
    paths
}

fn digest(path: &Path, hasher: &mut DefaultHasher) {
    (path, fs::read(path).ok()).hash(hasher);
    entries(path).iter().for_each(|entry| digest(entry, hasher));
}
