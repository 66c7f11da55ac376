//! The link model beside the kernel's own queues and policers, packet for packet.
//!
//! Numbered datagrams go through a kernel link at a fixed pace, and then through the model at the
//! times at which they were really sent. It needs root and a machine that is not overloaded:
//!
//!     cargo test -p swell-lab --lib comparison -- --ignored --nocapture

use std::net::UdpSocket;
use std::time::Instant;

use super::*;
use crate::links::{Cap, MAX_DATAGRAM_BYTES, transmission};
use crate::plan::Overrides;
use crate::scenario::Scenario;

const MS: Duration = Duration::from_millis(1);
/// A thousand full packets a second, so that nftables can be given the same rate in packets.
const BPS: u64 = 1000 * 8 * MAX_WIRE_BYTES as u64;

/// What polices or queues in the kernel.
#[derive(Clone, Copy, Debug)]
enum Device {
    /// `tbf` with a queue of this many milliseconds.
    Queue(u32),
    /// `tbf` with a burst of this many, and room for one packet.
    TbfPolicer(u32),
    /// The `limit` of nftables with a burst of this many.
    NftPolicer(u32),
}

/// How long each packet took, if it arrived.
type Delays = Vec<Option<Duration>>;

fn fabric(device: Device) -> Fabric {
    let (mbps, queue) = match device {
        Device::Queue(ms) => (BPS as f64 / 1e6, format!("drop-tail-ms = {ms}")),
        Device::TbfPolicer(ms) => (BPS as f64 / 1e6, format!("policer-ms = {ms}")),
        Device::NftPolicer(_) => (10_000.0, "drop-tail-ms = 100".into()),
    };
    let text = format!(
        "network.queues = [{{ {queue} }}]
         validators.list = [
             {{ up_mbps = 10000, down_mbps = 10000 }}, {{ up_mbps = 10000, down_mbps = {mbps} }},
         ]"
    );
    let mut plan = Plan::resolve(&Scenario::parse(&text).unwrap(), Overrides::default()).unwrap();
    plan.validators[0].queues = None;
    let fabric = Fabric::build(&plan, 1.0).unwrap();
    if let Device::NftPolicer(ms) = device {
        let rule = format!("add rule ip swell loss limit rate over 1000/second burst {ms} packets");
        within(&fabric.hub, || script("nft", &format!("{rule} drop\n"))).unwrap();
    }
    fabric
}

/// Sends a packet at each of these times. Returns when each really left, and how long it took.
fn through_kernel(device: Device, times: &[Duration]) -> (Vec<Duration>, Delays) {
    let fabric = fabric(device);
    let bind = |v: usize| within(&fabric.validators[v], || Ok(UdpSocket::bind((address(v), 9))?));
    let (sender, receiver) = (bind(0).unwrap(), bind(1).unwrap());
    receiver.set_read_timeout(Some(1000 * MS)).unwrap();
    let start = Instant::now();
    let receive = || {
        let mut arrivals = vec![None; times.len()];
        let mut number = [0; size_of::<usize>()];
        while receiver.recv(&mut number).is_ok() {
            arrivals[usize::from_le_bytes(number)] = Some(start.elapsed());
        }
        arrivals
    };
    let send = |(number, &at): (usize, &Duration)| {
        let mut datagram = [0; MAX_DATAGRAM_BYTES];
        datagram[..size_of::<usize>()].copy_from_slice(&number.to_le_bytes());
        std::thread::sleep(at.saturating_sub(start.elapsed()));
        let sent = start.elapsed();
        sender.send_to(&datagram, (address(1), 9)).unwrap();
        sent
    };
    std::thread::scope(|scope| {
        let arrivals = scope.spawn(receive);
        let sent: Vec<_> = times.iter().enumerate().map(send).collect();
        let arrivals = arrivals.join().unwrap().into_iter().zip(&sent);
        let delays = arrivals.map(|(arrived, &sent)| Some(arrived? - sent)).collect();
        (sent, delays)
    })
}

fn through_model(device: Device, sent: &[Duration]) -> Delays {
    let mut cap = match device {
        Device::Queue(ms) => Cap::new(BPS, ms * MS),
        Device::TbfPolicer(ms) | Device::NftPolicer(ms) => Cap::policer(BPS, ms * MS),
    };
    sent.iter().map(|&at| Some(cap.offer(at, MAX_WIRE_BYTES)? - at)).collect()
}

/// How many arrived, and their median delay in milliseconds.
fn summary(delays: Delays) -> (usize, f64) {
    let mut delays: Vec<_> = delays.into_iter().flatten().collect();
    delays.sort_unstable();
    (delays.len(), delays[delays.len() / 2].as_secs_f64() * 1e3)
}

#[test]
#[ignore = "needs root, iproute2 and nftables, and takes a minute"]
fn the_model_passes_what_the_kernel_passes() {
    let packet = transmission(MAX_WIRE_BYTES, BPS);
    let steady = (0..3000).map(|n| n * packet / 2).collect();
    let clumps = (0..1800).map(|n| n / 12 * 10 * packet).collect();
    let blocks = (0..3000).map(|n| n / 1000 * 900 * MS + n % 1000 * packet / 4).collect();
    let loads: [(_, Vec<_>); 3] = [("steady", steady), ("clumps", clumps), ("blocks", blocks)];
    let queues = [5, 20, 100].map(Device::Queue).into_iter();
    let policers = [10, 500].map(|ms| [Device::TbfPolicer(ms), Device::NftPolicer(ms)]);
    for device in queues.chain(policers.into_iter().flatten()) {
        for (load, times) in &loads {
            let (sent, delays) = through_kernel(device, times);
            let (kernel, kernel_ms) = summary(delays);
            let (model, model_ms) = summary(through_model(device, &sent));
            println!("| {device:?} | {load} | {kernel}, {model} | {kernel_ms:.1}, {model_ms:.1} |");
            // Beyond its queue, the kernel has a burst of two packets for each time that it idles.
            let idles = sent.windows(2).filter(|pair| pair[1] - pair[0] > 2 * packet).count();
            assert!(kernel.abs_diff(model) <= model / 50 + 3 * idles, "{device:?} under {load}");
        }
    }
}
