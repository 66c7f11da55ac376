//! Every run of a search, on disk.
//!
//! Each process appends lines of JSON to a file of its own, and reads every such file in the folder.
//! So a search that is killed loses only the runs under way, and machines work together if they share
//! the folder, or if their files are copied to each other now and then.
//!
//! A file's name begins with a hash of the program and the arena. Runs under another hash say
//! nothing about this one, but their best strategies are worth trying first.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io::{self, BufRead, BufReader, Seek, SeekFrom, Write};
use std::path::{Path, PathBuf};

use super::Trial;

pub(super) struct Log {
    folder: PathBuf,
    pub tag: String,
    own: File,
    own_name: String,
    /// How much of each other file has been read.
    read: BTreeMap<String, u64>,
}

impl Log {
    pub fn open(folder: &Path, tag: String, process: u64) -> io::Result<Self> {
        fs::create_dir_all(folder)?;
        let own_name = format!("{tag}-{process:016x}.jsonl");
        let own = File::create_new(folder.join(&own_name))?;
        Ok(Self { folder: folder.into(), tag, own, own_name, read: BTreeMap::new() })
    }

    pub fn append(&mut self, trial: &Trial) -> io::Result<()> {
        self.own.write_all((serde_json::to_string(trial)? + "\n").as_bytes())
    }

    /// The runs that others have added since the last call, each with its tag. A line that is not
    /// whole is left for later, and one that this program cannot read is skipped.
    pub fn news(&mut self) -> io::Result<Vec<(String, Trial)>> {
        let mut news = Vec::new();
        for entry in fs::read_dir(&self.folder)? {
            let name = entry?.file_name().to_string_lossy().into_owned();
            let is_log = name.ends_with(".jsonl") && name != self.own_name;
            let Some((tag, _)) = name.split_once('-').filter(|_| is_log) else { continue };
            let read = self.read.entry(name.clone()).or_default();
            let mut file = BufReader::new(File::open(self.folder.join(&name))?);
            file.seek(SeekFrom::Start(*read))?;
            let mut line = Vec::new();
            while file.read_until(b'\n', &mut line)? > 0 && line.ends_with(b"\n") {
                *read += line.len() as u64;
                news.extend(serde_json::from_slice(&line).ok().map(|run| (tag.to_owned(), run)));
                line.clear();
            }
        }
        Ok(news)
    }
}
