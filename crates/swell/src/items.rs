//! `swell known` and `swell ahead`: give a validator items that may turn up in a block.

use std::path::PathBuf;
use std::process::ExitCode;
use std::time::Duration;

use anyhow::{Context, Result};
use swell_node::items::Batch;
use swell_protocol::{AHEAD_SLOTS, Slot};

use crate::client::{Client, Target, refusal};
use crate::publish::await_turn;
use crate::status::size;

/// So many of the longest batches fit in a request to any node.
const BATCHES_PER_REQUEST: usize = 6;

#[derive(clap::Args)]
struct Files {
    /// The items, one in each file
    #[arg(required = true)]
    files: Vec<PathBuf>,
    /// Each file is a list of items: a big-endian 4-byte length, and then that many bytes
    #[arg(long)]
    list: bool,
}

#[derive(clap::Args)]
pub struct Known {
    #[command(flatten)]
    files: Files,
    #[command(flatten)]
    target: Target,
}

#[derive(clap::Args)]
pub struct Ahead {
    #[command(flatten)]
    files: Files,
    /// The slot whose block may have them [default: wait until this validator's next is near]
    #[arg(long)]
    slot: Option<Slot>,
    #[command(flatten)]
    target: Target,
}

pub fn known(args: Known) -> Result<ExitCode> {
    let client = Client::new(args.target, Duration::ZERO)?;
    let given = give(&client, "/v1/known", &args.files.read()?)?;
    note!("the validator knows of {given}");
    Ok(ExitCode::SUCCESS)
}

/// Prints the slot, for `swell publish --slot`.
pub fn ahead(args: Ahead) -> Result<ExitCode> {
    let client = Client::new(args.target, Duration::ZERO)?;
    let items = args.files.read()?;
    let slot = args.slot.map_or_else(|| await_turn(&client, AHEAD_SLOTS), Ok)?;
    let given = give(&client, &format!("/v1/slots/{slot}/ahead"), &items)?;
    note!("sending {given} ahead for slot {slot}");
    say!("{slot}")?;
    Ok(ExitCode::SUCCESS)
}

impl Files {
    fn read(&self) -> Result<Vec<Batch>> {
        let mut batches = Vec::new();
        for path in &self.files {
            let name = path.display();
            let bytes = std::fs::read(path)
                .with_context(|| format!("cannot read {name}; check the path"))?;
            let body = if self.list { Ok(bytes.into()) } else { Batch::body([bytes]) };
            batches.extend(body.and_then(Batch::parse).with_context(|| name.to_string())?);
        }
        Ok(batches)
    }
}

/// Posts the items, a few batches at a time, and says how many there were.
fn give(client: &Client, path: &str, batches: &[Batch]) -> Result<String> {
    for some in batches.chunks(BATCHES_PER_REQUEST) {
        client.tell(path, &Batch::body(some.iter().flat_map(Batch::items))?)?.map_err(refusal)?;
    }
    let items = || batches.iter().flat_map(Batch::items);
    let bytes = items().map(|item| item.len() as u64).sum();
    Ok(format!("{} items, {} in all", items().count(), size(bytes)))
}
