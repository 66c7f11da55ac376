//! Swell's store.
