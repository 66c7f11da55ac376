//! Where a validator's API is, and the connections that lead there.

use std::fmt;
use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::str::FromStr;

use anyhow::{Result, ensure};
use swell_node::config::resolve;
use ureq::Agent;
use ureq::config::Config;
use ureq::http::Uri;
use ureq::unversioned::resolver::DefaultResolver;
use ureq::unversioned::transport::{Connector, TcpConnector};

use super::guard::Guard;
use super::tls::TlsConnector;
use super::unix::UnixConnector;

#[derive(Clone)]
pub enum Endpoint {
    /// Each of these has what follows the scheme's `://`.
    Http(String),
    Https(String),
    Unix(PathBuf),
}

impl FromStr for Endpoint {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> Result<Self> {
        if let Some(path) = text.strip_prefix("unix://").or(text.strip_prefix("unix:")) {
            return Ok(Self::Unix(resolve("".as_ref(), path.as_ref())?));
        }
        let (scheme, rest) = text.trim().split_once("://").unwrap_or(("http", text.trim()));
        let uri = format!("{scheme}://{rest}").parse::<Uri>();
        ensure!(
            uri.is_ok() && ["http", "https"].contains(&scheme) && !rest.starts_with('/'),
            "write HOST:PORT, https://HOST:PORT or unix:PATH"
        );
        let rest = rest.trim_end_matches('/').into();
        Ok(if scheme == "https" { Self::Https(rest) } else { Self::Http(rest) })
    }
}

impl From<SocketAddr> for Endpoint {
    fn from(address: SocketAddr) -> Self {
        Self::Http(address.to_string())
    }
}

impl fmt::Display for Endpoint {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Http(place) => write!(f, "{place}"),
            Self::Https(place) => write!(f, "https://{place}"),
            Self::Unix(path) => write!(f, "unix:{}", path.display()),
        }
    }
}

impl Endpoint {
    pub fn url(&self, path: &str) -> String {
        match self {
            Self::Http(place) => format!("http://{place}{path}"),
            Self::Https(place) => format!("https://{place}{path}"),
            // The connector ignores the host, and one in numbers needs no lookup.
            Self::Unix(_) => format!("http://127.0.0.1{path}"),
        }
    }

    pub fn agent(&self, config: Config, ca_file: Option<&Path>, guard: Guard) -> Result<Agent> {
        let resolver = DefaultResolver::default();
        Ok(match self {
            Self::Http(_) => {
                ensure!(
                    ca_file.is_none(),
                    "--ca-file has no effect without TLS; write --api https://HOST:PORT"
                );
                Agent::with_parts(config, ().chain(TcpConnector::default()).chain(guard), resolver)
            }
            Self::Https(_) => {
                let connector =
                    ().chain(TcpConnector::default())
                        .chain(guard)
                        .chain(TlsConnector::new(ca_file)?);
                Agent::with_parts(config, connector, resolver)
            }
            Self::Unix(path) => {
                Agent::with_parts(config, UnixConnector(path.clone()).chain(guard), resolver)
            }
        })
    }
}
