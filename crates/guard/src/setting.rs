//! The setting `guard`, as a config or a flag writes it.

use std::fmt;
use std::net::Ipv6Addr;
use std::str::FromStr;

use serde::{Deserialize, Serialize};

/// The port on which etcd serves its clients by default.
const ETCD_PORT: u16 = 2379;

/// The schemes that name etcd's members, and whether each means TLS. etcd itself prints the last two.
const SCHEMES: [(&str, bool); 4] =
    [("etcd://", false), ("etcds://", true), ("http://", false), ("https://", true)];

/// What must allow a signature, besides the node's own synced record.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "String", into = "String")]
pub enum GuardSetting {
    /// `peers`: the other validators, which grant the key to one process at a time.
    #[default]
    Peers,
    /// `local`: nothing. The node then signs with no quorum, and a key that runs twice can sign twice. So it is only for
    /// chains whose own signer allows one block for a slot. See journal/shared-guard.md.
    Local,
    /// `etcd://HOST:PORT,…`, or `etcds://…` for TLS: one transaction in etcd for each slot. It lets a spare take over
    /// after a crash, and is no default because it needs an etcd.
    Etcd(EtcdAddress),
}

/// The members of one etcd cluster.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct EtcdAddress {
    /// Each is `HOST:PORT`. There is at least one.
    pub(crate) members: Vec<String>,
    pub(crate) is_tls: bool,
}

impl EtcdAddress {
    /// True if its scheme asks for TLS.
    pub fn is_tls(&self) -> bool {
        self.is_tls
    }
}

/// How a node proves itself to etcd, and checks etcd's certificate.
#[derive(Clone, Default)]
pub struct EtcdAccess {
    /// The authorities that are trusted, in PEM. It turns TLS on. Without it, `etcds://` trusts the system's.
    pub authorities: Option<String>,
    /// The node's certificate chain and its key, in PEM. It turns TLS on.
    pub identity: Option<(String, String)>,
    /// A user of etcd's, and its password.
    pub login: Option<(String, String)>,
}

/// A value that names no guard.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum BadGuard {
    /// It is none of the three kinds.
    #[error("that is no guard; give peers, local or etcd://HOST:PORT,…")]
    Unknown,
    /// One of etcd's members is written wrongly.
    #[error("{0:?} is no member of etcd; give HOST:PORT, with commas between members")]
    Member(String),
    /// It has a user or a password, which other users of the host could read.
    #[error("a guard's address takes no credentials; set `guard_user` and `guard_password_file`")]
    Credentials,
    /// Only some of the members are to use TLS.
    #[error("only some of etcd's members have TLS; give all of them one scheme")]
    MixedSchemes,
}

impl FromStr for GuardSetting {
    type Err = BadGuard;

    fn from_str(text: &str) -> Result<Self, BadGuard> {
        match text.trim() {
            "peers" => Ok(Self::Peers),
            "local" => Ok(Self::Local),
            address => address.parse().map(Self::Etcd),
        }
    }
}

impl FromStr for EtcdAddress {
    type Err = BadGuard;

    fn from_str(text: &str) -> Result<Self, BadGuard> {
        let (is_tls, list) = split_scheme(text).ok_or(BadGuard::Unknown)?;
        if list.contains('@') {
            return Err(BadGuard::Credentials);
        }
        let member = |text: &str| match split_scheme(text).unwrap_or((is_tls, text)) {
            (has_tls, _) if has_tls != is_tls => Err(BadGuard::MixedSchemes),
            (_, text) => with_port(text.trim_end_matches('/')).ok_or(BadGuard::Member(text.into())),
        };
        let members = list.split(',').map(str::trim).map(member).collect::<Result<_, _>>()?;
        Ok(Self { members, is_tls })
    }
}

fn split_scheme(text: &str) -> Option<(bool, &str)> {
    SCHEMES.into_iter().find_map(|(scheme, is_tls)| Some((is_tls, text.strip_prefix(scheme)?)))
}

/// `HOST:PORT`, if the text is that or a host alone.
fn with_port(text: &str) -> Option<String> {
    let (host, port) = match text.rsplit_once(':').filter(|_| !text.ends_with(']')) {
        Some((host, port)) => (host, port.parse().ok().filter(|&port| port != 0)?),
        None => (text, ETCD_PORT),
    };
    let is_name = |byte: u8| byte.is_ascii_alphanumeric() || b"-._".contains(&byte);
    let is_host = match host.strip_prefix('[').and_then(|host| host.strip_suffix(']')) {
        Some(address) => address.parse::<Ipv6Addr>().is_ok(),
        None => !host.is_empty() && host.bytes().all(is_name),
    };
    is_host.then(|| format!("{host}:{port}"))
}

impl fmt::Display for GuardSetting {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Peers => f.write_str("peers"),
            Self::Local => f.write_str("local"),
            Self::Etcd(EtcdAddress { members, is_tls }) => {
                write!(f, "etcd{}://{}", if *is_tls { "s" } else { "" }, members.join(","))
            }
        }
    }
}

impl TryFrom<String> for GuardSetting {
    type Error = BadGuard;

    fn try_from(text: String) -> Result<Self, BadGuard> {
        text.parse()
    }
}

impl From<GuardSetting> for String {
    fn from(setting: GuardSetting) -> Self {
        setting.to_string()
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;
    use proptest::test_runner::RngSeed;

    use super::*;

    fn read(text: &str) -> Result<String, BadGuard> {
        text.parse::<GuardSetting>().map(String::from)
    }

    #[test]
    fn members_may_be_written_in_the_usual_ways() {
        for (given, meant) in [
            ("etcd://a:1,b:2", "etcd://a:1,b:2"),
            ("etcd://a:1, etcd://b/", "etcd://a:1,b:2379"),
            ("https://[::1],https://[::2]:7", "etcds://[::1]:2379,[::2]:7"),
            (" local", "local"),
        ] {
            assert_eq!(read(given).as_deref(), Ok(meant));
        }
    }

    #[test]
    fn each_mistake_is_named() {
        let member = |text: &str| BadGuard::Member(text.into());
        for (given, error) in [
            ("etcd", BadGuard::Unknown),
            ("a:2379", BadGuard::Unknown),
            ("etcd://", member("")),
            ("etcd://a:1,", member("")),
            ("etcd://a:70000", member("a:70000")),
            ("etcd://::1:2379", member("::1:2379")),
            ("etcd://a:1/path", member("a:1/path")),
            ("etcd://me:secret@a", BadGuard::Credentials),
            ("etcds://a,etcd://b", BadGuard::MixedSchemes),
        ] {
            assert_eq!(read(given), Err(error), "{given}");
        }
    }

    proptest! {
        #![proptest_config(ProptestConfig { rng_seed: RngSeed::Fixed(1), cases: 2000, ..Default::default() })]

        #[test]
        fn whatever_is_accepted_reads_back_the_same(text in r"(etcds?://)([a1:,/\[\]é ]|::1|etcd://){0,8}") {
            if let Ok(written) = read(&text) {
                prop_assert_eq!(read(&written), Ok(written));
            }
        }
    }
}
