//! The command line. Doc comments in this file are the text of `--help`.

mod archive;
mod region;

use std::num::{NonZeroU32, NonZeroUsize};
use std::path::PathBuf;
use std::time::Duration;

use clap::builder::{NonEmptyStringValueParser, PossibleValuesParser, TypedValueParser};
use clap::{Args, Parser, Subcommand, ValueEnum};
use zinc_flux::{SeedPeer, TickRate};
use zinc_flux_api::Scope;

pub const DEFAULT_PEER_PORT: u16 = 7400;
pub const DEFAULT_HTTP_PORT: u16 = 7401;
pub use self::archive::*;
pub use self::region::*;

const DEFAULT_DATA_DIRECTORY: &str = "zinc-flux-data";
const DEFAULT_CLUSTER_FILE: &str = "zinc-flux-data/cluster.json";

/// Run and operate a replicated, exactly conserved game world.
#[derive(Parser)]
#[command(
    name = "zinc-flux",
    version,
    after_help = "Exit codes: 0 success, 1 a check failed, 2 usage or input error, 3 incomplete or unavailable."
)]
pub struct Arguments {
    #[command(subcommand)]
    pub command: Command,
}

#[derive(Subcommand)]
pub enum Command {
    /// Start or resume a cluster of local node processes, in the foreground
    Up(UpArguments),
    /// Write the configurations and certificates of a cluster on several machines
    Configure(ConfigureArguments),
    /// Write the secrets from which `node configure` derives the files of any node, for containers
    Credentials(CredentialsArguments),
    /// Create a world on running nodes
    Init(InitArguments),
    /// Show nodes, regions, throttled links and the cause of anything blocked
    Status(ReportArguments),
    /// Take a consistent cut and check that every quantity is conserved
    Audit(AuditArguments),
    /// Sum sources and sinks by reason, region or account
    Sources(SourcesArguments),
    /// Print a region's committed commands as JSON Lines
    Feed(FeedArguments),
    /// Save a verified cut of the running world
    Backup {
        /// The backup file to write
        file: PathBuf,
        #[command(flatten)]
        connection: Connection,
    },
    /// Write the whole world as an import file, for `init --import` or `up --import`
    Export(ExportArguments),
    /// Archive the world continuously, and list an archive
    #[command(subcommand)]
    Archive(ArchiveCommand),
    /// Print every change of one account, from an archive
    History(HistoryArguments),
    /// Start a new world from a backup or an archive, on running nodes that have no world
    Restore(RestoreArguments),
    /// Freeze a world that has lost a quorum, and save what its nodes hold for `restore`
    Salvage(SalvageArguments),
    /// Run, add, drain and remove nodes
    #[command(subcommand)]
    Node(NodeCommand),
    /// Run a remote host
    #[command(subcommand)]
    Host(HostCommand),
    /// Show the nodes' versions, and activate the format of a new release
    Upgrade(Connected<UpgradeCommand>),
    /// List, add, remove, move, change and recover regions
    Region(Connected<RegionCommand>),
    /// Close, open and remove borders
    Border(Connected<BorderCommand>),
    /// Merge accounts that share an ID, and rebuild the account registry
    Account(Connected<AccountCommand>),
    /// List and add conserved quantities
    Quantity(Connected<QuantityCommand>),
    /// Create, list and revoke API tokens
    Token(Connected<TokenCommand>),
    /// Print a built-in world file, as a template
    World {
        #[arg(default_value = "default", value_parser = zinc_flux_planet::BUILT_IN_WORLDS.map(|(name, _)| name))]
        name: String,
    },
    /// Print a shell completion script
    Completions { shell: clap_complete::Shell },
}

#[derive(Args)]
#[command(next_help_heading = "Connection")]
pub struct Connection {
    /// The file that lists the cluster's nodes and a token
    #[arg(long, global = true, value_name = "FILE", env = "ZINC_FLUX_CLUSTER", default_value = DEFAULT_CLUSTER_FILE)]
    pub cluster: PathBuf,
    /// How long to wait without progress, such as 30s or 5m
    #[arg(long, global = true, value_name = "DURATION", default_value = "20s", value_parser = parse_duration)]
    pub timeout: Duration,
}

#[derive(Args)]
pub struct Connected<T: Subcommand> {
    #[command(subcommand)]
    pub command: T,
    #[command(flatten)]
    pub connection: Connection,
}

#[derive(Args)]
pub struct ReportArguments {
    /// Print JSON instead of tables
    #[arg(long)]
    pub json: bool,
    #[command(flatten)]
    pub connection: Connection,
}

#[derive(Args)]
pub struct WorldArguments {
    /// A world file [default: the built-in planet]
    #[arg(value_name = "WORLD.toml", group = "source")]
    pub world: Option<PathBuf>,
    /// Create the world from existing state in JSON Lines
    #[arg(long, value_name = "FILE", group = "source")]
    pub import: Option<PathBuf>,
}

#[derive(Args)]
pub struct UpArguments {
    #[command(flatten)]
    pub source: WorldArguments,
    /// Create the world from a backup
    #[arg(long, value_name = "FILE", group = "source")]
    pub restore: Option<PathBuf>,
    /// Start nodes without a world, for a later `init` or `restore`
    #[arg(long, group = "source")]
    pub no_init: bool,
    /// The number of nodes of a new cluster: 1, or at least 3 [default: 5]
    #[arg(long, value_name = "N", value_parser = parse_node_count)]
    pub nodes: Option<u32>,
    /// Make the nodes storage nodes, and run the physics in N remote hosts. With 0, connect your own
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u32).range(..=1000))]
    pub hosts: Option<u32>,
    /// The directory of the cluster's data, configurations and logs
    #[arg(long, value_name = "DIR", default_value = DEFAULT_DATA_DIRECTORY)]
    pub data_dir: PathBuf,
    /// The HTTP port of node 0 of a new cluster. Node N uses PORT + N [default: free ports]
    #[arg(long, visible_alias = "port", value_name = "PORT", value_parser = clap::value_parser!(u16).range(1..))]
    pub http_port: Option<u16>,
    /// The factor by which ticks run faster than their nominal rate [default: 1]
    #[arg(long, value_name = "R")]
    pub clock_rate: Option<f64>,
}

#[derive(Args)]
pub struct PortArguments {
    /// The port for peers. Each further node on a host uses a port that is 2 higher [default: the first node's, or 7400]
    #[arg(long, value_name = "PORT")]
    pub peer_port: Option<u16>,
    /// The port of the HTTP API. Each further node on a host uses a port that is 2 higher [default: the first node's, or 7401]
    #[arg(long, value_name = "PORT")]
    pub http_port: Option<u16>,
}

#[derive(Args)]
pub struct ConfigureArguments {
    /// One DNS name or IP address per node, optionally with its rack. Repeat a host to give it several nodes
    #[arg(required = true, value_name = "HOST[@RACK]", value_delimiter = ',')]
    pub hosts: Vec<String>,
    /// The directory to write
    #[arg(long, value_name = "DIR", default_value = DEFAULT_DATA_DIRECTORY)]
    pub output_dir: PathBuf,
    /// The parent of each node's data directory, on its host
    #[arg(long, value_name = "DIR", default_value = "/var/lib/zinc-flux")]
    pub data_dir: PathBuf,
    /// Where the physics runs
    #[arg(long, value_enum, default_value = "embedded")]
    pub role: Role,
    #[command(flatten)]
    pub ports: PortArguments,
}

#[derive(Clone, Copy, ValueEnum)]
pub enum Role {
    /// In each node's process
    Embedded,
    /// In remote hosts
    Storage,
}

impl From<Role> for zinc_flux::NodeRole {
    fn from(role: Role) -> Self {
        match role {
            Role::Embedded => Self::Embedded,
            Role::Storage => Self::Storage,
        }
    }
}

#[derive(Args)]
pub struct CredentialsArguments {
    /// The directory to create
    pub directory: PathBuf,
    /// The nodes that cluster.json lists, with the addresses of their HTTPS APIs
    #[arg(required = true, value_name = "ID=HOST:PORT", value_delimiter = ',')]
    pub nodes: Vec<SeedPeer>,
}

#[derive(Args)]
pub struct ConfigureNodeArguments {
    /// The directory for node.toml and the PEM files
    pub directory: PathBuf,
    /// The output of `zinc-flux credentials`. Its cluster.json is not needed
    #[arg(long, value_name = "DIR", env = "ZINC_FLUX_NODE_CREDENTIALS")]
    pub credentials: PathBuf,
    /// The node's ID
    #[arg(long, env = "ZINC_FLUX_NODE_ID")]
    pub id: u32,
    /// The DNS name or IP address at which others reach the node
    #[arg(long, env = "ZINC_FLUX_NODE_HOST")]
    pub host: String,
    /// The peer addresses of the same nodes for every node, usually three
    #[arg(
        long,
        required = true,
        value_name = "ID=HOST:PORT",
        value_delimiter = ',',
        env = "ZINC_FLUX_NODE_SEEDS"
    )]
    pub seeds: Vec<SeedPeer>,
    /// Where the physics runs
    #[arg(
        long,
        value_enum,
        default_value = "embedded",
        env = "ZINC_FLUX_NODE_ROLE"
    )]
    pub role: Role,
    /// The node's smallest failure domain [default: --host]
    #[arg(long, env = "ZINC_FLUX_NODE_MACHINE", value_parser = NonEmptyStringValueParser::new())]
    pub machine: Option<String>,
    /// The rack or zone of the machine
    #[arg(long, env = "ZINC_FLUX_NODE_RACK", value_parser = NonEmptyStringValueParser::new())]
    pub rack: Option<String>,
    /// The parent of the node's data directory
    #[arg(
        long,
        value_name = "DIR",
        default_value = "/var/lib/zinc-flux",
        env = "ZINC_FLUX_NODE_DATA_DIR"
    )]
    pub data_dir: PathBuf,
    /// The port for peers and remote hosts
    #[arg(long, value_name = "PORT", default_value_t = DEFAULT_PEER_PORT, env = "ZINC_FLUX_NODE_PEER_PORT")]
    pub peer_port: u16,
    /// The port of the HTTP API
    #[arg(long, value_name = "PORT", default_value_t = DEFAULT_HTTP_PORT, env = "ZINC_FLUX_NODE_HTTP_PORT")]
    pub http_port: u16,
    /// Further keys of node.toml
    #[arg(long, value_name = "TOML", env = "ZINC_FLUX_NODE_SETTINGS")]
    pub settings: Option<String>,
}

#[derive(Args)]
pub struct InitArguments {
    #[command(flatten)]
    pub source: WorldArguments,
    #[command(flatten)]
    pub creation: CreationArguments,
}

#[derive(Args)]
pub struct CreationArguments {
    /// Validate the input and print its totals, without contacting a node
    #[arg(long)]
    pub dry_run: bool,
    /// The number of nodes to wait for [default: all nodes of the cluster file, or those that a salvage has read]
    #[arg(long, value_name = "N", value_parser = parse_node_count)]
    pub nodes: Option<u32>,
    #[command(flatten)]
    pub connection: Connection,
}

#[derive(Args)]
pub struct SalvageArguments {
    /// The backup file to write
    #[arg(long, value_name = "FILE", required_unless_present_any = ["dry_run", "abort"])]
    pub output: Option<PathBuf>,
    /// Print the report without freezing or writing anything
    #[arg(long)]
    pub dry_run: bool,
    /// Continue although commits may be missing
    #[arg(long)]
    pub accept_data_loss: bool,
    /// Resume a world that an interrupted salvage has left frozen
    #[arg(long, conflicts_with_all = ["output", "dry_run", "accept_data_loss", "json"])]
    pub abort: bool,
    #[command(flatten)]
    pub report: ReportArguments,
}

#[derive(Args)]
pub struct ExportArguments {
    /// The JSON Lines file to write
    pub file: PathBuf,
    /// Convert this backup, without contacting a node
    #[arg(long, value_name = "FILE")]
    pub backup: Option<PathBuf>,
    #[command(flatten)]
    pub connection: Connection,
}

#[derive(Args)]
pub struct AuditArguments {
    /// Write every region's raw state at the cut, as JSON Lines
    #[arg(long, value_name = "FILE")]
    pub export: Option<PathBuf>,
    #[command(flatten)]
    pub report: ReportArguments,
}

#[derive(Clone, Copy, PartialEq, Eq, ValueEnum)]
pub enum Grouping {
    /// World totals, from audit cuts
    Reason,
    /// Totals since the world's creation; with --since, the retained commands of the period
    Region,
    /// Retained commands, by region, account and caller
    Account,
}

#[derive(Args)]
pub struct SourcesArguments {
    /// The level of detail
    #[arg(long, value_enum, default_value = "reason")]
    pub by: Grouping,
    /// Count only this recent period, such as 12h [default: since the world's creation]
    #[arg(long, value_name = "DURATION", value_parser = parse_duration)]
    pub since: Option<Duration>,
    /// Count only this quantity
    #[arg(long)]
    pub quantity: Option<String>,
    /// Count only this reason
    #[arg(long)]
    pub reason: Option<String>,
    /// Count only this region
    #[arg(long)]
    pub region: Option<u32>,
    /// The number of rows to print, largest net change first
    #[arg(long, value_name = "N", default_value_t = 50)]
    pub limit: usize,
    #[command(flatten)]
    pub report: ReportArguments,
}

#[derive(Args)]
pub struct FeedArguments {
    /// The region's ID
    pub region: u32,
    /// Resume after this sequence number
    #[arg(long, value_name = "SEQUENCE", default_value_t = 0)]
    pub after: u64,
    /// Keep printing commands as they commit
    #[arg(long)]
    pub follow: bool,
    #[command(flatten)]
    pub connection: Connection,
}

#[derive(Clone, Copy, ValueEnum)]
pub enum LogFormat {
    Text,
    Json,
}

#[derive(Args)]
pub struct RunArguments {
    /// The node's configuration file
    #[arg(long, value_name = "FILE")]
    pub config: PathBuf,
    /// Override the file's clock_rate
    #[arg(long, value_name = "R")]
    pub clock_rate: Option<f64>,
    #[command(flatten)]
    pub process: ProcessArguments,
}

#[derive(Subcommand)]
pub enum HostCommand {
    /// Run the built-in planet's physics as a remote host. SIGTERM hands its regions over and stops it
    Run(RunHostArguments),
}

#[derive(Args)]
pub struct RunHostArguments {
    /// The host's configuration file. The variables ZINC_FLUX_HOST_KEY override its keys, or replace it
    #[arg(long, value_name = "FILE")]
    pub config: Option<PathBuf>,
    /// Override the host's name
    #[arg(long)]
    pub name: Option<String>,
    #[command(flatten)]
    pub process: ProcessArguments,
}

#[derive(Args)]
pub struct ProcessArguments {
    /// The number of threads that run ticks. Ticks of over 16 ms leave one of them to shorter ones
    #[arg(long, value_name = "N", default_value = "2")]
    pub threads: NonZeroUsize,
    /// The format of the log on standard error. RUST_LOG sets its level
    #[arg(long, value_enum, default_value = "text")]
    pub log_format: LogFormat,
}

#[derive(Args)]
pub struct NodeArguments {
    /// The node's ID
    pub node: u32,
    #[command(flatten)]
    pub connection: Connection,
}

#[derive(Args)]
pub struct AddNodeArguments {
    /// The node's DNS name or IP address, optionally with its rack [default: free loopback ports]
    #[arg(value_name = "HOST[@RACK]")]
    pub host: Option<String>,
    /// The cluster file, in the directory that `up` or `configure` wrote
    #[arg(long, value_name = "FILE", env = "ZINC_FLUX_CLUSTER", default_value = DEFAULT_CLUSTER_FILE)]
    pub cluster: PathBuf,
    /// The node's PEM certificate chain, if the cluster uses your own authority
    #[arg(long, value_name = "FILE", requires = "private_key")]
    pub certificate: Option<PathBuf>,
    /// The PEM private key of --certificate
    #[arg(long, value_name = "FILE", requires = "certificate")]
    pub private_key: Option<PathBuf>,
    #[command(flatten)]
    pub ports: PortArguments,
}

#[derive(Subcommand)]
pub enum NodeCommand {
    /// Run one node. SIGTERM hands its regions over and stops it; SIGHUP reloads its certificates
    Run(RunArguments),
    /// Write the configuration of a further node, which joins when it starts
    Add(AddNodeArguments),
    /// Write this node's configuration and certificate from the environment, before `node run`
    Configure(ConfigureNodeArguments),
    /// Set `successor` in every node configuration beside the cluster file, from the output of `salvage`
    PrepareRestore {
        /// The output of `salvage`
        file: PathBuf,
        /// The cluster file, in the directory that `configure` or `up` wrote
        #[arg(long, value_name = "FILE", env = "ZINC_FLUX_CLUSTER", default_value = DEFAULT_CLUSTER_FILE)]
        cluster: PathBuf,
    },
    /// Move every replica off a node, and wait until none is left
    Drain(NodeArguments),
    /// Let a drained node hold replicas again
    Activate(NodeArguments),
    /// Drain a node and remove it permanently
    Remove(NodeArguments),
    /// Exit with 0 if the node may restart now, else with 1, and list what the restart pauses
    ///
    /// Success reserves the restart: the checks of the node's partners fail until the node has restarted, for at most a minute.
    CheckRestart {
        #[command(flatten)]
        arguments: NodeArguments,
        /// Also exit with 1 if the restart pauses a region because another node is down
        #[arg(long)]
        no_pause: bool,
        /// Reserve nothing
        #[arg(long)]
        dry_run: bool,
    },
    /// Print batches of nodes that can restart together, one batch per line
    PlanRestart {
        /// The most nodes in one batch [default: no limit]
        #[arg(long, value_name = "N")]
        max_batch_size: Option<NonZeroU32>,
        /// Print JSON instead of lines
        #[arg(long)]
        json: bool,
        #[command(flatten)]
        connection: Connection,
    },
}

#[derive(Subcommand)]
pub enum UpgradeCommand {
    /// Show each node's release and formats, and whether the upgrade can be finalized
    Status {
        /// Print JSON instead of a table
        #[arg(long)]
        json: bool,
    },
    /// Activate the new release's format, once every node runs it. Earlier releases then cannot return
    Finalize {
        /// Print the resulting status as JSON
        #[arg(long)]
        json: bool,
    },
}

#[derive(Subcommand)]
pub enum BorderCommand {
    /// Stop sends and carries in both directions; escrow still drains
    Close(BorderArguments),
    /// Resume sends and carries
    Open(BorderArguments),
    /// Close, drain and retire a border
    Remove(BorderArguments),
}

#[derive(Args)]
pub struct BorderArguments {
    /// The ID of one of the border's regions
    pub first_region: u32,
    /// The ID of the other
    pub second_region: u32,
}

#[derive(Subcommand)]
pub enum RegionCommand {
    /// Show each region's state, leader, replicas, rates and load
    List,
    /// Add the regions and borders of an import file to the running world
    Add {
        /// The import file; its borders may also name present regions
        #[arg(long, value_name = "FILE")]
        import: PathBuf,
        /// The reason under which the regions' contents are logged as a source
        #[arg(long, value_name = "TEXT")]
        reason: String,
    },
    /// Drain a region's borders, give its contents to another region, and delete it
    Remove {
        /// The region's ID
        region: u32,
        /// The region that receives its cells, accounts and state
        #[arg(long, value_name = "HEIR")]
        into: u32,
        #[command(flatten)]
        destination: DestinationArguments,
    },
    /// Move a region and pin it to the given nodes
    Move {
        /// The region's ID
        region: u32,
        /// The new leader, optionally followed by the followers
        #[arg(required = true, value_name = "NODE", value_delimiter = ',')]
        nodes: Vec<u32>,
    },
    /// Return a moved region to automatic placement
    Unpin {
        /// The region's ID
        region: u32,
    },
    /// Set a region's tick rate, and optionally the wake rates that follow its occupancy
    SetRate {
        /// The region's ID
        region: u32,
        /// Ticks per second; with wake rates, while the region and its neighbors are empty
        #[arg(value_parser = parse_tick_rate)]
        tick_hz: TickRate,
        #[command(flatten)]
        wake: WakeArguments,
    },
    /// Let a region tick again after repeated physics failures paused it
    Resume {
        /// The region's ID
        region: u32,
    },
    /// Release a blocked group without its unreachable replicas
    Recover(RecoverArguments),
}

#[derive(Args)]
pub struct RecoverArguments {
    /// A region's ID, `directory`, `registry-SHARD`, or `all` for every blocked group that discards no commit
    #[arg(value_name = "REGION", value_parser = parse_group)]
    pub group: Group,
    /// Make every check, and change nothing
    #[arg(long)]
    pub dry_run: bool,
}

#[derive(Clone, Copy)]
pub enum Group {
    All,
    Directory,
    Shard(u32),
    Region(u32),
}

#[derive(Subcommand)]
pub enum AccountCommand {
    /// Show the accounts that a region holds, by ascending ID
    List {
        /// The region's ID
        region: u32,
        /// Start after this account ID
        #[arg(long, value_name = "ACCOUNT")]
        after: Option<u64>,
        /// The most accounts to show [default: all]
        #[arg(long, value_name = "COUNT", value_parser = clap::value_parser!(u32).range(1..))]
        limit: Option<u32>,
        /// Print one JSON object per account
        #[arg(long)]
        json: bool,
    },
    /// Carry all accounts with one ID to one region, where they become one and lose nothing
    Merge {
        /// The ID that `status` names
        account: u64,
        /// The region whose account stays and keeps its state keys [default: the lowest]
        #[arg(long, value_name = "REGION")]
        into: Option<u32>,
        /// List the accounts, and change nothing
        #[arg(long)]
        dry_run: bool,
    },
    /// Discard the registry's entries and read them from the regions again
    RebuildRegistry,
}

#[derive(Subcommand)]
pub enum QuantityCommand {
    /// Show the quantity registry
    List,
    /// Add a quantity, which starts at zero everywhere
    Add {
        /// ASCII letters, digits, `_`, `-` and `.`
        name: String,
        /// The physical unit, for display
        #[arg(long, default_value = "")]
        unit: String,
        /// Integer units per physical unit
        #[arg(long, default_value_t = 1)]
        scale: u64,
        /// Quantities of one group share their field checkpoints
        #[arg(long, value_name = "N", default_value_t = 0)]
        checkpoint_group: u16,
        /// `exact`, or `covered` for fields such as rivers and wind
        #[arg(long, value_name = "MODE", default_value_t)]
        checkpoint_mode: zinc_flux::CheckpointMode,
        /// The escrow bound of every link, in units
        #[arg(long, value_name = "UNITS", default_value_t = zinc_flux::world::DEFAULT_ESCROW_BOUND)]
        escrow_bound: u64,
    },
    /// Change what a quantity logs, and what a failover rewinds, in the running world
    SetCheckpointMode {
        /// The quantity's name
        name: String,
        /// `exact`, or `covered` for fields such as rivers and wind
        mode: zinc_flux::CheckpointMode,
    },
}

#[derive(Subcommand)]
pub enum TokenCommand {
    /// Create a token and print it. The cluster stores only its hash
    Create {
        /// The name under which the feed records the token's commands
        name: String,
        /// What the token permits
        #[arg(long = "scope", required = true, value_name = "SCOPE", value_delimiter = ',', value_parser = PossibleValuesParser::new(Scope::ALL.map(Scope::as_str)).try_map(|name| name.parse::<Scope>()))]
        scopes: Vec<Scope>,
    },
    /// Show each token's name and scopes
    List,
    /// Delete a token
    Revoke {
        /// The token's name
        name: String,
    },
}

fn parse_node_count(text: &str) -> anyhow::Result<u32> {
    let node_count = text.parse()?;
    anyhow::ensure!(
        !matches!(node_count, 0 | 2),
        "expected 1, or at least 3, because a region has one or three replicas"
    );
    Ok(node_count)
}

fn parse_tick_rate(text: &str) -> anyhow::Result<TickRate> {
    Ok(TickRate::from_hz(text.parse()?)?)
}

fn parse_duration(text: &str) -> anyhow::Result<Duration> {
    let duration = humantime::parse_duration(text)?;
    let range = Duration::from_millis(1)..=Duration::from_hours(3650 * 24);
    anyhow::ensure!(range.contains(&duration), "expected 1ms to 3650d");
    Ok(duration)
}

fn parse_group(text: &str) -> Result<Group, &'static str> {
    match text {
        "all" => Ok(Group::All),
        "directory" => Ok(Group::Directory),
        _ => match text.strip_prefix("registry-") {
            Some(shard) => shard.parse().map(Group::Shard),
            None => text.parse().map(Group::Region),
        }
        .map_err(|_| "expected a region ID, `directory`, `registry-SHARD` or `all`"),
    }
}
