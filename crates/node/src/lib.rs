//! Swell's node.
