//! What the blocks in memory, and the planning of fetches, can see of the other parts.

use crate::catalog::Catalog;
use crate::holders::Holders;
use crate::overlay::Overlays;
use crate::peers::Peers;
use crate::stock::Stock;

#[derive(Clone, Copy)]
pub(crate) struct Env<'a> {
    pub peers: &'a Peers,
    pub overlays: &'a Overlays,
    pub catalog: &'a Catalog,
    pub stock: &'a Stock,
    pub holders: &'a Holders,
}
