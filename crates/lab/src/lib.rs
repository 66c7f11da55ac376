//! Swell's lab.
