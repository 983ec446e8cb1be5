//! Counts of the fault paths that ran, so that a passing run is known not to be vacuous.

use std::collections::BTreeMap;

use strum::{EnumIter, IntoEnumIterator};

/// A condition that the random schedules must reach.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, EnumIter)]
pub enum FaultPath {
    /// The network dropped a packet.
    PacketDropped,
    /// The network delivered a packet more than once.
    PacketDuplicated,
    /// A power loss dropped or tore an unsynced sector.
    SectorTorn,
    /// A node stopped because a write failed.
    WriteFailed,
    /// A node started on a corrupt log.
    LogCorrupt,
    /// A `cpu_steal` pause delayed an event of a node.
    CpuStolen,
    /// A disk was replaced with an earlier copy.
    DiskRolledBack,
    /// A disk was emptied.
    DiskWiped,
    /// A second process started from a copy of a node's disk.
    IdentityDuplicated,
    /// A node finished a graceful shutdown.
    ShutdownCompleted,
    /// Another node took over a region.
    LeaderChanged,
    /// A rejoin found a peer's log ahead of its own.
    RejoinLagged,
    /// A message from or to an earlier incarnation was discarded.
    MessageFenced,
    /// A replica received a snapshot after the world's creation.
    SnapshotInstalled,
    /// A follower fetched a byte of a blob from its leader.
    BlobDownloaded,
    /// A node started without a blob that one of its snapshots names.
    BlobMissing,
    /// A group's membership changed after the world's creation.
    MembershipChanged,
    /// A group compacted its log.
    LogCompacted,
    /// A job applied a leader's records while it executed further writes.
    CommitJobFinished,
    /// A tick was refused because too many records were uncommitted.
    TickBackpressure,
    /// A host dropped a tick after writing to it.
    TickRolledBack,
    /// A deposed leader tried to commit a tick that it had begun earlier.
    StaleTickRefused,
    /// A proposed tick was overwritten by a later leader.
    TickDiscarded,
    /// A snapshot or a removal replaced the log of a leader that had unresolved ticks.
    TickOutcomeUnknown,
    /// A region was paused after repeated physics failures.
    RegionPaused,
    /// An escrow bound refused outflow.
    LinkThrottled,
    /// A repeated command received its original result.
    CommandDeduplicated,
    /// A command that was not admitted was found not to have been executed.
    RefusalVerified,
    /// A node asked its target about a large request, instead of repeating it.
    LargeRequestQueried,
    /// The target lacked that request, and got it again.
    LargeRequestResent,
    /// An audit could not reach every region.
    AuditIncomplete,
    /// A linearizable read was compared with the acknowledged writes.
    ReadVerified,
    /// A region refused to create an account that another one had created.
    CreationRefused,
    /// A command got no answer from the account registry in time.
    AccountUnresolved,
    /// A command inside a tick was applied after its failure had started a claim.
    TickClaimUsed,
    /// A lookup that found an account in a region was compared with the acknowledged carries.
    AccountLocated,
    /// A lookup found an account in transit.
    ParcelLocated,
    /// The account registry discarded its entries while clients used it.
    RegistryRebuilt,
    /// An offer was accepted after its cancellation had been acknowledged.
    CancellationLost,
    /// An offer could no longer be accepted.
    AcceptanceRefused,
    /// An account was closed, and its ID was used again.
    AccountRecreated,
    /// A transfer returned because its recipient had closed meanwhile.
    TransferReturned,
    /// The final balances of the traders were compared with their acknowledged commands.
    TradesVerified,
    /// An idle account lost its decoded form.
    AccountEvicted,
    /// A node asked a region to retain fewer commands.
    RetentionLimited,
    /// A request waited for the state of an account on disk.
    AccountLoaded,
    /// An entry of an account that had been idle was compared with its acknowledged writes.
    ProfileVerified,
    /// The history of every account was added up and compared with a cut.
    HistoryVerified,
    /// An heir served the history of a removed region.
    InheritedHistoryRead,
    /// A quantity was added to the running world.
    QuantityAdded,
    /// The operator released a blocked group.
    GroupRecovered,
    /// A salvage found every commit.
    SalvageComplete,
    /// A salvage adjusted regions that lacked commits.
    SalvageAdjusted,
    /// An added region was removed into its heir.
    RegionRemoved,
    /// Wake rates changed the tick rate of an added region.
    WakeLevelChanged,
    /// A fault delayed a change of the topology beyond its first request.
    TopologyChangeDelayed,
    /// An heir answered a command that its removed region had not executed.
    HeirRefusedCommand,
    /// A backup had a stopped region, or a border at only one of its ends.
    CutWithinTopologyChange,
    /// A finalization was refused, because a node was outdated or silent.
    FinalizationRefused,
    /// A running node was restarted with the earlier release.
    ReleaseRolledBack,
    /// The earlier release was refused by a data directory of the next format.
    ReleaseRefusedByDisk,
    /// The earlier release stopped, because a peer or the directory had activated the next format.
    ReleaseRefusedByPeer,
    /// A lost segment delayed the session of a remote host.
    SessionStalled,
    /// The connection of a running remote host was reset.
    SessionReset,
    /// A remote host kept its lease through a storage failover or a new connection.
    LeaseResumed,
    /// A lease ended without its holder's last record.
    LeaseRevoked,
    /// A remote host damaged a record that it sent.
    RecordDamaged,
    /// A storage leader refused a damaged record.
    RecordRefused,
    /// A record arrived after the end of its lease.
    StaleRecordIgnored,
}

/// How often each fault path ran.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Coverage(BTreeMap<FaultPath, u64>);

impl Coverage {
    /// Returns how often `path` ran.
    pub fn get_count(&self, path: FaultPath) -> u64 {
        self.0.get(&path).copied().unwrap_or(0)
    }

    /// Returns the paths that never ran.
    pub fn list_missing_paths(&self) -> Vec<FaultPath> {
        FaultPath::iter()
            .filter(|&path| self.get_count(path) == 0)
            .collect()
    }

    /// Adds the counts of `other`.
    pub fn merge(&mut self, other: &Self) {
        other
            .0
            .iter()
            .for_each(|(&path, &count)| self.add_count(path, count));
    }

    pub(crate) fn add_count(&mut self, path: FaultPath, count: u64) {
        if count > 0 {
            *self.0.entry(path).or_default() += count;
        }
    }

    pub(crate) fn mark_path(&mut self, path: FaultPath) {
        self.add_count(path, 1);
    }
}
