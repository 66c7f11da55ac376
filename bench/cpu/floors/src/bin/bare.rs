//! A bare node: all the work on bytes that a validator among 1,000 must do, and no protocol. It shows a floor
//! with real sockets, sleeps and cold caches.
//!
//!     unshare -n sh -c 'ip link set lo mtu 1500 up; bare kb=1000 mbps=640 burst=17 tick_us=2000 shards=1 dir=FOLDER'
//!
//! Feeders play 16 providers, which send 1.1 k chunks of random groups with their proofs. The node opens, hashes and
//! checks each, seals one lane in 16 for 16 of 150 peers, acknowledges, rebuilds, checks a signature and makes one, and
//! saves the block with direct writes, one sync every 20 ms at most. `lone` small datagrams a block go each way.
//! A shard owns whole blocks: the kernel steers each datagram by its first byte. `mbps=0` goes as fast as it can.
//! The node has the first cores of the process, one for each shard and one more, and the feeders the rest.

use std::collections::HashMap;
use std::net::{SocketAddrV4, UdpSocket};
use std::os::fd::{AsRawFd, FromRawFd};
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, LazyLock, mpsc};
use std::time::{Duration, Instant};
use std::{hint::black_box, mem::zeroed, thread};

use bytes::{Bytes, BytesMut};
use ed25519_dalek::{Signer, SigningKey};
use rand::{RngCore, seq::SliceRandom};
use ring::aead::{AES_128_GCM, Aad, LessSafeKey, Nonce, UnboundKey};
use swell_codec::{Chunk, Encoded, Hashed, Pieces, Proof, Verdict};

const LANES: usize = 16;
const PEERS: usize = 150;
const PORT: u16 = 9000;
/// Shard, peer, and the sender's number; then the block, the index, and the length if it is a proof.
const HEAD: usize = 16;
const DATAGRAM: usize = HEAD + 1408 + 16;

static ARGS: LazyLock<HashMap<String, String>> = LazyLock::new(|| {
    std::env::args()
        .filter_map(|it| it.split_once('=').map(|(k, v)| (k.into(), v.into())))
        .collect()
});
static DONE: AtomicU64 = AtomicU64::new(0);
static NEXT: AtomicU64 = AtomicU64::new(0);
static SENDS: AtomicU64 = AtomicU64::new(0);
static WAKES: AtomicU64 = AtomicU64::new(0);

fn arg(name: &str, default: usize) -> usize {
    ARGS.get(name).map_or(default, |it| it.parse().unwrap())
}

fn option<T>(fd: i32, level: i32, name: i32, value: T) {
    assert_eq!(
        unsafe {
            libc::setsockopt(fd, level, name, (&raw const value).cast(), size_of::<T>() as _)
        },
        0
    );
}

fn socket(port: u16) -> UdpSocket {
    let fd = unsafe { libc::socket(libc::AF_INET, libc::SOCK_DGRAM, 0) };
    option(fd, libc::SOL_SOCKET, libc::SO_REUSEPORT, i32::from(port == PORT));
    option(fd, libc::SOL_SOCKET, libc::SO_RCVBUFFORCE, 64 << 20);
    option(fd, libc::SOL_UDP, libc::UDP_GRO, if port == PORT { arg("gro", 1) as i32 } else { 1 });
    option(fd, libc::SOL_UDP, libc::UDP_SEGMENT, DATAGRAM as i32);
    option(fd, libc::IPPROTO_IP, libc::IP_MTU_DISCOVER, libc::IP_PMTUDISC_DO);
    let at = libc::sockaddr_in {
        sin_family: libc::AF_INET as _,
        sin_port: port.to_be(),
        ..unsafe { zeroed() }
    };
    assert_eq!(unsafe { libc::bind(fd, (&raw const at).cast(), 16) }, 0);
    unsafe { UdpSocket::from_raw_fd(fd) }
}

/// Gives each burst that waits to `take`.
fn drain(socket: &UdpSocket, buffers: &mut [u8], mut take: impl FnMut(&mut [u8])) {
    let mut count = 8;
    for _ in 0..32 {
        if count < 8 {
            return;
        }
        let mut vectors: [_; 8] = std::array::from_fn(|nth| libc::iovec {
            iov_base: buffers[nth << 16..].as_mut_ptr().cast(),
            iov_len: 1 << 16,
        });
        let mut heads: [libc::mmsghdr; 8] = unsafe { zeroed() };
        heads
            .iter_mut()
            .zip(&mut vectors)
            .for_each(|(head, it)| (head.msg_hdr.msg_iov, head.msg_hdr.msg_iovlen) = (it, 1));
        count = unsafe {
            libc::recvmmsg(
                socket.as_raw_fd(),
                heads.as_mut_ptr(),
                8,
                libc::MSG_DONTWAIT,
                std::ptr::null_mut(),
            )
        };
        (0..count.max(0) as usize)
            .for_each(|nth| take(&mut buffers[nth << 16..][..heads[nth].msg_len as usize]));
    }
}

struct Sender {
    socket: UdpSocket,
    keys: Vec<LessSafeKey>,
    buffer: Vec<u8>,
    number: u32,
}

impl Sender {
    fn new(socket: UdpSocket) -> Self {
        let key =
            |peer| LessSafeKey::new(UnboundKey::new(&AES_128_GCM, &[peer as u8; 16]).unwrap());
        Self { socket, keys: (0..PEERS).map(key).collect(), buffer: Vec::new(), number: 0 }
    }

    fn add(
        &mut self,
        shard: usize,
        peer: usize,
        block: u32,
        (index, is_proof, bytes): (u32, bool, &[u8]),
    ) {
        let (start, length) = (self.buffer.len(), if is_proof { bytes.len() as u16 } else { 0 });
        self.number += 1;
        self.buffer
            .extend([shard as u8, peer as u8, 0, 0].into_iter().chain(self.number.to_le_bytes()));
        self.buffer.extend(
            block
                .to_le_bytes()
                .into_iter()
                .chain((index as u16).to_le_bytes())
                .chain(length.to_le_bytes()),
        );
        self.buffer.extend_from_slice(bytes);
        self.buffer.resize(start + if bytes.is_empty() { 48 } else { DATAGRAM - 16 }, 0);
        let (head, text) = self.buffer[start..].split_at_mut(8);
        let tag =
            self.keys[peer].seal_in_place_separate_tag(nonce(head), Aad::empty(), text).unwrap();
        self.buffer.extend_from_slice(tag.as_ref());
    }

    fn send(&mut self, peer: usize, port: u16) {
        self.socket
            .send_to(&self.buffer, SocketAddrV4::new([127, 0, 0, 1 + peer as u8].into(), port))
            .unwrap();
        self.buffer.clear();
    }
}

fn nonce(head: &[u8]) -> Nonce {
    Nonce::assume_unique_for_key(std::array::from_fn(|nth| head[nth % 8]))
}

fn pin(cores: &[usize]) {
    let mut set: libc::cpu_set_t = unsafe { zeroed() };
    cores.iter().for_each(|&core| unsafe { libc::CPU_SET(core, &mut set) });
    unsafe { libc::sched_setaffinity(0, size_of_val(&set), &set) };
}

fn feed(blocks: &[Encoded], shards: usize) {
    let layout = blocks[0].commitment().layout();
    let (mut sender, burst, mbps, lone) =
        (Sender::new(socket(0)), arg("burst", 17), arg("mbps", 640), arg("lone", 32));
    let mut groups = Vec::from_iter(0..layout.groups());
    let (count, began) = ((0.55 * groups.len() as f64).ceil() as usize, Instant::now());
    let gap = Duration::from_secs_f64(layout.block_bytes() as f64 * 8e-6 / mbps.max(1) as f64);
    let (wire_gap, window) = (
        gap.mul_f64(arg("duty", 100) as f64 / 100.0),
        (shards * (4_000_000 / layout.block_bytes() as usize).max(2)) as u64,
    );
    loop {
        let number = NEXT.fetch_add(1, Relaxed) as u32;
        while mbps == 0 && u64::from(number) >= DONE.load(Relaxed) + window {
            thread::sleep(Duration::from_micros(100));
        }
        let (block, shard) = (&blocks[number as usize % blocks.len()], number as usize % shards);
        groups.shuffle(&mut rand::rng());
        let mut lanes = vec![Vec::new(); LANES];
        for (nth, &group) in groups[..count].iter().enumerate() {
            let lane = &mut lanes[(nth + number as usize / shards) % LANES];
            lane.push((group, true, block.proof(group).bytes().clone()));
            lane.extend(
                layout
                    .chunks_of(group)
                    .map(|index| (index, false, block.chunk(index).bytes().clone())),
            );
        }
        let rounds = lanes.iter().map(|it| it.len().div_ceil(burst)).max().unwrap();
        for (round, lane) in (0..rounds).flat_map(|round| (0..LANES).map(move |lane| (round, lane)))
        {
            let due = began
                + gap * number
                + wire_gap.mul_f64((round * LANES + lane) as f64 / (rounds * LANES) as f64);
            if mbps > 0 && due > Instant::now() + Duration::from_micros(200) {
                thread::sleep(due - Instant::now());
            }
            let Some(pieces) = lanes[lane].chunks(burst).nth(round) else { continue };
            pieces.iter().for_each(|(index, is_proof, bytes)| {
                sender.add(shard, lane, number, (*index, *is_proof, bytes))
            });
            sender.send(0, PORT);
        }
        for peer in 0..lone {
            sender.add(shard, peer, number, (0, false, &[]));
            sender.send(0, PORT);
        }
    }
}

#[derive(Default)]
struct Transfer {
    proofs: HashMap<u32, Proof>,
    chunks: Vec<Chunk>,
    is_done: bool,
}

fn shard(socket: UdpSocket, blocks: &[Encoded], shards: usize, disk: mpsc::Sender<Arc<Encoded>>) {
    let (mut sender, mut buffers) = (Sender::new(socket.try_clone().unwrap()), vec![0; 8 << 16]);
    let (tick, lone) = (Duration::from_micros(arg("tick_us", 2000) as u64), arg("lone", 32));
    let key = SigningKey::from_bytes(&[1; 32]);
    let (public, signature, layout) =
        (key.verifying_key(), key.sign(&[0; 130]), blocks[0].commitment().layout());
    let (mut transfers, mut unacknowledged) = (HashMap::<u32, Transfer>::new(), [0; PEERS]);
    let (mut pieces, mut relays, mut heap) = (Vec::new(), Vec::new(), BytesMut::new());
    loop {
        let mut has_read = false;
        drain(&socket, &mut buffers, |burst| {
            has_read = true;
            for datagram in burst.chunks_mut(DATAGRAM) {
                let (head, text) = datagram.split_at_mut(8);
                let text = sender.keys[head[1] as usize]
                    .open_in_place(nonce(head), Aad::empty(), text)
                    .unwrap();
                let word = |at: usize| u32::from(u16::from_le_bytes([text[at], text[at + 1]]));
                if text.len() > 100 {
                    let length = if word(6) > 0 { word(6) as usize } else { layout.chunk_bytes() };
                    if heap.capacity() < length {
                        heap = BytesMut::with_capacity(1 << 16);
                    }
                    heap.extend_from_slice(&text[8..8 + length]);
                    pieces.push((
                        head[1] as usize,
                        word(0) | word(2) << 16,
                        word(4),
                        word(6) > 0,
                        heap.split().freeze(),
                    ));
                }
            }
        });
        let mut hashed =
            Hashed::all(pieces.iter().filter(|it| !it.3).map(|it| it.4.clone()).collect());
        let mut complete = Vec::new();
        for (peer, number, index, is_proof, bytes) in pieces.drain(..) {
            let transfer = transfers.entry(number).or_insert_with(|| {
                public.verify_strict(&[0; 130], &signature).unwrap();
                Transfer::default()
            });
            if is_proof {
                let proof = blocks[number as usize % blocks.len()]
                    .commitment()
                    .check_proof(index, bytes.clone());
                transfer.proofs.insert(index, proof.unwrap());
            } else {
                let chunk = transfer.proofs[&layout.group_of(index)]
                    .check_hashed(index, hashed.next().unwrap())
                    .unwrap();
                transfer.chunks.extend((!transfer.is_done).then_some(chunk));
                if transfer.chunks.len() == layout.k() as usize {
                    transfer.is_done = true;
                    complete.push((number, std::mem::take(&mut transfer.chunks)));
                }
            }
            unacknowledged[peer] += 1;
            if peer == 0 {
                relays.push((number, index, is_proof, bytes));
            }
        }
        for (peer, burst) in
            (LANES..2 * LANES).flat_map(|peer| relays.chunks(44).map(move |it| (peer, it)))
        {
            burst.iter().for_each(|(number, index, is_proof, bytes)| {
                sender.add(0, peer, *number, (*index, *is_proof, bytes))
            });
            sender.send(peer, PORT + 1);
            SENDS.fetch_add(1, Relaxed);
        }
        relays.clear();
        let owed = Vec::from_iter((0..LANES).filter(|&peer| unacknowledged[peer] >= 48));
        owed.iter().for_each(|&peer| unacknowledged[peer] = 0);
        for peer in owed.into_iter().chain(complete.iter().flat_map(|_| PEERS - lone..PEERS)) {
            sender.add(0, peer, 0, (0, false, &[]));
            sender.send(peer, PORT + 1);
            SENDS.fetch_add(1, Relaxed);
        }
        for (number, chunks) in complete {
            let commitment = blocks[number as usize % blocks.len()].commitment();
            let Ok(Verdict::Available(block)) =
                swell_codec::rebuild(&commitment, Pieces { proofs: Vec::new(), chunks })
            else {
                panic!()
            };
            black_box(key.sign(&[0; 130]));
            disk.send(block).unwrap();
            transfers.retain(|&other, it| !it.is_done || other + 8 * shards as u32 > number);
        }
        if !has_read {
            unsafe {
                libc::poll(
                    &mut libc::pollfd { fd: socket.as_raw_fd(), events: libc::POLLIN, revents: 0 },
                    1,
                    1000,
                )
            };
        } else if !tick.is_zero() {
            thread::sleep(tick);
        }
        WAKES.fetch_add(u64::from(!has_read || !tick.is_zero()), Relaxed);
    }
}

fn save(blocks: mpsc::Receiver<Arc<Encoded>>) {
    let path = format!("{}/bare-{}", ARGS.get("dir").map_or(".", |it| it), std::process::id());
    let file = std::fs::OpenOptions::new()
        .create(true)
        .write(true)
        .custom_flags(libc::O_DIRECT)
        .open(&path)
        .unwrap();
    std::fs::remove_file(path).unwrap();
    let room = unsafe {
        libc::mmap(
            std::ptr::null_mut(),
            256 << 20,
            3,
            libc::MAP_PRIVATE | libc::MAP_ANONYMOUS,
            -1,
            0,
        )
    };
    unsafe { libc::madvise(room, 256 << 20, libc::MADV_HUGEPAGE) };
    let (staging, mut at) =
        (unsafe { std::slice::from_raw_parts_mut(room.cast::<u8>(), 256 << 20) }, 0);
    while let Ok(first) = blocks.recv() {
        let (began, mut length, mut count) = (Instant::now(), 0, 0);
        for block in [first].into_iter().chain(blocks.try_iter()).map(|it| it.block()) {
            staging[length..][..block.len()].copy_from_slice(&block);
            (length, count) = (length + block.len() + 256, count + 1);
        }
        DONE.fetch_add(count, Relaxed);
        let length = length.next_multiple_of(4096);
        file.write_all_at(&staging[..length], at).and_then(|()| file.sync_data()).unwrap();
        at = (at + length as u64) % (1 << 30);
        thread::sleep(
            Duration::from_millis(if arg("mbps", 640) > 0 { 20 } else { 0 })
                .saturating_sub(began.elapsed()),
        );
    }
}

fn cpu_ms(name: &str) -> f64 {
    let read =
        |task: &std::fs::DirEntry, file| std::fs::read_to_string(task.path().join(file)).unwrap();
    let tasks = std::fs::read_dir("/proc/self/task")
        .unwrap()
        .flatten()
        .filter(|it| read(it, "comm").trim() == name);
    tasks
        .map(|it| read(&it, "schedstat").split(' ').next().unwrap().parse::<f64>().unwrap() / 1e6)
        .sum()
}

fn main() {
    let (bytes, shards) = (1000 * arg("kb", 1000), arg("shards", 1));
    let encode = |_| {
        let mut noise = vec![0; bytes];
        rand::rng().fill_bytes(&mut noise);
        swell_codec::encode(Bytes::from(noise)).unwrap()
    };
    let blocks: &[Encoded] = Vec::from_iter((0..3).map(encode)).leak();
    let mut set: libc::cpu_set_t = unsafe { zeroed() };
    unsafe { libc::sched_getaffinity(0, size_of_val(&set), &mut set) };
    let cores =
        Vec::from_iter((0..1024).filter(|&core| unsafe { libc::CPU_ISSET(core, &set) })).leak();
    let (own, others) = cores.split_at(shards + 1);
    let spawn = |name: &str, cores: &'static [usize], job: Box<dyn FnOnce() + Send>| {
        thread::Builder::new().name(name.into()).spawn(move || (pin(cores), job())).unwrap();
    };
    let (disk, saves) = mpsc::channel();
    spawn("disk", &own[shards..], Box::new(move || save(saves)));
    let sockets = Vec::from_iter((0..shards).map(|_| socket(PORT)));
    let mut by_first_byte =
        [(0x30, 0), (0x16, 0)].map(|(code, k)| libc::sock_filter { code, jt: 0, jf: 0, k });
    option(
        sockets[0].as_raw_fd(),
        libc::SOL_SOCKET,
        libc::SO_ATTACH_REUSEPORT_CBPF,
        libc::sock_fprog { len: 2, filter: by_first_byte.as_mut_ptr() },
    );
    for (nth, socket) in sockets.into_iter().enumerate() {
        let (disk, pool) =
            (disk.clone(), || rayon::ThreadPoolBuilder::new().num_threads(1).use_current_thread());
        spawn(
            "shard",
            &own[nth..=nth],
            Box::new(move || {
                pool().build().unwrap().install(|| shard(socket, blocks, shards, disk))
            }),
        );
    }
    let (sink, mut buffers) = (socket(PORT + 1), vec![0; 8 << 16]);
    spawn(
        "sink",
        others,
        Box::new(move || {
            loop {
                drain(&sink, &mut buffers, |_| ());
                thread::sleep(Duration::from_micros(500));
            }
        }),
    );
    (0..if arg("mbps", 640) > 0 { 1 } else { shards })
        .for_each(|_| spawn("feeder", others, Box::new(move || feed(blocks, shards))));

    let sample = |seconds: usize| {
        thread::sleep(Duration::from_secs(seconds as u64));
        let done = DONE.load(Relaxed);
        while DONE.load(Relaxed) == done {
            thread::sleep(Duration::from_millis(1));
        }
        let counts = [&DONE, &SENDS, &WAKES].map(|it| it.load(Relaxed) as f64);
        (
            Instant::now(),
            [
                counts[0],
                counts[1],
                counts[2],
                cpu_ms("shard"),
                cpu_ms("disk"),
                cpu_ms("feeder") + cpu_ms("sink"),
            ],
        )
    };
    let ((began, before), (ended, after)) = (sample(arg("warm_up", 2)), sample(arg("seconds", 3)));
    let [count, sends, wakes, shard, disk, peers] =
        std::array::from_fn(|nth| after[nth] - before[nth]);
    let (mb, seconds) = (count * bytes as f64 / 1e6, (ended - began).as_secs_f64());
    println!(
        "{}: {:.2} Gbit/s, {:.2} cores; {:.2} CPU-ms a MB (disk {:.2}), {:.2} a block; {:.0} sends and {:.1} wakes a block; all its peers {:.2} a MB",
        Vec::from_iter(std::env::args().skip(1)).join(" "),
        mb * 8e-3 / seconds,
        (shard + disk) / seconds / 1e3,
        (shard + disk) / mb,
        disk / mb,
        (shard + disk) / count,
        sends / count,
        wakes / count,
        peers / mb
    );
    std::process::exit(0);
}
