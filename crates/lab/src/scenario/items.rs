//! Blocks that are made of items, and what the chain tells its nodes about those beforehand.

use std::io;
use std::path::{Path, PathBuf};

use bytes::{Buf, Bytes};
use serde::{Deserialize, Serialize};

/// How a block is made of items. It has a big-endian `u32` length before each.
#[derive(Clone, Debug, PartialEq, Deserialize, Serialize)]
#[serde(default, deny_unknown_fields)]
pub struct Items {
    /// One block in this many is made of items, starting with the first. The others are plain.
    pub one_in: usize,
    /// The median of their log-normal sizes.
    pub median_bytes: f64,
    /// The standard deviation of the logarithm of their sizes.
    pub sigma: f64,
    /// The share of the block that zstd leaves. Without it their bytes are random.
    pub compress_to: Option<f64>,
    /// Takes them from this file instead, which has the form of a block.
    pub file: Option<PathBuf>,
    /// How much of the file is passed over. A plan adds the earlier blocks to this.
    pub skip_bytes: usize,
    /// They arrive evenly over this time before the publish.
    pub over_s: f64,
    /// Whether they arrive in another order than the block's.
    pub shuffled: bool,
    /// How often a client tells its node of those that have arrived.
    pub every_ms: f64,
    /// The share that reach every validator's client, which calls `known`.
    pub public: f64,
    /// The share of those that a validator lacks. Each lacks its own, and the proposer none.
    pub miss: f64,
    /// The share of validators that know only the items of their own blocks.
    pub empty_caches: f64,
    /// Whether the proposer sends the items that are not public ahead.
    pub ahead: bool,
    /// It sends none ahead in this time before the publish.
    pub cut_off_ms: f64,
    /// It also collects items that it leaves out of the block, this share of the block's size.
    pub unused: f64,
}

impl Default for Items {
    fn default() -> Self {
        Self {
            one_in: 1,
            median_bytes: 250.0,
            sigma: 1.0,
            compress_to: None,
            file: None,
            skip_bytes: 0,
            over_s: 6.0,
            shuffled: true,
            every_ms: 250.0,
            public: 0.0,
            miss: 0.0,
            empty_caches: 0.0,
            ahead: false,
            cut_off_ms: 250.0,
            unused: 0.0,
        }
    }
}

/// What a crooked proposer does with its blobs. In all else it publishes as an honest one does.
#[derive(Clone, Copy, Debug, PartialEq, Deserialize, Serialize)]
#[serde(default, deny_unknown_fields)]
pub struct Misleading {
    /// What its recipe is.
    pub recipe: Forgery,
    /// It hands its items to only so many honest validators.
    pub items_to: Option<usize>,
    /// The same for its recipe.
    pub recipe_to: Option<usize>,
    /// What it does with one slice of its stream.
    pub slice: Option<super::SliceLie>,
    /// It sends no chunk of the block itself.
    pub withholds: bool,
    /// It signs no block and no recipe at all.
    pub never_publishes: bool,
    /// It also seeds so many worthless blobs of items.
    pub flood: u32,
    /// Half of those have this size. The others are short, and expand.
    pub flood_mb: f64,
}

impl Default for Misleading {
    fn default() -> Self {
        Self {
            recipe: Forgery::True,
            items_to: None,
            recipe_to: None,
            slice: None,
            withholds: false,
            never_publishes: false,
            flood: 0,
            flood_mb: 0.1,
        }
    }
}

/// What is wrong with a recipe.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize, Serialize, strum::VariantArray)]
#[serde(rename_all = "kebab-case")]
pub enum Forgery {
    /// Nothing.
    True,
    /// It is that of another block, made of the items that everybody has.
    False,
    /// One item's id names another item of that length, as it would if their ids collided.
    Colliding,
    /// It is random bytes.
    Garbled,
    /// Its literals expand to a gigabyte for each megabyte of the block.
    Huge,
    /// Half of the proposer's peers hear first of a second, garbled one.
    Two,
}

/// The items of a file. There is at least one, and none is empty.
pub(crate) fn read_items(path: &Path) -> io::Result<Vec<Bytes>> {
    let mut rest = Bytes::from(std::fs::read(path)?);
    let mut items = Vec::new();
    while items.is_empty() || !rest.is_empty() {
        match rest.try_get_u32().map(|length| length as usize) {
            Ok(length) if (1..=rest.len()).contains(&length) => items.push(rest.split_to(length)),
            _ => {
                return Err(io::Error::other(
                    "it is not items, each after a big-endian u32 length",
                ));
            }
        }
    }
    Ok(items)
}
