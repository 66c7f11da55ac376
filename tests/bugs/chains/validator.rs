//! A validator that embeds swell-node, and makes the calls that its standard input names, one on each line.
//!
//!     validator INDEX DATA_DIR SLOT_MS RETAINED SET
//!
//! A SET is `FIRST:LAST:MEMBERS:SHIFT`, as in `0:-:0,1,2,3:0`. Its turns are computed: slot `s` is that of
//! position `(s + SHIFT) % members`, once the chain has decided so far. The SHIFT may also be `priority`, or `listed`.

use std::io::BufRead;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::SeqCst};
use std::time::Duration;

use swell_node::*;

/// The schedule answers `None` beyond this slot.
static DECIDED: AtomicU64 = AtomicU64::new(u64::MAX);

/// The furthest slot for which it has been asked.
static FURTHEST: AtomicU64 = AtomicU64::new(0);

#[derive(Debug)]
struct InTurn(u64, u64);

impl Schedule for InTurn {
    fn proposer(&self, slot: Slot) -> Option<usize> {
        FURTHEST.fetch_max(slot, SeqCst);
        (slot <= DECIDED.load(SeqCst)).then(|| ((slot + self.1) % self.0) as usize)
    }
}

/// The slot that the chain has begun last.
static CURRENT: AtomicU64 = AtomicU64::new(0);

/// Tendermint's rotation, with equal powers: each slot's priorities follow from those of the slot before.
/// It steps on from the current slot. The 10,000 slots that it may be asked ahead take well under a millisecond.
#[derive(Debug)]
struct ByPriority(u64);

impl Schedule for ByPriority {
    fn proposer(&self, slot: Slot) -> Option<usize> {
        FURTHEST.fetch_max(slot, SeqCst);
        // All priorities are zero at each multiple of the number of validators.
        let from = slot.min(CURRENT.load(SeqCst)) / self.0 * self.0;
        let (mut priorities, mut chosen) = (vec![0_i64; self.0 as usize], 0);
        for _ in from..=slot {
            priorities.iter_mut().for_each(|priority| *priority += 1);
            chosen = (0..priorities.len()).min_by_key(|&at| -priorities[at])?;
            priorities[chosen] -= self.0 as i64;
        }
        Some(chosen)
    }
}

fn key(index: u8) -> SecretKey {
    SecretKey::from_bytes([index + 1; 32])
}

fn address(index: u8) -> String {
    format!("127.0.0.1:{}", 21000 + u16::from(index))
}

fn set(text: &str) -> ValidatorSet {
    let [first, last, members, shift] = Vec::from_iter(text.split(':'))[..] else {
        panic!("{text}")
    };
    let entry = |index: &str| {
        let index = index.parse().unwrap();
        let (key, address) = (key(index).public(), Some(address(index)));
        Validator { key, address, stake: 1, up_mbps: None, down_mbps: None, region: None }
    };
    let entries = Vec::from_iter(members.split(',').map(entry));
    let turns = match shift.parse() {
        Ok(shift) => Turns::Computed(Arc::new(InTurn(entries.len() as u64, shift))),
        Err(_) if shift == "priority" => {
            Turns::Computed(Arc::new(ByPriority(entries.len() as u64)))
        }
        Err(_) => Turns::Listed((0..entries.len()).collect()),
    };
    let set = ValidatorSet::new(first.parse().unwrap(), Roster::new(entries).unwrap(), [7; 32]);
    last.parse().into_iter().fold(set.taking(turns), ValidatorSet::ending_with)
}

/// So many bytes that do not compress.
fn block(mut seed: u64, bytes: u64) -> Vec<u8> {
    let next = |_| {
        seed = seed.wrapping_mul(6364136223846793005).wrapping_add(1442695040888963407);
        (seed >> 56) as u8
    };
    (0..bytes).map(next).collect()
}

async fn call(node: &Node, words: &[&str]) -> Result<String, Error> {
    let number = |at: usize| words[at].parse::<u64>().unwrap();
    let (root, ms) = (|| words[1].parse::<Root>().unwrap(), |at| Duration::from_millis(number(at)));
    Ok(match words[0] {
        "decide" => format!("{:?}", DECIDED.store(number(1), SeqCst)),
        "furthest" => FURTHEST.load(SeqCst).to_string(),
        "slot" => {
            CURRENT.store(number(1), SeqCst);
            format!("{:?}", node.advance_slot(number(1)).await?)
        }
        "set" => format!("{:?}", node.set_validators(set(words[1])).await?),
        "ready" => {
            tokio::time::timeout(ms(1), node.ready()).await.is_ok_and(|it| it.is_ok()).to_string()
        }
        "publish" => node.publish(number(1), block(number(2), number(3))).await?.root().to_string(),
        "disperse" => {
            let publication = node.publish(number(1), block(number(2), number(3))).await?;
            let root = publication.root();
            publication.dispersed(Duration::from_secs(8)).await.map(|_| root.to_string())?
        }
        "supply" => node.supply(block(number(1), number(2))).await?.to_string(),
        "get" => match node.get(root(), ms(2)).await? {
            Outcome::Available(_) => "Available".into(),
            other => format!("{other:?}"),
        },
        "custody" => node.custody(root())?.len().to_string(),
        "header" => format!("{:?}", node.header(root()).await?.map(|header| header.slot)),
        "blocks" => format!("{:?}", node.slot_blocks(number(1)).await?),
        "certificate" => node
            .certificate(root(), Threshold::OneThird, ms(2))
            .await
            .map(|_| "certified".into())?,
        "read" => {
            let mut reader = node.read_stream(number(1), None);
            let read = async {
                loop {
                    if let StreamPart::End(end) = reader.next().await? {
                        return Ok::<_, Error>(format!("{end:?}"));
                    }
                }
            };
            tokio::time::timeout(ms(2), read).await.unwrap_or(Ok("waits".into()))?
        }
        "drain" => format!("{:?}", node.drain(ms(1)).await?),
        "status" => format!("{:?}", node.status().await?),
        other => panic!("{other}"),
    })
}

fn main() {
    let args = Vec::from_iter(std::env::args());
    let index = args[1].parse().unwrap();
    if let Ok(slot) = std::env::var("DECIDED") {
        DECIDED.store(slot.parse().unwrap(), SeqCst);
    }
    let listen = address(index).parse().unwrap();
    let builder = Builder::new("test", key(index), set(&args[5]), listen, &args[2])
        .slot_duration(Duration::from_millis(args[3].parse().unwrap()));
    let builder = args[4].parse().into_iter().fold(builder, Builder::retained_slots);
    let node = args[6..].iter().map(|it| set(it)).fold(builder, Builder::then).start().unwrap();
    let runtime =
        tokio::runtime::Builder::new_multi_thread().worker_threads(1).enable_all().build().unwrap();
    let mut events = node.events();
    runtime.spawn(async move {
        while let Some(event) = events.next().await {
            eprintln!("{:.150}", format!("{event:?}"));
        }
    });
    for line in std::io::stdin().lock().lines().map_while(Result::ok) {
        match runtime.block_on(call(&node, &Vec::from_iter(line.split(' ')))) {
            Ok(answer) => println!("{answer}"),
            Err(error) if error.is_transient() => println!("again {error:?}"),
            Err(error) => println!("error {error:?}"),
        }
    }
    runtime.block_on(node.shutdown());
}
