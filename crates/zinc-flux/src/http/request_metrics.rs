//! What the HTTP server itself counts.

use std::time::Duration;

use axum::http::StatusCode;
use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::gauge::Gauge;
use prometheus_client::metrics::histogram::{Histogram, exponential_buckets};
use prometheus_client::registry::Registry;

use super::problem::ApiError;

pub struct HttpMetrics {
    pub refused_connections: Counter,
    pub stream_reads: Counter,
    pub subscriptions: Gauge,
    responses: Family<[(&'static str, u16); 1], Counter>,
    durations: Histogram,
}

impl Default for HttpMetrics {
    fn default() -> Self {
        Self {
            refused_connections: Counter::default(),
            stream_reads: Counter::default(),
            subscriptions: Gauge::default(),
            responses: Family::default(),
            durations: Histogram::new(exponential_buckets(0.001, 2.0, 14)),
        }
    }
}

impl HttpMetrics {
    pub fn record_response(&self, status: StatusCode, duration: Duration) {
        self.responses
            .get_or_create(&[("status", status.as_u16())])
            .inc();
        self.durations.observe(duration.as_secs_f64());
    }

    /// Counts the 429 or 503 of commands or reads in a batch or a stream, which have no response of their own.
    pub(super) fn record_command_errors(&self, error: &ApiError, command_count: usize) {
        if error.0.is_retryable() {
            (self.responses.get_or_create(&[("status", error.0.status)]))
                .inc_by(command_count as u64);
        }
    }

    pub fn register_metrics(&self, registry: &mut Registry) {
        registry.register(
            "http_responses",
            "HTTP responses, and commands and reads of batches and streams that got 429 or 503",
            self.responses.clone(),
        );
        registry.register(
            "http_request_duration_seconds",
            "Time until the response headers",
            self.durations.clone(),
        );
        registry.register(
            "http_stream_reads",
            "Reads that read streams have admitted",
            self.stream_reads.clone(),
        );
        registry.register(
            "http_subscriptions",
            "Open subscriptions to cells",
            self.subscriptions.clone(),
        );
        registry.register(
            "http_refused_connections",
            "Connections beyond max_connection_count",
            self.refused_connections.clone(),
        );
    }
}
