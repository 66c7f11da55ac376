//! `swell root`: the root that some bytes have as a block. It needs no node.

use std::fs::File;
use std::io::Read;
use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::{Context, Result, ensure};
use swell_codec::MAX_BLOCK_BYTES;

#[derive(clap::Args)]
pub struct Args {
    /// The block, or - for standard input
    file: PathBuf,
}

pub fn run(Args { file }: Args) -> Result<ExitCode> {
    let path = if file.as_os_str() == "-" { "/dev/stdin".into() } else { file };
    let mut block = Vec::new();
    File::open(&path)
        .and_then(|file| file.take(MAX_BLOCK_BYTES + 1).read_to_end(&mut block))
        .with_context(|| format!("cannot read {}; check the path", path.display()))?;
    ensure!(
        block.len() as u64 <= MAX_BLOCK_BYTES,
        "{} has over {MAX_BLOCK_BYTES} bytes, which no block can have",
        path.display()
    );
    say!("{}", swell_codec::encode(block.into())?.commitment().root())?;
    Ok(ExitCode::SUCCESS)
}
