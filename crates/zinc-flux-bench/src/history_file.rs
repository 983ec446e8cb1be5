//! Histories on disk: `workload.toml` and one JSON observation per line in `observations.jsonl`.
//!
//! Invariant: the two files suffice to compute the report, and an existing history is never
//! overwritten.

use std::fs::{self, File};
use std::io::{self, BufRead, BufReader, BufWriter, Write};
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::mpsc::{self, SyncSender};
use std::thread::{self, JoinHandle};

use anyhow::Context;
use zinc_flux::RegionId;
use zinc_flux_workload::{Observation, Plan, Report, ReportBuilder};

use crate::arguments::load_plan;

const WORKLOAD_FILE: &str = "workload.toml";
const OBSERVATIONS_FILE: &str = "observations.jsonl";
/// Recording blocks while the batches of this many calls wait for the checker.
const MAX_QUEUED_CALL_COUNT: usize = 1024;

type Batches = Vec<Vec<Observation>>;

/// Checks observations and optionally saves them, on a thread that cannot delay a fault's injection.
pub struct Recorder {
    /// `None` once the report is built.
    worker: Option<(SyncSender<Batches>, JoinHandle<Report>)>,
    queued_count: Arc<AtomicUsize>,
    report: Report,
}

impl Recorder {
    pub fn create(
        plan: Arc<Plan>,
        directory: Option<&Path>,
        has_breakdown: bool,
    ) -> anyhow::Result<Self> {
        let writer = directory.map(|directory| {
            create_files(&plan, directory)
                .with_context(|| format!("cannot create a history in {}", directory.display()))
        });
        let mut writer = writer.transpose()?;
        let (sender, receiver) = mpsc::sync_channel::<Batches>(MAX_QUEUED_CALL_COUNT);
        let queued_count = Arc::new(AtomicUsize::new(0));
        let unchecked_count = queued_count.clone();
        let thread = thread::Builder::new()
            .name("checker".into())
            .spawn(move || {
                let mut builder = create_builder(plan, has_breakdown);
                for batch in receiver.into_iter().flatten() {
                    unchecked_count.fetch_sub(batch.len(), Ordering::Relaxed);
                    if let Some(Err(error)) =
                        writer.as_mut().map(|writer| write_batch(writer, &batch))
                    {
                        let message = format!("cannot write {OBSERVATIONS_FILE}: {error}");
                        eprintln!("{message}");
                        builder.record(Observation::Error(message));
                        writer = None;
                    }
                    batch
                        .into_iter()
                        .for_each(|observation| builder.record(observation));
                }
                builder.finish()
            })?;
        Ok(Self {
            worker: Some((sender, thread)),
            queued_count,
            report: Report::default(),
        })
    }

    pub fn count_queued_observations(&self) -> usize {
        self.queued_count.load(Ordering::Relaxed)
    }

    pub fn record_batches(&mut self, batches: Batches) {
        (self.queued_count).fetch_add(batches.iter().map(Vec::len).sum(), Ordering::Relaxed);
        if let Some((sender, _)) = &self.worker
            && sender.send(batches).is_err()
        {
            // Propagates the panic of the thread.
            self.build_report();
        }
    }

    /// Ends the recording, unless an earlier call has, and returns the report.
    pub fn build_report(&mut self) -> Report {
        if let Some((sender, thread)) = self.worker.take() {
            drop(sender);
            self.report = (thread.join()).unwrap_or_else(|panic| std::panic::resume_unwind(panic));
        }
        self.report.clone()
    }
}

fn create_builder(plan: Arc<Plan>, has_breakdown: bool) -> ReportBuilder {
    let mut builder = ReportBuilder::new(plan);
    if has_breakdown {
        builder.enable_breakdown();
    }
    builder
}

fn write_batch(writer: &mut impl Write, observations: &[Observation]) -> io::Result<()> {
    for observation in observations {
        serde_json::to_writer(&mut *writer, observation)?;
        writer.write_all(b"\n")?;
    }
    writer.flush()
}

fn create_files(plan: &Plan, directory: &Path) -> anyhow::Result<BufWriter<File>> {
    fs::create_dir_all(directory)?;
    File::create_new(directory.join(WORKLOAD_FILE))?
        .write_all(toml::to_string(&plan.workload)?.as_bytes())?;
    Ok(BufWriter::with_capacity(
        1 << 20,
        File::create_new(directory.join(OBSERVATIONS_FILE))?,
    ))
}

/// Computes the report of the history that a [`Recorder`] wrote to `directory`.
pub fn check_history(directory: &Path, has_breakdown: bool) -> anyhow::Result<Report> {
    let plan = Arc::new(load_plan(&directory.join(WORKLOAD_FILE), &[])?);
    let path = directory.join(OBSERVATIONS_FILE);
    let file = File::open(&path).with_context(|| format!("cannot read {}", path.display()))?;
    let mut builder = create_builder(plan.clone(), has_breakdown);
    for (line_number, line) in (1_u64..).zip(BufReader::new(file).lines()) {
        let describe_line = || format!("{}, line {line_number}", path.display());
        let line = line.with_context(describe_line)?;
        let text = line.trim_start_matches('\u{feff}').trim();
        if !text.is_empty() {
            builder.record(parse_observation(&plan, text).with_context(describe_line)?);
        }
    }
    Ok(builder.finish())
}

fn parse_observation(plan: &Plan, text: &str) -> anyhow::Result<Observation> {
    let observation = serde_json::from_str(text)?;
    let region = match &observation {
        Observation::Tick(tick) => tick.region,
        Observation::Region(event) => event.region,
        Observation::Cut(cut) => cut.region,
        _ => RegionId(0),
    };
    let region_count = plan.world.regions.len();
    anyhow::ensure!(
        (region.0 as usize) < region_count,
        "region {region} is not among the workload's {region_count} regions"
    );
    if let Observation::Cut(cut) = &observation {
        let quantity_count = plan.world.quantities.len();
        anyhow::ensure!(
            cut.has_quantity_count(quantity_count),
            "the cut does not have the workload's {quantity_count} quantities"
        );
    }
    Ok(observation)
}
