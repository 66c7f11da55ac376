#![allow(clippy::all, dead_code, missing_docs)]
use std::collections::BTreeMap;
use std::io::Write;
use std::sync::{LazyLock, Mutex};
pub static DIR: LazyLock<Option<String>> = LazyLock::new(|| std::env::var("XDIR").ok());
static C: Mutex<BTreeMap<&'static str, f64>> = Mutex::new(BTreeMap::new());
pub fn count(name: &'static str) { if DIR.is_some() { *C.lock().unwrap().entry(name).or_default() += 1.0; } }
pub fn dump(cx: &crate::cx::Cx, peers: &crate::peers::Peers, more: String) {
    let Some(dir) = &*DIR else { return };
    let sim = x("XSIM", 0.0) > 0.0;
    let t = if sim { (cx.now - crate::Time::ZERO).as_secs_f64() } else { std::time::SystemTime::now().duration_since(std::time::UNIX_EPOCH).unwrap().as_secs_f64() };
    let me = peers.members.current_epoch().find(&peers.members.key()).map_or(9999, |it| it.0);
    let mut line = format!("t={t} me={me} {more}");
    if !sim || me == 0 { for (k, v) in &*C.lock().unwrap() { line += &format!(" +{k}={v}"); } }
    let links = &peers.links;
    let mut q = Vec::from_iter(links.linked().iter().filter_map(|&p| Some(links.get(p)?.recent_rtt()?.saturating_sub(links.rtt(p)?))));
    q.sort();
    let c = &peers.capacity;
    line += &format!(" load={} short={} lim={} links={} q50={} dq={} up={} down={}", 100.0*c.cpu_load(), 100*c.is_cpu_short() as u32, c.cpu_limit().unwrap_or(0.0)/1e6, links.linked().len(), q.get(q.len()/2).map_or(0, |d| d.as_millis()), c.read_delay().as_millis(), c.uplink()/1e6, c.downlink()/1e6);
    line += &format!(" room={}", c.cpu_room_bytes().min(99e6)/1e6);
    if let Some(l) = links.get(crate::PeerId(0)) { line += &l.xs(); }
    for (k, v) in cx.counters.incidents.iter() { line += &format!(" +i.{}={v}", k); }
    for (k, v) in cx.counters.dropped.iter() { line += &format!(" +d.{}={v}", k); }
    for (k, v) in cx.counters.received_bytes.iter() { line += &format!(" +rx.{}={}", k, v as f64/1e6); }
    line += &format!(" +rx.ALL={}\n", c.received_bytes() as f64/1e6);
    if let Ok(mut f) = std::fs::OpenOptions::new().append(true).create(true).open(format!("{dir}/trace")) { _ = f.write_all(line.as_bytes()); }
}
pub fn x(name: &'static str, default: f64) -> f64 {
    static V: LazyLock<BTreeMap<String, f64>> = LazyLock::new(|| std::env::vars().filter(|it| it.0.starts_with('X')).filter_map(|(k, v)| Some((k, v.parse().ok()?))).collect());
    V.get(name).copied().unwrap_or(default)
}
pub fn on(name: &'static str) -> bool { x(name, 1.0) > 0.0 }
pub fn on0(name: &'static str) -> bool { x(name, 0.0) > 0.0 }
pub fn line(s: String) { if let Ok(mut f) = std::fs::OpenOptions::new().append(true).create(true).open("/dev/shm/queues/lines") { _ = f.write_all((s + "\n").as_bytes()); } }
