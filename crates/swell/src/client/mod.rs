//! How the commands that need a running validator find it and speak to it.

mod endpoint;
mod guard;
mod tls;
mod unix;

use std::io::Read;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result, anyhow, bail};
use bytes::Bytes;
use swell_codec::{Buffer, MAX_BLOCK_BYTES};
use swell_node::http::model::Problem;
use swell_node::{ConfigFile, Status, config};
use ureq::http::{Method, Request, Response, StatusCode};
use ureq::{Agent, Body, SendBody};

use self::endpoint::Endpoint;
use self::guard::Guard;

/// How long a node may take beyond the wait that it was asked for.
const GRACE: Duration = Duration::from_secs(30);

/// How long a working node may take to tell its status.
const QUICK: Duration = Duration::from_secs(5);

/// A node gets this long to answer, however little time its caller has left.
const LAST_CALL: Duration = Duration::from_secs(2);

pub const CUT_SHORT: &str = "the validator's answer was cut short; check that it is still running, and not paused or cut off";

/// Which validator to ask.
#[derive(clap::Args)]
#[command(next_help_heading = "Which validator")]
pub struct Target {
    /// Its config, which names its API and its token
    #[arg(long, env = "SWELL_CONFIG", value_name = "FILE")]
    config: Option<PathBuf>,
    /// Its API, in place of the config's: HOST:PORT, https://HOST:PORT or unix:PATH
    #[arg(long, env = "SWELL_API", value_name = "ADDRESS")]
    api: Option<Endpoint>,
    /// For https, its certificate or its authority's, in PEM [default: the system's authorities]
    #[arg(long, env = "SWELL_CA_FILE", value_name = "FILE")]
    ca_file: Option<PathBuf>,
    /// Its token, in place of the config's
    #[arg(long, env = "SWELL_TOKEN_FILE", value_name = "FILE")]
    token_file: Option<PathBuf>,
}

/// What a node said: the body of a success, or its problem.
pub type Reply = Result<Vec<u8>, Problem>;

pub struct Client {
    agent: Agent,
    api: Endpoint,
    authorization: String,
    guard: Guard,
}

impl Client {
    /// A client whose requests ask the node to wait for `patience` at most.
    pub fn new(target: Target, patience: Duration) -> Result<Self> {
        let file = target.config.as_deref().map(ConfigFile::load).transpose()?;
        let api = target.api.or(file.as_ref().map(|file| file.api.into()));
        let token_file = target.token_file.or(file.map(|file| file.token_file));
        let (Some(api), Some(token_file)) = (api, token_file) else {
            bail!("say which validator to ask: give --config FILE, or --api and --token-file");
        };
        Self::at(api, target.ca_file.as_deref(), &token_file, patience + GRACE)
    }

    /// A client for quick questions, which soon gives up on a node that is stuck.
    pub fn of(config: &ConfigFile) -> Result<Self> {
        Self::at(config.api.into(), None, &config.token_file, QUICK)
    }

    fn at(
        api: Endpoint,
        ca_file: Option<&Path>,
        token_file: &Path,
        timeout: Duration,
    ) -> Result<Self> {
        let settings = Agent::config_builder()
            .http_status_as_error(false)
            .proxy(None)
            .timeout_global(Some(timeout));
        let authorization = format!("Bearer {}", config::read_token(token_file)?);
        let guard = Guard::new(timeout);
        let agent = api.agent(settings.build(), ca_file, guard.clone())?;
        Ok(Self { agent, api, authorization, guard })
    }

    pub fn get(&self, path: &str) -> Result<Reply> {
        self.read(self.call(path), StatusCode::OK)
    }

    /// Gets a block, or evidence. An answer of a block's length goes straight into memory in which it can be coded.
    pub fn get_block(&self, path: &str) -> Result<Result<Bytes, Problem>> {
        let response = self.call(path);
        let success = response.as_ref().ok().filter(|it| it.status() == StatusCode::OK);
        match success.and_then(|it| it.body().content_length()) {
            Some(length @ ..=MAX_BLOCK_BYTES) => {
                let mut block = Buffer::for_overwriting(length as usize);
                response?.into_body().into_reader().read_exact(&mut block).context(CUT_SHORT)?;
                Ok(Ok(block.freeze()))
            }
            _ => Ok(self.read(response, StatusCode::OK)?.map(Bytes::from)),
        }
    }

    fn call(&self, path: &str) -> Result<Response<Body>, ureq::Error> {
        let request = self.agent.get(self.api.url(path));
        request.header("Authorization", &self.authorization).call()
    }

    pub fn post(&self, path: &str, body: &[u8]) -> Result<Reply> {
        self.send(path, body, StatusCode::OK)
    }

    /// Posts what `body` gives, as it gives it. Nothing is read from it before the node has taken the request.
    pub fn post_from(&self, path: &str, body: &mut dyn Read) -> Result<Reply> {
        let patience = self.agent.config().timeouts().global;
        let request = self.agent.post(self.api.url(path)).config().timeout_global(None);
        let request =
            request.timeout_await_100(Some(GRACE)).timeout_recv_response(patience).build();
        let request =
            request.header("Authorization", &self.authorization).header("Expect", "100-continue");
        self.read(request.send(SendBody::from_reader(&mut self.guard.body(body))), StatusCode::OK)
    }

    /// Gets an answer that is read as it comes.
    pub fn open(&self, path: &str) -> Result<impl Read + use<>> {
        self.try_open(path)?.map_err(refusal)
    }

    /// Like [`open`](Self::open), for a caller that acts on the node's problem.
    pub fn try_open(&self, path: &str) -> Result<Result<impl Read + use<>, Problem>> {
        let request = self.agent.get(self.api.url(path)).config().timeout_global(None);
        let request = request.timeout_recv_response(Some(GRACE)).build();
        match request.header("Authorization", &self.authorization).call() {
            Ok(response) if response.status() == StatusCode::OK => {
                Ok(Ok(response.into_body().into_reader()))
            }
            failed => Ok(Err(self.read(failed, StatusCode::OK)?.expect_err("it is no success"))),
        }
    }

    pub fn delete(&self, path: &str) -> Result<Reply> {
        let request = self.agent.delete(self.api.url(path));
        self.read(request.header("Authorization", &self.authorization).call(), StatusCode::OK)
    }

    /// A post where a success has no body.
    pub fn tell(&self, path: &str, body: &[u8]) -> Result<Reply> {
        self.send(path, body, StatusCode::NO_CONTENT)
    }

    fn send(&self, path: &str, body: &[u8], success: StatusCode) -> Result<Reply> {
        let request = self.agent.post(self.api.url(path));
        self.read(request.header("Authorization", &self.authorization).send(body), success)
    }

    pub fn status(&self) -> Result<Status> {
        status_of(self.get("/v1/status")?)
    }

    /// The same, for a caller that has only so long left.
    pub fn status_within(&self, left: Duration) -> Result<Status> {
        status_of(self.ask_within(Method::GET, "/v1/status", left)?)
    }

    /// A quick request with no body, for a caller that has only so long left.
    pub fn ask_within(&self, method: Method, path: &str, left: Duration) -> Result<Reply> {
        let request = Request::builder().method(method).uri(self.api.url(path));
        let request = request.header("Authorization", &self.authorization).body(&[][..])?;
        let request = self.agent.configure_request(request);
        let request = request.timeout_global(Some(left.clamp(LAST_CALL, GRACE))).build();
        self.read(self.agent.run(request), StatusCode::OK)
    }

    fn read(
        &self,
        response: Result<Response<Body>, ureq::Error>,
        success: StatusCode,
    ) -> Result<Reply> {
        let api = &self.api;
        let response = response.map_err(|error| {
            let advice = match error {
                ureq::Error::Timeout(_) => "see whether it is paused or stuck",
                ureq::Error::Io(ref cause) if tls::is_about_certificate(cause) => {
                    "give --ca-file with its certificate or its authority's, and a name that it has"
                }
                ureq::Error::Io(ref cause) if cause.kind() == std::io::ErrorKind::InvalidData => {
                    "write https:// only for the port of `api_tls`"
                }
                ureq::Error::Protocol(_) => "write https:// for the port of `api_tls`",
                _ => "start it with swell run",
            };
            anyhow!("no validator answers at {api} ({error}); {advice}")
        })?;
        let succeeded = response.status() == success;
        let mut body = Vec::new();
        (response.into_body().into_reader().read_to_end(&mut body)).context(CUT_SHORT)?;
        if succeeded {
            return Ok(Ok(body));
        }
        let problem = serde_json::from_slice(&body);
        problem.map(Err).map_err(|_| anyhow!("what answers at {api} is not Swell; check the port"))
    }
}

/// A node's problem, as this command's error.
pub fn refusal(problem: Problem) -> anyhow::Error {
    anyhow!(problem.message)
}

pub fn status_of(reply: Reply) -> Result<Status> {
    serde_json::from_slice(&reply.map_err(refusal)?)
        .context("cannot read the validator's status; use the release of swell that it runs")
}
