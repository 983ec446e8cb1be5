//! Chooses the node for a request.
//!
//! Invariant: routes are only hints, because every node forwards to the leader. The token is never
//! sent unencrypted to an address other than loopback.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use url::{Host, Url};
use zinc_flux_api::RouteTable;

use crate::ClientError;

/// How long a leader is avoided after it failed to answer. Its other regions keep their routes,
/// because a timeout may be due to the region and not to the node.
const EXCLUSION_DURATION: Duration = Duration::from_secs(2);

/// The validated base URL of a node, without a trailing slash.
pub(crate) type NodeUrl = Arc<str>;

pub(crate) struct Routes {
    configured_urls: Vec<NodeUrl>,
    /// The index in `configured_urls` of the node for requests without a usable route.
    default_index: usize,
    leaders: HashMap<u32, LeaderRoute>,
    /// The intended replicas, by region ID.
    replicas: HashMap<u32, Vec<NodeUrl>>,
}

struct LeaderRoute {
    url: NodeUrl,
    failure_time: Option<Instant>,
}

impl Routes {
    pub fn new(urls: &[String]) -> Result<Self, ClientError> {
        if urls.is_empty() {
            return Err(ClientError::Invalid(
                "urls is empty; expected at least one node".into(),
            ));
        }
        Ok(Self {
            configured_urls: urls
                .iter()
                .map(|url| parse_node_url(url))
                .collect::<Result<_, _>>()?,
            default_index: fastrand::usize(..urls.len()),
            leaders: HashMap::new(),
            replicas: HashMap::new(),
        })
    }

    pub fn select_node(&self, region: Option<u32>) -> NodeUrl {
        let leader = region.and_then(|region| self.leaders.get(&region));
        let usable_leader = leader.filter(|leader| {
            leader
                .failure_time
                .is_none_or(|time| time.elapsed() > EXCLUSION_DURATION)
        });
        usable_leader
            .map_or(&self.configured_urls[self.default_index], |leader| {
                &leader.url
            })
            .clone()
    }

    /// Sends the next request for `region` to a node other than the one at `url`, which may be
    /// down or partitioned.
    pub fn record_failure(&mut self, url: &NodeUrl, region: Option<u32>) {
        if let Some(leader) = region.and_then(|region| self.leaders.get_mut(&region))
            && leader.url == *url
        {
            leader.failure_time = Some(Instant::now());
        }
        let url_count = self.configured_urls.len();
        if url_count > 1 && self.configured_urls[self.default_index] == *url {
            // A random step, because consecutive nodes often share a machine.
            self.default_index = (self.default_index + fastrand::usize(1..url_count)) % url_count;
        }
    }

    /// Returns the node to try for `region` after the one at `failed_url` and `failure_count`
    /// earlier ones. The replicas come first, in turn, because they learn of a new leader first
    /// and a majority of them is on its side of any partition.
    pub fn choose_alternative(
        &self,
        region: u32,
        failed_url: &NodeUrl,
        failure_count: u32,
    ) -> NodeUrl {
        let replicas = (self.replicas.get(&region)).map_or(&[][..], Vec::as_slice);
        let turn = failure_count as usize % (replicas.len() + 1);
        if replicas.len() > 1 && turn < replicas.len() {
            let index = replicas.iter().position(|url| url == failed_url);
            return replicas[index.map_or(turn, |index| index + 1) % replicas.len()].clone();
        }
        let others: Vec<_> = self
            .configured_urls
            .iter()
            .filter(|&url| url != failed_url)
            .collect();
        fastrand::choice(others).unwrap_or(failed_url).clone()
    }

    /// Sends requests without a usable route to `url`.
    pub fn set_default_node(&mut self, url: NodeUrl) {
        let index = self.configured_urls.iter().position(|other| *other == url);
        self.default_index = index.unwrap_or_else(|| {
            self.configured_urls.push(url);
            self.configured_urls.len() - 1
        });
    }

    pub fn set_leader(&mut self, region: u32, url: &str) {
        if self
            .leaders
            .get(&region)
            .is_none_or(|leader| *leader.url != *url)
            && let Ok(url) = parse_node_url(url)
        {
            self.leaders.insert(
                region,
                LeaderRoute {
                    url,
                    failure_time: None,
                },
            );
        }
    }

    pub fn apply_table(&mut self, table: &RouteTable) {
        let urls: HashMap<u32, NodeUrl> = (table.node_urls.iter())
            .filter_map(|(&node, url)| Some((node, parse_node_url(url).ok()?)))
            .collect();
        let list_urls = |nodes: &Vec<u32>| {
            nodes
                .iter()
                .filter_map(|node| urls.get(node).cloned())
                .collect()
        };
        let later_regions = table
            .later_replicas
            .iter()
            .map(|(&region, nodes)| (region, nodes));
        let regions = (0..).zip(&table.replicas).chain(later_regions);
        self.replicas = regions
            .clone()
            .map(|(region, nodes)| (region, list_urls(nodes)))
            .collect();
        self.leaders
            .retain(|region, _| self.replicas.contains_key(region));
        for (region, nodes) in regions {
            if let Some(url) = nodes.first().and_then(|node| table.node_urls.get(node)) {
                self.set_leader(region, url);
            }
        }
    }
}

pub(crate) fn parse_node_url(text: &str) -> Result<NodeUrl, ClientError> {
    let is_permitted = Url::parse(text).is_ok_and(|url| match (url.scheme(), url.host()) {
        ("https", _) | ("http", Some(Host::Domain("localhost"))) => true,
        ("http", Some(Host::Ipv4(address))) => address.is_loopback(),
        ("http", Some(Host::Ipv6(address))) => address.is_loopback(),
        _ => false,
    });
    if !is_permitted {
        return Err(ClientError::Invalid(format!(
            "url is {text:?}; expected https://, or http:// with a loopback address"
        )));
    }
    Ok(text.trim_end_matches('/').into())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn refuses_unencrypted_remote_urls() {
        for url in [
            "http://node.invalid:7400",
            "http://192.0.2.1",
            "127.0.0.1:7400",
            "",
        ] {
            assert!(parse_node_url(url).is_err(), "{url}");
        }
        for url in [
            "https://node.invalid",
            "http://127.0.0.1:1/",
            "http://[::1]:1",
        ] {
            assert!(parse_node_url(url).is_ok(), "{url}");
        }
    }

    #[test]
    fn avoids_a_failed_leader() {
        let urls = [
            "https://a.invalid".to_owned(),
            "https://b.invalid".to_owned(),
        ];
        let mut routes = Routes::new(&urls).unwrap();
        routes.set_leader(7, &urls[0]);
        let leader = routes.select_node(Some(7));
        assert_eq!(*leader, urls[0]);
        routes.record_failure(&leader, Some(7));
        assert_eq!(*routes.select_node(Some(7)), urls[1]);
    }
}
