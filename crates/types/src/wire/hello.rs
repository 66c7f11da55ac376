//! The first message on each link, by which its two ends agree on features.
//!
//! A *feature* is a change of the protocol that both ends must have before either uses it. Each end offers a set, and
//! the link has those that both offer. A release that has deleted the behaviour without a feature *requires* it, and
//! keeps no link to a peer that lacks it. So a network takes a change in two rolling restarts: one to a release that
//! offers the feature, and later one to a release that requires it.

use bytes::Bytes;

use super::primitives::get;
use super::{Field, Malformed, Sink, wire_struct};

/// One feature. Its bit is never given to another, even after the feature has become required.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Feature {
    /// Its place in a set, below 64.
    pub bit: u8,
    /// What an operator sees.
    pub name: &'static str,
}

impl Feature {
    /// Voters sync a key's [claims](super::claims) to its slots.
    pub const CLAIMS: Self = Self { bit: 0, name: "claims" };

    /// Stands for a later release's feature in the test of rolling upgrades.
    #[cfg(feature = "rehearsal")]
    pub const REHEARSAL: Self = Self { bit: 63, name: "rehearsal" };

    /// The features that this build has.
    pub const OFFERED: &[Self] = &[
        Self::CLAIMS,
        #[cfg(feature = "rehearsal")]
        Self::REHEARSAL,
    ];

    /// Those of them without which it cannot work with a peer.
    pub const REQUIRED: &[Self] = &[];
}

wire_struct! {
    /// A set of features, which may include some that this build does not know.
    #[derive(Copy, Default)]
    pub struct Features {
        /// One bit for each.
        pub bits: u64,
    }
}

impl Features {
    /// The set of these.
    pub fn of(features: &[Feature]) -> Self {
        Self { bits: features.iter().fold(0, |bits, feature| bits | 1 << feature.bit) }
    }

    /// Whether this feature is in the set.
    pub fn has(self, feature: Feature) -> bool {
        self.bits >> feature.bit & 1 == 1
    }

    /// True if the set has none.
    pub fn is_empty(self) -> bool {
        self.bits == 0
    }

    /// Their names. One that this build does not know is named by its bit, as in `bit-12`.
    pub fn names(self) -> Vec<String> {
        let name = |bit| match Feature::OFFERED.iter().find(|it| it.bit == bit) {
            Some(feature) => feature.name.into(),
            None => format!("bit-{bit}"),
        };
        (0..64).filter(|bit| self.bits >> bit & 1 == 1).map(name).collect()
    }
}

/// What a node calls its build. It is short, and printable ASCII, so it is safe in a terminal or a log.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct BuildName(String);

impl BuildName {
    /// Enough for a release, a commit and a digest.
    pub const MAX_BYTES: usize = 64;

    /// Cuts any text to length, and puts a `?` for each byte that is not printable.
    pub fn new(text: impl AsRef<[u8]>) -> Self {
        let printable = |&byte: &u8| if (b' '..=b'~').contains(&byte) { byte.into() } else { '?' };
        Self(text.as_ref().iter().take(Self::MAX_BYTES).map(printable).collect())
    }

    /// The name.
    pub fn as_str(&self) -> &str {
        &self.0
    }
}

impl Field for BuildName {
    fn write(&self, sink: &mut impl Sink) {
        sink.put(&(self.0.len() as u32)).raw(self.0.as_bytes());
    }

    fn read(input: &mut Bytes) -> Result<Self, Malformed> {
        get::<Bytes>(input).map(Self::new)
    }
}

wire_struct! {
    /// What a node says of itself. A peer whose first message is another has no features and no name.
    #[derive(Default)]
    pub struct Hello {
        /// The features that it has.
        pub offered: Features,
        /// Those that it needs its peers to have.
        pub required: Features,
        /// For the peer's operator.
        pub build: BuildName,
    }
}

impl Hello {
    /// What this build says, under the name of its release.
    pub fn of_this_build() -> Self {
        Self {
            offered: Features::of(Feature::OFFERED),
            required: Features::of(Feature::REQUIRED),
            build: BuildName::new(env!("CARGO_PKG_VERSION")),
        }
    }

    /// The features of a link between the two.
    pub fn agreed_with(&self, other: &Self) -> Features {
        Features { bits: self.offered.bits & other.offered.bits }
    }

    /// The features that this end requires, and that the `other` lacks.
    pub fn unmet_by(&self, other: &Self) -> Features {
        Features { bits: self.required.bits & !other.offered.bits }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_peers_name_for_its_build_is_short_and_cannot_steer_a_terminal() {
        let text = Bytes::from(["\x1b]0;x\x07\r\n\u{9b}ok ".as_bytes(), &[b'a'; 500]].concat());
        let name = BuildName::decoded(&text.encoded()).unwrap();
        assert!(name.as_str().starts_with("?]0;x?????ok a"), "{name:?}");
        assert_eq!(name.as_str().len(), BuildName::MAX_BYTES);
    }

    #[test]
    fn this_build_offers_what_it_requires_and_each_feature_has_a_bit_of_its_own() {
        let own = Hello::of_this_build();
        assert!(own.unmet_by(&own).is_empty());
        assert_eq!(own.offered.names().len(), Feature::OFFERED.len());
        assert_eq!(Features { bits: 1 << 40 }.names(), ["bit-40"]);
    }
}
