//! A plan's emulated links, for a program that embeds nodes and runs its own processes.
//!
//! The parent process [creates](Wiring::create) the wiring in a directory. Each validator's process
//! [opens](Wiring::open) it, and gives its [socket](Wiring::socket) to its node's builder. The
//! plan's caps, delays and loss apply; its blocks and events do not.

use std::fs;
use std::net::SocketAddr;
use std::path::Path;
use std::sync::Arc;

use anyhow::{Context, Result};
use swell_node::{Socket, UdpSocket};

use super::Links;
use super::board::{Board, Count};
use super::emulated::Emulated;
use super::setup::{SETUP_FILE, Setup, own_loopback};
use crate::plan::{Condition, Plan};

/// Any would do, since the address is the parent's own.
const FIRST_PORT: u16 = 12_000;

/// The links of every validator of a plan, all on this machine.
#[derive(Debug)]
pub struct Wiring {
    setup: Setup,
    board: Arc<Board>,
}

impl Wiring {
    /// Lays out the links in `dir`, on a loopback address that belongs to this process.
    pub fn create(plan: Plan, dir: &Path) -> Result<Self> {
        let loopback = own_loopback();
        let setup = Setup {
            plan,
            stretch: 1.0,
            links: Links::Emulated,
            hosts: vec![loopback],
            part: 0,
            loopback,
            first_port: FIRST_PORT,
            namespaces: Vec::new(),
            upgrade_to: None,
            dir: std::path::absolute(dir)?,
        };
        setup.check_ports()?;
        fs::write(dir.join(SETUP_FILE), serde_json::to_vec(&setup)?)?;
        let board = Board::create(
            &setup.board_file(),
            setup.plan.validators.len(),
            setup.plan.blocks.len(),
            setup.plan.network.bottlenecks.len(),
        )?;
        for (index, validator) in setup.plan.validators.iter().enumerate() {
            board.set_condition(index, &Condition::new(validator.link));
        }
        Ok(Self { setup, board: Arc::new(board) })
    }

    /// The links that another process has laid out in `dir`.
    pub fn open(dir: &Path) -> Result<Self> {
        let setup = Setup::load(dir)?;
        Ok(Self { board: Arc::new(Board::open(&setup.board_file())?), setup })
    }

    /// The plan that they follow.
    pub fn plan(&self) -> &Plan {
        &self.setup.plan
    }

    /// Where a validator is reached. The TCP port of the same number is free for it too.
    pub fn address(&self, validator: usize) -> SocketAddr {
        self.setup.address(validator)
    }

    /// Binds a validator's socket, behind its link.
    pub fn socket(&self, validator: usize) -> Result<Box<dyn Socket>> {
        let address = self.address(validator);
        let socket = UdpSocket::bind(address).with_context(|| format!("cannot bind {address}"))?;
        Ok(Box::new(Emulated::new(socket, &self.setup, validator, self.board.clone())))
    }

    /// The wire bytes that have passed a validator's downlink, over all its restarts.
    pub fn ingress_bytes(&self, validator: usize) -> u64 {
        self.board.count(validator, Count::IngressBytes)
    }
}
