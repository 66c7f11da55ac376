//! The two libraries, each driven in the best way that its public encoder and decoder allow.

use std::ops::Range;

use commonware_cryptography::reed_solomon::{Decoder, Encoder, Plan};
use reed_solomon_simd::{ReedSolomonDecoder, ReedSolomonEncoder};

fn slices(chunk_bytes: usize, width: usize) -> impl Iterator<Item = Range<usize>> {
    (0..chunk_bytes).step_by(width).map(move |start| start..chunk_bytes.min(start + width))
}

fn indexes(known: &[bool]) -> impl Iterator<Item = usize> {
    (0..known.len()).filter(|&index| known[index])
}

/// Its decoder yields only originals, so the parity takes a second pass.
pub fn simd(chunks: &mut [&mut [u8]], known: &[bool], width: usize) {
    let k = chunks.len() / 2;
    let mut encoder = ReedSolomonEncoder::new(k, k, width).unwrap();
    let mut decoder =
        known[..k].contains(&false).then(|| ReedSolomonDecoder::new(k, k, width).unwrap());
    for slice in slices(chunks[0].len(), width) {
        if let Some(decoder) = &mut decoder {
            decoder.reset(k, k, slice.len()).unwrap();
            for index in indexes(known) {
                let shard = &chunks[index][slice.clone()];
                match index.checked_sub(k) {
                    None => decoder.add_original_shard(index, shard).unwrap(),
                    Some(index) => decoder.add_recovery_shard(index, shard).unwrap(),
                }
            }
            for (index, shard) in decoder.decode().unwrap().restored_original_iter() {
                chunks[index][slice.clone()].copy_from_slice(shard);
            }
        }
        encoder.reset(k, k, slice.len()).unwrap();
        chunks[..k].iter().for_each(|c| encoder.add_original_shard(&c[slice.clone()]).unwrap());
        for (chunk, shard) in chunks[k..].iter_mut().zip(encoder.encode().unwrap().recovery_iter())
        {
            chunk[slice.clone()].copy_from_slice(shard);
        }
    }
}

/// One plan serves every slice, and one pass yields originals and parity.
pub fn commonware(chunks: &mut [&mut [u8]], known: &[bool], width: usize) {
    let k = chunks.len() / 2;
    if !known[..k].contains(&false) {
        let mut encoder = Encoder::new(k, k, width).unwrap();
        for slice in slices(chunks[0].len(), width) {
            encoder.reset(k, k, slice.len()).unwrap();
            chunks[..k].iter().for_each(|c| encoder.add_original_shard(&c[slice.clone()]).unwrap());
            let encoded = encoder.encode().unwrap();
            for (chunk, shard) in chunks[k..].iter_mut().zip(encoded.recovery_iter()) {
                chunk[slice.clone()].copy_from_slice(shard);
            }
        }
        return;
    }
    let plan = Plan::new(k, k, indexes(&known[..k]), indexes(&known[k..])).unwrap();
    let mut decoder = Decoder::new(k, k, width).unwrap();
    for slice in slices(chunks[0].len(), width) {
        decoder.reset(k, k, slice.len()).unwrap();
        for index in indexes(known) {
            let shard = &chunks[index][slice.clone()];
            match index.checked_sub(k) {
                None => decoder.add_original_shard(index, shard).unwrap(),
                Some(index) => decoder.add_recovery_shard(index, shard).unwrap(),
            }
        }
        let decoded = decoder.decode_with_recovery_plan(&plan).unwrap().unwrap();
        let parity = decoded.recovery_iter().map(|(index, shard)| (k + index, shard));
        for (index, shard) in decoded.original_iter().chain(parity) {
            chunks[index][slice.clone()].copy_from_slice(shard);
        }
    }
}
