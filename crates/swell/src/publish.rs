//! `swell publish`: waits for the validator's turn, and prints the block's root.

use std::path::PathBuf;
use std::process::ExitCode;
use std::thread::sleep;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail};
use swell_node::http::model::Published;
use swell_protocol::{PublishError, Slot};

use crate::client::{Client, Reply, Target, refusal};
use crate::stream::Source;

/// How often to ask again while the chain has yet to reach our turn, or the node is catching up.
const POLL: Duration = Duration::from_millis(100);

#[derive(clap::Args)]
pub struct Args {
    /// The block
    #[arg(required_unless_present = "stream")]
    file: Option<PathBuf>,
    /// Send the block while it is read, from a pipe: standard input, or the file. Its end finishes the block
    #[arg(long)]
    stream: bool,
    /// The slot to publish in, now [default: wait for this validator's next]
    #[arg(long)]
    slot: Option<Slot>,
    /// Return only once the others can rebuild the block without this validator
    #[arg(long)]
    wait: bool,
    /// Wait likewise, and write the proof of it here, for `swell verify certificate`
    #[arg(long, value_name = "FILE")]
    certificate: Option<PathBuf>,
    /// How long to wait for that
    #[arg(long, default_value_t = 12_000, value_name = "MS")]
    timeout_ms: u64,
    /// Print the validator's whole answer, not only the root
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    target: Target,
}

pub fn run(args: Args) -> Result<ExitCode> {
    let timeout = Duration::from_millis(args.timeout_ms);
    let client = Client::new(args.target, timeout)?;
    let file = args.file.filter(|file| !(args.stream && file.as_os_str() == "-"));
    let file = file.unwrap_or_else(|| "/dev/stdin".into());
    let unreadable = || format!("cannot read {}; check the path", file.display());
    let bytes = std::fs::metadata(&file).with_context(unreadable)?.len();
    let max = client.status()?.max_block_bytes;
    if bytes > max {
        bail!(PublishError::TooLarge { bytes, max });
    }
    let query = match args.wait || args.certificate.is_some() {
        true => format!("?wait=dispersed&timeout_ms={}", args.timeout_ms),
        false => String::new(),
    };

    let slot = || args.slot.map_or_else(|| await_turn(&client, 0), Ok);
    let answer = if args.stream {
        let mut source = Source::open(&file, max).with_context(unreadable)?;
        insist(timeout, || source.post(&client, &format!("/v1/slots/{}/stream{query}", slot()?)))?
    } else {
        let block = std::fs::read(&file).with_context(unreadable)?;
        insist(timeout, || client.post(&format!("/v1/slots/{}/block{query}", slot()?), &block))?
    };
    let published: Published = serde_json::from_slice(&answer)?;
    // The block has gone, so its certificate is written even if nothing can be printed.
    let printed = if args.json {
        say!("{}", serde_json::to_string(&published)?)
    } else {
        note!("published {} bytes in slot {}", published.block_bytes, published.slot);
        say!("{}", published.root)
    };
    if let (Some(path), Some(certificate)) = (args.certificate, published.certificate) {
        crate::output::write(&path, &serde_json::to_vec(&certificate)?)
            .with_context(|| format!("cannot write {}; choose another path", path.display()))?;
    }
    printed.context("the block is published, but its root cannot be printed")?;
    Ok(ExitCode::SUCCESS)
}

/// Repeats `attempt` while the node is catching up, for `patience` from its first refusal.
fn insist(patience: Duration, mut attempt: impl FnMut() -> Result<Reply>) -> Result<Vec<u8>> {
    let mut refused_at = None;
    loop {
        match attempt()? {
            Err(problem)
                if problem.error == "catching_up"
                    && refused_at.get_or_insert_with(Instant::now).elapsed() < patience =>
            {
                sleep(POLL);
            }
            reply => return reply.map_err(refusal),
        }
    }
}

/// Waits until this validator's next turn is at most `early` slots away, and gives its slot.
pub fn await_turn(client: &Client, early: Slot) -> Result<Slot> {
    let mut awaited = None;
    loop {
        let status = client.status()?;
        let Some(turn) = status.next_turn else {
            bail!("this validator has no turn in sight; check its stake, or publish at another");
        };
        if turn <= status.swarm.slot + early {
            return Ok(turn);
        }
        let wait = status.next_turn_in_ms.map(Duration::from_millis);
        if awaited.replace(turn) != Some(turn) {
            let when = wait.map(|wait| format!(", in {:.1} s", wait.as_secs_f64()));
            note!("waiting for this validator's turn: slot {turn}{}", when.unwrap_or_default());
        }
        sleep(wait.filter(|_| early == 0).unwrap_or(POLL).max(Duration::from_millis(1)));
    }
}

#[cfg(test)]
mod tests {
    use swell_node::http::model::Problem;

    use super::*;

    #[test]
    fn a_long_wait_for_the_turn_uses_up_no_patience() {
        let patience = Duration::from_secs(1);
        let mut refusal =
            Some(Problem { reason: None, error: "catching_up".into(), message: String::new() });
        let attempt = || Ok(refusal.take().inspect(|_| sleep(patience)).map_or(Ok(vec![7]), Err));
        assert_eq!(insist(patience, attempt).unwrap(), [7]);
    }
}
