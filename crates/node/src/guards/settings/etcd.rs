//! Making a key's record in etcd, and looking at it from outside a node.

use std::path::Path;

use rustix::fs::{Access, access};
use swell_guard::etcd::Etcd;
use swell_guard::{GuardId, GuardPoll, GuardSetting, SharedGuard, id_file};
use swell_protocol::{Calendar, Slot};

use super::{GuardInit, GuardSettings, GuardSetupError, Network};
use crate::config::{self, FileError};
use crate::start_error::StartError;

impl GuardSettings {
    pub(super) fn etcd(&self, network: &Network) -> Result<Etcd, GuardSetupError> {
        let GuardSetting::Etcd(address) = &self.setting else {
            return Err(GuardSetupError::NotEtcd);
        };
        let prefix = format!("/swell/{}/{}/", network.key, network.id);
        Etcd::new(address, self.access.clone(), prefix, self.id_path()?.into())
            .map_err(GuardSetupError::Tls)
    }

    fn id_path(&self) -> Result<&Path, GuardSetupError> {
        self.id_file.as_deref().ok_or(GuardSetupError::NoIdFile)
    }

    /// Writes a new id into etcd and its file. The floor is the given one, or else above the `present` slot.
    pub fn init(
        &self,
        network: &Network,
        floor: Option<Slot>,
        (present, calendar): (Option<Slot>, Calendar),
    ) -> Result<GuardInit, StartError> {
        let (etcd, path) = (self.etcd(network)?, self.id_path()?);
        // A new id stops the key's nodes, so none is made that could not be kept.
        let folder = std::path::absolute(path)?.with_file_name(".");
        access(folder, Access::WRITE_OK).map_err(|error| {
            FileError::new(path, format!("cannot write it ({error}); run as a user who can"))
        })?;
        let id = GuardId { bytes: *config::random_bytes().first_chunk().expect("it is longer") };
        let (floor, has_replaced) = block_on(async {
            let survey = etcd.survey().await?;
            let floor = match (floor, present) {
                (Some(floor), _) => match survey.last_claim.filter(|&signed| signed >= floor) {
                    Some(signed) => return Err(GuardSetupError::LowFloor(signed)),
                    None => floor,
                },
                // The first guarded process asks its peers what the key has signed. It refuses that too.
                (None, _) if survey.floor.is_none() && !path.exists() => {
                    present.map_or(0, |slot| slot + 1)
                }
                // A restored etcd may lack any slot that can have been on time.
                (None, Some(slot)) => {
                    let latest = slot.max(survey.last_claim.unwrap_or(0));
                    let untouched = calendar.after(slot, calendar.leeway).max(latest + 1);
                    untouched.max(survey.floor.unwrap_or(0))
                }
                (None, None) => return Err(GuardSetupError::UnknownSlot),
            };
            etcd.init(survey, id, floor).await?;
            Ok((floor, survey.floor.is_some()))
        })?;
        config::write_file(path, &id_file::text(id))?;
        Ok(GuardInit { id_file: path.into(), floor, has_replaced })
    }

    /// The floor, if etcd answers and has this key's id. It changes nothing.
    pub fn read_floor(&self, network: &Network) -> Result<Slot, StartError> {
        let (etcd, look) =
            (self.etcd(network)?, GuardPoll { wants_lease: false, last_signed: None });
        block_on(async { Ok(etcd.poll(look).await?.floor) })
    }
}

/// Runs on a thread of its own, since the caller may be within a runtime.
fn block_on<T: Send>(
    work: impl Future<Output = Result<T, GuardSetupError>> + Send,
) -> Result<T, StartError> {
    let run = || {
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
        let outcome = runtime.block_on(work);
        // A look-up of a member's name may still be waiting.
        runtime.shutdown_background();
        Ok(outcome?)
    };
    std::thread::scope(|scope| scope.spawn(run).join())
        .unwrap_or_else(|panic| std::panic::resume_unwind(panic))
}
