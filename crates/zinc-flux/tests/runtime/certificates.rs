//! Certificates from the operator's own authority: their expiry, renewal and use for new nodes.

use std::fs;
use std::ops::Range;
use std::path::Path;
use std::time::{Duration, SystemTime};

use rcgen::ExtendedKeyUsagePurpose::{self, ClientAuth, ServerAuth};
use rcgen::{BasicConstraints, CertificateParams, CertifiedIssuer, DnType, IsCa, KeyPair};
use zinc_flux::*;
use zinc_flux_client::api::{ClusterFile, Severity};
use zinc_flux_client::{Client, ClientConfig};

use crate::http::poll_until;
use crate::support::{TIMEOUT, create_world, write_configs};

const DAY_S: i64 = 86_400;
const ONE_YEAR: Range<i64> = -DAY_S..364 * DAY_S;

struct Authority(CertifiedIssuer<'static, KeyPair>);

/// `validity_s` is relative to the present.
fn build_parameters(names: &[String], validity_s: Range<i64>) -> CertificateParams {
    let now_s = SystemTime::UNIX_EPOCH.elapsed().unwrap().as_secs();
    let mut parameters = CertificateParams::new(names).unwrap();
    [parameters.not_before, parameters.not_after] =
        [validity_s.start, validity_s.end].map(|offset_s| {
            (SystemTime::UNIX_EPOCH + Duration::from_secs(now_s.strict_add_signed(offset_s))).into()
        });
    parameters
}

impl Authority {
    fn generate(validity_s: Range<i64>) -> Self {
        let mut parameters = build_parameters(&[], validity_s);
        parameters
            .distinguished_name
            .push(DnType::CommonName, "Studio authority");
        parameters.is_ca = IsCa::Ca(BasicConstraints::Unconstrained);
        Self(CertifiedIssuer::self_signed(parameters, KeyPair::generate().unwrap()).unwrap())
    }

    fn issue_certificate(
        &self,
        node: u32,
        validity_s: Range<i64>,
        usages: &[ExtendedKeyUsagePurpose],
    ) -> NodeCertificate {
        let mut parameters = build_parameters(&[get_certificate_name(NodeId(node))], validity_s);
        parameters.extended_key_usages = usages.to_vec();
        let key = KeyPair::generate().unwrap();
        NodeCertificate {
            certificate_pem: parameters.signed_by(&key, &self.0).unwrap().pem(),
            private_key_pem: key.serialize_pem(),
        }
    }

    fn install_certificate(&self, config: &NodeConfig, certificate: NodeCertificate) {
        let tls = config.tls.as_ref().unwrap();
        fs::write(&tls.ca_file, self.0.pem()).unwrap();
        fs::write(&tls.certificate_file, certificate.certificate_pem).unwrap();
        fs::write(&tls.private_key_file, certificate.private_key_pem).unwrap();
    }

    fn renew_certificate(&self, config: &NodeConfig, validity_s: Range<i64>) {
        let certificate =
            self.issue_certificate(config.node_id.0, validity_s, &[ServerAuth, ClientAuth]);
        self.install_certificate(config, certificate);
    }
}

fn start_world(directory: &Path, configs: &[NodeConfig]) -> (Vec<Node>, Client) {
    let nodes = Vec::from_iter(
        configs
            .iter()
            .map(|config| Node::start(config.clone()).unwrap()),
    );
    create_world(&nodes[0], configs.len() as u32);
    let file = ClusterFile::load(directory.join("cluster.json")).unwrap();
    let config = ClientConfig {
        retry_timeout: TIMEOUT,
        ..(&file).into()
    };
    (nodes, Client::new(config).unwrap())
}

async fn wait_for_problem(client: &Client, severity: Severity, node: u32, expected_text: &str) {
    poll_until(async || {
        let problems = client.get_status().await.unwrap().problems;
        problems.iter().any(|problem| {
            problem.severity == severity
                && problem.nodes == [node]
                && problem.message.contains(expected_text)
        })
    })
    .await;
}

async fn fetch_gauge(config: &NodeConfig, name: &str) -> u64 {
    let http = config.http.as_ref().unwrap();
    let client = reqwest::Client::builder().no_proxy().build().unwrap();
    let request = client
        .get(format!("{}/metrics", http.url))
        .bearer_auth(http.bootstrap_token.as_ref().unwrap());
    let text = request.send().await.unwrap().text().await.unwrap();
    let value = text
        .lines()
        .find_map(|line| line.strip_prefix(&format!("zinc_flux_{name} ")));
    value.unwrap().parse().unwrap()
}

#[test]
fn pem_files_may_have_byte_order_marks_and_crlf() {
    let (_directory, mut configs) = write_configs(1);
    let tls = configs[0].tls.as_ref().unwrap();
    let other_authority = Authority::generate(ONE_YEAR).0.pem();
    for (path, prefix) in [
        (&tls.ca_file, &*other_authority),
        (&tls.certificate_file, ""),
        (&tls.private_key_file, ""),
    ] {
        let text = fs::read_to_string(path).unwrap().replace('\n', "\r\n");
        fs::write(path, format!("{prefix}\u{feff}{text}")).unwrap();
    }
    Node::start(configs.remove(0)).unwrap();
}

#[test]
fn start_needs_both_key_usages() {
    let (_directory, configs) = write_configs(1);
    let authority = Authority::generate(ONE_YEAR);
    for (usage, expected_text) in [
        (ClientAuth, "for server authentication"),
        (ServerAuth, "for client authentication"),
    ] {
        authority.install_certificate(
            &configs[0],
            authority.issue_certificate(0, ONE_YEAR, &[usage]),
        );
        let message = Node::start(configs[0].clone()).err().unwrap().to_string();
        assert!(message.contains(expected_text), "{message}");
    }
}

#[tokio::test]
async fn warns_of_an_expiring_authority_but_not_of_a_new_short_lived_certificate() {
    let (directory, configs) = write_configs(1);
    Authority::generate(ONE_YEAR).renew_certificate(&configs[0], -60..DAY_S);
    let (_nodes, client) = start_world(directory.path(), &configs);
    assert_eq!(fetch_gauge(&configs[0], "certificate_expiring").await, 0);

    Authority::generate(-360 * DAY_S..5 * DAY_S - 60).renew_certificate(&configs[0], ONE_YEAR);
    wait_for_problem(&client, Severity::Warning, 0, "the first within 120 h").await;
    assert_eq!(fetch_gauge(&configs[0], "certificate_expiring").await, 1);
    let expiry_s = fetch_gauge(&configs[0], "certificate_expiry_timestamp_seconds").await;
    assert_eq!(
        (expiry_s - SystemTime::UNIX_EPOCH.elapsed().unwrap().as_secs()) / 3600,
        119
    );
}

#[tokio::test]
async fn warns_of_an_expiring_authority_that_outlasts_a_short_lived_certificate() {
    let (directory, configs) = write_configs(1);
    Authority::generate(-360 * DAY_S..5 * DAY_S)
        .renew_certificate(&configs[0], -60..3 * DAY_S - 60);
    let (_nodes, client) = start_world(directory.path(), &configs);
    assert_eq!(fetch_gauge(&configs[0], "certificate_expiring").await, 1);
    wait_for_problem(&client, Severity::Warning, 0, "the first within 72 h").await;
}

#[tokio::test]
async fn expired_certificate_blocks_restarts_until_its_files_are_replaced() {
    let (directory, configs) = write_configs(3);
    let authority = Authority::generate(ONE_YEAR);
    configs
        .iter()
        .for_each(|config| authority.renew_certificate(config, ONE_YEAR));
    let (mut nodes, client) = start_world(directory.path(), &configs);
    let list_blockers = async |node| client.check_restart(node).await.unwrap().join("\n");
    poll_until(async || list_blockers(0).await.is_empty()).await;

    poll_until(async || {
        authority.renew_certificate(&configs[2], -DAY_S..1);
        nodes[2].reload_certificates().is_ok()
    })
    .await;
    wait_for_problem(&client, Severity::Critical, 2, "has expired").await;
    assert!(
        list_blockers(2)
            .await
            .contains("node 2 could not start again")
    );
    assert!(
        list_blockers(0)
            .await
            .contains("the certificate of node 2 has expired")
    );

    authority.renew_certificate(&configs[2], ONE_YEAR);
    poll_until(async || list_blockers(0).await.is_empty()).await;
    nodes.remove(0).shut_down().unwrap();
    nodes.push(Node::start(configs[0].clone()).unwrap());
    poll_until(async || fetch_gauge(&configs[0], "peer_connections").await == 2).await;
    poll_until(async || list_blockers(1).await.is_empty()).await;
}

#[tokio::test]
async fn restart_check_reads_the_current_files() {
    let (directory, configs) = write_configs(3);
    let (_nodes, client) = start_world(directory.path(), &configs);
    let key_path = &configs[1].tls.as_ref().unwrap().private_key_file;
    for path in [key_path, configs[1].file_path.as_ref().unwrap()] {
        poll_until(async || client.check_restart(1).await.unwrap().is_empty()).await;
        let contents = fs::read(path).unwrap();
        fs::write(path, "bootstrap_token = secret").unwrap();
        let blockers = client.check_restart(1).await.unwrap().join("\n");
        assert!(
            blockers.contains(path.to_str().unwrap()) && !blockers.contains("secret"),
            "{blockers}"
        );
        assert_eq!(fetch_gauge(&configs[1], "config_valid").await, 0);
        wait_for_problem(&client, Severity::Warning, 1, "a restart would fail").await;
        fs::write(path, contents).unwrap();
    }
}

#[tokio::test]
async fn added_node_needs_a_certificate_from_the_authority_in_use() {
    let (directory, mut configs) = write_configs(3);
    let directory = directory.path();
    let authority = Authority::generate(ONE_YEAR);
    configs
        .iter()
        .for_each(|config| authority.renew_certificate(config, ONE_YEAR));
    let layouts = NodeLayout::find_loopback_layouts(2).unwrap();
    let message = add_node_config(directory, &layouts[0])
        .unwrap_err()
        .to_string();
    assert!(
        message.contains("for node-3.zinc-flux.internal and 127.0.0.1"),
        "{message}"
    );
    let add_node = |authority: &Authority, node| {
        let certificate = authority.issue_certificate(node, ONE_YEAR, &[ServerAuth, ClientAuth]);
        add_node_with_certificate(directory, &layouts[0], certificate)
    };
    for result in [
        add_node(&authority, 2),
        add_node(&Authority::generate(ONE_YEAR), 3),
    ] {
        assert!(matches!(
            result,
            Err(LayoutError::UnusableCertificate { .. })
        ));
    }
    configs.push(add_node(&authority, 3).unwrap());

    fs::write(directory.join("config/ca.pem"), authority.0.pem()).unwrap();
    fs::write(
        directory.join("config/ca-key.pem"),
        authority.0.key().serialize_pem(),
    )
    .unwrap();
    configs.push(add_node_config(directory, &layouts[1]).unwrap());
    assert_eq!(
        ClusterFile::load(directory.join("cluster.json"))
            .unwrap()
            .nodes
            .len(),
        5
    );
    let (_nodes, client) = start_world(directory, &configs);
    assert_eq!(client.get_status().await.unwrap().nodes.len(), 5);
}

#[tokio::test]
async fn certificate_without_the_https_host_is_reported_and_unused() {
    let directory = tempfile::tempdir().unwrap();
    let layout = ClusterLayout::for_loopback(1).unwrap();
    let configs = layout
        .write(directory.path(), |config| {
            let http = config.http.as_mut().unwrap();
            http.url = http.url.replace("http:", "https:");
        })
        .unwrap();
    let (nodes, client) = start_world(directory.path(), &configs);
    let certificate = layout
        .authority
        .issue_certificate(NodeId(0), "other.invalid")
        .unwrap();
    let tls = configs[0].tls.as_ref().unwrap();
    fs::write(&tls.certificate_file, certificate.certificate_pem).unwrap();
    fs::write(&tls.private_key_file, certificate.private_key_pem).unwrap();
    let message = nodes[0].reload_certificates().unwrap_err().to_string();
    assert!(message.contains("127.0.0.1"), "{message}");
    wait_for_problem(&client, Severity::Warning, 0, "a restart would fail").await;
    drop(nodes);
    assert!(matches!(
        Node::start(configs[0].clone()),
        Err(StartError::Certificate(_))
    ));
}

#[tokio::test]
async fn restart_check_refuses_settings_that_the_start_refuses() {
    let (directory, configs) = write_configs(3);
    let (_nodes, client) = start_world(directory.path(), &configs);
    let path = configs[1].file_path.as_ref().unwrap();
    let write_config = |edit_config: &dyn Fn(&mut NodeConfig)| {
        let mut config = configs[1].clone();
        edit_config(&mut config);
        let temporary_path = path.with_extension("tmp");
        fs::write(&temporary_path, toml::to_string(&config).unwrap()).unwrap();
        fs::rename(temporary_path, path).unwrap();
    };
    let assert_blocker = async |key: &str, edit_config: &dyn Fn(&mut NodeConfig)| {
        write_config(&|config| config.data_dir = directory.path().join("new-disk/data"));
        poll_until(async || client.check_restart(1).await.unwrap().is_empty()).await;
        write_config(edit_config);
        poll_until(async || {
            client
                .check_restart(1)
                .await
                .unwrap()
                .join("\n")
                .contains(key)
        })
        .await;
    };
    assert_blocker("world_id", &|config| config.world_id = generate_world_id()).await;
    assert_blocker("peer.seeds", &|config| {
        config.peer.as_mut().unwrap().seeds.clear()
    })
    .await;
    assert_blocker("data_dir", &|config| config.data_dir = path.join("data")).await;
    assert_blocker("data_dir", &|config| {
        config.data_dir.clone_from(&configs[0].data_dir)
    })
    .await;
    assert_blocker("http.listen_address", &|config| {
        config.http.clone_from(&configs[0].http)
    })
    .await;
}
