//! Where a key's second guard file is written, and where earlier processes may have written one.
//!
//! The folder depends on a setting and on a variable that only systemd gives. A command in a shell, or a node whose setting has
//! changed, must still find what the key has signed. So every folder that can have been chosen is read.

use std::path::{Path, PathBuf};

use crate::config::ConfigFile;

/// The folder that the shipped unit and container have beside the data directory.
const SHIPPED_FOLDER: &str = "/var/lib/swell-guard";

/// The folders that may have a second guard file.
#[derive(Clone, Default)]
pub struct Folders {
    /// The one that the operator, the embedder or systemd has named.
    pub named: Option<PathBuf>,
    /// Those that a service may have used.
    of_services: Vec<PathBuf>,
    of_key: Option<PathBuf>,
    /// False for an embedder's builder, which has no folder unless it names one.
    is_from_config: bool,
}

impl Folders {
    pub fn of(file: &ConfigFile) -> Self {
        let (shipped, of_systemd) = (Path::new(SHIPPED_FOLDER), state_directory(&file.data_dir));
        let beside_data = shipped.file_name().map(|name| file.data_dir.with_file_name(name));
        Self {
            named: file.guard_dir.clone().or(of_systemd.clone()),
            of_services: [of_systemd, beside_data, Some(shipped.into())]
                .into_iter()
                .flatten()
                .collect(),
            of_key: file.key_file.parent().filter(|_| file.key_file.is_file()).map(Into::into),
            is_from_config: true,
        }
    }
}

/// The paths of one key's file in those folders.
pub struct Places<'a> {
    pub folders: &'a Folders,
    pub name: String,
}

impl Places<'_> {
    fn path(&self, folder: &Path) -> PathBuf {
        let path = folder.join(&self.name);
        std::path::absolute(&path).unwrap_or(path)
    }

    /// The file to write: in the named folder, or else where a service has one, or else beside the key.
    pub fn second(&self) -> Option<PathBuf> {
        self.written(Path::is_file)
    }

    fn written(&self, exists: fn(&Path) -> bool) -> Option<PathBuf> {
        let Folders { named, of_services, of_key, .. } = self.folders;
        let of_service = || of_services.iter().find(|folder| exists(&self.path(folder)));
        named.as_ref().or_else(of_service).or(of_key.as_ref()).map(|folder| self.path(folder))
    }

    /// A follower's folder of records, which is chosen like the [second](Self::second) file, and all others that exist.
    pub fn folders(&self) -> Option<(PathBuf, Vec<PathBuf>)> {
        let folder = self.written(Path::is_dir)?;
        let is_other = |it: &PathBuf| *it != folder;
        let others = self.found(Path::is_dir).into_iter().filter(is_other).collect();
        Some((folder, others))
    }

    /// True if it is a fault to have no [second](Self::second) file.
    pub fn is_second_expected(&self) -> bool {
        self.folders.is_from_config
    }

    /// The files to read. Two names of one file count as one, which is the [second](Self::second)'s.
    pub fn existing(&self) -> Vec<PathBuf> {
        self.found(Path::is_file)
    }

    fn found(&self, exists: fn(&Path) -> bool) -> Vec<PathBuf> {
        let Folders { of_services, of_key, .. } = self.folders;
        let others = of_services.iter().chain(of_key).map(|folder| self.path(folder));
        let mut seen = Vec::new();
        let is_new = |path: &PathBuf| {
            let real = path.canonicalize().ok().filter(|it| exists(it) && !seen.contains(it));
            real.map(|real| seen.push(real)).is_some()
        };
        self.written(exists).into_iter().chain(others).filter(is_new).collect()
    }
}

/// A folder of the service's that does not hold the data directory, if systemd has made several.
fn state_directory(data_dir: &Path) -> Option<PathBuf> {
    let folders = Vec::from_iter(std::env::split_paths(&std::env::var_os("STATE_DIRECTORY")?));
    let is_apart = |folder: &&PathBuf| !data_dir.starts_with(folder);
    folders.iter().rfind(is_apart).filter(|_| folders.len() > 1).cloned()
}
