//! The directory's record of the active format.
//!
//! Invariant: an activation takes effect only if each member at its log position was asked about it.

use std::collections::BTreeSet;

use zinc_flux_replication::NodeId;
use zinc_flux_storage::FORMAT_VERSION;

use super::leader::DirectoryLeader;
use super::reads::ReadKind;
use super::state::DirectoryCommand;
use super::{Directory, DirectoryState};
use crate::context::Context;
use crate::control::observations::LIVENESS_TIMEOUT;
use crate::control::protocol::{Outcome, format_nodes};
use crate::message::{
    ClusterView, ControlError, ControlRequest, ControlResponse, RequestError, UpgradeStatus,
};
use crate::request::ReplyTo;

impl Directory {
    pub fn is_leader(&self) -> bool {
        self.leader.is_some()
    }

    /// Proposes the activation of the target version of `status`, or answers why not.
    pub fn finalize_upgrade(
        &mut self,
        context: &mut Context,
        reply_to: ReplyTo,
        status: &UpgradeStatus,
    ) {
        let Some(leader) = &mut self.leader else {
            return context.respond(reply_to, Err(RequestError::NotLeader));
        };
        let outcome = leader.propose_activation(context, reply_to, status);
        // The successor of a deposed leader may have activated the format.
        (self.reads).send_outcome(context, reply_to, ReadKind::LinearizableRefusal, outcome);
    }
}

impl DirectoryLeader {
    /// Returns the latest format that all members support. A silent one may support no later one.
    pub fn choose_initial_format(&self, view: &ClusterView) -> Result<u8, ControlError> {
        let versions = Vec::from_iter(view.iter_members().map(|(node, _)| {
            let report = self.observations.get_live_report(node)?;
            Some(report.version.max_format_version)
        }));
        let version = versions.iter().flatten().min().copied().unwrap_or_default();
        if version <= FORMAT_VERSION || !versions.contains(&None) {
            Ok(version.max(FORMAT_VERSION))
        } else if self.observations.now < self.start_time + LIVENESS_TIMEOUT {
            let message = "the directory's new leader awaits the nodes' reports";
            Err(ControlError::Unavailable(message.to_owned()))
        } else {
            Ok(FORMAT_VERSION)
        }
    }

    fn propose_activation(
        &mut self,
        context: &mut Context,
        reply_to: ReplyTo,
        status: &UpgradeStatus,
    ) -> Outcome {
        let (version, blockers) = (status.get_target_version(), status.list_blockers());
        if version == status.active_format_version {
            return Ok(Some(ControlResponse::Done));
        }
        // A refusal would tell the operator that the earlier release may return.
        if self.is_finalizing_upgrade() {
            let message = "an earlier finalization awaits the directory's quorum";
            return Err(ControlError::Unavailable(message.to_owned()));
        }
        if !blockers.is_empty() {
            return Err(ControlError::Conflict(blockers.join("; ")));
        }
        let nodes = status.nodes.iter().map(|&(node, _)| node).collect();
        let command = DirectoryCommand::ActivateFormat { version, nodes };
        self.propose_for_request(
            context,
            reply_to,
            ControlRequest::FinalizeUpgrade.into(),
            &command,
        );
        Ok(None)
    }
}

impl DirectoryState {
    pub(super) fn activate_format(
        &mut self,
        version: u8,
        asked_nodes: &BTreeSet<NodeId>,
    ) -> Result<(), ControlError> {
        let members = self.view.iter_members().map(|(node, _)| node);
        let new_nodes = Vec::from_iter(members.filter(|node| !asked_nodes.contains(node)));
        if !new_nodes.is_empty() {
            return Err(ControlError::Unavailable(format!(
                "nodes {} have joined during the finalization; repeat it",
                format_nodes(&new_nodes)
            )));
        }
        self.format_version = self.format_version.max(version);
        Ok(())
    }
}
