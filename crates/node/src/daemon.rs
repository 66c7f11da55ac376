//! A node as a process of its own: the handle, the HTTP API on it, and a clean stop.

use tokio::signal::unix::{SignalKind, signal};

use crate::config::{self, ConfigFile};
use crate::http::Server;
use crate::{Builder, StartError};

/// Reads from the disk on behalf of clients, at once.
const MAX_BLOCKING_THREADS: usize = 8;

/// Runs the node and its API until SIGTERM or SIGINT.
pub fn run(builder: Builder, config: &ConfigFile) -> Result<(), StartError> {
    let server = Server::bind(config.api, &config::read_token(&config.token_file)?)?;
    let runtime = tokio::runtime::Builder::new_current_thread()
        .max_blocking_threads(MAX_BLOCKING_THREADS)
        .enable_all()
        .build()?;
    runtime.block_on(async {
        let mut terminate = signal(SignalKind::terminate())?;
        let mut interrupt = signal(SignalKind::interrupt())?;
        let node = builder.start()?;
        tracing::info!(listen = %node.local_addr(), api = %config.api, "started");
        let serving = tokio::spawn(server.serve(node.clone()));
        tokio::select! {
            _ = terminate.recv() => {}
            _ = interrupt.recv() => {}
            () = node.stopped() => {}
        }
        node.shutdown().await;
        serving.await.map_err(std::io::Error::other)??;
        tracing::info!("stopped");
        Ok(())
    })
}
