//! Whether this node's replicas can stand in for another node.
//!
//! Invariant: a check passes only on reports that were requested after it began, because a replica
//! that was paused or cut off does not know of its demotion.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use zinc_flux_replication::GroupSet;

use super::Control;
use super::operation::{BroadcastPurpose, BroadcastResult};
use super::protocol::{Outcome, describe_group};
use crate::context::Context;
use crate::message::ControlResponse;
use crate::message::peer::{Confirmations, Directive, PeerRequest, PeerResponse};
use crate::request::ReplyTo;

const CONFIRMATION_TIMEOUT: Duration = Duration::from_secs(1);
/// A failed check is repeated for this long, because a handover briefly leaves a group without a leader.
const HANDOVER_TIMEOUT: Duration = Duration::from_millis(300);
const RETRY_INTERVAL: Duration = Duration::from_millis(50);

/// The groups in which this node must be a healthy voter.
#[derive(Default)]
pub(super) struct RequiredGroups {
    groups: GroupSet,
    /// From then on, a replica that is placed here is required only after its promotion.
    has_been_ready: bool,
    /// The groups that were placed elsewhere, and may have only two voters until this node is replaced.
    departed_groups: GroupSet,
    /// Whether the directory has named the departures from before this process.
    pub has_all_departures: bool,
    /// Whether `departed_groups` may contain one of those, which need not have had a replica here.
    has_initial_departures: bool,
    /// Whether the directory has missed a report of a node that kept its disk. A restart during its
    /// outage would otherwise leave the node unready.
    pub trusts_stored_view: bool,
}

impl RequiredGroups {
    /// Adds the departures that only the directory knows of, as after the loss of this node's disk.
    fn record_departures(&mut self, directives: &[Directive]) {
        for directive in directives {
            if let Directive::AwaitReplacements(groups) = directive {
                self.departed_groups |= groups;
            }
        }
        let is_confirmed = directives.contains(&Directive::ConfirmDepartures);
        self.has_all_departures |= is_confirmed;
        self.has_initial_departures =
            (self.has_initial_departures || is_confirmed) && !self.departed_groups.is_empty();
    }

    /// Follows the placement, and returns why the local replicas are not ready.
    pub fn check_replicas(
        &mut self,
        assigned_groups: &GroupSet,
        healthy_groups: &GroupSet,
    ) -> Vec<String> {
        let mut previous_groups = std::mem::replace(&mut self.groups, assigned_groups.clone());
        if self.has_been_ready {
            self.groups -= &(&(assigned_groups - healthy_groups) - &previous_groups);
        }
        previous_groups -= &self.groups;
        self.departed_groups |= &previous_groups;
        let lagging_groups = &self.groups - healthy_groups;
        self.has_been_ready |= lagging_groups.is_empty();
        describe_lagging_groups(&lagging_groups)
    }
}

#[derive(Default)]
pub(super) struct ReadinessChecks {
    is_broadcasting: bool,
    /// The callers that share the next broadcast, each with its deadline.
    waiters: Vec<(ReplyTo, Duration)>,
    /// Whether the next broadcast runs even without `waiters`.
    is_refresh_due: bool,
    next_broadcast_time: Duration,
}

impl ReadinessChecks {
    pub fn get_next_timeout(&self) -> Option<Duration> {
        let is_due = self.is_refresh_due || !self.waiters.is_empty();
        (is_due && !self.is_broadcasting).then_some(self.next_broadcast_time)
    }
}

impl Control {
    /// Handles the response to a report. Only a check drops a departed group, so one runs until the
    /// initial ones are dropped. A caller could otherwise find them in a later, unrelated outage.
    pub(super) fn record_departures(&mut self, directives: &[Directive]) {
        let required = &mut self.agent.required_groups;
        required.record_departures(directives);
        self.readiness_checks.is_refresh_due =
            required.has_initial_departures && required.has_been_ready;
    }

    pub(super) fn begin_readiness_check(
        &mut self,
        context: &mut Context,
        reply_to: ReplyTo,
    ) -> Outcome {
        let blockers = self.agent.check_readiness(context);
        if !blockers.is_empty() && !self.agent.required_groups.has_been_ready {
            return Ok(Some(ControlResponse::Blockers(blockers)));
        }
        let deadline = context.now.monotonic + HANDOVER_TIMEOUT;
        self.readiness_checks.waiters.push((reply_to, deadline));
        self.start_readiness_broadcast(context);
        Ok(None)
    }

    pub(super) fn start_readiness_broadcast(&mut self, context: &mut Context) {
        let checks = &mut self.readiness_checks;
        if checks
            .get_next_timeout()
            .is_none_or(|time| context.now.monotonic < time)
        {
            return;
        }
        (checks.is_broadcasting, checks.is_refresh_due) = (true, false);
        let mut nodes = BTreeSet::from([context.config.node_id]);
        let replication = &context.replication;
        nodes.extend((replication.iter_partners()).filter(|&node| replication.is_reachable(node)));
        let view = self.agent.get_view();
        let groups = self.agent.required_groups.departed_groups.iter();
        let mut candidates = BTreeSet::new();
        candidates.extend(groups.flat_map(|group| view.iter_candidate_nodes(group)));
        nodes.extend((candidates.into_iter()).filter(|&node| !replication.has_peer_failed(node)));
        self.operations.start_broadcast(
            context,
            &Vec::from_iter(nodes),
            &PeerRequest::GetConfirmations,
            CONFIRMATION_TIMEOUT,
            BroadcastPurpose::CheckReadiness(std::mem::take(&mut checks.waiters)),
        );
    }

    pub(super) fn finish_readiness_broadcast(
        &mut self,
        context: &mut Context,
        waiters: Vec<(ReplyTo, Duration)>,
        broadcast: BroadcastResult,
    ) {
        let mut blockers = self.agent.check_readiness(context);
        let mut confirmations = Confirmations::default();
        for response in broadcast.responses.values() {
            if let PeerResponse::Confirmations(other) = response {
                confirmations.led_groups |= &other.led_groups;
                confirmations.unhealthy_groups |= &other.unhealthy_groups;
                confirmations.unreplaced_groups |= &other.unreplaced_groups;
            }
        }
        if blockers.is_empty() {
            let confirmed_groups = &confirmations.led_groups - &confirmations.unhealthy_groups;
            let groups = &self.agent.required_groups.groups;
            blockers = describe_lagging_groups(&(groups - &confirmed_groups));
        }
        let view = Arc::clone(self.agent.get_view());
        let departed_groups = &mut self.agent.required_groups.departed_groups;
        *departed_groups -= &(&confirmations.led_groups - &confirmations.unreplaced_groups);
        *departed_groups = (departed_groups.iter())
            .filter(|&group| view.find_group_nodes(group).is_some())
            .collect();
        blockers.extend(departed_groups.iter().next().map(|group| {
            let (name, other_count) = (describe_group(group), departed_groups.len() - 1);
            format!("{name} and {other_count} other groups have not finished replacing this node")
        }));
        // The directory answers a new node's report before it has committed the registration.
        if blockers.is_empty() && !view.members.contains_key(&context.config.node_id) {
            blockers.push("the directory has not yet registered this node".to_owned());
        }
        let required = &self.agent.required_groups;
        if blockers.is_empty() && !required.has_all_departures && !required.trusts_stored_view {
            blockers.push(
                "the directory has not yet named the groups that are replacing this node"
                    .to_owned(),
            );
        }
        let (checks, now) = (&mut self.readiness_checks, context.now.monotonic);
        checks.is_broadcasting = false;
        for (reply_to, deadline) in waiters {
            if blockers.is_empty() || now >= deadline {
                let response = ControlResponse::Blockers(blockers.clone());
                context.send_control_response(reply_to, Ok(response));
            } else {
                checks.waiters.push((reply_to, deadline));
                checks.next_broadcast_time = now + RETRY_INTERVAL;
            }
        }
        self.start_readiness_broadcast(context);
    }
}

fn describe_lagging_groups(groups: &GroupSet) -> Vec<String> {
    Vec::from_iter(groups.iter().next().map(|group| {
        let (name, other_count) = (describe_group(group), groups.len() - 1);
        format!(
            "the replicas of {name} and {other_count} other groups have not caught up, or no leader counts them as voters"
        )
    }))
}
