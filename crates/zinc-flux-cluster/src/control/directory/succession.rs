//! What the directory gives to a salvage, and takes from it in the restored world.
//!
//! Invariant: the inherited tokens and results precede the world's creation in the log, so no node
//! refuses a token as unknown or executes a key again. The inherited members follow it, so no region is placed on a removed node.

use std::collections::BTreeMap;

use bytes::Bytes;
use zinc_flux_ledger::salvage::SalvageRecord;
use zinc_flux_replication::{LogId, NodeId};

use super::leader::propose_command;
use super::state::DirectoryCommand;
use super::{Directory, DirectoryState};
use crate::context::Context;
use crate::control::salvage::DirectorySummary;
use crate::message::view_pages::PageKey;
use crate::message::{
    ControlError, InheritedAccess, Member, MemberState, TokenRecord, TopologyChange,
};

impl Directory {
    /// Returns whether a lossy recovery before `term` may have discarded changes that this replica lacks.
    pub fn has_unfinished_recovery(&self, term: u64) -> bool {
        self.state.changes.has_unfinished_recovery(term)
    }

    /// Summarizes the state after the uncommitted `entries`, with which the log ends at `last_log_id`.
    pub fn build_summary<'a>(
        &self,
        entries: impl Iterator<Item = (u64, &'a Bytes)>,
        last_log_id: LogId,
    ) -> postcard::Result<DirectorySummary> {
        let mut state = DirectoryState::decode_snapshot(&self.state.encode_snapshot())?;
        for (index, data) in entries {
            let log_id = LogId {
                index,
                ..last_log_id
            };
            // A refused command changes nothing.
            _ = state.apply_command(log_id, postcard::from_bytes(data)?);
        }
        let changes = state.changes.iter_pending_changes();
        Ok(DirectorySummary {
            definition: state.build_definition().ok(),
            topology: (*state.changes.topology).clone(),
            initial_totals: state.find_initial_totals(),
            pending_changes: (changes.map(|(version, change)| (version, change.to_string())))
                .collect(),
            pending_removals: (state.changes.iter_pending_changes())
                .filter_map(|(version, change)| match change {
                    TopologyChange::RemoveRegion { region, .. } => Some((version, *region)),
                    _ => None,
                })
                .collect(),
            request_results: state.collect_results(),
            additions: state.changes.list_pending_additions(&state.view),
            input_checksum: state.plan.as_ref().map(|plan| plan.input_checksum),
            salvages: state.salvages.to_vec(),
            ..DirectorySummary::from_view(&state.view)
        })
    }
}

impl DirectoryState {
    /// Call it on the leader before it plans the world's creation.
    pub(super) fn propose_inheritance(
        &self,
        context: &mut Context,
        access: &InheritedAccess,
    ) -> Result<(), ControlError> {
        if self.plan.is_some() {
            return Ok(());
        }
        let bytes = &access.request_results;
        if !bytes.is_empty() && self.collect_results().encode(&[]) != *bytes {
            let results = postcard::from_bytes(bytes).map_err(|error| {
                ControlError::Invalid(format!("request_results is invalid: {error}"))
            })?;
            propose_command(context, &DirectoryCommand::InheritResults(results));
        }
        if *self.salvages != access.salvages {
            let command = DirectoryCommand::InheritSalvages(access.salvages.clone());
            propose_command(context, &command);
        }
        if self.view.tokens != access.tokens {
            propose_command(
                context,
                &DirectoryCommand::InheritTokens(access.tokens.clone()),
            );
        }
        Ok(())
    }

    /// Call it on the leader after it has proposed the world's creation.
    pub(super) fn propose_inherited_members(
        &self,
        context: &mut Context,
        access: &InheritedAccess,
    ) {
        if !self.view.is_running() && !access.members.is_empty() {
            propose_command(
                context,
                &DirectoryCommand::InheritMembers(access.members.clone()),
            );
        }
    }

    pub(super) fn inherit_tokens(&mut self, version: LogId, tokens: Vec<TokenRecord>) {
        if self.plan.is_none() {
            self.view.tokens = tokens;
            self.view.mark_changed(PageKey::Tokens, version);
        }
    }

    pub(super) fn inherit_salvages(&mut self, salvages: Vec<SalvageRecord>) {
        if self.plan.is_none() {
            self.salvages = salvages.into();
        }
    }

    pub(super) fn inherit_members(&mut self, version: LogId, members: BTreeMap<NodeId, Member>) {
        if self.plan.is_none() {
            return;
        }
        for (node, member) in members {
            match self.view.members.get(&node).map(|joined| joined.state) {
                None => self.set_member(version, node, member),
                // It may already hold replicas. A refusal leaves it active, because the world needs it.
                Some(MemberState::Active) => {
                    _ = self.set_member_state(version, node, MemberState::Draining)
                }
                Some(_) => {}
            }
        }
    }
}
