//! A directory that is only read until it is known to be ours.
//!
//! Another validator's files read as empty, and would be pruned or overwritten as such. So while the
//! identity cannot be read, every part of the store finds a disk that refuses to make or delete files.
//! So it is from when another directory may have taken its place, until that has been locked.
//! Nothing is written but through [`Disk::create`].

use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use crate::disk::{Disk, File, Lock, Stat};

#[derive(Debug)]
pub(crate) struct Gate {
    pub inner: Arc<dyn Disk>,
    is_open: AtomicBool,
    is_locked: AtomicBool,
}

impl Gate {
    pub fn new(inner: Arc<dyn Disk>) -> Self {
        Self { inner, is_open: false.into(), is_locked: true.into() }
    }

    pub fn set_open(&self, is_open: bool) {
        self.is_open.store(is_open, Ordering::SeqCst);
    }

    pub fn is_open(&self) -> bool {
        self.is_open.load(Ordering::SeqCst)
    }

    pub fn set_locked(&self, is_locked: bool) {
        self.is_locked.store(is_locked, Ordering::SeqCst);
    }

    pub fn is_locked(&self) -> bool {
        self.is_locked.load(Ordering::SeqCst)
    }

    pub fn may_write(&self) -> bool {
        self.is_open() && self.is_locked()
    }

    fn for_writing(&self) -> io::Result<&dyn Disk> {
        let shut = || io::Error::other("the data directory is not yet known to be this node's");
        self.may_write().then_some(&*self.inner).ok_or_else(shut)
    }
}

impl Disk for Gate {
    fn lock(&self) -> io::Result<Lock> {
        self.inner.lock()
    }

    fn list(&self) -> io::Result<Vec<String>> {
        self.inner.list()
    }

    fn open(&self, name: &str) -> io::Result<Box<dyn File>> {
        self.inner.open(name)
    }

    fn create(&self, name: &str) -> io::Result<Box<dyn File>> {
        let file = self.for_writing()?.create(name)?;
        // If the lock has gone meanwhile, the file may be another's.
        self.for_writing().map(|_| file)
    }

    fn remove(&self, name: &str) -> io::Result<()> {
        self.for_writing()?.remove(name)
    }

    fn sync_names(&self) -> io::Result<()> {
        self.inner.sync_names()
    }

    fn stat(&self, name: &str) -> io::Result<Option<Stat>> {
        self.inner.stat(name)
    }

    fn set_label(&self, label: Option<u64>) {
        self.for_writing().into_iter().for_each(|disk| disk.set_label(label));
    }

    fn labels(&self) -> Vec<u64> {
        self.inner.labels()
    }
}
