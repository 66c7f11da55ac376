//! What the cipher, the hash, the code and signatures cost on one core. Each figure is a median.

use std::{hint::black_box, time::Instant};

use bytes::Bytes;
use ed25519_dalek::{Signer, SigningKey, VerifyingKey};
use rand::{RngCore, seq::SliceRandom};
use ring::aead::{AES_128_GCM, Aad, LessSafeKey, Nonce, UnboundKey};
use swell_codec::{Hashed, Pieces, Verdict};

/// Microseconds for one call, each with an input of its own.
fn time<T>(calls: usize, make: impl Fn() -> T, mut run: impl FnMut(T)) -> f64 {
    let mut samples = Vec::from_iter((0..15).map(|_| {
        let inputs = Vec::from_iter((0..calls).map(|_| make()));
        let start = Instant::now();
        inputs.into_iter().for_each(&mut run);
        start.elapsed().as_secs_f64() * 1e6 / calls as f64
    }));
    samples.sort_by(f64::total_cmp);
    samples[7]
}

fn noise(bytes: usize) -> Vec<u8> {
    let mut noise = vec![0; bytes];
    rand::rng().fill_bytes(&mut noise);
    noise
}

fn cipher() {
    let key = LessSafeKey::new(UnboundKey::new(&AES_128_GCM, &[1; 16]).unwrap());
    for bytes in [64, 1424, 8900] {
        let mut data = noise(bytes);
        let us = time(
            2000,
            || (),
            |()| {
                let nonce = Nonce::assume_unique_for_key([0; 12]);
                _ = black_box(key.seal_in_place_separate_tag(nonce, Aad::empty(), &mut data));
            },
        );
        println!("AES-128-GCM, {bytes} B: {us:.3} us, {:.3} ms a MB", us / bytes as f64 * 1e3);
    }
}

fn hashes() {
    let data = Bytes::from(noise(1 << 20));
    for batch in [1, 2, 4, 8, 16, 32] {
        let chunks =
            || Vec::from_iter((0..batch).map(|nth| data.slice(nth * 1408..(nth + 1) * 1408)));
        let us =
            time(200, chunks, |chunks| _ = black_box(Hashed::all(chunks).count())) / batch as f64;
        println!("BLAKE3, {batch} chunks at once: {us:.3} us a chunk, {:.3} ms a MB", us / 1.408);
    }
    for bytes in [2_000, 10_000, 100_000, 1_000_000] {
        let us = time(20, || (), |()| _ = black_box(blake3::hash(&data[..bytes])));
        println!(
            "BLAKE3, {bytes} B in one piece: {us:.1} us, {:.3} ms a MB",
            us / bytes as f64 * 1e3
        );
    }
}

fn signatures() {
    let keys = Vec::from_iter((0..64).map(|nth| SigningKey::from_bytes(&[nth; 32])));
    let publics = Vec::from_iter(keys.iter().map(SigningKey::verifying_key));
    let (message, bytes) = (&[7u8; 130][..], publics[0].to_bytes());
    let signed = Vec::from_iter(keys.iter().map(|key| key.sign(message)));
    println!(
        "Ed25519, sign: {:.1} us",
        time(100, || (), |()| _ = black_box(keys[0].sign(black_box(message))))
    );
    let check = |key: &VerifyingKey| key.verify_strict(black_box(message), &signed[0]).unwrap();
    println!("Ed25519, verify: {:.1} us", time(100, || (), |()| check(&publics[0])));
    println!(
        "Ed25519, unpack the key and verify: {:.1} us",
        time(100, || (), |()| check(&VerifyingKey::from_bytes(black_box(&bytes)).unwrap()))
    );
    for n in [4, 16, 64] {
        let us = time(
            10,
            || (),
            |()| {
                ed25519_dalek::verify_batch(&vec![message; n], &signed[..n], &publics[..n]).unwrap()
            },
        );
        println!("Ed25519, a batch of {n}: {:.1} us each", us / n as f64);
    }
}

fn coding(bytes: usize) {
    let block = Bytes::from(noise(bytes));
    let calls = (2_000_000 / bytes).clamp(1, 50);
    let line = |name: &str, us: f64| {
        println!("{bytes} B, {name}: {us:.0} us, {:.3} ms a MB", us / bytes as f64 * 1e3)
    };
    line(
        "encode",
        time(calls, || block.clone(), |block| drop(black_box(swell_codec::encode(block)))),
    );
    let encoded = swell_codec::encode(block).unwrap();
    let (commitment, layout) = (encoded.commitment(), encoded.commitment().layout());
    let proof =
        |group| commitment.check_proof(group, encoded.proof(group).bytes().clone()).unwrap();
    let needed = layout.k().div_ceil(layout.group_size());
    line(
        "check the proofs of k chunks",
        time(calls, || (), |()| (0..needed).for_each(|group| drop(black_box(proof(group))))),
    );
    println!(
        "{bytes} B: k {} of {} B, groups of {}, proofs of k chunks {} B",
        layout.k(),
        layout.chunk_bytes(),
        layout.group_size(),
        needed as usize * encoded.proof(0).bytes().len()
    );
    let mut groups = Vec::from_iter(0..layout.groups());
    for name in ["rebuild from the originals", "rebuild from random groups"] {
        let indexes =
            groups.iter().flat_map(|&group| layout.chunks_of(group)).take(layout.k() as usize);
        let check = |index| {
            proof(layout.group_of(index))
                .check_chunk(index, Bytes::copy_from_slice(encoded.chunk(index).bytes()))
                .unwrap()
        };
        let pieces = Pieces { proofs: Vec::new(), chunks: Vec::from_iter(indexes.map(check)) };
        line(
            name,
            time(
                calls,
                || pieces.clone(),
                |pieces| {
                    assert!(matches!(
                        swell_codec::rebuild(&commitment, pieces),
                        Ok(Verdict::Available(_))
                    ))
                },
            ),
        );
        groups.shuffle(&mut rand::rng());
    }
}

fn main() {
    cipher();
    hashes();
    signatures();
    let pool = rayon::ThreadPoolBuilder::new().num_threads(1).build().unwrap();
    pool.install(|| [2_000, 10_000, 100_000, 1_000_000, 16_000_000].map(coding));
}
