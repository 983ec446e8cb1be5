//! Chooses between the OpenMetrics and the Prometheus text format.

use axum::http::HeaderMap;
use axum::http::header::ACCEPT;

const OPEN_METRICS_CONTENT_TYPE: &str =
    "application/openmetrics-text; version=1.0.0; charset=utf-8";
const PROMETHEUS_CONTENT_TYPE: &str = "text/plain; version=0.0.4; charset=utf-8";

/// Returns the content type that `headers` prefer, and the OpenMetrics `text` in that format.
pub(super) fn negotiate_format(headers: &HeaderMap, text: String) -> (&'static str, String) {
    let quality = find_quality(headers, "application/openmetrics-text");
    if quality > 0.0 && quality >= find_quality(headers, "text/plain") {
        (OPEN_METRICS_CONTENT_TYPE, text)
    } else {
        (PROMETHEUS_CONTENT_TYPE, convert_to_prometheus(&text))
    }
}

/// Returns the highest `q` with which `Accept` names `media_type`, or 0.
fn find_quality(headers: &HeaderMap, media_type: &str) -> f32 {
    let values = (headers.get_all(ACCEPT).iter()).filter_map(|value| value.to_str().ok());
    let qualities = values
        .flat_map(|value| value.split(','))
        .filter_map(|range| {
            let mut parts = range.split(';').map(str::trim);
            parts
                .next()
                .filter(|name| name.eq_ignore_ascii_case(media_type))?;
            parts
                .find_map(|part| part.strip_prefix("q="))
                .map_or(Some(1.0), |text| text.parse().ok())
        });
    qualities.fold(0.0, f32::max)
}

/// The samples are the same. A counter's metadata names its sample, and nothing marks the end.
fn convert_to_prometheus(text: &str) -> String {
    let (mut output, mut lines) = (String::with_capacity(text.len()), text.lines().peekable());
    while let Some(line) = lines.next() {
        let find_counter = |line: &str| {
            Some(
                line.strip_prefix("# TYPE ")?
                    .strip_suffix(" counter")?
                    .to_owned(),
            )
        };
        // The `HELP` line of a family precedes its `TYPE` line.
        let counter = find_counter(line)
            .or_else(|| find_counter(lines.peek().filter(|_| line.starts_with("# HELP "))?));
        match counter {
            Some(name) => {
                output += &line.replacen(&format!(" {name} "), &format!(" {name}_total "), 1)
            }
            None if line == "# EOF" => continue,
            None => output += line,
        }
        output.push('\n');
    }
    output
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_scraper_that_prefers_open_metrics_gets_it() {
        let gauge = "# HELP up Up.\n# TYPE up gauge\nup 1\n";
        let open_text = format!(
            "{gauge}# HELP ticks All ticks run.\n# TYPE ticks counter\nticks_total 7\n# EOF\n"
        );
        let plain_text = format!(
            "{gauge}# HELP ticks_total All ticks run.\n# TYPE ticks_total counter\nticks_total 7\n"
        );
        for (accept, is_open) in [
            ("*/*", false),
            ("text/plain;version=0.0.4", false),
            ("application/openmetrics-text; q=0", false),
            (
                "application/openmetrics-text;q=0.2, text/plain;q=0.7",
                false,
            ),
            (
                "application/openmetrics-text;version=1.0.0;q=0.5,text/plain;version=0.0.4;q=0.3,*/*;q=0.1",
                true,
            ),
            ("Application/OpenMetrics-Text", true),
        ] {
            let headers = HeaderMap::from_iter([(ACCEPT, accept.parse().unwrap())]);
            let expected = match is_open {
                true => (OPEN_METRICS_CONTENT_TYPE, open_text.clone()),
                false => (PROMETHEUS_CONTENT_TYPE, plain_text.clone()),
            };
            assert_eq!(
                negotiate_format(&headers, open_text.clone()),
                expected,
                "{accept}"
            );
        }
    }
}
