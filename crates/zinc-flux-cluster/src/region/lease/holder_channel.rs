//! Sends a storage leader's messages to the holder of a lease, and tracks what that has been told.

use std::ops::RangeInclusive;
use std::time::Duration;

use zinc_flux_ledger::{ForwardedValues, RegionId, RegionState};

use super::event_history::EventHistory;
use crate::context::Context;
use crate::host_sessions::SessionId;
use crate::message::host::{CommitReport, LeaderMessage, LeaderSettings, StorageMessage};
use crate::region::server::RegionServer;

/// The host gets the group's time range again once its extrapolation is wrong by this much.
const MAX_TIME_ERROR_MS: u64 = 50;

pub(super) struct HolderChannel {
    region: RegionId,
    epoch: u64,
    /// The session of the latest `Grant` or `Resume`.
    pub session: Option<SessionId>,
    /// The sequence and the pointer version that the host knows, unless it needs a report in any case.
    reported_progress: Option<(u64, u64)>,
    /// The record up to which the host has every event.
    event_sequence: u64,
    /// The latest time range that the host was sent, and when.
    time_range: (RangeInclusive<u64>, Duration),
    /// The values of the latest `ValueSummary`.
    summarized_values: ForwardedValues,
}

impl HolderChannel {
    pub fn new(state: &RegionState, epoch: u64) -> Self {
        Self {
            region: state.get_id(),
            epoch,
            session: None,
            reported_progress: Some((0, state.get_pointer_version())),
            event_sequence: 0,
            time_range: (0..=0, Duration::ZERO),
            summarized_values: ForwardedValues::default(),
        }
    }

    pub fn send_message(&self, context: &mut Context, message: LeaderMessage) {
        if let Some(session) = self.session {
            let message = StorageMessage::Lease {
                region: self.region,
                epoch: self.epoch,
                message,
            };
            context.host_sessions.send_message(session, &message);
        }
    }

    /// Sends `message`, whose markers `values` must include.
    pub fn send_input(
        &mut self,
        context: &mut Context,
        values: &ForwardedValues,
        message: LeaderMessage,
    ) {
        if !self.summarized_values.is_same_version(values) {
            self.summarized_values = values.clone();
            self.send_message(
                context,
                LeaderMessage::ValueSummary(values.encode_summary()),
            );
        }
        self.send_message(context, message);
    }

    pub fn build_settings(
        &mut self,
        context: &Context,
        server: &mut RegionServer,
    ) -> LeaderSettings {
        self.time_range = (server.compute_time_range_ms(context), context.now.monotonic);
        LeaderSettings {
            term: server.term,
            format_version: context.get_format_version(),
            time_range_ms: self.time_range.0.clone(),
            commit_allowance: context.get_commit_allowance(),
        }
    }

    pub fn correct_time_range(&mut self, context: &mut Context, server: &mut RegionServer) {
        let (now, range_ms) = (context.now.monotonic, server.compute_time_range_ms(context));
        let (sent_range_ms, send_time) = &self.time_range;
        let age_ms = (now - *send_time).as_millis() as u64;
        let is_wrong = |sent_ms: &u64, time_ms: &u64| {
            sent_ms.saturating_add(age_ms).abs_diff(*time_ms) > MAX_TIME_ERROR_MS
        };
        if is_wrong(sent_range_ms.start(), range_ms.start())
            || is_wrong(sent_range_ms.end(), range_ms.end())
        {
            self.time_range = (range_ms.clone(), now);
            self.send_message(context, LeaderMessage::TimeRange(range_ms));
        }
    }

    /// Makes a report due, with the events of the records after `event_sequence`.
    pub fn restart_reports(&mut self, event_sequence: u64) {
        (self.reported_progress, self.event_sequence) = (None, event_sequence);
        // The latest summary may have been lost with its session.
        self.summarized_values = ForwardedValues::default();
    }

    /// Tells the host that its records up to `sequence` have committed, unless it knows all that follows from them.
    pub fn report_commits(
        &mut self,
        context: &mut Context,
        (state, history): (&RegionState, &EventHistory),
        sequence: u64,
    ) {
        let progress = Some((sequence, state.get_pointer_version()));
        let events = history.list_events_after(self.event_sequence);
        if std::mem::replace(&mut self.reported_progress, progress) == progress && events.is_empty()
        {
            return;
        }
        // A committed record whose application is deferred has no events.
        self.event_sequence = (self.event_sequence.max(history.get_sequence())).max(sequence);
        let report = CommitReport {
            sequence,
            format_version: context.get_format_version(),
            pointer_version: state.get_pointer_version(),
            event_sequence: self.event_sequence,
            events,
        };
        self.send_message(context, LeaderMessage::Committed(report));
    }
}
