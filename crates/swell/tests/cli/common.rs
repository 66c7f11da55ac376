//! Networks made by `swell init`, run by `swell run`.

use std::path::{Path, PathBuf};
use std::process::{Child, Command, Output, Stdio};
use std::sync::atomic::{AtomicU16, Ordering};
use std::time::{Duration, Instant};

use rustix::process::{Pid, Signal, kill_process};
use swell_node::http::Server;
use swell_node::{Builder, ConfigFile, RosterFile, Status, config};
use tempfile::TempDir;
use tokio::runtime::Runtime;

use crate::slow_motion::SlowMotion;

pub struct Network {
    folder: TempDir,
    pub port: u16,
}

/// A validator's process, which does not outlive the test.
pub struct Running(Option<Child>);

/// The ports in use, where the kernel lists them. A trial would leave its socket open in any process that
/// another test is just starting, and the port could still be taken when a node needs it.
fn used_ports() -> Vec<u16> {
    const TIME_WAIT: &str = "06";
    let table = |name| std::fs::read_to_string(format!("/proc/net/{name}")).unwrap_or_default();
    let port = |line: &str| match Vec::from_iter(line.split_whitespace())[..] {
        [_, local, _, state, ..] if state != TIME_WAIT => {
            u16::from_str_radix(local.split_once(':')?.1, 16).ok()
        }
        _ => None,
    };
    ["tcp", "tcp6", "udp", "udp6"].map(table).concat().lines().filter_map(port).collect()
}

/// Ten free ports, below those that the kernel hands out.
fn free_ports() -> u16 {
    static TAKEN: AtomicU16 = AtomicU16::new(0);
    let used = used_ports();
    let is_free = |port| !used.contains(&port);
    let first = 20_000 + (std::process::id() % 50) as u16 * 200;
    let candidates = std::iter::repeat_with(|| first + TAKEN.fetch_add(10, Ordering::Relaxed));
    candidates.take(100).find(|&port| (port..port + 10).all(is_free)).expect("no free ports")
}

impl Network {
    /// An empty folder, and ten ports.
    pub fn empty() -> Self {
        Self { folder: TempDir::new().unwrap(), port: free_ports() }
    }

    /// Its files are in `net`, and each validator's config is `net/validator-N/config.toml`.
    pub fn init(validators: usize, options: &str) -> Self {
        let network = Self::empty();
        let port = network.port;
        network
            .succeeds(&format!("init --validators {validators} --out net --port {port} {options}"));
        network
    }

    pub fn path(&self, name: impl AsRef<Path>) -> PathBuf {
        self.folder.path().join(name)
    }

    /// `@N` in `line` stands for validator N's config.
    pub fn command(&self, line: &str) -> Command {
        self.command_of(Path::new(env!("CARGO_BIN_EXE_swell")), line)
    }

    /// The same with another program.
    pub fn command_of(&self, program: &Path, line: &str) -> Command {
        let word = |word: &str| match word.strip_prefix('@') {
            Some(index) => format!("--config=net/validator-{index}/config.toml"),
            None => word.into(),
        };
        let mut command = Command::new(program);
        command.args(line.split_whitespace().map(word)).current_dir(self.folder.path()).env_clear();
        command
    }

    pub fn output(&self, line: &str) -> Output {
        self.command(line).output().unwrap()
    }

    /// The standard output of a command that must succeed.
    pub fn succeeds(&self, line: &str) -> String {
        let output = self.output(line);
        assert!(output.status.success(), "{line}: {}", String::from_utf8_lossy(&output.stderr));
        String::from_utf8_lossy(&output.stdout).trim().into()
    }

    /// Asserts that a command fails, and that its complaint contains `advice`.
    pub fn fails(&self, line: &str, advice: &str) -> i32 {
        let output = self.output(line);
        let complaint = String::from_utf8_lossy(&output.stderr);
        assert!(!output.status.success() && complaint.contains(advice), "{line}: {complaint}");
        output.status.code().unwrap()
    }

    pub fn edit_roster(&self, edit: impl FnOnce(&mut RosterFile)) {
        let path = self.path("net/roster.toml");
        let mut roster = RosterFile::load(&path).unwrap();
        edit(&mut roster);
        roster.save(&path).unwrap();
    }

    /// Holds these validators to a rate in both directions.
    pub fn set_ceilings(&self, validators: std::ops::Range<usize>, mbps: f64) {
        for index in validators {
            let path = self.path(format!("net/validator-{index}/config.toml"));
            let config = ConfigFile::load(&path).unwrap();
            let limited =
                ConfigFile { max_up_mbps: Some(mbps), max_down_mbps: Some(mbps), ..config };
            limited.save(&path).unwrap();
        }
    }

    pub fn status(&self, validator: usize) -> Status {
        serde_json::from_str(&self.succeeds(&format!("status --json @{validator}"))).unwrap()
    }

    /// Posts JSON to a validator's API, and gives the status.
    pub fn post(&self, validator: u16, path: &str, json: &str) -> u16 {
        let token = config::read_token(&self.path(format!("net/validator-{validator}/token")));
        let request = ureq::post(format!("http://127.0.0.1:{}{path}", self.port + validator))
            .header("Authorization", format!("Bearer {}", token.unwrap()))
            .content_type("application/json");
        let request = request.config().proxy(None).http_status_as_error(false).build();
        request.send(json).unwrap().status().as_u16()
    }

    /// Starts these validators, and waits until all are ready.
    pub fn start(&self, validators: std::ops::Range<usize>) -> Vec<Running> {
        let spawn = |index| Running::spawn(&mut self.command(&format!("run @{index}")));
        let running = validators.clone().map(spawn).collect();
        for index in validators {
            self.succeeds(&format!("status --wait-ready 60 @{index}"));
        }
        running
    }

    /// The same in this process, so that they can be slowed. They end with the runtime.
    pub fn start_here(&self, validators: std::ops::Range<usize>, slow: &SlowMotion) -> Runtime {
        let runtime = Runtime::new().unwrap();
        let _inside = runtime.enter();
        for index in validators.clone() {
            let path = self.path(format!("net/validator-{index}/config.toml"));
            let file = ConfigFile::load(&path).unwrap();
            let api = Server::bind(file.api, &config::read_token(&file.token_file).unwrap());
            let builder = slow.fit(Builder::from_config(&file).unwrap());
            runtime.spawn(api.unwrap().serve(builder.start().unwrap()));
        }
        for index in validators {
            self.succeeds(&format!("status --wait-ready 60 @{index}"));
        }
        runtime
    }
}

/// Waits for something that must happen, however slow the machine.
pub fn eventually(what: &str, mut holds: impl FnMut() -> bool) {
    let start = Instant::now();
    while !holds() {
        assert!(start.elapsed().as_secs() < 60, "never: {what}");
        std::thread::sleep(Duration::from_millis(20));
    }
}

impl Running {
    /// For a command whose log has been given a place.
    pub fn new(command: &mut Command) -> Self {
        Self(Some(command.spawn().unwrap()))
    }

    pub fn spawn(command: &mut Command) -> Self {
        Self(Some(command.stderr(Stdio::piped()).spawn().unwrap()))
    }

    /// For a test that reads the log while the process runs.
    pub fn logging_to(log: &Path, command: &mut Command) -> Self {
        Self(Some(command.stderr(std::fs::File::create(log).unwrap()).spawn().unwrap()))
    }

    pub fn id(&self) -> u32 {
        self.0.as_ref().unwrap().id()
    }

    pub fn signal(&self, signal: Signal) {
        kill_process(Pid::from_child(self.0.as_ref().unwrap()), signal).unwrap();
    }

    /// Sends SIGTERM, waits for a clean end, and gives the log.
    pub fn terminate(mut self) -> String {
        self.signal(Signal::TERM);
        let output = self.0.take().unwrap().wait_with_output().unwrap();
        let log = String::from_utf8_lossy(&output.stderr);
        assert!(output.status.success(), "{log}");
        log.into()
    }
}

impl Drop for Running {
    fn drop(&mut self) {
        if let Some(child) = &mut self.0 {
            child.kill().and_then(|()| child.wait()).ok();
        }
    }
}
