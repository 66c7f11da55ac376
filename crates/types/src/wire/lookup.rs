//! Lookup messages.

use super::{Control, wire_enum};

wire_enum! {
    /// Placeholder.
    pub enum Lookup {
        /// Placeholder.
        0 => Placeholder,
    }
}

impl Lookup {
    /// Roughly the packets or signature checks that the message can cost its receiver.
    pub fn price(&self) -> usize {
        1
    }
}

impl From<Lookup> for Control {
    fn from(message: Lookup) -> Self {
        Self::Lookup { message }
    }
}
