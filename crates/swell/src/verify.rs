//! `swell verify`: what a validator claims, checked with no network and no trust in it.
//!
//! A caller may read the file after it has passed. So it must say nothing that has not been checked.

use std::collections::HashSet;
use std::path::{Path, PathBuf};
use std::process::ExitCode;

use anyhow::{Context, Result, ensure};
use serde::de::{DeserializeOwned, MapAccess, SeqAccess, Visitor};
use serde::{Deserialize, Deserializer, Serialize};
use serde_json::Value;
use swell_codec::{Evidence, Root};
use swell_node::http::model::Published;
use swell_node::{Event, RosterFile, Verified};
use swell_protocol::{AnyCertificate, ChainId, Epoch, Header, Slot, Threshold};

#[derive(clap::Subcommand)]
pub enum Args {
    /// That a block can be rebuilt without its proposer
    Certificate {
        /// From `swell publish --certificate`, or the API's answer to a publish or to a request for a certificate
        file: PathBuf,
        /// The file has the binary form, and not JSON
        #[arg(long)]
        binary: bool,
        /// Fail unless the signers hold over two thirds of the stake
        #[arg(long)]
        two_thirds: bool,
        /// The network's roster
        #[arg(long, env = "SWELL_ROSTER", value_name = "FILE")]
        roster: PathBuf,
    },
    /// That a root is the root of no block
    Evidence {
        /// From `swell get --evidence`
        file: PathBuf,
        /// Fail unless the evidence is against this root
        #[arg(long)]
        root: Option<Root>,
    },
    /// That a proposer signed two roots for one slot
    Equivocation {
        /// The data of an `equivocation` event
        file: PathBuf,
        /// The network's roster
        #[arg(long, env = "SWELL_ROSTER", value_name = "FILE")]
        roster: PathBuf,
    },
}

pub fn run(args: Args) -> Result<ExitCode> {
    match args {
        Args::Certificate { file, binary, two_thirds, roster } => {
            let claims = (!binary).then(|| Claims::read(&file)).transpose();
            let claims = claims.map_err(|error| match error.is::<serde_json::Error>() {
                true => anyhow::anyhow!("{error:#}; for a binary certificate, add --binary"),
                false => error,
            })?;
            let certificate = match &claims {
                Some(claims) => claims.part("certificate")?,
                None => AnyCertificate::from_bytes(&read(&file)?)
                    .with_context(|| format!("{} is not as Swell wrote it", file.display()))?,
            };
            let (chain, epoch) = network_at(&roster, certificate.header().slot)?;
            ensure!(
                certificate.other_set(&chain, &epoch).is_none(),
                "its signers had another validator set for that slot; use the roster as it was then"
            );
            let verified = Verified::of(&certificate, &chain, &epoch)?;
            if let Some(claims) = claims {
                claims.hold_to(&certificate, &publish_answer(&certificate, &verified), ADVICE)?;
            }
            let Verified { slot, root, signers, signed_stake: signed, total_stake: total, .. } =
                verified;
            ensure!(
                !two_thirds || verified.threshold == Threshold::TwoThirds,
                "the signers hold {signed} of the {total} stake, which is not over two thirds"
            );
            let claim = match &certificate {
                AnyCertificate::Receipts(it) => {
                    format!("without its proposer, even if {} of them fail", it.margin)
                }
                AnyCertificate::Aggregate(_) => format!("from {}", verified.proposer),
            };
            say!(
                "verified: {signers} validators can rebuild block {root} of slot {slot} {claim}; \
                 they hold {signed} of the {total} stake"
            )?;
        }
        Args::Evidence { file, root } => {
            let proven = Evidence::verify(read(&file)?)?.commitment().root();
            ensure!(root.is_none_or(|root| root == proven), "this evidence is against {proven}");
            say!("verified: {proven} is the root of no block")?;
        }
        Args::Equivocation { file, roster } => {
            let claims = Claims::read(&file)?;
            let [one, other]: [Header; 2] = claims.part("headers")?;
            let (slot, roots) = (one.slot, [one.id().root, other.id().root]);
            ensure!(
                other.slot == slot && roots[0] != roots[1],
                "these headers do not conflict: they must give one slot two roots"
            );
            let (chain, epoch) = network_at(&roster, slot)?;
            let proposer = Some(one.proposer)
                .filter(|key| epoch.may_propose(slot, key))
                .filter(|key| one.is_signed_by(&chain, key) && other.is_signed_by(&chain, key))
                .context("the slot's proposer did not sign both; is this the right roster?")?;
            let event = Event::Equivocation { slot, headers: Box::new([one, other]) };
            claims.hold_to(&[one, other], &event, EVENT_ID)?;
            say!("verified: {proposer} signed both {} and {} for slot {slot}", roots[0], roots[1])?;
        }
    }
    Ok(ExitCode::SUCCESS)
}

/// What a node answers to a publish that has this certificate. That is never an aggregate.
fn publish_answer(certificate: &AnyCertificate, verified: &Verified) -> Published {
    let layout = certificate.header().commitment.layout();
    Published {
        advised_block_bytes: 0,
        slot: verified.slot,
        root: verified.root,
        block_bytes: layout.block_bytes(),
        k: layout.k(),
        n: layout.n(),
        certificate: match certificate {
            AnyCertificate::Receipts(receipts) => Some((**receipts).clone()),
            AnyCertificate::Aggregate(_) => None,
        },
        signed_stake: Some(verified.signed_stake),
        total_stake: Some(verified.total_stake),
    }
}

fn network_at(roster: &Path, slot: Slot) -> Result<(ChainId, Epoch)> {
    let roster = RosterFile::load(roster)?;
    let epoch = (roster.epoch_at(slot))
        .with_context(|| format!("the roster begins after slot {slot}; use an older one"))?;
    ensure!(
        !epoch.ends_before(slot),
        "the roster has no validator set for slot {slot}; use one that has"
    );
    Ok((ChainId::named(&roster.chain), epoch))
}

fn read(path: &Path) -> Result<Vec<u8>> {
    std::fs::read(path).with_context(|| format!("cannot read {}; check the path", path.display()))
}

/// A file of JSON, which is a proof alone or in the node's answer.
struct Claims<'a> {
    path: &'a Path,
    json: Value,
    text: Vec<u8>,
}

/// The numbers of an answer that may be over 2^64, which a [`Value`] would round.
#[derive(PartialEq, Deserialize)]
struct Stakes {
    signed_stake: Option<u128>,
    total_stake: Option<u128>,
}

impl<'a> Claims<'a> {
    fn read(path: &'a Path) -> Result<Self> {
        let text = read(path)?;
        let parsed = serde_json::from_slice::<NoKeyTwice>(&text);
        let json = parsed.and_then(|_| serde_json::from_slice(&text));
        Ok(Self {
            path,
            json: json.with_context(|| format!("{} is not as Swell wrote it", path.display()))?,
            text,
        })
    }

    /// The proof: the file's `field`, or all of it.
    fn part<T: DeserializeOwned>(&self, field: &str) -> Result<T> {
        T::deserialize(self.json.get(field).unwrap_or(&self.json)).with_context(|| {
            format!("{} does not hold the {field} as Swell wrote it", self.path.display())
        })
    }

    /// Fails unless the file is the `proof`, or says nothing but what the node's `answer` with it says. Only the
    /// field `unproven` may have any value.
    fn hold_to(
        &self,
        proof: &impl Serialize,
        answer: &impl Serialize,
        unproven: &str,
    ) -> Result<()> {
        if self.json == as_read(proof)? {
            return Ok(());
        }
        let stakes: Stakes = serde_json::from_slice(&serde_json::to_vec(answer)?)?;
        let (path, answer) = (self.path.display(), as_read(answer)?);
        let claims = self.json.as_object();
        for (key, claim) in claims.with_context(|| format!("{path} is not as Swell wrote it"))? {
            ensure!(
                answer.get(key) == Some(claim) || key == unproven,
                "{path} claims what its proof does not show (see {key:?}); do not trust it"
            );
        }
        let is_exact = |claimed: Stakes| {
            let signed_stake = claimed.signed_stake.or(stakes.signed_stake);
            Stakes { signed_stake, total_stake: claimed.total_stake.or(stakes.total_stake) }
                == stakes
        };
        ensure!(
            serde_json::from_slice(&self.text).is_ok_and(is_exact),
            "{path} claims a stake that its proof does not show; do not trust it"
        );
        Ok(())
    }
}

/// The one field of an answer that says nothing about the block, and that no proof shows.
const ADVICE: &str = "advised_block_bytes";

/// An event's place in its stream, which the Python client adds. It says nothing about a block either.
const EVENT_ID: &str = "id";

/// By way of text, since a stake may be too large for `to_value`.
fn as_read(value: &impl Serialize) -> Result<Value> {
    Ok(serde_json::from_slice(&serde_json::to_vec(value)?)?)
}

/// JSON in which no object has a key twice. Readers differ on which of two they take.
struct NoKeyTwice;

impl<'de> Deserialize<'de> for NoKeyTwice {
    fn deserialize<D: Deserializer<'de>>(json: D) -> Result<Self, D::Error> {
        json.deserialize_any(Self)
    }
}

impl<'de> Visitor<'de> for NoKeyTwice {
    type Value = Self;

    fn expecting(&self, out: &mut std::fmt::Formatter) -> std::fmt::Result {
        out.write_str("an object, a list, a string or a number")
    }

    fn visit_map<A: MapAccess<'de>>(self, mut object: A) -> Result<Self, A::Error> {
        let mut keys = HashSet::new();
        while let Some((key, Self)) = object.next_entry::<String, Self>()? {
            if let Some(key) = keys.replace(key) {
                return Err(serde::de::Error::custom(format!("it has {key:?} twice")));
            }
        }
        Ok(self)
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut list: A) -> Result<Self, A::Error> {
        while list.next_element::<Self>()?.is_some() {}
        Ok(self)
    }

    fn visit_str<E>(self, _: &str) -> Result<Self, E> {
        Ok(self)
    }

    fn visit_u64<E>(self, _: u64) -> Result<Self, E> {
        Ok(self)
    }

    fn visit_f64<E>(self, _: f64) -> Result<Self, E> {
        Ok(self)
    }
}
