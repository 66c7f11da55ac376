//! The format of a *check*: a datagram beside QUIC that asks whether one path of a link works, or answers that.
//!
//! | bytes | field |
//! |---|---|
//! | 1 | `80` and the flags. No QUIC packet or sealed datagram begins with `80` to `bf` |
//! | 1 | the rank that the sender gives its own end of the path, or `ff` |
//! | 8 | the link's name |
//! | 4 | the check's number. An answer repeats the question's |
//! | 8 | a nonce. An answer repeats the question's |
//! | 4, 8 | a token's number and its secret, or zeros |
//! | 8 | a keyed BLAKE3 hash of all that, under the sender's key for this link |

pub const CHECK_BYTES: usize = SIGNED_BYTES + TAG_BYTES;
const SIGNED_BYTES: usize = 34;
const TAG_BYTES: usize = 8;

const CHECK: u8 = 0x80;
const ANSWER: u8 = 1;
const JOINED: u8 = 2;
const ALARM: u8 = 4;
/// A later release may use the fourth flag.
const FLAGS: u8 = 0x0f;
const NO_RANK: u8 = 0xff;

/// Both ends of a connection export its name from the handshake.
pub type LinkName = [u8; 8];

/// A secret that is sent only on the path that carries the link's traffic. A later one has a higher number.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Token {
    pub number: u32,
    pub secret: [u8; 8],
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Check {
    pub is_answer: bool,
    /// True if the sender takes the link's packets from the receiver's end of this path.
    pub is_joined: bool,
    /// True if the sender's path in use has lost a check, so the receiver should check its own.
    pub is_alarm: bool,
    pub rank: Option<u8>,
    pub number: u32,
    pub nonce: [u8; 8],
    /// In a question on the path in use, a new token. In an answer, the newest that the sender has been given.
    pub token: Token,
}

/// The link that a datagram names, if it has the form of a check.
pub fn link_of(datagram: &[u8]) -> Option<LinkName> {
    let datagram: &[u8; CHECK_BYTES] = datagram.try_into().ok()?;
    (datagram[0] & !FLAGS == CHECK).then(|| field(datagram, 2))
}

fn field<const N: usize>(datagram: &[u8; CHECK_BYTES], at: usize) -> [u8; N] {
    std::array::from_fn(|nth| datagram[at + nth])
}

fn tag(key: &[u8; 32], signed: &[u8]) -> u64 {
    let hash = blake3::keyed_hash(key, signed);
    u64::from_le_bytes(std::array::from_fn(|nth| hash.as_bytes()[nth]))
}

impl Check {
    pub fn seal(&self, link: LinkName, key: &[u8; 32]) -> Vec<u8> {
        let flags = [(self.is_answer, ANSWER), (self.is_joined, JOINED), (self.is_alarm, ALARM)];
        let first = flags.iter().filter(|it| it.0).fold(CHECK, |first, it| first | it.1);
        let mut datagram = vec![first, self.rank.unwrap_or(NO_RANK)];
        datagram.extend(link);
        datagram.extend(self.number.to_be_bytes());
        datagram.extend(self.nonce);
        datagram.extend(self.token.number.to_be_bytes());
        datagram.extend(self.token.secret);
        datagram.extend(tag(key, &datagram).to_le_bytes());
        datagram
    }

    /// Reads a check that was sealed with this key.
    pub fn open(datagram: &[u8], key: &[u8; 32]) -> Option<Self> {
        link_of(datagram)?;
        let datagram: &[u8; CHECK_BYTES] = datagram.try_into().ok()?;
        let shown = u64::from_le_bytes(field(datagram, SIGNED_BYTES));
        (shown == tag(key, &datagram[..SIGNED_BYTES])).then(|| Self {
            is_answer: datagram[0] & ANSWER != 0,
            is_joined: datagram[0] & JOINED != 0,
            is_alarm: datagram[0] & ALARM != 0,
            rank: Some(datagram[1]).filter(|&rank| rank != NO_RANK),
            number: u32::from_be_bytes(field(datagram, 10)),
            nonce: field(datagram, 14),
            token: Token {
                number: u32::from_be_bytes(field(datagram, 22)),
                secret: field(datagram, 26),
            },
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_check_opens_only_whole_unchanged_and_under_its_key() {
        let check = Check {
            is_answer: true,
            is_joined: false,
            is_alarm: true,
            rank: Some(2),
            number: 7,
            nonce: [3; 8],
            token: Token { number: 5, secret: [4; 8] },
        };
        let datagram = check.seal([9; 8], &[1; 32]);
        assert_eq!(link_of(&datagram), Some([9; 8]));
        assert_eq!(Check::open(&datagram, &[1; 32]), Some(check));
        assert_eq!(Check::open(&datagram, &[2; 32]), None);
        for bit in 0..8 * CHECK_BYTES {
            let mut changed = datagram.clone();
            changed[bit / 8] ^= 1 << (bit % 8);
            assert_eq!(Check::open(&changed, &[1; 32]), None);
            assert_eq!(Check::open(&datagram[..bit / 8], &[1; 32]), None);
        }
    }
}
