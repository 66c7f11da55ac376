//! Swell's protocol.
