//! Messages that take longer than the client's timeouts to pass a throttling proxy.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};

use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use zinc_flux_client::api::StateValue;

use super::*;

const STEP_BYTES: usize = 512;
const STEP_DURATION: Duration = Duration::from_millis(40);
/// It takes over 5 s, and the client closes a silent stream after 2 s.
const VALUE_BYTES: usize = 64 << 10;

#[derive(Default)]
struct Proxy {
    connection_count: AtomicUsize,
    /// While it is set, the first connection delivers nothing.
    is_stalled: AtomicBool,
}

impl Proxy {
    /// Returns a client whose only path to `cluster` is the proxy.
    async fn start_client(self: &Arc<Self>, cluster: &HttpCluster) -> Client {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let url = format!("http://{}", listener.local_addr().unwrap());
        let address = cluster.get_http_config().url.replace("http://", "");
        let proxy = self.clone();
        tokio::spawn(async move {
            while let Ok((client, _)) = listener.accept().await {
                let is_first = proxy.connection_count.fetch_add(1, Ordering::Relaxed) == 0;
                let node = TcpStream::connect(&address).await.unwrap();
                let ((client_reader, client_writer), (node_reader, node_writer)) =
                    (client.into_split(), node.into_split());
                tokio::spawn((proxy.clone()).copy_bytes(client_reader, node_writer, is_first));
                tokio::spawn((proxy.clone()).copy_bytes(node_reader, client_writer, is_first));
            }
        });
        cluster.create_client(|config| (config.urls, config.routes_to_leaders) = (vec![url], false))
    }

    async fn copy_bytes(
        self: Arc<Self>,
        mut reader: impl AsyncRead + Unpin,
        mut writer: impl AsyncWrite + Unpin,
        can_stall: bool,
    ) -> std::io::Result<()> {
        let mut buffer = [0; STEP_BYTES];
        while let length @ 1.. = reader.read(&mut buffer).await? {
            if can_stall && self.is_stalled.load(Ordering::Relaxed) {
                std::future::pending::<()>().await;
            }
            writer.write_all(&buffer[..length]).await?;
            tokio::time::sleep(STEP_DURATION).await;
        }
        Ok(())
    }
}

fn build_large_put() -> Vec<Operation> {
    vec![Operation::Put {
        account: None,
        key: "map".to_owned(),
        value: StateValue(vec![7; VALUE_BYTES]),
        expected_version: None,
    }]
}

#[tokio::test]
async fn a_slow_command_outlasts_the_ping_timeout() {
    let cluster = HttpCluster::start(1);
    let client = Arc::<Proxy>::default().start_client(&cluster).await;
    (client.execute_operations(0, build_large_put()).await).unwrap();
    let entry = cluster.client.read_state(0, "map").await.unwrap();
    assert_eq!(entry.value, StateValue(vec![7; VALUE_BYTES]));
}

#[tokio::test]
async fn a_slow_reply_outlasts_the_ping_timeout() {
    let cluster = HttpCluster::start(1);
    let put = cluster.client.execute_operations(0, build_large_put());
    put.await.unwrap();
    let client = Arc::<Proxy>::default().start_client(&cluster).await;
    let entry = client.read_state(0, "map").await.unwrap();
    assert_eq!(entry.value, StateValue(vec![7; VALUE_BYTES]));
}

#[tokio::test]
async fn a_stream_that_stalls_within_a_command_is_replaced() {
    let (cluster, proxy) = (HttpCluster::start(1), Arc::<Proxy>::default());
    let client = proxy.start_client(&cluster).await;
    let stall_proxy = async {
        tokio::time::sleep(20 * STEP_DURATION).await;
        proxy.is_stalled.store(true, Ordering::Relaxed);
    };
    let (result, ()) = tokio::join!(client.execute_operations(0, build_large_put()), stall_proxy);
    result.unwrap();
    assert!(proxy.connection_count.load(Ordering::Relaxed) > 1);
}
