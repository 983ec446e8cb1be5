//! One replica of one group.
//!
//! Each part owns its fields and acts on [`Consensus`]; [`Replica`] only orders their calls. Inputs
//! change `raft`'s state, and [`Replica::advance`] then derives every write, message and event from
//! it, in the order that Raft requires. `Raft::tick` is never called: elections follow the liveness
//! of the leader's node, so an idle group has no timer.

mod consensus;
mod demotion;
mod download;
mod download_window;
mod election;
mod handover;
mod inbound;
mod installation;
mod leader;
mod operations;
mod rejoin;
mod reporter;
mod roles;
mod snapshot;
mod startup;
mod writer;

use raft::StateRole;
use raft::eraftpb::{Message, MessageType};
use zinc_flux_prefetch::RecordArena;

use self::consensus::Consensus;
use self::demotion::find_demotion;
use self::download::Download;
use self::election::ElectionTimer;
use self::handover::Handover;
use self::installation::Repair;
use self::leader::Leadership;
use self::rejoin::Rejoin;
use self::reporter::Reporter;
pub(crate) use self::roles::{IndexEntry, Roles};
use self::snapshot::Snapshotter;
pub(crate) use self::startup::InitialState;
use self::writer::LogWriter;
use crate::context::Context;
use crate::membership::{Member, collect_nodes};
use crate::message::{GroupMessage, Readiness};
use crate::{GroupId, NodeId};

pub(crate) struct Replica {
    consensus: Consensus,
    writer: LogWriter,
    rejoin: Rejoin,
    election_timer: ElectionTimer,
    /// Present exactly while `raft` leads.
    leadership: Option<Leadership>,
    handover: Option<Box<Handover>>,
    snapshotter: Snapshotter,
    download: Option<Box<Download>>,
    repair: Option<Box<Repair>>,
    reporter: Reporter,
    received_entries: RecordArena,
    is_host_ready: bool,
    /// Whether a message arrived since the last idle check.
    has_received_message: bool,
    pub index: IndexEntry,
}

impl Replica {
    pub fn new(context: &Context, state: InitialState) -> Self {
        Self {
            is_host_ready: context.config.is_host_initially_ready
                || state.consensus.group == GroupId::DIRECTORY,
            consensus: state.consensus,
            writer: state.writer,
            rejoin: state.rejoin,
            election_timer: ElectionTimer::default(),
            leadership: None,
            handover: None,
            snapshotter: Snapshotter::default(),
            download: None,
            repair: None,
            reporter: Reporter::default(),
            received_entries: RecordArena::default(),
            has_received_message: true,
            index: IndexEntry::default(),
        }
    }

    /// Performs everything that the inputs since the last call have made due.
    pub fn advance(&mut self, context: &mut Context) {
        self.writer.observe_syncs(context, &mut self.consensus);
        self.update_leadership(context);
        self.advance_download(context);
        self.write_and_apply(context);
        self.advance_repair(context);
        for voter in self.rejoin.advance(context, &mut self.consensus) {
            self.send_follower_status(context, voter);
        }
        self.advance_handover(context);
        self.advance_leadership(context);
        if self.leadership.is_none() {
            self.advance_election(context);
            self.update_leadership(context);
            self.writer.write_changes(context, &mut self.consensus);
        }
        let (readiness, consensus) = (self.get_readiness(context), &mut self.consensus);
        (self.reporter).send_messages(context, consensus, &self.writer, readiness);
        if let Some(Leadership { followers, .. }) = &self.leadership {
            self.snapshotter.unneeded_index = followers.get_unneeded_index(context, consensus);
        }
        self.snapshotter
            .compact_log(consensus, self.repair.is_some());
        self.snapshotter.queue_transfer(context, consensus);
        if self.writer.has_unsynced_writes() && self.depends_on_sync() {
            self.writer.await_syncs(context, self.consensus.group);
        }
    }

    fn is_ready_to_lead(&self) -> bool {
        self.is_host_ready && self.repair.is_none()
    }

    /// Whether a sync could let this replica progress without any further input.
    fn depends_on_sync(&self) -> bool {
        let log = &self.consensus.raft.raft_log;
        self.consensus.membership.has_single_voter()
            || !self.rejoin.is_finished()
            || self.handover.is_some()
            || log.applied < log.committed
            || (self.leadership.as_ref())
                .is_some_and(|leadership| leadership.followers.is_any_ahead(&self.consensus))
    }

    fn get_readiness(&self, context: &Context) -> Readiness {
        if self.rejoin.is_probing() {
            Readiness::Probing
        } else if !self.rejoin.is_finished() || self.consensus.has_faster_voter(context) {
            Readiness::Lagging
        } else if self.is_ready_to_lead() {
            Readiness::ReadyToLead
        } else {
            Readiness::Following
        }
    }

    fn send_follower_status(&self, context: &mut Context, receiver: Member) {
        let readiness = self.get_readiness(context);
        reporter::send_follower_status(context, &self.consensus, &self.writer, readiness, receiver);
    }

    /// Creates or drops `leadership` after a change of `raft`'s role or term.
    fn update_leadership(&mut self, context: &mut Context) {
        let (group, raft) = (self.consensus.group, &mut self.consensus.raft);
        let term = (raft.state == StateRole::Leader).then_some(raft.term);
        if term == self.leadership.as_ref().map(Leadership::get_term) {
            return;
        }
        if let Some(mut leadership) = self.leadership.take() {
            leadership.resign(context, group);
        }
        raft.read_states.clear();
        self.election_timer = ElectionTimer::default();
        if term.is_some() {
            assert!(
                !self.rejoin.is_probing(),
                "group {group}: a replica leads term {term:?} before it has read the other voters"
            );
            self.leadership = Some(Leadership::new(&self.consensus));
            context.counters.election_count += 1;
            context.counters.failover_count +=
                u64::from(self.handover.as_deref().is_none_or(Handover::is_failover));
        } else {
            self.election_timer.await_election(context, group);
        }
    }

    fn write_and_apply(&mut self, context: &mut Context) {
        let consensus = &mut self.consensus;
        self.writer.write_changes(context, consensus);
        while let Some(previous) = consensus.apply_entries(context) {
            context.counters.membership_change_count += 1;
            // No later rejoin may wait for a replica that this change removes.
            self.writer.request_durable_commit_index();
            let Some(leadership) = &mut self.leadership else {
                continue;
            };
            leadership.followers.update_members(consensus);
            // No append tells a removed member, or the followers of an idle group, of the commit.
            for node in collect_nodes(previous.iter_members()) {
                let message = GroupMessage::CommittedMembership(consensus.membership.clone());
                context.send(node, consensus.group, message);
            }
        }
        if let Some(leadership) = &mut self.leadership {
            leadership.update_phase(context, consensus);
        }
    }

    fn is_handing_over(&self) -> bool {
        (self.handover.as_ref()).is_some_and(|handover| handover.is_outgoing(&self.consensus))
    }

    fn can_change_membership(&self) -> bool {
        self.is_serving() && !self.consensus.raft.has_pending_conf() && !self.is_handing_over()
    }

    fn advance_leadership(&mut self, context: &mut Context) {
        let (can_change_membership, is_handing_over) =
            (self.can_change_membership(), self.is_handing_over());
        let is_ready = self.is_ready_to_lead();
        let (readiness, consensus) = (self.get_readiness(context), &mut self.consensus);
        let Some(leadership) = &mut self.leadership else {
            return;
        };
        if can_change_membership {
            let followers = &leadership.followers;
            (leadership.reconfiguration).advance(context, consensus, followers, readiness);
        }
        self.writer.write_changes(context, consensus);
        let permits_lazy_follower = !leadership.is_reconfiguring(consensus);
        (leadership.followers).send_appends(context, consensus, permits_lazy_follower);
        leadership.reads.advance(context, consensus);
        if !is_handing_over
            && let Some(successor) =
                leadership.find_required_successor(context, consensus, is_ready)
        {
            // The caller has not asked for this handover, so it would keep proposing.
            leadership.resign(context, consensus.group);
            self.handover = Some(Handover::begin_transfer(context, consensus, successor));
            self.advance_handover(context);
        }
    }

    /// Demotes a failed voter, or first asks the other follower to confirm `unreachable_node`.
    fn advance_demotion(&mut self, context: &mut Context, unreachable_node: Option<NodeId>) {
        if self.can_change_membership()
            && let Some(Leadership { followers, .. }) = &self.leadership
            && let Some(demotion) = find_demotion(context, &self.consensus, followers)
        {
            demotion.advance(context, &mut self.consensus, unreachable_node);
        }
    }

    fn advance_handover(&mut self, context: &mut Context) {
        let Some(handover) = &mut self.handover else {
            return;
        };
        for (arrival_time, message) in handover.take_deferred_messages() {
            // The log may have changed since the message arrived.
            let result = (self.consensus.check_log_bounds(&message))
                .and_then(|()| self.receive_raft_message(context, arrival_time, message));
            if let Err(error) = result {
                let group = self.consensus.group.0;
                tracing::warn!(group, %error, "deferred message was rejected");
            }
        }
        self.write_and_apply(context);
        let Some(mut handover) = self.handover.take() else {
            return;
        };
        if handover.poll_active(context, &self.consensus, &self.writer, self.is_serving()) {
            let followers = (self.leadership.as_ref()).map(|leadership| &leadership.followers);
            let (readiness, consensus) = (self.get_readiness(context), &mut self.consensus);
            handover.send_due_messages(context, consensus, followers, &self.writer, readiness);
            self.handover = Some(handover);
        } else if handover.is_outgoing(&self.consensus) {
            // In the same term, a delayed `MsgTimeoutNow` could still depose this leader after its
            // caller has resumed.
            self.step_down(context);
            let request = Message {
                msg_type: MessageType::MsgTimeoutNow,
                ..Message::default()
            };
            self.handle_timeout_now(context, request);
            self.advance_handover(context);
        }
    }

    fn advance_election(&mut self, context: &mut Context) {
        let (is_ready, consensus) = (self.is_ready_to_lead(), &mut self.consensus);
        if consensus.find_leader().is_some()
            || !(consensus.is_initialized() || self.rejoin.is_restoration())
            || self.rejoin.is_probing()
        {
            self.election_timer = ElectionTimer::default();
            return;
        }
        // A leader that a membership change has removed is no longer a leader.
        consensus.raft.leader_id = raft::INVALID_ID;
        if !(self.election_timer).poll_campaign(context, consensus, is_ready) {
            return;
        }
        if (self.election_timer).begin_attempt(context, consensus, &self.rejoin) {
            consensus.step_raft(Message {
                msg_type: MessageType::MsgHup,
                ..Message::default()
            });
        } else {
            for &voter in self.consensus.membership.iter_voters() {
                self.send_follower_status(context, voter);
            }
            if self.election_timer.has_retried() {
                self.rejoin.refresh_log_floor();
            }
        }
    }
}
