//! Chooses the node for a request.
//!
//! Invariant: routes are only hints, because every node forwards to the leader. The token is never
//! sent unencrypted to an address other than loopback.

mod world_pin;

use std::collections::HashMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use url::{Host, Url};
use zinc_flux_api::RouteTable;

pub(crate) use self::world_pin::WorldPin;
use crate::ClientError;

/// The least time for which a leader is avoided after it failed to answer. Its other regions keep
/// their routes, because a timeout may be due to the region and not to the node.
const EXCLUSION_DURATION: Duration = Duration::from_secs(2);
/// Beyond this many failures, a region's replicas may be outdated even though they answer pings.
const MAX_REPLICA_FAILURE_COUNT: u32 = 12;

/// The validated base URL of a node, without a trailing slash.
pub(crate) type NodeUrl = Arc<str>;

pub(crate) struct Routes {
    configured_urls: Vec<NodeUrl>,
    /// The index in `configured_urls` of the node for requests without a usable route.
    default_index: usize,
    leaders: HashMap<u32, NodeUrl>,
    /// The latest leader of each region that has failed, until a node names it as the leader again.
    failed_leaders: HashMap<u32, FailedLeader>,
    /// The intended replicas, by region ID.
    replicas: HashMap<u32, Vec<NodeUrl>>,
}

struct FailedLeader {
    url: NodeUrl,
    failure_time: Instant,
    /// Only then is it tried again, because each attempt at a silent node takes seconds.
    has_alternative_failed: bool,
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
            failed_leaders: HashMap::new(),
            replicas: HashMap::new(),
        })
    }

    pub fn select_node(&self, region: Option<u32>) -> NodeUrl {
        let leader = region.and_then(|region| self.find_usable_leader(region));
        (leader.unwrap_or(&self.configured_urls[self.default_index])).clone()
    }

    fn find_usable_leader(&self, region: u32) -> Option<&NodeUrl> {
        let url = self.leaders.get(&region)?;
        let is_usable = (self.failed_leaders.get(&region)).is_none_or(|leader| {
            leader.url != *url
                || (leader.has_alternative_failed
                    && leader.failure_time.elapsed() >= EXCLUSION_DURATION)
        });
        is_usable.then_some(url)
    }

    /// Sends the next request for `region` to a node other than the one at `url`, which may be
    /// down or partitioned.
    pub fn record_failure(&mut self, url: &NodeUrl, region: Option<u32>) {
        if let Some(region) = region {
            if self.leaders.get(&region) == Some(url) {
                let leader = FailedLeader {
                    url: url.clone(),
                    failure_time: Instant::now(),
                    has_alternative_failed: false,
                };
                self.failed_leaders.insert(region, leader);
            } else if let Some(leader) = self.failed_leaders.get_mut(&region) {
                leader.has_alternative_failed |= leader.url != *url;
            }
        }
        let url_count = self.configured_urls.len();
        if url_count > 1 && self.configured_urls[self.default_index] == *url {
            // A random step, because consecutive nodes often share a machine.
            self.default_index = (self.default_index + fastrand::usize(1..url_count)) % url_count;
        }
    }

    /// Returns the node to try for `region` after the one at `failed_url` and `failure_count`
    /// earlier ones. The replicas come first, in turn, because they learn of a new leader first
    /// and a majority of them is on its side of any partition. Any other node needs a new connection
    /// and relays, so it gets a turn only if they are all suspected or have failed for long.
    pub fn choose_alternative(
        &self,
        region: u32,
        failed_url: &NodeUrl,
        failure_count: u32,
        mut is_suspected: impl FnMut(&NodeUrl) -> bool,
    ) -> NodeUrl {
        let replicas = (self.replicas.get(&region)).map_or(&[][..], Vec::as_slice);
        let turn = failure_count as usize % (replicas.len() + 1);
        let mut has_live_replica = || {
            replicas
                .iter()
                .any(|url| url != failed_url && !is_suspected(url))
        };
        if replicas.len() > 1
            && (turn < replicas.len()
                || (failure_count < MAX_REPLICA_FAILURE_COUNT && has_live_replica()))
        {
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

    /// Records that a node has just reached the leader of `region` at `url`.
    pub fn set_leader(&mut self, region: u32, url: &str) {
        if (self.failed_leaders.get(&region)).is_some_and(|leader| *leader.url == *url) {
            self.failed_leaders.remove(&region);
        }
        if (self.leaders.get(&region)).is_none_or(|leader| **leader != *url)
            && let Ok(url) = parse_node_url(url)
        {
            self.leaders.insert(region, url);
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
        self.failed_leaders
            .retain(|region, _| self.replicas.contains_key(region));
        for (region, nodes) in regions {
            if let Some(url) = nodes.first().and_then(|node| urls.get(node)) {
                self.leaders.insert(region, url.clone());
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
    fn tries_other_nodes_only_if_the_replicas_are_suspected_or_have_failed_for_long() {
        let urls = ["a", "b", "c", "d"].map(|host| format!("https://{host}.invalid"));
        let node_urls = serde_json::json!({"0": urls[0], "1": urls[1], "2": urls[2]});
        let table =
            serde_json::json!({"node_urls": node_urls, "leaders": [0], "replicas": [[0, 1, 2]]});
        let mut routes = Routes::new(&urls[3..]).unwrap();
        routes.apply_table(&serde_json::from_value(table).unwrap());
        let leader = routes.select_node(Some(0));
        for (is_suspected, expected_count) in [(true, 3), (false, 15)] {
            let first_count = (0..100).find(|&failure_count| {
                *routes.choose_alternative(0, &leader, failure_count, |_| is_suspected) == urls[3]
            });
            assert_eq!(first_count, Some(expected_count));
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

    #[test]
    fn returns_to_a_failed_leader_only_after_a_hint_or_another_failure() {
        let urls = ["https://a.invalid", "https://b.invalid"].map(str::to_owned);
        let table =
            serde_json::json!({"node_urls": {"0": urls[0]}, "leaders": [0], "replicas": [[0]]});
        let table: RouteTable = serde_json::from_value(table).unwrap();
        let mut routes = Routes::new(&urls).unwrap();
        routes.apply_table(&table);
        let leader = routes.select_node(Some(0));
        routes.record_failure(&leader, Some(0));
        std::thread::sleep(EXCLUSION_DURATION);
        assert_eq!(*routes.select_node(Some(0)), urls[1]);

        // The table names the intended leader, also while that is down.
        routes.set_leader(0, &urls[1]);
        routes.apply_table(&table);
        assert_eq!(*routes.select_node(Some(0)), urls[1]);

        routes.record_failure(&urls[1].as_str().into(), Some(0));
        routes.set_default_node(urls[1].as_str().into());
        assert_eq!(routes.select_node(Some(0)), leader);

        routes.record_failure(&leader, Some(0));
        routes.set_leader(0, &leader);
        assert_eq!(routes.select_node(Some(0)), leader);
    }
}
