//! The formats of `/metrics`, and its series about the process.

use std::time::SystemTime;

use reqwest::Method;

use super::HttpCluster;

#[tokio::test]
async fn metrics_follow_accept_and_describe_the_process() {
    let cluster = HttpCluster::start(1);
    for (accept, counter_name) in [
        ("text/plain", "zinc_flux_ticks_total"),
        ("application/openmetrics-text", "zinc_flux_ticks"),
    ] {
        let request = cluster.build_request(Method::GET, "/metrics");
        let response = request.header("Accept", accept).send().await.unwrap();
        assert!(
            response.headers()["content-type"]
                .to_str()
                .unwrap()
                .starts_with(accept)
        );
        let text = response.text().await.unwrap();
        assert!(
            text.contains(&format!("\n# HELP {counter_name} ")),
            "{text}"
        );
        assert!(
            text.contains(&format!("\n# TYPE {counter_name} counter\n")),
            "{text}"
        );
        assert_eq!(text.ends_with("# EOF\n"), accept != "text/plain");
        let read_value = |name: &str| {
            let value = text
                .lines()
                .find_map(|line| line.strip_prefix(name)?.strip_prefix(' '));
            value
                .unwrap_or_else(|| panic!("{name} is not in {text}"))
                .parse::<f64>()
                .unwrap()
        };
        assert_eq!(
            read_value("zinc_flux_format_version"),
            read_value("zinc_flux_max_format_version")
        );
        if cfg!(target_os = "linux") {
            let unix_time_s = SystemTime::UNIX_EPOCH.elapsed().unwrap().as_secs_f64();
            let age_s = unix_time_s - read_value("process_start_time_seconds");
            assert!((-2.0..86_400.0).contains(&age_s), "age_s is {age_s}");
            let resident_bytes = read_value("process_resident_memory_bytes");
            assert!((1e6..read_value("process_virtual_memory_bytes")).contains(&resident_bytes));
        }
    }
}
