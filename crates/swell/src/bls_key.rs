//! `swell bls-key`: the line that gives an existing validator's roster entry its BLS key.

use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::Result;
use swell_node::config::{ConfigFile, read_key};

#[derive(clap::Args)]
pub struct Args {
    /// The validator's config.toml
    #[arg(long, env = "SWELL_CONFIG", value_name = "FILE")]
    config: PathBuf,
}

pub fn run(args: Args) -> Result<ExitCode> {
    let key = read_key(&ConfigFile::load(&args.config)?.key_file)?;
    say!("bls = \"{}\"", String::from(key.bls().public()))?;
    note!(
        "Add this line to the validator's entry.toml, and give that to `swell roster change --add`."
    );
    Ok(ExitCode::SUCCESS)
}
