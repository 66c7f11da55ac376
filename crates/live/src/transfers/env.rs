//! What the blocks in memory, and recovery, can see of the other parts.

use crate::catalog::Catalog;
use crate::custody::Custody;
use crate::holders::Holders;
use crate::overlay::Overlays;
use crate::peers::Peers;

#[derive(Clone, Copy)]
pub(crate) struct Env<'a> {
    pub peers: &'a Peers,
    pub overlays: &'a Overlays,
    pub catalog: &'a Catalog,
    pub custody: &'a Custody,
    pub holders: &'a Holders,
}
