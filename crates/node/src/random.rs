//! The system's randomness.

/// Thirty-two bytes from the operating system, for a key, a token or a seed.
///
/// # Panics
/// If the system has no randomness to give, without which nothing here is safe.
pub fn random_bytes() -> [u8; 32] {
    let random = ring::rand::generate(&ring::rand::SystemRandom::new());
    random.expect("the system gives randomness").expose()
}
