//! Times the store on a real disk: `measure DIRECTORY` fills it with a hundred slots, and run again
//! on the same directory it times the opening alone.

use std::sync::Arc;
use std::time::{Duration, Instant};

use swell_protocol::{ChainId, Header, IndexSet, SecretKey, ToSave};
use swell_store::{Directory, Options, Store};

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
    println!("open     {:.2?}, finding {} blocks", began.elapsed(), store.inventory().len());
    if !store.inventory().is_empty() {
        return Ok(());
    }

    let encoded = Arc::new(swell_codec::encode(vec![7; BLOCK_BYTES].into())?);
    let layout = encoded.commitment().layout();
    let lane = (0..layout.n()).filter(|&index| layout.group_of(index).is_multiple_of(LANES));
    let lane: IndexSet = lane.collect();
    let originals = IndexSet::from(0..layout.k());
    let kept: IndexSet = originals.iter().chain(lane.iter()).collect();
    let header = |slot| Header::sign(&chain, &key, slot, encoded.commitment());
    let headers: Vec<Header> = (0..100).map(header).collect();
    let time = |what: &str, act: &dyn Fn(&Header) -> bool| {
        let mut took: Vec<Duration> = Vec::new();
        let cpu_before = cpu_time();
        for header in &headers {
            let began = Instant::now();
            assert!(act(header), "{what} failed");
            took.push(began.elapsed());
        }
        took.sort_unstable();
        println!(
            "{what:8} median {:.2?}, worst {:.2?}, mean CPU {:.2?}",
            took[took.len() / 2],
            took[took.len() - 1],
            (cpu_time() - cpu_before) / took.len() as u32
        );
    };
    let load = |header: &Header, chunks: &IndexSet| {
        store.load(header.id(), chunks).is_ok_and(|read| read.chunks.len() == chunks.len() as usize)
    };
    let save = || ToSave::FromBlock(encoded.clone(), kept.clone());
    time("save", &|header| store.save(header, save()).is_ok());
    time("load all", &|header| load(header, &originals));
    time("a lane", &|header| load(header, &lane));
    time("a chunk", &|header| matches!(store.chunk(header.id().root, 5_000), Ok(Some(_))));
    time("reserve", &|header| store.guard().reserve(header.slot + 100).is_ok());
    let chunk_bytes = headers.len() * kept.len() as usize * layout.chunk_bytes();
    println!("{} bytes on disk for {chunk_bytes} of chunks", store.usage().custody_bytes);
    Ok(())
}
