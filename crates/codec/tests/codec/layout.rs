//! What the rest of Swell relies on about a layout, at every length where the layout can change.

use swell_codec::{Commitment, Layout, MAX_BLOCK_BYTES, PACKET_CHUNK_BYTES, TooLarge};

#[test]
fn every_layout_is_sound() {
    let packet = PACKET_CHUNK_BYTES as u64;
    for len in (0..MAX_BLOCK_BYTES).step_by(64).flat_map(|len| [len, len + 1, len + 64]) {
        let layout = Layout::of(len).unwrap();
        let (k, chunk) = (u64::from(layout.k()), layout.chunk_bytes() as u64);
        assert!((32..=32_768).contains(&k) && layout.n() == 2 * layout.k(), "{layout:?}");
        assert!(chunk >= 64 && chunk.is_multiple_of(64), "{layout:?}");
        assert_eq!(chunk <= packet, len <= 32_768 * packet, "{layout:?}");
        assert!(k * chunk >= len && k * chunk - len <= chunk.max(32 * 64), "{layout:?}");
        assert!(layout.groups() >= 64 && layout.proof_bytes() <= PACKET_CHUNK_BYTES, "{layout:?}");
    }
}

#[test]
fn the_groups_partition_the_chunks() {
    for len in [0, 45_057, 100_000, 1_000_000, 2_000_000, 16_000_000, MAX_BLOCK_BYTES] {
        let layout = Layout::of(len).unwrap();
        let members = (0..layout.groups()).flat_map(|g| layout.chunks_of(g).map(move |i| (i, g)));
        assert!(members.eq((0..layout.n()).map(|index| (index, layout.group_of(index)))));
        assert!(layout.chunks_of(layout.groups()).is_empty());
        assert!(layout.chunks_of(u32::MAX).is_empty());
    }
}

#[test]
fn a_length_over_the_limit_is_refused() {
    for bytes in [MAX_BLOCK_BYTES + 1, 1 << 32, u64::MAX] {
        assert_eq!(Layout::of(bytes), Err(TooLarge { bytes }));
        assert_eq!(Commitment::new(bytes, [0; 32]), Err(TooLarge { bytes }));
    }
}
