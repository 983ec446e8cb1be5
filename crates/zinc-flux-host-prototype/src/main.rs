//! Runs a workload's ticks on real processes, embedded or on one of the data paths of remote hosts.
//!
//! It has no commands, faults, audits or log compaction. See `journal/remote-hosts.md`.

mod corruption;
mod host;
mod network;
mod storage;

use std::path::PathBuf;
use std::process::{Command, Stdio};
use std::sync::Arc;
use std::time::Duration;

use clap::{Parser, ValueEnum};
use serde::{Deserialize, Serialize};
use zinc_flux_ledger::{RegionId, RegionState};
use zinc_flux_workload::{Plan, Workload};

use crate::host::Host;
use crate::network::{COMMITTED, FRAME, Network, get_time};
use crate::storage::Storage;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const HOST_COUNT: u32 = 198;
const STORAGE_NODE_COUNT: u32 = 6;
const FAST_REGIONS_PER_HOST: usize = 6;
/// Groups are created this long before the first tick, when every process listens.
const CREATION_DURATION: Duration = Duration::from_secs(4);

#[derive(Clone, Copy, Debug, PartialEq, ValueEnum)]
enum Mode {
    /// Each host is a Raft voter.
    Embedded,
    /// A host appends through its storage leader.
    Leader,
    /// A host appends to the replicas, and sends frames to the receiver's storage node.
    QuorumRelayed,
    /// A host appends to the replicas, and sends frames to the other host.
    QuorumDirect,
}

impl Mode {
    fn uses_raft(self) -> bool {
        matches!(self, Self::Embedded | Self::Leader)
    }
}

#[derive(Parser)]
struct Arguments {
    mode: Mode,
    #[arg(long, default_value = "workloads/zirconia.toml")]
    workload: PathBuf,
    #[arg(long, default_value = "host-prototype-data")]
    data_directory: PathBuf,
    /// The time that each message between two processes takes in addition.
    #[arg(long, default_value_t = 0)]
    delay_us: u64,
    #[arg(long)]
    skip_validation: bool,
    /// Count the refused bit errors instead of running processes.
    #[arg(long)]
    count_corruptions: bool,
    #[arg(long, default_value_t = 7)]
    setup_s: u64,
    #[arg(long, default_value_t = 4)]
    warmup_s: u64,
    #[arg(long, default_value_t = 6)]
    duration_s: u64,
    #[arg(long, default_value_t = 19000)]
    base_port: u16,
    #[arg(long, hide = true)]
    process_index: Option<u32>,
    #[arg(long, hide = true, default_value_t = 0)]
    start_time_us: u64,
}

/// Which process hosts and stores each region. Storage nodes follow the hosts.
struct Layout {
    plan: Arc<Plan>,
    mode: Mode,
    validates_records: bool,
    directory: PathBuf,
    start_time: Duration,
    /// By region, its host and whether it ticks at 60 Hz.
    regions: Vec<(u32, bool)>,
}

impl Layout {
    fn new(arguments: &Arguments) -> anyhow::Result<Self> {
        let plan = Arc::new(Plan::new(Workload::parse(
            &std::fs::read_to_string(&arguments.workload)?,
            &[],
        )?)?);
        let is_fast = |region| plan.build_region_definition(region).tick_rate.get_hz() > 30.0;
        let (fast_regions, slow_regions): (Vec<_>, Vec<_>) =
            plan.list_regions().partition(|&region| is_fast(region));
        let mut regions = vec![(0, false); fast_regions.len() + slow_regions.len()];
        for (index, region) in fast_regions.iter().enumerate() {
            regions[region.0 as usize] = ((index / FAST_REGIONS_PER_HOST) as u32, true);
        }
        let fast_host_count = fast_regions.len().div_ceil(FAST_REGIONS_PER_HOST);
        for (index, region) in slow_regions.iter().enumerate() {
            let offset = index * (HOST_COUNT as usize - fast_host_count) / slow_regions.len();
            regions[region.0 as usize] = ((fast_host_count + offset) as u32, false);
        }
        Ok(Self {
            plan,
            mode: arguments.mode,
            validates_records: !arguments.skip_validation,
            directory: arguments.data_directory.clone(),
            start_time: Duration::from_micros(arguments.start_time_us),
            regions,
        })
    }

    fn list_regions(&self) -> impl Iterator<Item = u32> + use<> {
        0..self.regions.len() as u32
    }

    fn get_host(&self, region: u32) -> u32 {
        self.regions[region as usize].0
    }

    fn is_fast(&self, region: u32) -> bool {
        self.regions[region as usize].1
    }

    /// Returns the leader, the eager follower and the lazy one.
    fn list_replicas(&self, region: u32) -> [u32; 3] {
        let leader = match self.mode {
            Mode::Embedded => self.get_host(region),
            _ => HOST_COUNT + self.get_host(region) % STORAGE_NODE_COUNT,
        };
        [0, 1, 2].map(|rank| leader / 3 * 3 + (leader + rank) % 3)
    }

    fn build_state(&self, region: u32) -> RegionState {
        let definition = self.plan.build_region_definition(RegionId(region));
        RegionState::new(
            &definition,
            self.plan.build_region_contents(RegionId(region)),
        )
        .unwrap()
    }
}

/// What one process did during the measurement.
#[derive(Default, Serialize, Deserialize)]
struct Report {
    cpu_s: f64,
    record_bytes: u64,
    sent_byte_count: u64,
    write_count: u64,
    sync_count: u64,
    commit_latencies_us: Vec<u64>,
    border_latencies_us: Vec<u64>,
    validation_durations_us: Vec<u64>,
}

fn get_cpu_time_s() -> f64 {
    let time = rustix::time::clock_gettime(rustix::time::ClockId::ProcessCPUTime);
    time.tv_sec as f64 + time.tv_nsec as f64 / 1e9
}

fn run_process(arguments: &Arguments, layout: &Layout, index: u32) -> anyhow::Result<()> {
    let delay = Duration::from_micros(arguments.delay_us);
    let mut network = Network::new(index, arguments.base_port, delay, &layout.directory)?;
    let mut host = (index < HOST_COUNT).then(|| Host::new(index, layout));
    let has_storage = index >= HOST_COUNT || layout.mode == Mode::Embedded;
    let mut storage = has_storage
        .then(|| Storage::new(index, layout, &network))
        .transpose()?;
    std::thread::sleep((layout.start_time - CREATION_DURATION).saturating_sub(get_time()));
    host.iter()
        .for_each(|host| host.connect_storage(&mut network));
    storage.iter_mut().for_each(Storage::create_groups);

    let window_start = layout.start_time + Duration::from_secs(arguments.warmup_s);
    let window_end = window_start + Duration::from_secs(arguments.duration_s);
    let (mut report, mut phase_end) = (Report::default(), window_start);
    loop {
        let mut deadline = phase_end;
        loop {
            let now = get_time();
            while let Some(message) = network.poll_message(now) {
                match (message.kind, &mut host, &mut storage) {
                    (COMMITTED | FRAME, Some(host), _) => {
                        host.handle_message(&mut network, &mut report, message)
                    }
                    (_, _, Some(storage)) => {
                        storage.handle_message(&mut network, &mut report, now, message)
                    }
                    (kind, ..) => anyhow::bail!("process {index} got message kind {kind}"),
                }
            }
            if let Some(host) = &mut host {
                host.run_ticks(&mut network, &mut report);
                if let Some(storage) = &mut storage {
                    host.frame_loop.shift_frames(storage.take_frame_shift_s());
                }
                deadline = phase_end.min(host.run_timers(&mut network));
            }
            if let Some(storage) = storage.as_mut().filter(|_| !network.has_local_messages()) {
                deadline = deadline.min(storage.process_inputs(&mut network, &mut report));
            }
            if !network.has_local_messages() {
                break;
            }
        }
        network.write_sockets();
        network.wait_for_input(deadline)?;
        if get_time() < phase_end {
            continue;
        } else if phase_end == window_end {
            break;
        }
        (report, phase_end) = (Report::default(), window_end);
        (report.cpu_s, network.sent_byte_count, network.write_count) = (get_cpu_time_s(), 0, 0);
    }
    report.cpu_s = get_cpu_time_s() - report.cpu_s;
    (report.sent_byte_count, report.write_count) = (network.sent_byte_count, network.write_count);
    // The other processes end their measurement first.
    std::thread::sleep(Duration::from_millis(200));
    println!("{}", serde_json::to_string(&report)?);
    std::process::exit(0)
}

fn format_percentiles(reports: &[Report], select: impl Fn(&Report) -> &Vec<u64>) -> String {
    let mut samples = Vec::from_iter(reports.iter().flat_map(select).copied());
    samples.sort_unstable();
    let [median, p99] =
        [50, 99].map(|percent| *samples.get(samples.len() * percent / 100).unwrap_or(&0));
    let mean = samples.iter().sum::<u64>() / samples.len().max(1) as u64;
    format!("{median}/{p99} (mean {mean}, n {})", samples.len())
}

fn run_cluster(arguments: &Arguments) -> anyhow::Result<()> {
    let directory = &arguments.data_directory;
    std::fs::create_dir(directory)?;
    let credentials = rcgen::generate_simple_self_signed(["localhost".to_owned()])?;
    std::fs::write(directory.join("certificate"), credentials.cert.der())?;
    std::fs::write(
        directory.join("key"),
        credentials.signing_key.serialize_der(),
    )?;
    let start_time_us = (get_time() + Duration::from_secs(arguments.setup_s)).as_micros();
    let storage_node_count = if arguments.mode == Mode::Embedded {
        0
    } else {
        STORAGE_NODE_COUNT
    };
    let mut children = Vec::new();
    for index in (0..HOST_COUNT + storage_node_count).rev() {
        let mut command = Command::new(std::env::current_exe()?);
        command
            .args(std::env::args().skip(1))
            .stdout(Stdio::piped());
        command.args([
            format!("--process-index={index}"),
            format!("--start-time-us={start_time_us}"),
        ]);
        children.push(command.spawn()?);
    }
    let outputs = Vec::from_iter(
        children
            .into_iter()
            .rev()
            .map(|child| child.wait_with_output()),
    );
    std::fs::remove_dir_all(directory)?;
    let mut reports = Vec::<Report>::new();
    for output in outputs {
        reports.push(serde_json::from_slice(&output?.stdout)?);
    }
    let (hosts, storage_nodes) = reports.split_at(HOST_COUNT as usize);
    let compute_rate = |reports: &[Report], select: fn(&Report) -> f64| {
        reports.iter().map(select).sum::<f64>() / arguments.duration_s as f64
    };
    println!(
        "{:?} delay_us {} validates {}: cores {:.2} + {:.2}; per s: record MB {:.1}, network MB {:.1}, writes {:.0}, syncs {:.0}; us: commit {}, border {}, validation {}",
        arguments.mode,
        arguments.delay_us,
        !arguments.skip_validation,
        compute_rate(hosts, |report| report.cpu_s),
        compute_rate(storage_nodes, |report| report.cpu_s),
        compute_rate(&reports, |report| report.record_bytes as f64 / 1e6),
        compute_rate(&reports, |report| report.sent_byte_count as f64 / 1e6),
        compute_rate(&reports, |report| report.write_count as f64),
        compute_rate(&reports, |report| report.sync_count as f64),
        format_percentiles(&reports, |report| &report.commit_latencies_us),
        format_percentiles(&reports, |report| &report.border_latencies_us),
        format_percentiles(&reports, |report| &report.validation_durations_us),
    );
    Ok(())
}

fn main() -> anyhow::Result<()> {
    let arguments = Arguments::parse();
    match arguments.process_index {
        Some(index) => run_process(&arguments, &Layout::new(&arguments)?, index),
        None if arguments.count_corruptions => {
            Layout::new(&arguments).map(|layout| corruption::count_outcomes(&layout))
        }
        None => run_cluster(&arguments),
    }
}
