//! What a node keeps on disk.
//!
//! | part | holds | promise |
//! |---|---|---|
//! | `custody` | chunks by root, and the claims for which they are kept | synced before the save is answered |
//! | `guard` | the slots that this node has signed for | never two roots for one slot |
//! | `epochs` | the validator sets given to the running node | synced before they are confirmed |
//! | `witness` | where other validators have signed | synced before a segment is deleted |
//! | `drain` | whether the node is draining | synced before it is answered |
//! | `archive` | for how many slots a follower keeps its blocks | synced at the start |
//! | `pins` | the records of other validators' pins | synced within about a second |
//! | `feed` | the order in which blocks are given to readers | synced before a reader gets an entry |
//! | `ages` | for how long each claim has been kept | never more than the truth |
//! | `tombstones`, `slots`, `rates` | deleted roots, the chain's slot, the link's rates | written again after a failure, but for the rates |
//! | `proposers` | the proposers that the chain has named last | none: it is a hint |
//!
//! A driver [submits](Store::submit) the protocol's jobs, [runs](Store::run) their queues, and
//! [takes](Store::take_news) the answers. Any method may be called from any thread, and reads never wait
//! for a write. The disk is as little trusted as a peer: chunks come back only through the codec's checks.
//! All access goes through [`Disk`]. `docs/storage.md` gives the format.
//!
//! What is read is intact, damaged or *unread*. Nothing unread is deleted, overwritten or called
//! missing: it shows in [`Store::health`], and [`Store::retry`] reads it again.

mod addresses;
mod admitting;
mod ages;
mod archive;
mod batch;
mod custody;
mod disk;
mod drain;
mod epochs;
mod error;
mod feed;
mod format;
mod format3;
mod format4;
mod format5;
mod frame;
mod frame_log;
mod gate;
mod guard;
mod identity;
mod index;
mod inventory;
mod manifest;
mod mutex;
mod named;
mod options;
mod pins;
mod proposers;
mod rates;
mod retention;
mod rounds;
mod slots;
mod store;
mod tombstones;
mod turnover;
mod usage;
mod volume;
mod witness;

pub use addresses::known_addresses;
pub use archive::kept_slots;
pub use disk::{Directory, Disk, File, FileId, Lock, Stat};
pub use epochs::{Epochs, Kept, Marks};
pub use error::{Fault, OpenError};
pub use feed::{BadCursor, Cursor, CursorError, FeedEntry, FeedFiles, FeedLog, FeedUpdate};
pub use format::FORMAT_VERSION;
pub use guard::{Guard, GuardError, GuardHistory, SecondGuard};
pub use inventory::{Inventory, Item};
pub use named::NamedSlots;
pub use options::Options;
pub use store::{Queue, Store, check, epochs, last_told};
pub use turnover::turnover_bytes;
pub use usage::Usage;
