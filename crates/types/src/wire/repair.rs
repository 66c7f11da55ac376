//! Repair messages.

use super::{Control, wire_enum};

wire_enum! {
    /// Placeholder.
    pub enum Repair {
        /// Placeholder.
        0 => Placeholder,
    }
}

impl Repair {
    /// Roughly the packets or signature checks that the message can cost its receiver.
    pub fn price(&self) -> usize {
        1
    }
}

impl From<Repair> for Control {
    fn from(message: Repair) -> Self {
        Self::Repair { message }
    }
}
