//! The messages that the live path carries for other parts.

use super::addresses::Addresses;
use super::bulletins::Bulletins;
use super::lookup::Lookup;
use super::repair::Repair;
use super::signing::Signing;
use super::timings::Timings;
use super::tips::Tips;
use super::wire_enum;

wire_enum! {
    /// A message between two nodes' custody, their signers, or their directories of addresses.
    pub enum Control {
        /// About the state of the chain, or about one root.
        0 => Lookup { message: Lookup },
        /// About what the two ledgers hold.
        1 => Repair { message: Repair },
        /// About what a key has signed.
        2 => Signing { message: Signing },
        /// About where a key can be dialled.
        3 => Addresses { message: Addresses },
        /// About where the chain stands, for followers that no chain tells.
        4 => Tips { message: Tips },
        /// What a named upstream tells the followers that it has no place for.
        5 => Bulletins { message: Bulletins },
        /// How long a block took, for an operator.
        6 => Timings { message: Timings },
    }
}

impl Control {
    /// Roughly the packets or signature checks that the message can cost its receiver.
    pub fn price(&self) -> usize {
        match self {
            Self::Lookup { message } => message.price(),
            Self::Repair { message } => message.price(),
            Self::Signing { message } => message.price(),
            Self::Addresses { message } => message.price(),
            Self::Tips { message } => message.price(),
            Self::Bulletins { message } => message.price(),
            Self::Timings { message } => message.price(),
        }
    }

    /// True if it may come from any node of the followers' trees, since all that it states is signed.
    pub fn is_for_trees(&self) -> bool {
        matches!(self, Self::Tips { .. } | Self::Bulletins { .. })
    }
}
