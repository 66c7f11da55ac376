//! Times the store on a real disk: `measure DIRECTORY` fills it with a hundred slots, and run again
//! on the same directory it times the opening alone.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use swell_protocol::custody::DiskJob;
use swell_protocol::{ChainId, Claim, Header, IndexSet, Save, SecretKey, Time, ToSave};
use swell_store::{Directory, Options, Queue, Store};

const SLOTS: u64 = 100;
const BLOCK_BYTES: usize = 16_000_000;
/// As at 1,000 validators. A node keeps the block, and its lane of the parity.
const LANES: u32 = 16;

/// The processor time that this process has used, in the kernel too.
fn cpu_time() -> Duration {
    let used = rustix::time::clock_gettime(rustix::time::ClockId::ProcessCPUTime);
    used.try_into().expect("it is not negative")
}

fn main() -> Result<(), Box<dyn std::error::Error>> {
    let path = std::env::args().nth(1).ok_or("give a directory to work in")?;
    let (chain, key) = (ChainId::named("measure"), SecretKey::from_bytes([1; 32]));
    let began = Instant::now();
    let store = Store::open(Arc::new(Directory::new(path)?), &chain, &key, Options::default())?;
    println!("open     {:.2?}, finding {} blocks", began.elapsed(), store.usage().custody_blocks);
    if store.usage().custody_blocks > 0 {
        return Ok(());
    }

    let layout = swell_codec::Layout::of(BLOCK_BYTES as u64)?;
    let lane = (0..layout.n()).filter(|&index| layout.group_of(index).is_multiple_of(LANES));
    let lane: IndexSet = lane.collect();
    let originals = IndexSet::from(0..layout.k());
    let kept: IndexSet = originals.iter().chain(lane.iter()).collect();
    let mut times = BTreeMap::<&str, (Vec<Duration>, Duration)>::new();
    let mut time = |what, act: &dyn Fn() -> bool| {
        let (began, cpu_before) = (Instant::now(), cpu_time());
        assert!(act(), "{what} failed");
        let (took, cpu) = times.entry(what).or_default();
        took.push(began.elapsed());
        *cpu += cpu_time() - cpu_before;
    };
    for slot in 0..SLOTS {
        let encoded = Arc::new(swell_codec::encode(vec![slot as u8; BLOCK_BYTES].into())?);
        let (commitment, root) = (encoded.commitment(), encoded.commitment().root());
        let claim = Claim::Published { header: Header::sign(&chain, &key, slot, commitment) };
        time("save", &|| {
            let chunks = ToSave::FromBlock(encoded.clone(), kept.clone());
            let save = Save { id: slot, commitment, claims: vec![claim.clone()], chunks };
            store.submit(Time::ZERO, DiskJob::Save(Box::new(save)));
            store.run(Queue::Write);
            store.indexes(root) == kept
        });
        let load = |chunks: &IndexSet| {
            store.load(root, chunks).is_ok_and(|read| read.chunks.len() == chunks.len() as usize)
        };
        time("load all", &|| load(&originals));
        time("a lane", &|| load(&lane));
        time("a chunk", &|| matches!(store.chunk(root, 5_000), Ok(Some(_))));
        time("reserve", &|| store.guard().reserve(slot).is_ok());
    }
    for (what, (mut took, cpu)) in times {
        took.sort_unstable();
        let (median, worst, cpu) = (took[took.len() / 2], took[took.len() - 1], cpu / SLOTS as u32);
        println!("{what:8} median {median:.2?}, worst {worst:.2?}, mean CPU {cpu:.2?}");
    }
    let chunk_bytes = SLOTS as usize * kept.len() as usize * layout.chunk_bytes();
    println!("{} bytes on disk for {chunk_bytes} of chunks", store.usage().custody_bytes);
    Ok(())
}
