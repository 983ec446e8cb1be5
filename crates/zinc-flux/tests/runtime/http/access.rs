//! Tokens, scopes and TLS.

use zinc_flux_client::ClientError;
use zinc_flux_client::api::{ChangeQuery, Scope};

use super::*;

async fn create_token(cluster: &HttpCluster, name: &str, scopes: &[Scope]) -> String {
    let secret = cluster.client.create_token(name, scopes).await.unwrap();
    poll_until(async || {
        cluster
            .client
            .list_tokens()
            .await
            .unwrap()
            .iter()
            .any(|token| token.name == name)
    })
    .await;
    secret
}

#[tokio::test]
async fn every_documented_endpoint_enforces_its_scope() {
    let cluster = HttpCluster::start(1);
    let mut secrets_by_missing_scope = std::collections::BTreeMap::new();
    for scope in Scope::ALL {
        let other_scopes: Vec<_> = Scope::ALL
            .into_iter()
            .filter(|&other| other != scope)
            .collect();
        secrets_by_missing_scope.insert(
            scope.as_str(),
            create_token(&cluster, scope.as_str(), &other_scopes).await,
        );
    }
    let (_, document) =
        fetch_json(cluster.build_anonymous_request(Method::GET, "/openapi.json")).await;
    let mut public_paths = Vec::new();
    for (path, operations) in document["paths"].as_object().unwrap() {
        for (method, operation) in operations.as_object().unwrap() {
            let build_request =
                || cluster.build_anonymous_request(method.to_uppercase().parse().unwrap(), path);
            let Some(scope) = operation["security"][0]["token"][0].as_str() else {
                poll_until(async || fetch_json(build_request()).await.0 == 200).await;
                public_paths.push(path);
                continue;
            };
            assert_problem(&fetch_json(build_request()).await, 401, "Authorization");
            assert_problem(
                &fetch_json(build_request().bearer_auth("wrong")).await,
                401,
                "unknown",
            );
            assert_problem(
                &fetch_json(build_request().bearer_auth(&secrets_by_missing_scope[scope])).await,
                403,
                scope,
            );
        }
    }
    assert_eq!(public_paths, ["/healthz", "/readyz"]);
    for reference in document.to_string().split("\"$ref\":\"#").skip(1) {
        let (pointer, _) = reference.split_once('"').unwrap();
        assert!(
            document.pointer(pointer).is_some(),
            "{pointer} is undefined"
        );
    }
}

#[tokio::test]
async fn sources_need_their_own_scope_and_revocation_ends_streams() {
    let cluster = HttpCluster::start(1);
    let secret = create_token(&cluster, "gateway", &[Scope::Read, Scope::Command]).await;
    let client = cluster.create_client(|config| config.token = secret);
    let result = client
        .execute_operations(
            0,
            parse_operations([build_mine(42, 1), build_source("ore", 3)]),
        )
        .await;
    assert_eq!(result.unwrap_err().get_status(), Some(403));
    assert_eq!(
        client.run_audit(true).await.unwrap_err().get_status(),
        Some(403)
    );
    client
        .execute_operations(0, parse_operations([build_mine(42, 5)]))
        .await
        .unwrap();
    let entries = client.read_feed(0, 0).await.unwrap().entries;
    assert_eq!((entries.len(), entries[0].caller.as_str()), (1, "gateway"));

    let mut stream = client.stream_changes(0, ChangeQuery::default());
    stream.read_change_set().await.unwrap();
    cluster.client.revoke_token("gateway").await.unwrap();
    poll_until(async || {
        stream
            .read_change_set()
            .await
            .is_err_and(|error| error.get_status() == Some(401))
    })
    .await;
    assert_eq!(
        cluster
            .client
            .revoke_token("bootstrap")
            .await
            .unwrap_err()
            .get_status(),
        Some(400)
    );
}

#[tokio::test]
async fn https_requires_the_authority_of_the_cluster() {
    let cluster =
        HttpCluster::start_with_config(3, |http| http.url = http.url.replace("http:", "https:"));
    assert_eq!(cluster.client.get_world().await.unwrap().name, "test");

    let (_directory, other_configs) = write_configs(3);
    let other_authority =
        std::fs::read_to_string(&other_configs[0].tls.as_ref().unwrap().ca_file).ok();
    let plaintext_urls = vec![format!(
        "http://{}",
        cluster.get_http_config().listen_address
    )];
    let config = ClientConfig {
        retry_timeout: Duration::ZERO,
        ..cluster.client_config.clone()
    };
    for config in [
        ClientConfig {
            ca_certificate: other_authority,
            ..config.clone()
        },
        ClientConfig {
            urls: plaintext_urls,
            ..config
        },
    ] {
        let result = Client::new(config).unwrap().get_world().await;
        assert!(
            matches!(result, Err(ClientError::Transport { .. })),
            "{result:?}"
        );
    }
}

#[tokio::test]
async fn removed_node_refuses_a_revoked_token() {
    let cluster = HttpCluster::start(4);
    let secret = create_token(&cluster, "gateway", &[Scope::Read]).await;
    poll_until(async || {
        let request = cluster.build_request(Method::PUT, "/v1/nodes/0/state");
        fetch_json(request.body(r#"{"state": "removed"}"#)).await.1["state"] == "removed"
    })
    .await;
    wait_until(|| cluster.nodes[0].get_cluster_view().iter_members().count() == 3);
    cluster.client.revoke_token("gateway").await.unwrap();
    poll_until(async || {
        let request = cluster.build_anonymous_request(Method::GET, "/v1/world");
        fetch_json(request.bearer_auth(&secret)).await.0 == 401
    })
    .await;
}
