//! Keys, addresses, paths and secrets in the forms that people and their tools give them.

use std::fs;
use std::os::unix::fs::{PermissionsExt, chown};
use std::os::unix::process::CommandExt;
use std::process::Command;

use base64::Engine;
use base64::engine::general_purpose::STANDARD;
use rustix::fs::{XattrFlags, setxattr};
use serde_json::json;
use swell_node::{EpochFile, PublicKey, RosterFile};

use crate::common::{Network, Running};

fn first_epoch(network: &Network) -> EpochFile {
    RosterFile::load(&network.path("net/roster.toml")).unwrap().epochs.remove(0)
}

fn rewrite(network: &Network, name: &str, edit: impl FnOnce(String) -> String) {
    let path = network.path(name);
    fs::write(&path, edit(fs::read_to_string(&path).unwrap())).unwrap();
}

#[test]
fn files_are_read_as_editors_save_them_and_keys_as_chains_print_them() {
    let network = Network::init(2, "");
    let epoch = first_epoch(&network);
    let [one, two] = [0, 1].map(|at| epoch.validators[at].key);
    rewrite(&network, "net/roster.toml", |text| {
        let text = text.replace(&one.to_string(), &format!("0x{one} "));
        text.replace(&two.to_string(), &STANDARD.encode(two.0)).replace("seed = \"", "seed = \"0x")
    });
    for file in ["roster.toml", "validator-0/config.toml", "validator-0/key", "validator-0/token"] {
        let as_on_windows = |text: String| format!("\u{feff}{}", text.replace('\n', "\r\n"));
        rewrite(&network, &format!("net/{file}"), as_on_windows);
    }
    assert_eq!(first_epoch(&network), epoch);
    let _running = network.start(0..2);
    assert_eq!(network.status(0).swarm.key, one);

    fs::write(network.path("net/validator-1/key"), b"\xff\xfea\0b\0").unwrap();
    network.fails("run @1", "save it as UTF-8");
}

#[test]
fn a_tilde_is_the_home_in_a_config_a_flag_and_a_variable() {
    let network = Network::init(1, "");
    let at_home = |line| {
        let mut command = network.command(line);
        command.env("HOME", network.path("home"));
        command
    };
    assert!(at_home("join --out=~/joined --behind-nat").output().unwrap().status.success());
    rewrite(&network, "net/validator-0/config.toml", |text| text.replace("\"data\"", "'~/data'"));
    fs::rename(network.path("net/validator-0/key"), network.path("home/key")).unwrap();
    let _running = Running::spawn(at_home("run @0").env("SWELL_KEY_FILE", "~/key"));
    assert!(at_home("status --wait-ready 60 @0").output().unwrap().status.success());
    assert!(network.path("home/data").is_dir() && network.path("home/joined/key").is_file());
    network.fails("run --data-dir ~other/data @0", "write the whole path");
    network.fails("run --data-dir $HOME/data @0", "variables are not expanded");
    fs::create_dir_all(network.path("net/validator-0/~/data")).unwrap();
    network.fails("run @0", "the folder that is named ~");
}

#[test]
fn no_new_set_has_an_entry_that_cannot_be_dialled_or_cannot_sign() {
    let network = Network::init(1, "--told-slots");
    network.fails("join --out new --address udp://192.0.2.1:7400", "scheme");
    assert!(!network.path("new").exists());
    let running = network.start(0..1);
    let next = EpochFile { first_slot: 10, ..first_epoch(&network) };
    let (mut misdialled, mut unsigned) = (next.clone(), next.clone());
    misdialled.validators[0].address = Some("192.0.02.1:7400".into());
    unsigned.validators[0].key = PublicKey([0; 32]);
    for bad in [&misdialled, &unsigned] {
        assert_eq!(network.post(0, "/v1/epochs", &json!(bad).to_string()), 400);
    }
    assert!(network.status(0).swarm.next_epoch.is_none());
    drop(running);

    network.edit_roster(|roster| roster.epochs.push(misdialled.clone()));
    network.fails("run @0", "no leading zeros");
    network.fails("roster change net/roster.toml --at-slot 20", "no leading zeros");
    // A mistake in an epoch that has a successor is history, which the chain may give again.
    network.edit_roster(|roster| roster.epochs.push(EpochFile { first_slot: 20, ..next }));
    let _running = network.start(0..1);
    assert_eq!(network.post(0, "/v1/epochs", &json!(misdialled).to_string()), 204);
}

#[test]
fn a_secret_may_be_shared_with_the_service_and_with_nobody_else() {
    const SERVICE: u32 = 61_234;
    let network = Network::init(1, "");
    let key = network.path("net/validator-0/key");
    let set_mode =
        |path: &_, mode| fs::set_permissions(path, PermissionsExt::from_mode(mode)).unwrap();
    set_mode(&key, 0o640);
    network.fails("run @0", "chmod 600");
    if !rustix::process::geteuid().is_root() {
        return println!("skipped: only root can play another user");
    }
    // The service may have no way into the build's folder, so it runs the program by a descriptor.
    let program = || fs::File::open(env!("CARGO_BIN_EXE_swell")).unwrap();
    set_mode(&network.path(""), 0o755);
    set_mode(&network.path("net"), 0o755);
    set_mode(&network.path("net/validator-0"), 0o755);
    let is_taken = || {
        let mut doctor = Command::new("/proc/self/fd/0");
        doctor.args(["doctor", "--config"]).arg(network.path("net/validator-0/config.toml"));
        let said = doctor.stdin(program()).uid(SERVICE).gid(SERVICE).output().unwrap().stdout;
        let said = String::from_utf8(said).unwrap();
        assert!(said.contains("is private") != said.contains("other users can read"), "{said}");
        said.contains("is private")
    };
    chown(&key, None, Some(SERVICE)).unwrap();
    for (mode, expected) in [(0o440, true), (0o444, false), (0o460, false)] {
        set_mode(&key, mode);
        assert_eq!(is_taken(), expected, "{mode:o}");
    }

    // These are the lists that systemd makes, and one with a further user.
    chown(&key, None, Some(0)).unwrap();
    for (users, expected) in [(&[SERVICE][..], true), (&[SERVICE, SERVICE + 1], false)] {
        let named = users.iter().map(|&user| (2_u8, 4_u8, user));
        let entries =
            [(1, 4, 0)].into_iter().chain(named).chain([(4, 0, 0), (16, 4, 0), (32, 0, 0)]);
        let entries = entries.flat_map(|(tag, rights, id)| [[tag, 0, rights, 0], id.to_le_bytes()]);
        let acl = Vec::from_iter([[2, 0, 0, 0]].into_iter().chain(entries).flatten());
        if setxattr(&key, "system.posix_acl_access", &acl, XattrFlags::empty()).is_err() {
            return println!("skipped: this file system has no access control lists");
        }
        assert_eq!(is_taken(), expected, "{users:?}");
    }
}

#[test]
fn the_version_names_the_commit() {
    let version = Network::empty().succeeds("--version");
    let build = version.split_once(") build ").unwrap().1.split([' ', ',']).next().unwrap();
    assert!(build.split('.').all(|part| u64::from_str_radix(part, 16).is_ok()), "{version}");
    let is_checkout = fs::exists(concat!(env!("CARGO_MANIFEST_DIR"), "/../../.git")).unwrap();
    assert_eq!(build.split('.').count(), 1 + usize::from(is_checkout), "{version}");
}
