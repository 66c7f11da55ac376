//! A small chain: Simplex orders 32-byte roots, and Swell moves the blocks.
//!
//! | module | its part |
//! |---|---|
//! | `application` | **start here**: making and judging blocks, for the crate `swell-simplex` |
//! | `mempool` | gossiping transactions, and telling Swell of them so that they need not travel twice |
//! | `ledger` | following finalised roots back through their blocks, and writing them down |
//! | `validator` | one process: it starts a node and a consensus engine |
//! | `block` | what a block is |
//! | `demonstration`, `crooked` | the other processes, a crash, and a validator that lies |

mod application;
mod block;
mod crooked;
mod demonstration;
mod epochs;
mod ledger;
mod mempool;
mod validator;

use clap::Parser;

/// Run a small chain as separate processes on capped links, through a crash and a crooked block.
#[derive(Parser)]
#[command(args_conflicts_with_subcommands = true)]
struct Args {
    #[command(flatten)]
    demonstration: demonstration::Args,
    #[command(subcommand)]
    role: Option<Role>,
}

#[derive(clap::Subcommand)]
enum Role {
    #[command(hide = true)]
    Validator(validator::Args),
}

fn main() -> anyhow::Result<()> {
    let args = Args::parse();
    match args.role {
        Some(Role::Validator(args)) => validator::run(args),
        None => demonstration::run(args.demonstration),
    }
}
