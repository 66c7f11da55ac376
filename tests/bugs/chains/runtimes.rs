//! Two threads share one handle. Each has a current-thread runtime of its own, as synchronous code that wraps the handle has.
//!
//! The first begins a `supply`, gives it a millisecond, and keeps the future for later. The second then makes its own.
//! It prints whether that returned in 20 s. With `--control` the first drops its future.

use std::time::Duration;

use swell_node::*;
use tokio::time::timeout;

fn main() {
    let runtime = || tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
    let key = SecretKey::from_bytes([1; 32]);
    let (address, up_mbps, down_mbps, region) = Default::default();
    let me = Validator { key: key.public(), stake: 1, address, up_mbps, down_mbps, region };
    let set = ValidatorSet::new(0, Roster::new(vec![me]).unwrap(), [7; 32]);
    let (listen, data_dir) = ("127.0.0.1:0".parse().unwrap(), std::env::args().nth(1).unwrap());
    let node = Builder::new("test", key, set, listen, data_dir).start().unwrap();

    let first = runtime();
    first.block_on(async { node.advance_slot(1).await.and(node.ready().await) }).unwrap();
    let mut kept = Box::pin(node.supply(vec![1; 16_000_000]));
    assert!(first.block_on(async { timeout(Duration::from_millis(1), &mut kept).await }).is_err());
    let _kept = (!std::env::args().any(|it| it == "--control")).then_some(kept);

    let other = node.clone();
    let vote = move || {
        runtime()
            .block_on(async { timeout(Duration::from_secs(20), other.supply("a block")).await })
    };
    match std::thread::spawn(vote).join().unwrap() {
        Ok(answer) => println!("returned {answer:?}"),
        Err(_) => println!("hangs"),
    }
}
