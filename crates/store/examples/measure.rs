//! Times the store on a real disk: `measure DIRECTORY` fills it with a hundred slots, and run again
//! on the same directory it times the opening alone.

use std::sync::Arc;
use std::time::{Duration, Instant};

use swell_codec::Pieces;
use swell_protocol::{ChainId, Header, SecretKey};
use swell_store::{Directory, Options, Store};

const BLOCK_BYTES: usize = 16_000_000;
/// One of 10 lanes, as at 100 validators: 3.2 MB of each block.
const LANES: u32 = 10;

fn main() -> Result<(), Box<dyn std::error::Error>> {
    let path = std::env::args().nth(1).ok_or("give a directory to work in")?;
    let (chain, key) = (ChainId::named("measure"), SecretKey::from_bytes([1; 32]));
    let began = Instant::now();
    let store = Store::open(Arc::new(Directory::new(path)?), &chain, &key, Options::default())?;
    println!("open     {:.2?}, finding {} blocks", began.elapsed(), store.inventory().len());
    if !store.inventory().is_empty() {
        return Ok(());
    }

    let encoded = swell_codec::encode(vec![7; BLOCK_BYTES].into())?;
    let layout = encoded.commitment().layout();
    let lane = (0..layout.n()).filter(|&index| layout.group_of(index).is_multiple_of(LANES));
    let pieces: Pieces = lane.map(|index| encoded.chunk(index)).collect();
    let header = |slot| Header::sign(&chain, &key, slot, encoded.commitment());
    let headers: Vec<Header> = (0..100).map(header).collect();
    let time = |what: &str, act: &dyn Fn(&Header) -> bool| {
        let mut took: Vec<Duration> = Vec::new();
        for header in &headers {
            let began = Instant::now();
            assert!(act(header), "{what} failed");
            took.push(began.elapsed());
        }
        took.sort_unstable();
        println!(
            "{what:8} median {:.2?}, worst {:.2?}",
            took[took.len() / 2],
            took[took.len() - 1]
        );
    };
    time("save", &|header| store.save(header, &pieces).is_ok());
    time("load", &|header| !store.load(header.id(), false).custody.chunks.is_empty());
    time("chunk", &|header| store.chunk(header.id().root, layout.group_size() * LANES).is_some());
    time("reserve", &|header| store.guard().reserve(header.slot + 100).is_ok());
    let chunk_bytes = headers.len() * pieces.chunks.len() * layout.chunk_bytes();
    println!("{} bytes on disk for {chunk_bytes} of chunks", store.usage().custody_bytes);
    Ok(())
}
