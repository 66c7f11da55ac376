//! TLS for the clients of the API and of etcd.
//!
//! The file of trusted certificates may have the server's own. `openssl req -x509` marks such a one as an
//! authority, which the usual check refuses of a server, so here it is pinned instead.

use std::sync::Arc;

use rustls::client::WebPkiServerVerifier;
use rustls::client::danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier};
use rustls::crypto::{WebPkiSupportedAlgorithms, verify_tls13_signature_with_raw_key};
use rustls::pki_types::{CertificateDer, ServerName, UnixTime};
use rustls::{ClientConfig, DigitallySignedStruct, RootCertStore, SignatureScheme};

use super::{Unsuited, certified, public_key_of, tls_provider};

/// The certificates by which a client checks a server's.
pub enum Trust {
    /// Each is an authority's, or the server's own.
    File(Vec<CertificateDer<'static>>),
    /// The system's authorities.
    System(Vec<CertificateDer<'static>>),
}

/// A client's settings. Its `identity` is a certificate chain, and the first one's key in PEM. An error says what is wrong.
pub fn client_tls(
    trust: Trust,
    identity: Option<(Vec<CertificateDer<'static>>, &str)>,
) -> Result<ClientConfig, String> {
    let (pinned, authorities) = match trust {
        Trust::File(all) => (all.clone(), all),
        Trust::System(all) => (Vec::new(), all),
    };
    let (mut roots, provider) = (RootCertStore::empty(), tls_provider());
    roots.add_parsable_certificates(authorities);
    let usual = WebPkiServerVerifier::builder_with_provider(roots.into(), provider.clone()).build();
    let usual = usual.map_err(|_| "no certificate is trusted")?;
    let algorithms = provider.signature_verification_algorithms;
    let builder = ClientConfig::builder_with_provider(provider)
        .with_safe_default_protocol_versions()
        .map_err(|error| error.to_string())?
        .dangerous()
        .with_custom_certificate_verifier(Arc::new(Verifier { pinned, usual, algorithms }));
    match identity.map(|(chain, key)| certified(chain, key)) {
        Some(Ok(certified)) => Ok(builder.with_client_cert_resolver(certified)),
        Some(Err(Unsuited::Chain(problem))) => Err(format!("the certificate: {problem}")),
        Some(Err(Unsuited::Key(problem))) => Err(format!("the key: {problem}")),
        None => Ok(builder.with_no_client_auth()),
    }
}

#[derive(Debug)]
struct Verifier {
    pinned: Vec<CertificateDer<'static>>,
    usual: Arc<WebPkiServerVerifier>,
    algorithms: WebPkiSupportedAlgorithms,
}

impl ServerCertVerifier for Verifier {
    fn verify_server_cert(
        &self,
        own: &CertificateDer<'_>,
        chain: &[CertificateDer<'_>],
        name: &ServerName<'_>,
        ocsp: &[u8],
        now: UnixTime,
    ) -> Result<ServerCertVerified, rustls::Error> {
        match self.pinned.contains(own) {
            true => Ok(ServerCertVerified::assertion()),
            false => self.usual.verify_server_cert(own, chain, name, ocsp, now),
        }
    }

    fn verify_tls12_signature(
        &self,
        message: &[u8],
        signer: &CertificateDer<'_>,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, rustls::Error> {
        self.usual.verify_tls12_signature(message, signer, signature)
    }

    fn verify_tls13_signature(
        &self,
        message: &[u8],
        signer: &CertificateDer<'_>,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, rustls::Error> {
        let key = public_key_of(signer)?;
        verify_tls13_signature_with_raw_key(message, &key, signature, &self.algorithms)
    }

    fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
        self.usual.supported_verify_schemes()
    }
}
