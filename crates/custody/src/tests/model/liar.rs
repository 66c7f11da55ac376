//! The liar is a real node whose messages are changed on their way. Its chain never lets anything expire.

use swell_types::wire::Control;
use swell_types::wire::List;
use swell_types::wire::lookup::{Lookup, Reply};
use swell_types::wire::repair::{Items, Repair, Sequel, confirmation};

use super::super::rig::{Net, Tamper};

pub const LIAR: usize = 3;
const FAR: u64 = 1 << 40;

/// Either liar confirms at once whatever a drain offers.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Liar {
    /// It is in slot 0, lists nothing, sends no chunk, and calls every block expired.
    Denies,
    /// It is far ahead, says that it has every block, and lists and serves its blocks and records for ever.
    Boasts,
}

impl Liar {
    pub fn tamper(self) -> Tamper {
        match self {
            Self::Denies => |net, ends, message| Self::Denies.change(net, ends, message),
            Self::Boasts => |net, ends, message| Self::Boasts.change(net, ends, message),
        }
    }

    fn change(
        self,
        net: &Net,
        (from, to): (usize, usize),
        message: &mut Control,
    ) -> (usize, usize) {
        if let (LIAR, Control::Repair { message: Repair::Offer { nonce, blocks } }) =
            (to, &*message)
        {
            let blocks = Vec::from_iter(blocks.0.iter().map(|&(it, term)| (it.root(), term)));
            let (config, drainer) = (net.config(LIAR), net.config(from).key.public());
            let signature = config.key.sign(&confirmation(&config.chain, drainer, *nonce, &blocks));
            *message = Repair::Confirm { nonce: *nonce, blocks: List(blocks), signature }.into();
            return (to, from);
        }
        let boasts = self == Self::Boasts;
        match message {
            _ if from != LIAR => {}
            Control::Lookup { message: Lookup::Status { state, .. } } => {
                [state.slot, state.reached, state.aged] = [if boasts { FAR } else { 0 }; 3];
            }
            Control::Lookup { message: Lookup::Found { found } } if boasts => {
                found.reply = Reply::Have
            }
            Control::Lookup { message: Lookup::Found { found } } => {
                (found.reply, found.header, found.commitment) = (Reply::NotFound, None, None);
            }
            Control::Repair { message: Repair::Page { items, sequel, .. } } => match items {
                Items::Blocks { headers, .. } if boasts => {
                    headers.0.iter_mut().for_each(|it| it.1 = FAR)
                }
                Items::Pins { records } if boasts => {
                    records.0.iter_mut().for_each(|record| record.term.left_ms = FAR);
                }
                Items::Blocks { headers, .. } => (headers.0, *sequel) = (Vec::new(), Sequel::End),
                Items::Pins { records } => (records.0, *sequel) = (Vec::new(), Sequel::End),
            },
            _ => {}
        }
        (from, to)
    }
}
