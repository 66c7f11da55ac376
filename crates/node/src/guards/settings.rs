//! Which guards a node is to have, and where their files are.

#[cfg(feature = "etcd")]
mod etcd;

use std::path::{Path, PathBuf};
use std::sync::Arc;

use swell_guard::{EtcdAccess, GuardFault, GuardSetting, SharedGuard, id_file};
use swell_protocol::{Config, Slot};
use swell_store::{Options, Store};

use super::places::{Folders, Places};
use super::yielding::Yielding;
use super::{GuardFiles, GuardKind, Guards, SharedLink};
use crate::config::{self, ConfigFile, FileError};
use crate::driver::inbox::Mailer;
use crate::start_error::StartError;

/// The guards of a node that has yet to start.
#[derive(Default)]
pub struct GuardSettings {
    pub setting: GuardSetting,
    /// The embedder's guard, which takes the place of the setting.
    pub custom: Option<Arc<dyn SharedGuard>>,
    pub access: EtcdAccess,
    pub id_file: Option<PathBuf>,
    /// Where the second guard file is kept.
    pub folders: Folders,
}

/// What [`Builder::init_guard`](crate::Builder::init_guard) has done.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct GuardInit {
    /// The file that has the new id. Every host of the key needs a copy.
    pub id_file: PathBuf,
    /// The first slot that the key may sign.
    pub floor: Slot,
    /// True if etcd had an id for the key. Nodes that have that id now sign nothing.
    pub has_replaced: bool,
}

/// Why a guard cannot be set up.
#[derive(Debug, thiserror::Error)]
pub enum GuardSetupError {
    /// The key has a shared guard's id beside it, in this file, and the node was given no shared guard.
    #[error(
        "{} shows that this key has a shared guard, and it must not sign without that; set `guard` to its \
         etcd://HOST:PORT, or delete that file on all the key's hosts to leave the guard",
        .0.display()
    )]
    Forgotten(PathBuf),
    /// The guard is not etcd.
    #[error("no etcd is named; give --guard etcd://HOST:PORT,… or set `guard` in the config")]
    NotEtcd,
    /// The crate was built without its feature `etcd`.
    #[error("this build has no client for etcd; turn on swell-node's feature `etcd`")]
    NotBuilt,
    /// The builder was not told where the id is kept.
    #[error("a guard on etcd needs a file for its id; give one with `Builder::guard_id_file`")]
    NoIdFile,
    /// Only one of two settings that go together is given.
    #[error("`{0}` and `{1}` go together; set both, or neither")]
    Unpaired(&'static str, &'static str),
    /// The certificates for etcd cannot be used.
    #[error(
        "cannot set up TLS for etcd ({0}); check `guard_ca_file`, `guard_cert_file` and `guard_key_file`"
    )]
    Tls(String),
    /// Nothing shows how far a chain that tells its slots has come.
    #[error(
        "this key has had a guard, and nothing here shows its chain's slot; give --floor, above every slot that \
         the key may have signed"
    )]
    UnknownSlot,
    /// A floor would let the key sign a slot again.
    #[error("this key has signed slot {0}; give a --floor above that, or none")]
    LowFloor(Slot),
    /// The guard does not answer, or is not the key's.
    #[error(transparent)]
    Fault(#[from] GuardFault),
}

impl GuardSettings {
    /// The guards that a config names. It reads the files for etcd, if that is the guard.
    pub fn of(file: &ConfigFile) -> Result<Self, StartError> {
        let setting = file.guard.clone().unwrap_or_default();
        let is_etcd = matches!(setting, GuardSetting::Etcd(_));
        Ok(Self {
            setting,
            custom: None,
            access: if is_etcd { read_access(file)? } else { EtcdAccess::default() },
            id_file: Some(file.guard_id_path()),
            folders: Folders::of(file),
        })
    }

    fn kind(&self) -> GuardKind {
        match self.setting {
            _ if self.custom.is_some() => GuardKind::Custom,
            GuardSetting::Peers => GuardKind::Peers,
            GuardSetting::Local => GuardKind::Local,
            GuardSetting::Etcd(_) => GuardKind::Etcd,
        }
    }

    /// The shared guard, if there is one. It has yet to connect.
    #[cfg_attr(not(feature = "etcd"), expect(unused_variables))]
    pub fn shared(&self, network: &Network) -> Result<Option<Arc<dyn SharedGuard>>, StartError> {
        let bound = self.id_file.as_ref().filter(|path| path.symlink_metadata().is_ok());
        match (self.kind(), bound) {
            (GuardKind::Custom, _) => Ok(self.custom.clone()),
            #[cfg(feature = "etcd")]
            (GuardKind::Etcd, _) => Ok(Some(Arc::new(self.etcd(network)?))),
            #[cfg(not(feature = "etcd"))]
            (GuardKind::Etcd, _) => Err(GuardSetupError::NotBuilt.into()),
            (_, Some(path)) => Err(GuardSetupError::Forgotten(path.clone()).into()),
            (_, None) => Ok(None),
        }
    }

    /// A shared guard needs no second guard file.
    pub fn keeps_second_file(&self) -> bool {
        matches!(self.kind(), GuardKind::Peers | GuardKind::Local)
    }

    /// Where the key's guard files outside the data directory are.
    pub fn places(&self, network: &Network) -> Places<'_> {
        Places {
            folders: &self.folders,
            name: format!("signed-{}-{}", &network.key[..8], network.id),
        }
    }

    /// Opens the guard files. A follower signs no header, and has only the data directory's. In place of the second, it
    /// has a folder for the records of its supplies.
    pub fn open_files(
        &self,
        (config, network): (&Config, &Network),
        store: &Store,
        options: Options,
    ) -> GuardFiles {
        if !config.upstreams.is_empty() {
            let name = format!("supplied-{}-{}", &network.key[..8], network.id);
            if let Some((folder, earlier)) = (Places { name, ..self.places(network) }).folders() {
                store.keep_pins_apart(folder, earlier);
            }
            return GuardFiles::default();
        }
        GuardFiles::open(&self.places(network), self.keeps_second_file(), (config, store), options)
    }

    /// Starts to poll the shared guard, if a validator has one.
    pub fn open(
        &self,
        (config, network): (&Config, &Network),
        files: GuardFiles,
        store: &Store,
        mailer: Mailer,
    ) -> Result<Guards, StartError> {
        let (kind, shared) = match config.upstreams.is_empty() {
            true => (self.kind(), self.shared(network)?),
            false => (GuardKind::Peers, None),
        };
        let start = |guard| SharedLink::start(guard, files.recorded(store), store, mailer);
        let shared = shared.map(start).transpose()?;
        let yielding = Yielding::new(config.last_used()).into();
        Ok(Guards { kind, files, shared, has_warned: false.into(), yielding })
    }
}

/// Names one key's slots. A network that is launched again with another genesis time has slots of its own.
pub struct Network {
    /// The public key, in hex.
    key: String,
    id: String,
}

impl Network {
    pub fn of(config: &Config, genesis_unix_ms: Option<u64>) -> Self {
        let id = config::fingerprint(&(config.chain.0, genesis_unix_ms));
        Self { key: config.key.public().to_string(), id }
    }
}

impl ConfigFile {
    /// The file that has the id of this key's shared guard, if the key has one.
    pub fn guard_id_path(&self) -> PathBuf {
        self.guard_id_file.clone().unwrap_or_else(|| id_file::beside(&self.key_file))
    }
}

fn read_access(file: &ConfigFile) -> Result<EtcdAccess, StartError> {
    let read_pem = |path: &Path| match config::read_text(path)? {
        text if text.contains("-----BEGIN ") => Ok(text),
        _ => Err(FileError::new(path, "it has no certificate or key; give a file in PEM")),
    };
    let identity = match (&file.guard_cert_file, &file.guard_key_file) {
        (Some(chain), Some(key)) => Some((read_pem(chain)?, config::read_secret(key)?)),
        (None, None) => None,
        _ => return Err(GuardSetupError::Unpaired("guard_cert_file", "guard_key_file").into()),
    };
    let login = match (&file.guard_user, &file.guard_password_file) {
        (Some(user), Some(password)) => Some((user.clone(), config::read_secret(password)?)),
        (None, None) => None,
        _ => return Err(GuardSetupError::Unpaired("guard_user", "guard_password_file").into()),
    };
    let authorities = file.guard_ca_file.as_deref().map(read_pem).transpose()?;
    Ok(EtcdAccess { authorities, identity, login })
}
