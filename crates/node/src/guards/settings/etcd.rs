//! Making a key's record in etcd, and looking at it from outside a node.

use std::path::Path;

use rustix::fs::{Access, access};
use rustls::ClientConfig;
use rustls::pki_types::CertificateDer;
use rustls::pki_types::pem::PemObject;
use swell_guard::etcd::Etcd;
use swell_guard::{EtcdAccess, GuardId, GuardPoll, GuardSetting, SharedGuard, id_file};
use swell_protocol::Slot;

use super::{GuardInit, GuardSettings, GuardSetupError, Network};
use crate::config::{self, FileError};
use crate::guards::floor::{Knowledge, Surveyed};
use crate::http::{Trust, client_tls};
use crate::start_error::StartError;

impl GuardSettings {
    pub(super) fn etcd(&self, network: &Network) -> Result<Etcd, GuardSetupError> {
        let GuardSetting::Etcd(address) = &self.setting else {
            return Err(GuardSetupError::NotEtcd);
        };
        let EtcdAccess { authorities, identity, login } = &self.access;
        let is_tls = address.is_tls() || authorities.is_some() || identity.is_some();
        let tls = is_tls.then(|| tls(&self.access)).transpose().map_err(GuardSetupError::Tls)?;
        let prefix = format!("/swell/{}/{}/", network.key, network.id);
        Ok(Etcd::new(address, (tls, login.clone()), prefix, self.id_path()?.into()))
    }

    fn id_path(&self) -> Result<&Path, GuardSetupError> {
        self.id_file.as_deref().ok_or(GuardSetupError::NoIdFile)
    }

    /// Writes a new id into etcd and its file, with the `given` floor or one that is chosen from what is `known`.
    pub fn init(
        &self,
        network: &Network,
        given: Option<Slot>,
        known: &Knowledge,
    ) -> Result<GuardInit, StartError> {
        let (etcd, path) = (self.etcd(network)?, self.id_path()?);
        // A new id stops the key's nodes, so none is made that could not be kept.
        let folder = std::path::absolute(path)?.with_file_name(".");
        access(folder, Access::WRITE_OK).map_err(|error| {
            FileError::new(path, format!("cannot write it ({error}); run as a user who can"))
        })?;
        let id = GuardId { bytes: *config::random_bytes().first_chunk().expect("it is longer") };
        block_on(&etcd, async {
            let survey = etcd.survey(known.slots_to_survey(given)).await;
            let survey = survey.map_err(GuardSetupError::Fault)?;
            let found = Surveyed { floor: survey.floor, last_signed: survey.last_signed };
            let has_replaced = survey.floor.is_some();
            let (floor, refused) = known.choose(given, found, has_replaced || path.exists())?;
            etcd.init(survey, id, floor, &refused).await.map_err(GuardSetupError::Fault)?;
            config::write_file(path, &id_file::text(id))?;
            if let Err(fault) = etcd.clear(floor).await {
                tracing::warn!(%fault, "claims below the floor are left, and only take room in etcd");
            }
            Ok(GuardInit { id_file: path.into(), floor, has_replaced })
        })
    }

    /// The floor, if etcd has this key's id and would take a claim. It claims nothing.
    pub fn read_floor(&self, network: &Network) -> Result<Slot, StartError> {
        let (etcd, look) =
            (self.etcd(network)?, GuardPoll { wants_lease: false, last_signed: None });
        block_on(&etcd, async {
            let state = etcd.poll(look).await.map_err(GuardSetupError::Fault)?;
            etcd.probe().await.map_err(GuardSetupError::Fault)?;
            Ok(state.floor)
        })
    }

    /// The members that belong to another cluster than most do.
    pub fn strangers(&self, network: &Network) -> Result<Vec<String>, StartError> {
        let etcd = self.etcd(network)?;
        block_on(&etcd, async { Ok(etcd.strangers().await.map_err(GuardSetupError::Fault)?) })
    }
}

fn tls(access: &EtcdAccess) -> Result<ClientConfig, String> {
    let certificates = |pem: &str| {
        let all: Result<Vec<_>, _> = CertificateDer::pem_slice_iter(pem.as_bytes()).collect();
        all.ok().filter(|all| !all.is_empty()).ok_or("a file has no certificate")
    };
    let trust = match &access.authorities {
        Some(pem) => Trust::File(certificates(pem)?),
        None => Trust::System(rustls_native_certs::load_native_certs().certs),
    };
    let identity = access.identity.as_ref();
    let identity = identity.map(|(chain, key)| certificates(chain).map(|it| (it, key.as_str())));
    client_tls(trust, identity.transpose()?)
}

/// Runs on a thread of its own, since the caller may be within a runtime.
fn block_on<T: Send>(
    etcd: &Etcd,
    work: impl Future<Output = Result<T, StartError>> + Send,
) -> Result<T, StartError> {
    let run = || {
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
        runtime.block_on(etcd.look_up());
        let outcome = runtime.block_on(work);
        // A look-up of a member's name may still be waiting.
        runtime.shutdown_background();
        outcome
    };
    std::thread::scope(|scope| scope.spawn(run).join())
        .unwrap_or_else(|panic| std::panic::resume_unwind(panic))
}
