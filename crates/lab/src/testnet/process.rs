//! Validators' processes, and the machine that they share, as the kernel sees them.
//!
//! A process is signalled only while it is unreaped, so its id cannot have passed to another. None
//! outlives the harness: each asks the kernel to kill it when its parent dies, which works even if
//! the harness was killed outright and the process is frozen.

use std::fs::{self, File};
use std::io;
use std::os::unix::process::CommandExt;
use std::path::Path;
use std::process::{Child, Command, ExitStatus, Stdio};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use nix::sched::sched_getaffinity;
use nix::sys::resource::{Resource, getrlimit, setrlimit};
use nix::sys::signal::{Signal, kill};
use nix::unistd::Pid;

/// The unit of CPU time in `/proc`, which Linux fixes for programs whatever its own tick is.
const TICK: Duration = Duration::from_millis(10);

/// A validator's process. Dropping it kills it.
#[derive(Debug)]
pub struct Process(Child);

/// What a process has used.
#[derive(Clone, Copy, Debug)]
pub struct Usage {
    /// CPU time since it started.
    pub cpu: Duration,
    /// The memory that it holds.
    pub rss_bytes: u64,
    /// The most that it has held.
    pub peak_rss_bytes: u64,
}

impl Process {
    /// Starts a `program`, or else this same one, as a validator of the testnet in `dir`.
    ///
    /// The process dies with the thread that calls this, so that must be one that lasts.
    pub fn spawn(
        program: Option<&Path>,
        dir: &Path,
        validator: usize,
        log: &Path,
    ) -> io::Result<Self> {
        let log = File::options().create(true).append(true).open(log)?;
        // This path still names the running program after a rebuild has replaced its file.
        let mut command = Command::new(program.unwrap_or(Path::new("/proc/self/exe")));
        command.arg0("swell").arg("testnet-validator").arg(dir).arg(validator.to_string());
        command.arg(std::process::id().to_string());
        // In a group of its own, Ctrl-C does not reach it and pass for a crash.
        command.process_group(0).stdin(Stdio::null()).stdout(log.try_clone()?).stderr(log);
        command.spawn().map(Self)
    }

    /// Sends it a signal, unless it has ended.
    pub fn signal(&mut self, signal: Signal) {
        if self.exit_status().is_none() {
            kill(Pid::from_raw(self.0.id() as i32), signal).expect("it is our unreaped child");
        }
    }

    /// How it ended, if it has.
    pub fn exit_status(&mut self) -> Option<ExitStatus> {
        self.0.try_wait().expect("it is our child")
    }

    /// Waits for it to end.
    pub async fn ended(&mut self) -> ExitStatus {
        loop {
            match self.exit_status() {
                Some(status) => return status,
                None => tokio::time::sleep(Duration::from_millis(5)).await,
            }
        }
    }

    /// What it has used, unless it has ended.
    pub fn usage(&self) -> Option<Usage> {
        let stat = fs::read_to_string(format!("/proc/{}/stat", self.0.id())).ok()?;
        let user_and_system = stat.rsplit_once(')')?.1.split_whitespace().skip(11).take(2);
        let ticks: u32 = user_and_system.filter_map(|ticks| ticks.parse::<u32>().ok()).sum();
        let status = fs::read_to_string(format!("/proc/{}/status", self.0.id())).ok()?;
        let bytes = |name: &str| {
            let line = status.lines().find_map(|line| line.strip_prefix(name))?;
            Some(line.split_whitespace().next()?.parse::<u64>().ok()? * 1024)
        };
        Some(Usage {
            cpu: TICK * ticks,
            rss_bytes: bytes("VmRSS:")?,
            peak_rss_bytes: bytes("VmHWM:")?,
        })
    }

    /// How many descriptors it has open.
    pub fn open_files(&self) -> usize {
        fs::read_dir(format!("/proc/{}/fd", self.0.id())).map_or(0, Iterator::count)
    }
}

impl Drop for Process {
    fn drop(&mut self) {
        self.signal(Signal::SIGKILL);
        self.0.wait().expect("it is our child");
    }
}

/// Raises the limits on descriptors and threads as far as they go, for us and our children.
pub fn raise_limits(files_needed: u64) -> Result<()> {
    for resource in [Resource::RLIMIT_NOFILE, Resource::RLIMIT_NPROC] {
        let (_, hard) = getrlimit(resource)?;
        setrlimit(resource, hard, hard).context("cannot raise this process's limits")?;
    }
    let (files, _) = getrlimit(Resource::RLIMIT_NOFILE)?;
    ensure!(
        files >= files_needed,
        "this testnet needs {files_needed} open files and may have {files}; raise `ulimit -Hn`"
    );
    Ok(())
}

/// The time that the cores which we may use have spent so far, in ticks.
#[derive(Clone, Copy, Debug, Default)]
pub struct CpuTimes {
    idle: u64,
    total: u64,
}

impl CpuTimes {
    /// Reads them.
    pub fn now() -> Result<Self> {
        let ours = sched_getaffinity(Pid::from_raw(0))?;
        let mut times = Self::default();
        for line in fs::read_to_string("/proc/stat")?.lines() {
            let mut columns = line.split_whitespace();
            let core = columns.next().and_then(|name| name.strip_prefix("cpu")?.parse().ok());
            if core.is_some_and(|core| ours.is_set(core) == Ok(true)) {
                // User, nice, system, idle, waiting for a disk, two kinds of interrupt, stolen.
                let ticks: Vec<u64> = columns.take(8).map(str::parse).collect::<Result<_, _>>()?;
                times.idle += ticks.iter().skip(3).take(2).sum::<u64>();
                times.total += ticks.iter().sum::<u64>();
            }
        }
        Ok(times)
    }

    /// The share of the time since `earlier` for which they were busy.
    pub fn busy_since(self, earlier: Self) -> f64 {
        let idle = self.idle.saturating_sub(earlier.idle) as f64;
        let total = self.total.saturating_sub(earlier.total) as f64;
        (total - idle).max(0.0) / total.max(1.0)
    }
}
