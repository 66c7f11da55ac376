//! Signing messages.

use super::{Control, wire_enum};

wire_enum! {
    /// Placeholder.
    pub enum Signing {
        /// Placeholder.
        0 => Placeholder,
    }
}

impl Signing {
    /// Roughly the packets or signature checks that the message can cost its receiver.
    pub fn price(&self) -> usize {
        1
    }
}

impl From<Signing> for Control {
    fn from(message: Signing) -> Self {
        Self::Signing { message }
    }
}
