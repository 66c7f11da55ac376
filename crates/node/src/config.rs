//! The files that describe a node: its config, the network's roster, its key and its API token.
//!
//! The roster holds everything that validators must agree on, and is the same file everywhere. The
//! config holds what is one operator's own business.

mod end_marks;

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::num::NonZeroU64;
use std::path::{Path, PathBuf};
use std::sync::{Mutex, MutexGuard, PoisonError};
use std::time::Duration;
use std::{fs, io};

use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use swell_codec::MAX_BLOCK_BYTES;
use swell_guard::GuardSetting;
use swell_protocol::{Config, Epoch, PublicKey, SecretKey, Slot};

use crate::followers::Upstream;
pub use crate::random::random_bytes;
use crate::start_error::StartError;
use crate::validators::{EpochFile, ValidatorSet};
use crate::{files, permissions};

/// A shorter token could be guessed.
const MIN_TOKEN_CHARS: usize = 16;

/// A file that cannot be used.
#[derive(Debug, thiserror::Error)]
#[error("{}: {problem}", path.display())]
pub struct FileError {
    /// The file.
    pub path: PathBuf,
    /// What is wrong with it, and what to do.
    pub problem: String,
}

impl FileError {
    pub(crate) fn new(path: &Path, problem: impl ToString) -> Self {
        Self { path: path.into(), problem: problem.to_string() }
    }
}

/// One node's config. Relative paths start at the folder of the file, and `~` is the user's home.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ConfigFile {
    /// The network's [`RosterFile`].
    pub roster: PathBuf,
    /// This validator's secret key, in hex.
    pub key_file: PathBuf,
    /// Where custody is kept. No two nodes may share it.
    pub data_dir: PathBuf,
    /// The UDP address on which peers are met. `[::]` takes IPv4 as well.
    pub listen: SocketAddr,
    /// See [`Builder::advertise`](crate::Builder::advertise).
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub advertise: Vec<String>,
    /// See [`Builder::sentries`](crate::Builder::sentries).
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub sentries: Vec<String>,
    /// The loopback address of the HTTP API.
    pub api: SocketAddr,
    /// The API's bearer token.
    pub token_file: PathBuf,
    /// A second token, with which a client can only read.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub read_token_file: Option<PathBuf>,
    /// A Unix socket on which the API is served too.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub api_socket: Option<PathBuf>,
    /// Any address, on which the API is served too, over TLS.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub api_tls: Option<SocketAddr>,
    /// The certificate chain for that, in PEM.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub tls_cert_file: Option<PathBuf>,
    /// The certificate's key, in PEM.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub tls_key_file: Option<PathBuf>,
    /// Where monitors on other hosts find the probes and metrics, if anywhere.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub monitor: Option<SocketAddr>,
    /// See [`Builder::max_up_mbps`](crate::Builder::max_up_mbps).
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub max_up_mbps: Option<f64>,
    /// See [`Builder::max_down_mbps`](crate::Builder::max_down_mbps).
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub max_down_mbps: Option<f64>,
    /// See [`Builder::dscp`](crate::Builder::dscp).
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub dscp: Option<u8>,
    /// See [`Builder::cache_bytes`](crate::Builder::cache_bytes).
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub cache_mb: Option<u32>,
    /// See [`Builder::compress`](crate::Builder::compress).
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub compress: Option<bool>,
    /// See [`Builder::coding_threads`](crate::Builder::coding_threads).
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub coding_threads: Option<usize>,
    /// See [`Builder::tick`](crate::Builder::tick).
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub tick_us: Option<u64>,
    /// See [`Builder::follow`](crate::Builder::follow).
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub upstreams: Vec<Upstream>,
    /// See [`Builder::trust_upstreams`](crate::Builder::trust_upstreams).
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub trust_upstreams: Option<bool>,
    /// See [`Builder::keep_slots`](crate::Builder::keep_slots).
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub keep_slots: Option<u64>,
    /// See [`Builder::followers`](crate::Builder::followers).
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub followers: Vec<PublicKey>,
    /// See [`Builder::other_followers`](crate::Builder::other_followers).
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub other_followers: Option<usize>,
    /// See [`Builder::serve_mbps`](crate::Builder::serve_mbps).
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub serve_mbps: Option<f64>,
    /// See [`Builder::guard`](crate::Builder::guard).
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub guard: Option<GuardSetting>,
    /// The folder of the second guard file. By default it is the service's second `StateDirectory`, or else the key's.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub guard_dir: Option<PathBuf>,
    /// The id of the key's guard on etcd. By default it is the key's file with `.guard-id` added.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub guard_id_file: Option<PathBuf>,
    /// The authorities that sign etcd's certificates, in PEM. It turns TLS on.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub guard_ca_file: Option<PathBuf>,
    /// The certificate chain that this node shows to etcd, in PEM. It turns TLS on.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub guard_cert_file: Option<PathBuf>,
    /// That certificate's key, in PEM.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub guard_key_file: Option<PathBuf>,
    /// This node's user in etcd.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub guard_user: Option<String>,
    /// That user's password.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub guard_password_file: Option<PathBuf>,
    /// Accepted and ignored: a certificate always takes over a third of the stake.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub dispersal_margin: Option<u32>,
    /// Accepted and ignored: whole blocks are in custody, and there is no archive.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub archive_bytes: Option<u64>,
}

impl ConfigFile {
    /// Refuses the settings of a guard that would have no effect. One that names its guard may keep those of an earlier etcd.
    pub(crate) fn check_guard(&self) -> Result<(), StartError> {
        let for_etcd = [
            ("guard_user", self.guard_user.is_some()),
            ("guard_password_file", self.guard_password_file.is_some()),
            ("guard_ca_file", self.guard_ca_file.is_some()),
            ("guard_cert_file", self.guard_cert_file.is_some()),
            ("guard_key_file", self.guard_key_file.is_some()),
        ];
        match (&self.guard, for_etcd.iter().find(|it| it.1)) {
            (None, Some((name, _))) => Err(StartError::NoGuardNamed(name)),
            (None | Some(GuardSetting::Peers), _) => Ok(()),
            _ if self.upstreams.is_empty() => Ok(()),
            _ => Err(StartError::GuardAtFollower),
        }
    }

    /// The settings that are given, and that only earlier releases used.
    pub fn ignored_settings(&self) -> impl Iterator<Item = &'static str> {
        let margin = self.dispersal_margin.map(|_| "dispersal_margin");
        margin.into_iter().chain(self.archive_bytes.map(|_| "archive_bytes"))
    }

    /// A config with the usual file names, and no tuning.
    pub fn new(roster: impl Into<PathBuf>, listen: SocketAddr, api: SocketAddr) -> Self {
        Self {
            roster: roster.into(),
            key_file: "key".into(),
            data_dir: "data".into(),
            listen,
            advertise: Vec::new(),
            sentries: Vec::new(),
            api,
            token_file: "token".into(),
            read_token_file: None,
            api_socket: None,
            api_tls: None,
            tls_cert_file: None,
            tls_key_file: None,
            monitor: None,
            max_up_mbps: None,
            max_down_mbps: None,
            dscp: None,
            cache_mb: None,
            compress: None,
            coding_threads: None,
            tick_us: None,
            upstreams: Vec::new(),
            trust_upstreams: None,
            keep_slots: None,
            followers: Vec::new(),
            other_followers: None,
            serve_mbps: None,
            guard: None,
            guard_dir: None,
            guard_id_file: None,
            guard_ca_file: None,
            guard_cert_file: None,
            guard_key_file: None,
            guard_user: None,
            guard_password_file: None,
            dispersal_margin: None,
            archive_bytes: None,
        }
    }

    /// Reads a config, and makes its paths independent of the file.
    pub fn load(path: &Path) -> Result<Self, FileError> {
        let mut config: Self = read_toml(path)?;
        let folder = path.parent().unwrap_or(Path::new(""));
        let required = [
            &mut config.roster,
            &mut config.key_file,
            &mut config.data_dir,
            &mut config.token_file,
        ];
        let optional = [
            &mut config.read_token_file,
            &mut config.api_socket,
            &mut config.tls_cert_file,
            &mut config.tls_key_file,
            &mut config.guard_dir,
            &mut config.guard_id_file,
            &mut config.guard_ca_file,
            &mut config.guard_cert_file,
            &mut config.guard_key_file,
            &mut config.guard_password_file,
        ];
        for relative in required.into_iter().chain(optional.into_iter().flatten()) {
            *relative = resolve(folder, relative)?;
        }
        Ok(config)
    }

    /// Reads the read-only token, if there is one.
    pub fn read_only_token(&self) -> Result<Option<String>, FileError> {
        self.read_token_file.as_deref().map(read_token).transpose()
    }

    /// Writes the config.
    pub fn save(&self, path: &Path) -> Result<(), FileError> {
        write_file(path, &to_toml(path, self)?)
    }
}

/// Refuses a name that would let unrelated networks take each other for their own, or that cannot be told from another.
pub fn check_chain_name(name: &str) -> Result<(), StartError> {
    match name.is_empty() || name.trim() != name || name.contains(char::is_control) {
        true => Err(StartError::ChainName(name.into())),
        false => Ok(()),
    }
}

/// What all validators of a network agree on.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct RosterFile {
    /// The chain's name. Nodes of different chains refuse each other.
    pub chain: String,
    /// When slot 0 begins. Without it, the chain advances the slots itself.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub genesis_unix_ms: Option<u64>,
    /// How long a slot lasts, or usually lasts.
    pub slot_ms: u64,
    /// See [`Builder::rounds_per_height`](crate::Builder::rounds_per_height).
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub rounds_per_height: Option<NonZeroU64>,
    /// See [`Builder::retained_slots`](crate::Builder::retained_slots).
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub retained_slots: Option<u64>,
    /// The longest block that is published or relayed.
    pub max_block_bytes: u64,
    /// See [`Builder::public`](crate::Builder::public).
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub public: bool,
    /// The validator sets, oldest first. More can be given to a running node.
    #[serde(rename = "epoch")]
    pub epochs: Vec<EpochFile>,
}

impl RosterFile {
    /// Reads and checks a roster.
    pub fn load(path: &Path) -> Result<Self, FileError> {
        Self::load_with(path, read_text)
    }

    pub(crate) fn load_with(path: &Path, read: Reader) -> Result<Self, FileError> {
        Ok(Self::load_marked(path, read)?.0)
    }

    /// Also says whether the file ends with the mark that shows it to be whole.
    pub(crate) fn load_marked(path: &Path, read: Reader) -> Result<(Self, bool), FileError> {
        if !path.try_exists().unwrap_or(true) {
            let problem = "there is no such file; put the network's roster here, or set `roster`";
            return Err(FileError::new(path, problem));
        }
        let text = read(path)?;
        end_marks::check(&text).map_err(|problem| FileError::new(path, problem))?;
        let roster: Self = parse_toml(path, &text)?;
        roster.check().map_err(|problem| FileError::new(path, problem))?;
        Ok((roster, end_marks::is_closed(&text)))
    }

    /// Writes the roster.
    pub fn save(&self, path: &Path) -> Result<(), FileError> {
        let settings = Self { epochs: Vec::new(), ..self.clone() };
        let alone = |epoch: &EpochFile| Self { epochs: vec![epoch.clone()], ..settings.clone() };
        let rosters: Result<Vec<_>, _> =
            self.epochs.iter().map(|it| to_toml(path, &alone(it))).collect();
        write_file(path, &end_marks::join(&rosters?))
    }

    /// A few digits by which operators can tell whether they hold the same roster.
    pub fn fingerprint(&self) -> String {
        fingerprint(self)
    }

    /// The epoch to which `slot` belongs, for checking what was signed in it.
    pub fn epoch_at(&self, slot: Slot) -> Option<Epoch> {
        let epoch = self.epochs.iter().rfind(|epoch| epoch.first_slot <= slot)?;
        Some(ValidatorSet::try_from(epoch.clone()).ok()?.into_epoch(None))
    }

    /// For how many slots a block is kept, whether that is given or not.
    pub fn retention(&self) -> u64 {
        Config::retention(Duration::from_millis(self.slot_ms), self.retained_slots)
    }

    fn check(&self) -> Result<(), String> {
        if self.retained_slots.is_some_and(|slots| !Config::RETENTIONS.contains(&slots)) {
            return Err(format!("retained_slots is out of range; give {:?}", Config::RETENTIONS));
        }
        if self.slot_ms == 0 {
            return Err("slot_ms is 0; give the length of a slot, such as 6000".into());
        }
        if self.max_block_bytes > MAX_BLOCK_BYTES {
            return Err(format!("max_block_bytes is too large; give {MAX_BLOCK_BYTES} at most"));
        }
        if self.epochs.is_empty() || !self.epochs.is_sorted_by(|a, b| a.first_slot < b.first_slot) {
            return Err("list at least one [[epoch]], each with a later first_slot".into());
        }
        for (at, epoch) in self.epochs.iter().enumerate() {
            let next = self.epochs.get(at + 1).map_or(Slot::MAX, |next| next.first_slot);
            let set = ValidatorSet::try_from(epoch.clone());
            set.and_then(|set| set.check_successor(next)).map_err(|error| error.to_string())?;
        }
        Ok(())
    }
}

/// A path as it is meant in `folder`, where a leading `~` is the user's home. Other forms that only a shell
/// or systemd could expand are refused, since they would make a folder of that name.
pub fn resolve(folder: &Path, path: &Path) -> Result<PathBuf, FileError> {
    let literal = folder.join(path);
    let refuse = |cause| Err(FileError::new(path, format!("{cause}; write the whole path")));
    match (path.as_os_str().as_encoded_bytes().first(), path.strip_prefix("~")) {
        // A node's custody may be there, and it must not start without that.
        (_, Ok(_)) if literal.exists() => {
            refuse("it may mean the home, or the folder that is named ~")
        }
        (_, Ok(rest)) => match std::env::home_dir().filter(|home| home.is_absolute()) {
            Some(home) if has_variable(&home, rest) => refuse("variables are not expanded here"),
            Some(home) => Ok(home.join(rest)),
            None => refuse("this user has no home for the ~"),
        },
        (Some(b'~'), _) => refuse("only ~/ is expanded, and not ~NAME"),
        (Some(b'$' | b'%'), _) => refuse("variables are not expanded here"),
        _ if has_variable(folder, path) => refuse("variables are not expanded here"),
        _ => Ok(literal),
    }
}

/// True if the path has a variable in a name that does not exist below `folder`. A `$` right after a
/// leading `./` is literal.
fn has_variable(folder: &Path, path: &Path) -> bool {
    path.ancestors().take_while(|part| !folder.join(part).exists()).any(|part| {
        let name = part.file_name().unwrap_or_default().to_string_lossy();
        let is_literal = part.parent() == Some(Path::new(".")) && name.starts_with('$');
        !is_literal && name.match_indices('$').any(|(at, _)| is_variable(&name[at + 1..], at == 0))
    })
}

/// True if a `$` before this `text` begins a variable. Within a name, one in lower case must be set, or it is a part of that name.
fn is_variable(text: &str, begins_name: bool) -> bool {
    let word = text.split(|it: char| !it.is_ascii_alphanumeric() && it != '_').next().unwrap_or("");
    match text.chars().next() {
        Some('a'..='z') => begins_name || std::env::var_os(word).is_some(),
        first => matches!(first, Some('A'..='Z' | '_' | '{' | '(')),
    }
}

/// Few enough digits to read aloud. They show mistakes, and are no proof against an enemy.
pub(crate) fn fingerprint(value: &impl Serialize) -> String {
    let canonical = serde_json::to_vec(value).expect("a roster is plain data");
    blake3::hash(&canonical).to_hex()[..12].into()
}

/// Makes or replaces a file, durably. A failure or a power cut leaves it as it was, or whole.
pub fn write_file(path: &Path, text: &str) -> Result<(), FileError> {
    files::replace(path, text.as_bytes()).map_err(|error| cannot_write(path, &error))
}

/// Waits until no other caller is changing the file, and keeps them out until what it gives is dropped.
pub fn lock_file(path: &Path) -> Result<impl Sized + use<>, FileError> {
    files::lock(path).map_err(|error| cannot_write(path, &error))
}

/// Writes a key or a token likewise, in hex, to a new file that only its owner can read.
pub fn write_secret(path: &Path, secret: [u8; 32]) -> Result<(), FileError> {
    let line = hex::encode(secret) + "\n";
    files::create_private(path, line.as_bytes()).map_err(|error| match error.kind() {
        io::ErrorKind::AlreadyExists => {
            FileError::new(path, "it already exists, and a secret is never overwritten; move it")
        }
        _ => cannot_write(path, &error),
    })
}

/// Reads a validator's key.
pub fn read_key(path: &Path) -> Result<SecretKey, FileError> {
    read_secret(path)?.parse().map_err(|error| FileError::new(path, error))
}

/// Reads the API's token.
pub fn read_token(path: &Path) -> Result<String, FileError> {
    let token = read_secret(path)?;
    if token.len() < MIN_TOKEN_CHARS || !token.bytes().all(|byte| byte.is_ascii_graphic()) {
        let problem = format!("write a token of {MIN_TOKEN_CHARS} or more letters and digits here");
        return Err(FileError::new(path, problem));
    }
    Ok(token)
}

/// The last secret that each pipe gave.
fn piped() -> MutexGuard<'static, BTreeMap<PathBuf, String>> {
    static PIPED: Mutex<BTreeMap<PathBuf, String>> = Mutex::new(BTreeMap::new());
    PIPED.lock().unwrap_or_else(PoisonError::into_inner)
}

/// A pipe may give its secret once, and a second read would wait for ever. So the process remembers it.
pub(crate) fn read_secret(path: &Path) -> Result<String, FileError> {
    let remembered = if path.is_file() { None } else { piped().get(path).cloned() };
    remembered.map_or_else(|| read_fresh_secret(path, read_text), Ok)
}

/// Reads a secret even if one is remembered.
pub(crate) fn read_fresh_secret(path: &Path, read: Reader) -> Result<String, FileError> {
    let is_pipe = !path.is_file();
    let text = read(path)?;
    if !permissions::is_private(path) {
        let problem = "other users can read this secret; run chmod 600 on it, or in Kubernetes \
                       mount it with defaultMode 0440 and an fsGroup";
        return Err(FileError::new(path, problem));
    }
    if is_pipe {
        piped().insert(path.into(), text.trim().into());
    }
    Ok(text.trim().into())
}

/// Reads a file of UTF-8, without any byte-order mark.
pub fn read_text(path: &Path) -> Result<String, FileError> {
    text_of(path, fs::read_to_string(path))
}

/// Does as [`read_text`], at a reload: it waits only a few seconds for a pipe.
pub fn read_text_again(path: &Path) -> Result<String, FileError> {
    text_of(path, files::read_again(path))
}

/// [`read_text`] or [`read_text_again`].
type Reader = fn(&Path) -> Result<String, FileError>;

fn text_of(path: &Path, read: io::Result<String>) -> Result<String, FileError> {
    let text = read.map_err(|error| {
        let advice = match error.kind() {
            io::ErrorKind::PermissionDenied => "run as the user who owns it",
            io::ErrorKind::InvalidData => "save it as UTF-8",
            _ => "check the path, or run swell init or swell join",
        };
        FileError::new(path, format!("cannot read it ({error}); {advice}"))
    })?;
    Ok(text.trim_start_matches('\u{feff}').into())
}

/// Reads a TOML file. An error names the line, and does not quote the file.
pub fn read_toml<T: DeserializeOwned>(path: &Path) -> Result<T, FileError> {
    parse_toml(path, &read_text(path)?)
}

/// Does as [`read_toml`], with the `text` that was read from `path`.
pub fn parse_toml<T: DeserializeOwned>(path: &Path, text: &str) -> Result<T, FileError> {
    // The parser's error quotes the file, which may be a secret that was given by mistake.
    toml::from_str(text).map_err(|error| {
        if text.split_whitespace().count() == 1 {
            return FileError::new(path, "this looks like a key or a token; give a TOML file");
        }
        let before = text.bytes().take(error.span().map_or(0, |span| span.start));
        let line = 1 + before.filter(|&byte| byte == b'\n').count();
        FileError::new(path, format!("line {line}: {}", error.message().trim_end()))
    })
}

fn to_toml(path: &Path, value: &impl Serialize) -> Result<String, FileError> {
    toml::to_string(value).map_err(|error| FileError::new(path, error))
}

fn cannot_write(path: &Path, error: &io::Error) -> FileError {
    FileError::new(path, format!("cannot write it ({error}); check the folder and its permissions"))
}
