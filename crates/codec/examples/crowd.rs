//! Times coding as a testnet does it: in many processes at one moment, on a block of 16 MB.
//!
//!     RAYON_NUM_THREADS=1 cargo run --release -p swell-codec --features batch-hashing --example crowd 32
//!
//! The benchmark has the caches and the memory's bandwidth to itself, and may rank changes otherwise.

use std::io::{BufRead, BufReader, Write, stdin};
use std::process::{Command, Stdio};
use std::time::Instant;

use swell_codec::{Draft, Holes, Pieces, encode, rebuild};

const JOBS: [&str; 3] = ["rebuild", "whole draft", "draft with holes"];

fn main() -> Result<(), Box<dyn std::error::Error>> {
    let Some(count) = std::env::args().nth(1) else { return work() };
    let mut command = Command::new(std::env::current_exe()?);
    command.stdin(Stdio::piped()).stdout(Stdio::piped());
    let (mut orders, mut answers) = (Vec::new(), Vec::new());
    for _ in 0..count.parse()? {
        let child = command.spawn()?;
        orders.extend(child.stdin);
        answers.extend(child.stdout.map(|out| BufReader::new(out).lines()));
    }
    let mut wait = || answers.iter_mut().all(|lines| lines.next().is_some());
    for job in JOBS.into_iter().flat_map(|job| [job; 3]) {
        assert!(wait(), "a process is not ready");
        let start = Instant::now();
        orders.iter_mut().try_for_each(|order| writeln!(order))?;
        assert!(wait(), "a process has failed");
        println!("{job}: the last was done after {:.0?}", start.elapsed());
        orders.iter_mut().try_for_each(|order| writeln!(order))?;
    }
    Ok(())
}

fn work() -> Result<(), Box<dyn std::error::Error>> {
    let mut block = vec![0; 16_000_000];
    blake3::Hasher::new().finalize_xof().fill(&mut block);
    let sent = encode(block.into())?;
    let (commitment, layout) = (sent.commitment(), sent.commitment().layout());
    let draw = |number: u32| blake3::hash(&number.to_le_bytes()).as_bytes()[0];
    let meet = || {
        println!();
        stdin().read_line(&mut String::new())
    };
    swell_codec::prepare(&[layout]);
    for job in JOBS.into_iter().flat_map(|job| [job; 3]) {
        if job == "rebuild" {
            let mut groups = Vec::from_iter(0..layout.groups());
            groups.sort_by_key(|&group| draw(group));
            let indexes = groups.into_iter().flat_map(|group| layout.chunks_of(group));
            let pieces = indexes.take(layout.k() as usize).map(|at| sent.chunk(at)).collect();
            meet()?;
            rebuild(&commitment, pieces)?;
        } else {
            let mut holes = Holes::new(layout);
            let lacked = (0..40_000).filter(|&item| job != "whole draft" && draw(item) < 75);
            lacked.for_each(|item| holes.add(400 * item as usize..400 * (item as usize + 1)));
            let parity: Pieces = (0..holes.need()).map(|at| sent.chunk(layout.k() + at)).collect();
            let draft = Draft::new(holes, |mut bytes| bytes.write_all(&sent.block()))?;
            meet()?;
            draft.finish(&commitment, parity).ok_or("the draft is wrong")?;
        }
        meet()?;
    }
    Ok(())
}
