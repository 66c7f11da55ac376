//! The certificate with which the API meets other hosts.

mod client;
mod p521;

use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex};

use der::{AnyRef, Encode, Tag};
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer, SubjectPublicKeyInfoDer};
use rustls::sign::{CertifiedKey, SingleCertAndKey};
use rustls::{InconsistentKeys, RootCertStore, ServerConfig};
use tokio_rustls::TlsAcceptor;

pub use self::client::{Trust, client_tls};
pub use self::p521::tls_provider;
use super::locked;
use crate::config::{
    ConfigFile, FileError, read_fresh_secret, read_secret, read_text, read_text_again,
};
use crate::start_error::StartError;

/// A certificate chain and its key, from PEM files. Clones share them.
#[derive(Clone)]
pub struct Tls {
    cert_file: PathBuf,
    key_file: PathBuf,
    config: Arc<Mutex<Arc<ServerConfig>>>,
}

impl ConfigFile {
    /// Reads the certificate and its key, if the API is served over TLS.
    pub fn tls(&self) -> Result<Option<(SocketAddr, Tls)>, StartError> {
        match (self.api_tls, &self.tls_cert_file, &self.tls_key_file) {
            (None, ..) => Ok(None),
            (Some(at), Some(cert), Some(key)) => Ok(Some((at, Tls::load(cert, key)?))),
            _ => Err(StartError::NoCertificate),
        }
    }
}

impl Tls {
    /// Reads the files. The server's own certificate comes first in its chain.
    pub fn load(cert_file: &Path, key_file: &Path) -> Result<Self, FileError> {
        let (chain, key) = (read_certificates(cert_file)?, read_secret(key_file)?);
        let config = Arc::new(Mutex::new(pair((cert_file, chain), (key_file, &key))?));
        Ok(Self { cert_file: cert_file.into(), key_file: key_file.into(), config })
    }

    /// Reads them again, for new connections. If that fails, the old certificate stays in use.
    pub fn reload(&self) -> Result<(), FileError> {
        let Self { cert_file, key_file, .. } = self;
        let chain = parse_certificates(cert_file, &read_text_again(cert_file)?)?;
        let with = |key: String| pair((cert_file, chain.clone()), (key_file, &key));
        // A pipe is asked again only if its last key does not suit.
        let config = with(read_secret(key_file)?)
            .or_else(|_| with(read_fresh_secret(key_file, read_text_again)?))?;
        *locked(&self.config) = config;
        Ok(())
    }

    pub(super) fn acceptor(&self) -> TlsAcceptor {
        locked(&self.config).clone().into()
    }
}

/// Reads a PEM file that has one certificate or more.
pub fn read_certificates(path: &Path) -> Result<Vec<CertificateDer<'static>>, FileError> {
    parse_certificates(path, &read_text(path)?)
}

fn parse_certificates(path: &Path, text: &str) -> Result<Vec<CertificateDer<'static>>, FileError> {
    let all: Result<Vec<_>, _> = CertificateDer::pem_slice_iter(text.as_bytes()).collect();
    let problem = "it has no certificate; give a PEM file with a BEGIN CERTIFICATE";
    all.ok().filter(|all| !all.is_empty()).ok_or_else(|| FileError::new(path, problem))
}

fn pair(
    (cert_file, chain): (&Path, Vec<CertificateDer<'static>>),
    (key_file, key): (&Path, &str),
) -> Result<Arc<ServerConfig>, FileError> {
    let certified = certified(chain, key).map_err(|unsuited| match unsuited {
        Unsuited::Chain(problem) => FileError::new(cert_file, problem),
        Unsuited::Key(problem) => FileError::new(key_file, problem),
    })?;
    let builder = ServerConfig::builder_with_provider(tls_provider());
    let builder = builder.with_safe_default_protocol_versions().expect("ring has them");
    Ok(Arc::new(builder.with_no_client_auth().with_cert_resolver(certified)))
}

/// What is wrong with a certificate chain, or with its key.
enum Unsuited {
    Chain(String),
    Key(String),
}

/// A chain, which must not be empty, with the first certificate's key in PEM.
fn certified(
    chain: Vec<CertificateDer<'static>>,
    key: &str,
) -> Result<Arc<SingleCertAndKey>, Unsuited> {
    let key = PrivateKeyDer::from_pem_slice(key.as_bytes()).map_err(|_| {
        Unsuited::Key("it has no private key; give one in PEM, with no passphrase".into())
    })?;
    let public = public_key_of(&chain[0]).map_err(|error| {
        Unsuited::Chain(format!("it cannot be used ({error}); give an X.509 certificate"))
    })?;
    let unsuited = |error: rustls::Error| {
        let advice =
            "give the key of the first certificate, in RSA, P-256, P-384, P-521 or Ed25519";
        Unsuited::Key(format!("it does not suit the certificate ({error}); {advice}"))
    };
    let key = match p521::load(&key) {
        Some(key) => key,
        None => tls_provider().key_provider.load_private_key(key).map_err(unsuited)?,
    };
    if key.public_key() != Some(public) {
        return Err(unsuited(InconsistentKeys::KeyMismatch.into()));
    }
    Ok(Arc::new(CertifiedKey::new(chain, key).into()))
}

/// The key in a certificate of any version. rustls reads one of version 1 only as an authority's.
pub fn public_key_of(
    certificate: &CertificateDer<'_>,
) -> Result<SubjectPublicKeyInfoDer<'static>, rustls::Error> {
    let mut store = RootCertStore::empty();
    store.add(certificate.clone())?;
    let key = AnyRef::new(Tag::Sequence, &store.roots[0].subject_public_key_info);
    let key = key.and_then(|key| key.to_der());
    Ok(key.map_err(|_| rustls::CertificateError::BadEncoding)?.into())
}
