//! Whether a file's permissions keep a secret.
//!
//! Mode 600 does. So do two forms that give a service a file which root owns: an access control list
//! (ACL) that names the service's user, as systemd's credentials have, and read access for the service's
//! group, as Kubernetes gives with an `fsGroup`. On a writable volume, an `fsGroup` also opens the service's own files
//! to that group at every mount, and marks their folders with the set-group-id bit.

use std::fs;
use std::os::unix::fs::MetadataExt;
use std::path::Path;

use rustix::fs::{StatVfsMountFlags, getxattr, statvfs};
use rustix::process::{getegid, geteuid, getgroups};

const ROOT: u32 = 0;
const GROUP_READS: u32 = 0o040;
const GROUP_WRITES: u32 = 0o020;
const SET_GROUP_ID: u32 = 0o2000;

/// The tags of an ACL's entries, from Linux's `posix_acl.h`.
const NAMED_USER: u16 = 0x02;
const OWNING_GROUP: u16 = 0x04;
const NAMED_GROUP: u16 = 0x08;

/// Room for a version and 511 entries.
const ACL_BYTES: usize = 4096;

/// Somebody other than its owner who may read a file.
#[derive(Clone, Copy)]
enum Reader {
    User(u32),
    Group(u32),
}

/// True if only the file's owner, root, and this process's user or group can read it.
pub fn is_private(path: &Path) -> bool {
    // A file that has gone since it was read, as a pipe may, is open to nobody.
    let Ok(file) = fs::metadata(path) else { return true };
    let has_fs_group =
        file.mode() & 0o067 == GROUP_READS | GROUP_WRITES && is_in_fs_group(path, &file);
    if file.mode() & 0o077 != GROUP_READS && !has_fs_group {
        return file.mode() & 0o077 == 0;
    }
    let is_read_only = statvfs(path).is_ok_and(|it| it.f_flag.contains(StatVfsMountFlags::RDONLY));
    let is_mounted = is_read_only || has_fs_group;
    let is_ours = file.uid() == geteuid().as_raw();
    // With an ACL, the mode's group bits are only a mask for its entries.
    let readers = readers_in_acl(path, file.gid()).unwrap_or(vec![Reader::Group(file.gid())]);
    readers.into_iter().all(|reader| match reader {
        Reader::User(user) => [ROOT, geteuid().as_raw()].contains(&user),
        // An owner that can change the mode has no need of a group.
        Reader::Group(_) if is_ours && !is_mounted => false,
        Reader::Group(group) if [ROOT, getegid().as_raw()].contains(&group) => true,
        // Elsewhere than on a mounted secret, a further group is one like `users`.
        Reader::Group(group) => {
            is_mounted && getgroups().is_ok_and(|all| all.iter().any(|it| it.as_raw() == group))
        }
    })
}

/// True if the file's folder gives its group to all new files, and lets that group write.
fn is_in_fs_group(path: &Path, file: &fs::Metadata) -> bool {
    let folder = fs::canonicalize(path).ok().and_then(|path| path.parent()?.metadata().ok());
    let marks = SET_GROUP_ID | GROUP_WRITES;
    folder.is_some_and(|folder| folder.gid() == file.gid() && folder.mode() & marks == marks)
}

fn readers_in_acl(path: &Path, owning_group: u32) -> Option<Vec<Reader>> {
    let mut acl = [0; ACL_BYTES];
    let length = getxattr(path, "system.posix_acl_access", &mut acl).ok()?;
    let (entries, _) = acl.get(size_of::<u32>()..length)?.as_chunks::<8>();
    let reader = |&[tag, tag_high, rights, _, id @ ..]: &[u8; 8]| {
        let id = u32::from_le_bytes(id);
        match u16::from_le_bytes([tag, tag_high]) {
            _ if rights == 0 => None,
            NAMED_USER => Some(Reader::User(id)),
            OWNING_GROUP => Some(Reader::Group(owning_group)),
            NAMED_GROUP => Some(Reader::Group(id)),
            _ => None,
        }
    };
    Some(entries.iter().filter_map(reader).collect())
}
