//! Links made by the kernel: the outside check on the emulated ones.
//!
//! Each validator's UDP socket lives in a network namespace of its own, joined by a veth pair to a
//! hub that routes between them and has no other link. A packet meets the sender's `tbf`, then the
//! hub's nftables rules for cuts and loss, its delay line, and the receiver's `tbf`. Byte counts are
//! those of the hub's devices. The namespaces have no names: only this process's descriptors and the
//! validators' sockets keep them alive, so the kernel removes everything however the run ends.

mod delay_line;

use std::collections::BTreeMap;
use std::fmt::Write as _;
use std::fs::{self, File};
use std::io::Write as _;
use std::net::Ipv4Addr;
use std::os::fd::AsRawFd;
use std::path::PathBuf;
use std::process::{Command, Stdio};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use nix::sched::{CloneFlags, setns, unshare};
use rayon::prelude::*;

use crate::history::Delayed;
use crate::links::{MAX_WIRE_BYTES, MIN_QUEUE_BYTES};
use crate::plan::{Condition, Link, Loss, Plan, Queue, Queues};
use delay_line::DelayLine;

const HUB_ADDRESS: &str = "198.18.255.254";
const HUB_MAC: &str = "02:77:00:00:00:01";
const VALIDATOR_MAC: &str = "02:77:00:00:00:02";
/// Without the limit on segments, a veth would count and lose a batch of packets as one.
const DEVICE: &str = "mtu 1500 gso_max_segs 1";
/// A token bucket needs this much slack to reach its rate in spite of late timers.
const BURST: Duration = Duration::from_millis(2);

/// A validator's address inside the namespaces, from the range set aside for benchmarks (RFC 2544).
pub fn address(validator: usize) -> Ipv4Addr {
    Ipv4Addr::new(198, 18, (validator / 250) as u8, (validator % 250 + 1) as u8)
}

/// Runs `work`, and whatever it starts, in a network namespace.
pub fn within<T: Send>(namespace: &File, work: impl FnOnce() -> Result<T> + Send) -> Result<T> {
    on_own_thread(|| {
        setns(namespace, CloneFlags::CLONE_NEWNET).context("cannot enter a network namespace")?;
        work()
    })
}

/// A namespace belongs to a thread, so no thread that is used again may change its own.
fn on_own_thread<T: Send>(work: impl FnOnce() -> T + Send) -> T {
    std::thread::scope(|scope| scope.spawn(work).join())
        .unwrap_or_else(|panic| std::panic::resume_unwind(panic))
}

fn new_namespace() -> Result<File> {
    on_own_thread(|| {
        unshare(CloneFlags::CLONE_NEWNET)
            .context("cannot make a network namespace; run --links kernel as root")?;
        Ok(File::open("/proc/thread-self/ns/net")?)
    })
}

fn path_of(namespace: &File) -> PathBuf {
    format!("/proc/{}/fd/{}", std::process::id(), namespace.as_raw_fd()).into()
}

/// Feeds a script to `ip`, `tc` or `nft`.
fn script(program: &str, text: &str) -> Result<()> {
    let mut child = Command::new(program)
        .args([if program == "nft" { "-f" } else { "-batch" }, "-"])
        .stdin(Stdio::piped())
        .stderr(Stdio::piped())
        .spawn()
        .with_context(|| format!("cannot run {program}; install iproute2 and nftables"))?;
    let written = child.stdin.take().expect("it was piped").write_all(text.as_bytes());
    let output = child.wait_with_output()?;
    let complaint = String::from_utf8_lossy(&output.stderr);
    ensure!(
        output.status.success(),
        "{program} failed; kernel links need iproute2 and nftables, and veth and tbf in the kernel: {}",
        complaint.trim()
    );
    Ok(written?)
}

/// The namespaces of one run.
#[derive(Debug)]
pub struct Fabric {
    hub: File,
    validators: Vec<File>,
    queues: Vec<Queues>,
    stretch: f64,
    delay_line: Option<DelayLine>,
}

impl Fabric {
    /// Builds the plan's links, all healthy.
    pub fn build(plan: &Plan, stretch: f64) -> Result<Self> {
        check_support(plan).context("run this scenario without --links kernel")?;
        let mut fabric = Self {
            hub: new_namespace()?,
            validators: plan.validators.iter().map(|_| new_namespace()).collect::<Result<_>>()?,
            queues: (0..plan.validators.len()).map(|index| plan.queues(index)).collect(),
            stretch,
            delay_line: None,
        };
        within(&fabric.hub, || fabric.wire_hub(plan.network.loss.rate))?;
        fabric.delay_line = within(&fabric.hub, || DelayLine::start(plan, stretch))?;
        let namespaces = fabric.validators.par_iter().enumerate();
        namespaces.try_for_each(|(index, namespace)| {
            within(namespace, || wire_validator(index, plan.queues(index).up))
        })?;
        let links = plan.validators.iter().map(|validator| validator.link);
        fabric.set_links(&links.enumerate().collect::<Vec<_>>())?;
        Ok(fabric)
    }

    /// The paths by which another process can open the validators' namespaces.
    pub fn namespaces(&self) -> Vec<PathBuf> {
        self.validators.iter().map(path_of).collect()
    }

    /// The same for the hub's.
    pub fn hub(&self) -> PathBuf {
        path_of(&self.hub)
    }

    fn wire_hub(&self, loss_rate: f64) -> Result<()> {
        fs::write("/proc/sys/net/ipv4/ip_forward", "1").context("cannot turn on forwarding")?;
        // With a delay line, the way back to a sender is not the way that its packets came.
        for devices in ["all", "default"] {
            fs::write(format!("/proc/sys/net/ipv4/conf/{devices}/rp_filter"), "0")?;
        }
        let mut text = format!("link set lo up\naddress add {HUB_ADDRESS}/32 dev lo\n");
        for (index, namespace) in self.namespaces().iter().enumerate() {
            let address = address(index);
            writeln!(
                text,
                "link add v{index} address {HUB_MAC} {DEVICE} type veth \
                     peer name eth0 address {VALIDATOR_MAC} {DEVICE} netns {}
                 link set v{index} addrgenmode none
                 link set v{index} up
                 route add {address}/32 dev v{index}",
                namespace.display()
            )?;
        }
        script("ip", &text)?;
        let mut rules = "add table ip swell
            add chain ip swell cuts { type filter hook forward priority 0; }
            add chain ip swell loss { type filter hook forward priority 1; }\n"
            .to_owned();
        if loss_rate > 0.0 {
            let ppm = (loss_rate * 1e6).round();
            writeln!(rules, "add rule ip swell loss numgen random mod 1000000 < {ppm} drop")?;
        }
        script("nft", &rules)
    }

    /// Sets these validators' caps.
    pub fn set_links(&self, links: &[(usize, Link)]) -> Result<()> {
        links.par_iter().try_for_each(|(index, link)| {
            let cap = self.cap("eth0", link.up_bps, self.queues[*index].up);
            within(&self.validators[*index], || script("tc", &cap))
        })?;
        let caps = links.iter().map(|(index, link)| {
            self.cap(&format!("v{index}"), link.down_bps, self.queues[*index].down)
        });
        // A device forgets its neighbours when it loses its carrier, so these come last.
        let neighbours = links.iter().map(|(index, _)| {
            let address = address(*index);
            format!("neighbour replace {address} lladdr {VALIDATOR_MAC} dev v{index}\n")
        });
        let (caps, neighbours): (String, String) = (caps.collect(), neighbours.collect());
        within(&self.hub, || script("tc", &caps).and_then(|()| script("ip", &neighbours)))
    }

    fn cap(&self, device: &str, bps: u64, queue: Queue) -> String {
        let bytes_in = |span: Duration| (bps as f64 / 8.0 * span.as_secs_f64()) as usize;
        let (burst, limit) = match queue {
            Queue::DropTail(depth) => {
                (bytes_in(BURST).max(2 * MAX_WIRE_BYTES), bytes_in(depth).max(MIN_QUEUE_BYTES))
            }
            // A token bucket that can queue only one packet polices. Not every kernel has tc-police.
            Queue::Policer(burst) => (bytes_in(burst).max(MIN_QUEUE_BYTES), MAX_WIRE_BYTES),
            Queue::FqCodel { .. } => unreachable!("such a plan is refused"),
        };
        let rate = (bps as f64 / self.stretch) as u64;
        format!("qdisc replace dev {device} root tbf rate {rate}bit burst {burst} limit {limit}\n")
    }

    /// Replaces the hub's black holes and partitions with those of these conditions.
    pub fn set_cuts(&self, conditions: &[Condition]) -> Result<()> {
        within(&self.hub, || script("nft", &cut_rules(conditions)))
    }

    /// How well the plan's delays, if it has any, have been kept since this was last asked.
    pub fn take_delay_report(&self) -> Option<Delayed> {
        self.delay_line.as_ref().map(DelayLine::take_report)
    }

    /// Every namespace's `/proc/net/udp`, one after another.
    pub fn udp_sockets(&self) -> Result<String> {
        let read = || Ok(fs::read_to_string("/proc/thread-self/net/udp")?);
        self.validators.iter().map(|namespace| within(namespace, read)).collect()
    }

    /// The wire bytes that have passed each validator's uplink, and its downlink.
    pub fn traffic(&self) -> Result<Vec<(u64, u64)>> {
        let table = within(&self.hub, || Ok(fs::read_to_string("/proc/thread-self/net/dev")?))?;
        let mut traffic = vec![(0, 0); self.validators.len()];
        for (device, columns) in table.lines().filter_map(|line| line.split_once(':')) {
            let Some(index) = device.trim().strip_prefix('v') else { continue };
            let columns: Vec<_> = columns.split_whitespace().collect();
            // What the hub receives, the validator sent.
            traffic[index.parse::<usize>()?] = (columns[0].parse()?, columns[8].parse()?);
        }
        Ok(traffic)
    }
}

/// Refuses a plan whose links the kernel is not made to build.
fn check_support(plan: &Plan) -> Result<()> {
    let loss = plan.network.loss;
    let is_plain = loss.rate == 0.0 || loss == Loss { rate: loss.rate, ..Loss::default() };
    ensure!(
        is_plain && plan.validators.iter().all(|validator| validator.loss.is_none()),
        "kernel links lose packets only independently, all alike, and before the receiver's cap"
    );
    let queues = plan.validators.iter().filter_map(|validator| validator.queues);
    let is_fair = |queue| matches!(queue, Queue::FqCodel { .. });
    ensure!(!queues.flat_map(|q| [q.up, q.down]).any(is_fair), "kernel links have no fq_codel");
    ensure!(plan.network.bottlenecks.is_empty(), "kernel links have no shared bottlenecks");
    Ok(())
}

fn wire_validator(index: usize, uplink: Queue) -> Result<()> {
    let mut text = "link set eth0 addrgenmode none\nlink set eth0 up\n".to_owned();
    let mut device = "eth0";
    // A batch of packets reaches a device's own `tbf` all at once, and a policer has no room for
    // that. A bridge in front of the device hands them over one by one.
    if let Queue::Policer(_) = uplink {
        device = "split0";
        writeln!(
            text,
            "link add {device} address {VALIDATOR_MAC} {DEVICE} type bridge mcast_snooping 0
             link set eth0 master {device}
             link set {device} addrgenmode none
             link set {device} up"
        )?;
    }
    writeln!(
        text,
        "address add {}/32 dev {device}
         neighbour add {HUB_ADDRESS} lladdr {HUB_MAC} dev {device}
         route add default via {HUB_ADDRESS} dev {device} onlink",
        address(index)
    )?;
    script("ip", &text)
}

/// One rule for each pair of kinds of validator between which nothing passes.
fn cut_rules(conditions: &[Condition]) -> String {
    let mut kinds = BTreeMap::new();
    for (index, condition) in conditions.iter().enumerate() {
        let partition = condition.partition.map(|(side, direction)| (side, direction as u8));
        let kind = kinds.entry((condition.black_holed, partition)).or_insert((condition, vec![]));
        kind.1.push(address(index).to_string());
    }
    let mut rules = "flush chain ip swell cuts\n".to_owned();
    for (from, senders) in kinds.values() {
        for (_, receivers) in kinds.values().filter(|(to, _)| !from.reaches(to)) {
            let (senders, receivers) = (senders.join(", "), receivers.join(", "));
            rules += &format!(
                "add rule ip swell cuts ip saddr {{ {senders} }} ip daddr {{ {receivers} }} drop\n"
            );
        }
    }
    rules
}

#[cfg(test)]
mod comparison;

#[cfg(test)]
mod tests {
    use super::*;
    use crate::plan::{Action, Direction};

    #[test]
    fn a_one_way_partition_is_one_rule() {
        let mut conditions = [Condition::new(Link { up_bps: 1, down_bps: 1 }); 3];
        conditions[1].apply(Action::Partition { side: 1, direction: Direction::Inbound });
        let rule = "ip saddr { 198.18.0.1, 198.18.0.3 } ip daddr { 198.18.0.2 } drop";
        let expected = format!("flush chain ip swell cuts\nadd rule ip swell cuts {rule}\n");
        assert_eq!(cut_rules(&conditions), expected);
    }
}
