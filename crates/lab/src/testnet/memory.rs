//! Making a virtual machine's memory real before the clock starts.
//!
//! Many hosts take back whatever memory their guest is not using, and touching it again then costs
//! ten to fifty times as much as usual. The first block of a run needs gigabytes at one instant, for
//! the socket buffers of a thousand clients, and would be timing the host. Only large free blocks are
//! taken back. So the harness touches the memory and frees all of it but a page here and there.

use memmap2::MmapMut;
use rayon::prelude::*;

const PAGE_BYTES: usize = 4096;
/// Half of the smallest block that is taken back.
const RUN_BYTES: usize = 1 << 20;
/// Each node's packets, buffers and client need about this many times the block.
const BLOCKS_PER_NODE: usize = 4;
/// No more is touched than this for each core.
const MAX_BYTES_PER_CORE: usize = 256 << 20;

/// The pages that keep the rest in place, for as long as this lives.
pub(super) struct Warmed {
    _pins: Vec<MmapMut>,
}

pub(super) fn warm(nodes: usize, block_bytes: usize) -> Warmed {
    let most = MAX_BYTES_PER_CORE * rayon::current_num_threads();
    let touched = |bytes| {
        let mut map = MmapMut::map_anon(bytes).ok()?;
        map.iter_mut().step_by(PAGE_BYTES).for_each(|byte| *byte = 1);
        Some(map)
    };
    let runs = (BLOCKS_PER_NODE * nodes * block_bytes).min(most) / RUN_BYTES;
    let pairs =
        (0..runs).into_par_iter().filter_map(|_| touched(RUN_BYTES).zip(touched(PAGE_BYTES)));
    let (_runs, _pins): (Vec<_>, Vec<_>) = pairs.unzip();
    Warmed { _pins }
}
