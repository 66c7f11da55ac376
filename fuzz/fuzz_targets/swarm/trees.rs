//! What sources and their children may say about the followers' trees.

use std::net::SocketAddr;

use arbitrary::Arbitrary;
use swell_protocol::PublicKey;
use swell_protocol::wire::List;
use swell_protocol::wire::relay::{
    Cover, Offer, Path, Referral, Relay, Role, Share, Small, Stripes, Subscription,
};

#[derive(Arbitrary, Clone, Debug)]
pub enum Word {
    Subscribe {
        number: u8,
        shares: [(u16, u16); 3],
        limit: u8,
        wants_headers: bool,
        role: u8,
    },
    Offer {
        number: u8,
        stripes: [u16; 2],
        hops: u8,
        delays_ms: [u16; 2],
        seats: [u8; 4],
        seat_us: u32,
    },
    Pushing(u8, u16, u32),
    WantReferrals(u16),
    Referrals([(u8, u16, u16); 3]),
    WantDialBack,
    DialBack(u8),
}

fn address(host: u8) -> SocketAddr {
    ([8, 8, host, 1], 7400).into()
}

impl Word {
    pub fn message(&self) -> Relay {
        match *self {
            Self::Subscribe { number, shares, limit, wants_headers, role } => {
                let [seated, unseated, share] = shares
                    .map(|(part, whole)| Share { part: Stripes(part), whole: Stripes(whole) });
                let role = match role {
                    0 => Role::Leaf,
                    1 => Role::Reachable,
                    stripe => Role::Relay { stripe },
                };
                let (number, covers) =
                    (number.into(), List(vec![Cover { proposer: [limit; 4], share }]));
                let subscription = Subscription {
                    number,
                    seated,
                    limit,
                    unseated,
                    covers,
                    wants_headers,
                    role,
                    small: [Small::Striped, Small::Whole, Small::Announced][number as usize % 3],
                };
                Relay::Subscribe { subscription }
            }
            Self::Offer {
                number,
                stripes,
                hops,
                delays_ms: [delay_ms, queue_ms],
                seats,
                seat_us,
            } => {
                let ([granted, stripes], [seats, taken, taken_by_relays, scarce]) =
                    (stripes.map(Stripes), seats);
                let path = Path {
                    marks: List((0..hops % 9).map(|hop| [hop; 4]).collect()),
                    delay_ms,
                    queue_ms,
                };
                let (number, scarce) = (number.into(), scarce.checked_sub(1));
                let offer = Offer {
                    number,
                    granted,
                    stripes,
                    path,
                    seats,
                    taken,
                    taken_by_relays,
                    seat_us,
                    scarce,
                };
                Relay::Offer { offer }
            }
            Self::Pushing(alias, stripes, count) => {
                Relay::Pushing { alias: alias.into(), stripes: Stripes(stripes), count }
            }
            Self::WantReferrals(stripes) => Relay::WantReferrals { stripes: Stripes(stripes) },
            Self::Referrals(referrals) => {
                let referrals = referrals.map(|(host, stripes, delay_ms)| Referral {
                    key: PublicKey([host; 32]),
                    address: Some(address(host)),
                    stripes: Stripes(stripes),
                    delay_ms,
                    rtt_ms: delay_ms,
                });
                Relay::Referrals { referrals: List(referrals.into()) }
            }
            Self::WantDialBack => Relay::WantDialBack,
            Self::DialBack(host) => {
                Relay::DialBack { key: PublicKey([host; 32]), address: address(host) }
            }
        }
    }
}
