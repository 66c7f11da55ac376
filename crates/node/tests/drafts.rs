//! A receiver asks for a block's own chunks if its draft has given nothing in 150 ms. The tests of what a
//! recipe saves slow that timer, so this bounds the work itself, with the same blocks.
//!
//! It counts only the time that the work takes or sleeps, to which a busy machine adds nothing. It is a
//! program of its own, so that no other test holds a lock of the process.
#![cfg(target_os = "linux")]

use std::fs;
use std::time::{Duration, Instant};

use bytes::Bytes;
use swell_node::items::{Batch, Done, Settings, Stock, Work};
use swell_protocol::live::Input::Hint;
use swell_protocol::{ChainId, Header, Input, SecretKey};

const LIMIT: Duration = Duration::from_millis(150);
const SLOT: u64 = 1;

/// This thread's time on a core, and how often it has left one to wait for something.
fn usage() -> (Duration, u64) {
    let read = |name| fs::read_to_string(format!("/proc/thread-self/{name}")).unwrap();
    let (stat, status) = (read("stat"), read("status"));
    let times = stat.rsplit_once(") ").unwrap().1.split(' ').skip(11).take(2);
    let ticks: u64 = times.map(|ticks| ticks.parse::<u64>().unwrap()).sum();
    let waits = status.lines().find_map(|line| line.strip_prefix("voluntary_ctxt_switches:"));
    (Duration::from_millis(10 * ticks), waits.unwrap().trim().parse().unwrap())
}

/// The work's time on a core, or all of its time if it has waited for something.
fn time_of(work: impl FnOnce()) -> Duration {
    let ((used, waits), began) = (usage(), Instant::now());
    work();
    let (took, after) = (began.elapsed(), usage());
    if after.1 > waits { took } else { after.0 - used }
}

fn random(bytes: usize) -> Bytes {
    let mut random = vec![0; bytes];
    blake3::Hasher::new().finalize_xof().fill(&mut random);
    random.into()
}

fn items() -> Vec<Bytes> {
    let bytes = random(5000 * 400);
    bytes.chunks(400).map(|item| bytes.slice_ref(item)).collect()
}

fn batches(items: &[Bytes]) -> Vec<Batch> {
    Batch::parse(Batch::body(items).unwrap()).unwrap()
}

/// `prepare` is given the proposer's stock and the receiver's.
fn is_assembled_in_time(block: Bytes, prepare: impl FnOnce(&mut Stock, &mut Stock) + Send) {
    let pool = rayon::ThreadPoolBuilder::new().num_threads(1).build().unwrap();
    pool.install(|| {
        let new = || Stock::new(Settings::default(), 16_000_000, [1; 32]);
        let (mut proposer, mut receiver) = (new(), new());
        prepare(&mut proposer, &mut receiver);
        let encoded = swell_codec::encode(block.clone()).unwrap();
        let (chain, key) = (ChainId::named("test"), SecretKey::from_bytes([1; 32]));
        let header = Header::sign(&chain, &key, SLOT, encoded.commitment());
        let hint = proposer
            .hint(SLOT, &block, [2; 16], 1e6)
            .into_input(header.id().slot, header.id().root);
        let Some(Input::Live(Hint { recipe: Some(recipe), .. })) = hint else {
            panic!("no recipe")
        };
        let mut assemble = || {
            let drafted = receiver.work(Work::Draft(header.into(), recipe.blob.block()));
            let Done::Drafted(_, Some((draft, need))) = drafted else { panic!("no draft") };
            let k = header.commitment.layout().k();
            let parity = (k..k + need).map(|index| encoded.chunk(index)).collect();
            let mended = receiver.work(Work::Mend(header.into(), draft, parity));
            assert!(matches!(mended, Done::Mended(_, Some(_))));
        };
        // The work is the same each time. One may wait for a page of the program, or be stopped.
        let mut times = [(); 5].map(|()| time_of(&mut assemble));
        times.sort();
        assert!(times[2] < LIMIT, "the receiver would have asked for more: {times:?}");
    });
}

#[test]
fn a_block_is_made_from_its_recipe_before_its_receiver_would_ask_for_more() {
    let items = items();
    let block_of = |items: &[Bytes]| Batch::body(items.iter().rev()).unwrap();
    is_assembled_in_time(block_of(&items), |proposer, receiver| {
        for (stock, known) in [(proposer, &items[..]), (receiver, &items[60..])] {
            stock.add_known(batches(known).iter().flat_map(Stock::hash).collect());
        }
    });
    is_assembled_in_time(block_of(&items[..4500]), |proposer, receiver| {
        proposer.work(Work::Queue(SLOT, batches(&items[500..])));
        while let Done::Packed(_, Some((blob, _))) = proposer.work(Work::Pack(SLOT, 1_000_000)) {
            receiver.work(Work::Unpack(SLOT, blob.block()));
        }
    });
    is_assembled_in_time(hex::encode(random(1_000_000)).into(), |_, _| {});
}
