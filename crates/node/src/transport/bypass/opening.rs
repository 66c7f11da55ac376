//! Sorts the datagrams of one read, and opens the sealed ones where they lie. Any thread can do this.
//!
//! A run's chunks are copied once, into one allocation, and are hashed while they are in the processor's cache.

use std::collections::HashMap;
use std::net::SocketAddr;
use std::sync::{Arc, Mutex};

use bytes::{Bytes, BytesMut};
use quinn_proto::ConnectionHandle;
use swell_codec::Hashed;
use swell_protocol::wire::{MAX_PACKET_BYTES, Packet, PieceId, Run, RunDecoder};

use super::cipher::{Header, Key, ReceiveKeys, Secret};
use crate::socket::{Received, Route};
use crate::transport::endpoint::MAX_DATAGRAM_BYTES;
use crate::transport::frame::Fragment;
use crate::transport::wire::lock;

/// A shorter run is left to the network thread, which hashes it side by side with others.
const MIN_RUN_CHUNKS: usize = 4;

/// Something that has come from the socket.
pub enum Arrival {
    Quic(Route, BytesMut),
    Sealed(Arc<Opener>, Opened),
    /// A sealed datagram that is replayed, or of no connection.
    Stray,
}

pub enum Opened {
    Run(Run),
    /// A packet with a proof, which is hashed if it is long.
    Proof(Packet),
    Frame(Bytes),
    /// The peer asks for a confirmation.
    Question,
    /// So many are forged or old, or the peer is wrong about this node's clock.
    Unreadable(usize),
}

/// Opens one connection's sealed datagrams.
pub struct Opener {
    /// Another connection may have this handle by now.
    pub handle: ConnectionHandle,
    keys: Mutex<ReceiveKeys>,
}

impl Opener {
    pub(super) fn new(handle: ConnectionHandle, secret: Secret) -> Self {
        Self { handle, keys: Mutex::new(ReceiveKeys::new(secret)) }
    }

    /// This node's count of the connection's seconds has changed.
    pub(super) fn advance(&self, second: u32) {
        lock(&self.keys).second = second;
    }

    pub(super) fn counts(&self) -> [u64; 2] {
        lock(&self.keys).counts()
    }
}

/// The links' openers, each under the address that its handshake has proved.
#[derive(Clone, Default)]
pub struct Openers(Arc<Mutex<HashMap<SocketAddr, Arc<Opener>>>>);

impl Openers {
    pub fn insert(&self, origin: SocketAddr, opener: &Arc<Opener>) {
        lock(&self.0).insert(origin, opener.clone());
    }

    pub fn remove(&self, origin: SocketAddr, opener: &Arc<Opener>) {
        let mut openers = lock(&self.0);
        if openers.get(&origin).is_some_and(|it| Arc::ptr_eq(it, opener)) {
            openers.remove(&origin);
        }
    }
}

/// Adds what these bursts have brought to `arrivals`, in order.
pub fn open(openers: &Openers, bursts: &mut [Received<'_>], arrivals: &mut Vec<Arrival>) {
    // A full downlink interleaves its senders' bursts.
    bursts.sort_by_key(|burst| burst.route.remote);
    for bursts in bursts.chunk_by_mut(|a, b| a.route == b.route) {
        let route = bursts[0].route;
        let mut sealed = Vec::with_capacity(bursts.iter().map(Received::datagrams).sum());
        let datagrams = bursts.iter_mut().flat_map(|it| it.bytes.chunks_mut(it.segment_bytes));
        for datagram in datagrams {
            match Header::of(datagram).filter(|_| datagram.len() <= MAX_DATAGRAM_BYTES) {
                Some(header) => sealed.push((header, datagram)),
                None => {
                    open_sealed(openers, route.remote, std::mem::take(&mut sealed), arrivals);
                    arrivals.push(Arrival::Quic(route, datagram[..].into()));
                }
            }
        }
        open_sealed(openers, route.remote, sealed, arrivals);
    }
}

fn open_sealed(
    openers: &Openers,
    remote: SocketAddr,
    datagrams: Vec<(Header, &mut [u8])>,
    arrivals: &mut Vec<Arrival>,
) {
    let count = datagrams.len();
    let Some(opener) = (count > 0).then(|| lock(&openers.0).get(&remote).cloned()).flatten() else {
        return arrivals.extend((0..count).map(|_| Arrival::Stray));
    };
    let (mut key, now) = (None::<Arc<Key>>, lock(&opener.keys).second);
    let mut genuine = Vec::from_iter(datagrams.into_iter().filter_map(|(header, datagram)| {
        if !key.as_ref().is_some_and(|key| key.covers(header.number)) {
            key = lock(&opener.keys).key_for(header.number);
        }
        let frame = key.as_ref()?.open(datagram, header.second_near(now)?)?;
        Some((header, &datagram[frame]))
    }));
    let (opened, mut keys) = (genuine.len(), lock(&opener.keys));
    genuine.retain(|(header, _)| keys.accept(header.number));
    drop(keys);
    genuine.sort_by_key(|(header, _)| header.number);

    arrivals.extend((genuine.len()..opened).map(|_| Arrival::Stray));
    let mut add = |opened| arrivals.push(Arrival::Sealed(opener.clone(), opened));
    if opened < count {
        add(Opened::Unreadable(count - opened));
    }
    if genuine.iter().any(|(header, _)| header.asks) {
        add(Opened::Question);
    }
    collect_runs(&Vec::from_iter(genuine.into_iter().map(|(_, frame)| frame)), add);
}

/// Gives one peer's frames to `add`, as runs where they make those.
fn collect_runs(mut frames: &[&[u8]], mut add: impl FnMut(Opened)) {
    let mut whole = Vec::new();
    while !frames.is_empty() {
        let (mut decoder, mut taken) = (RunDecoder::new(frames.len()), 0);
        while frames.len() >= MIN_RUN_CHUNKS
            && let Some((packet, count)) = next_packet(&frames[taken..], &mut whole)
            && decoder.try_push(packet)
        {
            taken += count;
        }
        let used;
        (used, frames) = frames.split_at(taken.max(1));
        match decoder.finish().filter(|run| run.chunks().len() >= MIN_RUN_CHUNKS) {
            Some(run) => add(Opened::Run(run.hash())),
            None => used.iter().for_each(|it| add(lone_frame(it))),
        }
    }
}

/// What a frame holds that is not part of a run.
fn lone_frame(frame: &[u8]) -> Opened {
    let copy = || Bytes::copy_from_slice(frame);
    if Packet::has_only_proof(frame)
        && let Ok(mut packet) = Packet::decode(copy())
        && let Some(piece) = &mut packet.piece
        && let PieceId::Proof(group) = piece.id
    {
        piece.hashed = Hashed::proof(group, piece.bytes.clone()).map(Box::new);
        return Opened::Proof(packet);
    }
    Opened::Frame(copy())
}

/// The packet with which these frames begin, and how many it takes. A split one is joined in `whole`.
fn next_packet<'a>(frames: &[&'a [u8]], whole: &'a mut Vec<u8>) -> Option<(&'a [u8], usize)> {
    let Some((id, _, count, _)) = Fragment::parse(frames.first()?) else {
        return Some((frames[0], 1));
    };
    whole.clear();
    for (index, frame) in (0..count).zip(frames.get(..count.into())?) {
        let part = frame.strip_prefix(&Fragment::header(id, index, count));
        whole.extend_from_slice(part.filter(|it| whole.len() + it.len() <= MAX_PACKET_BYTES)?);
    }
    Some((whole, count.into()))
}
