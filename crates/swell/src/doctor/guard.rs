//! The checks of what allows a validator's signatures.

use std::os::unix::fs::MetadataExt;
use std::path::Path;

use rustix::fs::{Access, access};
use swell_node::status::{GuardKind, SigningStatus};
use swell_node::{Builder, ConfigFile, GuardSetting, Status};

use super::{Findings, Level};

const CHECK: &str = "guard";

pub fn check(
    findings: &mut Findings,
    config: &ConfigFile,
    builder: &Builder,
    status: Option<&Status>,
) {
    // A node that runs may have had its guard from a flag, and its folder from its service.
    let running = status.map(|status| &status.signing);
    let is_etcd = matches!(config.guard, Some(GuardSetting::Etcd(_)));
    if let Some(fault) = running.and_then(|it| it.guard_fault.as_ref()) {
        findings.error(Level::Fail, CHECK, fault);
    } else if running.is_some_and(|it| matches!(it.guard, GuardKind::Etcd | GuardKind::Custom)) {
        findings.ok(CHECK, "the shared guard answers the node, and has this key's id");
    } else if is_etcd {
        if let Some(floor) = findings.require(CHECK, builder.check_guard()) {
            findings.ok(CHECK, format!("etcd has this key's id, and the floor {floor}"));
        }
        if running.is_some() {
            findings.warn(CHECK, "the node is running without its shared guard", "restart it");
        }
    } else {
        check_second_file(findings, config, builder, running);
    }
    if let Some(warning) = running.and_then(|it| it.guard_warning.as_ref()) {
        findings.error(Level::Warn, CHECK, warning);
    }
    for member in is_etcd.then(|| builder.stray_guard_members().ok()).flatten().unwrap_or_default()
    {
        let found = format!(
            "{member} belongs to another etcd cluster than the other members, and is not used"
        );
        findings.warn(CHECK, found, "add it to their cluster again, or take it out of `guard`");
    }
    if running.is_some_and(|it| it.needs_promotion) {
        let found = "this spare has no shared guard, so it will not take over after a crash";
        let fix =
            "run `swell promote` after a crash, or give the key a guard with `swell guard init`";
        findings.warn(CHECK, found, fix);
    }
}

fn check_second_file(
    findings: &mut Findings,
    config: &ConfigFile,
    builder: &Builder,
    running: Option<&SigningStatus>,
) {
    let file = match running {
        Some(status) => status.second_guard_file.as_ref().map(Into::into),
        None => builder.second_guard_file().filter(|file| can_write(file)),
    };
    let data_dir = std::path::absolute(&config.data_dir).unwrap_or_default();
    let is_apart =
        |file: &Path| std::path::absolute(file).is_ok_and(|it| !it.starts_with(&data_dir));
    match file.filter(|file| is_apart(file)) {
        Some(file) if volume(&file) == volume(&data_dir) => findings.warn(
            CHECK,
            format!(
                "the second guard file is {}, on the data directory's file system, so one lost or restored disk takes both",
                file.display()
            ),
            "mount another disk there, or set `guard_dir` to a folder on one",
        ),
        Some(file) => findings.ok(CHECK, format!("the second guard file is {}", file.display())),
        None if running.is_some_and(|it| it.guard_warning.is_some()) => {}
        None => findings.warn(
            CHECK,
            "there is no writable place for a second guard file outside the data directory, so a node that \
             loses that directory may sign a slot twice",
            "set `guard_dir` to such a folder, unless the unit gives one, as it does /var/lib/swell-guard",
        ),
    }
}

/// Whether this user could write the file, or make it with its folders.
fn can_write(file: &Path) -> bool {
    let file = std::path::absolute(file).unwrap_or_default();
    let nearest = file.ancestors().find(|path| path.exists());
    nearest.is_some_and(|it| (it == file || it.is_dir()) && access(it, Access::WRITE_OK).is_ok())
}

/// The file system that has the path, or would have it.
fn volume(path: &Path) -> Option<u64> {
    let path = std::path::absolute(path).ok()?;
    path.ancestors().find_map(|it| it.metadata().ok()).map(|it| it.dev())
}
