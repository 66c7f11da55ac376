//! ECDSA on the curve P-521, which ring lacks.

use std::sync::{Arc, LazyLock};

use p521::SecretKey;
use p521::ecdsa::signature::{Signer as _, hazmat::PrehashVerifier};
use p521::ecdsa::{self, Signature, VerifyingKey};
use p521::pkcs8::{DecodePrivateKey, EncodePublicKey};
use ring::digest;
use rustls::SignatureScheme::{self, ECDSA_NISTP521_SHA512};
use rustls::crypto::{CryptoProvider, WebPkiSupportedAlgorithms};
use rustls::pki_types::{
    AlgorithmIdentifier, InvalidSignature, PrivateKeyDer, SignatureVerificationAlgorithm,
    SubjectPublicKeyInfoDer, alg_id,
};
use rustls::sign::{Signer, SigningKey};

/// A handshake uses the first. An authority may sign with any.
static ADDED: &[&dyn SignatureVerificationAlgorithm] = &[
    &Verification(&digest::SHA512, alg_id::ECDSA_SHA512),
    &Verification(&digest::SHA384, alg_id::ECDSA_SHA384),
    &Verification(&digest::SHA256, alg_id::ECDSA_SHA256),
];

/// The cryptography of the API and of its clients: ring's, and signatures on P-521.
pub fn tls_provider() -> Arc<CryptoProvider> {
    static PROVIDER: LazyLock<Arc<CryptoProvider>> = LazyLock::new(|| {
        #[allow(deprecated, reason = "it lacks post-quantum keys, which would take a library in C")]
        let mut provider = rustls::crypto::ring::default_provider();
        let WebPkiSupportedAlgorithms { all, mapping } = provider.signature_verification_algorithms;
        provider.signature_verification_algorithms = WebPkiSupportedAlgorithms {
            all: [all, ADDED].concat().leak(),
            mapping: [mapping, &[(ECDSA_NISTP521_SHA512, &ADDED[..1])]].concat().leak(),
        };
        provider.into()
    });
    PROVIDER.clone()
}

/// The key, if it is on this curve.
pub fn load(key: &PrivateKeyDer) -> Option<Arc<dyn SigningKey>> {
    let der = key.secret_der();
    let key = SecretKey::from_pkcs8_der(der).ok().or_else(|| SecretKey::from_sec1_der(der).ok())?;
    Some(Arc::new(Key(key)))
}

#[derive(Clone, Debug)]
struct Key(SecretKey);

impl SigningKey for Key {
    fn choose_scheme(&self, offered: &[SignatureScheme]) -> Option<Box<dyn Signer>> {
        offered.contains(&self.scheme()).then(|| Box::new(self.clone()) as _)
    }

    fn public_key(&self) -> Option<SubjectPublicKeyInfoDer<'_>> {
        Some(self.0.public_key().to_public_key_der().ok()?.into_vec().into())
    }

    fn algorithm(&self) -> rustls::SignatureAlgorithm {
        rustls::SignatureAlgorithm::ECDSA
    }
}

impl Signer for Key {
    fn sign(&self, message: &[u8]) -> Result<Vec<u8>, rustls::Error> {
        let key = ecdsa::SigningKey::from_bytes(&self.0.to_bytes());
        let signature = key.and_then(|key| key.try_sign(message));
        let signature = signature.map_err(|error| rustls::Error::General(error.to_string()))?;
        Ok(signature.to_der().as_bytes().to_vec())
    }

    fn scheme(&self) -> SignatureScheme {
        ECDSA_NISTP521_SHA512
    }
}

#[derive(Debug)]
struct Verification(&'static digest::Algorithm, AlgorithmIdentifier);

impl SignatureVerificationAlgorithm for Verification {
    fn verify_signature(
        &self,
        public_key: &[u8],
        message: &[u8],
        signature: &[u8],
    ) -> Result<(), InvalidSignature> {
        // The crate refuses a short hash. Leading zeros do not change its value.
        let hash = digest::digest(self.0, message);
        let hash = [&[0; digest::SHA512_OUTPUT_LEN][hash.as_ref().len()..], hash.as_ref()].concat();
        let verify =
            |key: VerifyingKey| key.verify_prehash(&hash, &Signature::from_der(signature)?);
        VerifyingKey::from_sec1_bytes(public_key).and_then(verify).map_err(|_| InvalidSignature)
    }

    fn public_key_alg_id(&self) -> AlgorithmIdentifier {
        alg_id::ECDSA_P521
    }

    fn signature_alg_id(&self) -> AlgorithmIdentifier {
        self.1
    }
}
