//! Networks made by `swell init`, run by `swell run`.

use std::net::{TcpListener, UdpSocket};
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Output, Stdio};
use std::sync::atomic::{AtomicU16, Ordering};
use std::time::{Duration, Instant};

use tempfile::TempDir;

pub struct Network {
    folder: TempDir,
    pub port: u16,
}

/// A validator's process, which does not outlive the test.
pub struct Running(Option<Child>);

/// Ten free ports, below those that the kernel hands out.
fn free_ports() -> u16 {
    static TAKEN: AtomicU16 = AtomicU16::new(0);
    let is_free = |port| {
        UdpSocket::bind(("127.0.0.1", port)).is_ok()
            && TcpListener::bind(("127.0.0.1", port)).is_ok()
    };
    let first = 20_000 + (std::process::id() % 50) as u16 * 200;
    let candidates = std::iter::repeat_with(|| first + TAKEN.fetch_add(10, Ordering::Relaxed));
    candidates.take(100).find(|&port| (port..port + 10).all(is_free)).expect("no free ports")
}

impl Network {
    /// Its files are in `net`, and each validator's config is `net/validator-N/config.toml`.
    pub fn init(validators: usize, options: &str) -> Self {
        let network = Self { folder: TempDir::new().unwrap(), port: free_ports() };
        let port = network.port;
        network
            .succeeds(&format!("init --validators {validators} --out net --port {port} {options}"));
        network
    }

    pub fn path(&self, name: impl AsRef<Path>) -> PathBuf {
        self.folder.path().join(name)
    }

    /// `@N` in `line` stands for validator N's config.
    fn command(&self, line: &str) -> Command {
        let word = |word: &str| match word.strip_prefix('@') {
            Some(index) => format!("--config=net/validator-{index}/config.toml"),
            None => word.into(),
        };
        let mut command = Command::new(env!("CARGO_BIN_EXE_swell"));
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

    /// Starts these validators, and waits until all are ready.
    pub fn start(&self, validators: std::ops::Range<usize>) -> Vec<Running> {
        let spawn = |index| self.command(&format!("run @{index}")).stderr(Stdio::piped()).spawn();
        let running =
            validators.clone().map(|index| Running(Some(spawn(index).unwrap()))).collect();
        let start = Instant::now();
        for index in validators {
            let status = || self.output(&format!("status --json @{index}")).stdout;
            while !String::from_utf8_lossy(&status()).contains("\"ready\":true") {
                assert!(start.elapsed().as_secs() < 60, "validator {index} never became ready");
                std::thread::sleep(Duration::from_millis(20));
            }
        }
        running
    }
}

impl Running {
    /// Sends SIGTERM, and waits for the end.
    pub fn terminate(mut self) -> Output {
        let child = self.0.take().unwrap();
        let pid = rustix::process::Pid::from_child(&child);
        rustix::process::kill_process(pid, rustix::process::Signal::TERM).unwrap();
        child.wait_with_output().unwrap()
    }
}

impl Drop for Running {
    fn drop(&mut self) {
        if let Some(child) = &mut self.0 {
            child.kill().and_then(|()| child.wait()).ok();
        }
    }
}
