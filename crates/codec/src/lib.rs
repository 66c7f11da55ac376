//! Swell's codec.
