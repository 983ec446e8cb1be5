//! Resolves the host names of nodes.
//!
//! Invariant: a lookup outlives the attempt that has started it, and a host's latest addresses serve
//! while its lookups are slow or fail. A slow name server therefore delays only the first request.

use std::collections::HashMap;
use std::io;
use std::net::{SocketAddr, ToSocketAddrs};
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use reqwest::dns::{Addrs, Name, Resolve, Resolving};
use tokio::sync::watch;
use tokio::time::timeout;

/// It exceeds the system's default timeouts of two silent name servers.
const FIRST_LOOKUP_TIMEOUT: Duration = Duration::from_secs(12);
/// How long a connection waits for an answer that would replace the previous one.
const REFRESH_TIMEOUT: Duration = Duration::from_millis(200);

type LookupFunction = dyn Fn(&str) -> io::Result<Vec<SocketAddr>> + Send + Sync;

#[derive(Default)]
struct Host {
    is_lookup_running: bool,
    addresses: Vec<SocketAddr>,
    /// That of the latest failed lookup.
    error: Option<String>,
}

pub(crate) struct Resolver {
    hosts: Mutex<HashMap<String, watch::Sender<Host>>>,
    look_up_host: Arc<LookupFunction>,
}

impl Default for Resolver {
    fn default() -> Self {
        Self {
            hosts: Mutex::default(),
            look_up_host: Arc::new(|name| Ok((name, 0).to_socket_addrs()?.collect())),
        }
    }
}

impl Resolver {
    /// Waits for the first lookup of the host of `url`, so that it is not part of a connect timeout.
    pub async fn wait_for_first_lookup(&self, url: &str) {
        let url = url::Url::parse(url).ok();
        let Some(name) = url.as_ref().and_then(url::Url::domain) else {
            return;
        };
        let has_result = |host: &Host| !host.addresses.is_empty() || host.error.is_some();
        if !(self.hosts.lock().get(name)).is_some_and(|host| has_result(&host.borrow())) {
            let mut host = self.start_lookup(name);
            // The connection reports a failure.
            let _ = timeout(FIRST_LOOKUP_TIMEOUT, host.wait_for(has_result)).await;
        }
    }

    /// Starts a lookup unless one is running. Its thread does not delay the end of the runtime.
    fn start_lookup(&self, name: &str) -> watch::Receiver<Host> {
        let host = (self.hosts.lock().entry(name.to_owned()).or_default()).clone();
        if host.send_if_modified(|host| !std::mem::replace(&mut host.is_lookup_running, true)) {
            let (thread_host, name) = (host.clone(), name.to_owned());
            let look_up_host = self.look_up_host.clone();
            let thread = std::thread::Builder::new().name("zinc-flux-dns".into());
            if let Err(error) =
                thread.spawn(move || finish_lookup(&thread_host, look_up_host(&name)))
            {
                finish_lookup(&host, Err(error));
            }
        }
        host.subscribe()
    }
}

fn finish_lookup(host: &watch::Sender<Host>, result: io::Result<Vec<SocketAddr>>) {
    host.send_modify(|host| {
        host.is_lookup_running = false;
        match result {
            Ok(addresses) if addresses.is_empty() => {
                host.error = Some("the host has no address".into())
            }
            Ok(addresses) => host.addresses = addresses,
            Err(error) => host.error = Some(error.to_string()),
        }
    });
}

impl Resolve for Resolver {
    fn resolve(&self, name: Name) -> Resolving {
        let mut host = self.start_lookup(name.as_str());
        Box::pin(async move {
            let wait_time = match host.borrow().addresses.is_empty() {
                true => FIRST_LOOKUP_TIMEOUT,
                false => REFRESH_TIMEOUT,
            };
            let _ = timeout(wait_time, host.wait_for(|host| !host.is_lookup_running)).await;
            let Host {
                addresses, error, ..
            } = &*host.borrow();
            match addresses.is_empty() {
                true => Err(error.as_deref().unwrap_or("the lookup timed out").into()),
                false => Ok(Box::new(addresses.clone().into_iter()) as Addrs),
            }
        })
    }
}

#[cfg(test)]
mod tests {
    use std::sync::mpsc;

    use super::*;

    const URL: &str = "https://node.test:7401";

    async fn resolve_ports(resolver: &Resolver) -> Result<Vec<u16>, String> {
        let addresses = resolver.resolve("node.test".parse().unwrap()).await;
        let addresses = addresses.map_err(|error| error.to_string())?;
        Ok(addresses.map(|address| address.port()).collect())
    }

    #[tokio::test]
    async fn an_abandoned_lookup_serves_while_later_ones_hang_or_fail() {
        let (answers, receiver) = mpsc::channel::<Option<u16>>();
        let receiver = Mutex::new(receiver);
        let resolver = Resolver {
            hosts: Mutex::default(),
            look_up_host: Arc::new(move |_| {
                let port = receiver.lock().recv().ok().flatten();
                Ok(vec![
                    ([127, 0, 0, 1], port.ok_or(io::Error::other("no answer"))?).into(),
                ])
            }),
        };
        let finish_lookup = async |answer| {
            let mut host = resolver.start_lookup("node.test");
            answers.send(answer).unwrap();
            drop(host.wait_for(|host| !host.is_lookup_running).await.unwrap());
        };
        let abandoned_wait = timeout(
            Duration::from_millis(1),
            resolver.wait_for_first_lookup(URL),
        );
        assert!(abandoned_wait.await.is_err());
        finish_lookup(Some(1)).await;
        resolver.wait_for_first_lookup(URL).await;
        assert_eq!(resolve_ports(&resolver).await, Ok(vec![1]));
        for (answer, expected_port) in [(None, 1), (Some(2), 2)] {
            finish_lookup(answer).await;
            assert_eq!(resolve_ports(&resolver).await, Ok(vec![expected_port]));
        }
    }

    #[tokio::test]
    async fn a_host_that_was_never_resolved_gets_the_error_of_its_lookup() {
        let resolver = Resolver {
            hosts: Mutex::default(),
            look_up_host: Arc::new(|_| Err(io::Error::other("no answer"))),
        };
        resolver.wait_for_first_lookup(URL).await;
        assert_eq!(resolve_ports(&resolver).await, Err("no answer".into()));
    }
}
