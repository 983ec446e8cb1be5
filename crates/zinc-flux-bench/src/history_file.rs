//! Histories on disk: `workload.toml` and one JSON observation per line in `observations.jsonl`.
//!
//! Invariant: the two files suffice to compute the report, and an existing history is never
//! overwritten.

use std::fs::{self, File};
use std::io::{BufRead, BufReader, BufWriter, Write};
use std::path::Path;

use anyhow::Context;
use zinc_flux_workload::{History, Observation, Plan};

use crate::arguments::load_plan;

const WORKLOAD_FILE: &str = "workload.toml";
const OBSERVATIONS_FILE: &str = "observations.jsonl";

/// Collects observations in memory and, optionally, in a history directory.
pub struct Recorder {
    pub history: History,
    writer: Option<BufWriter<File>>,
}

impl Recorder {
    pub fn create(plan: &Plan, directory: Option<&Path>) -> anyhow::Result<Self> {
        let writer = directory.map(|directory| {
            create_files(plan, directory)
                .with_context(|| format!("cannot create a history in {}", directory.display()))
        });
        Ok(Self {
            history: History::default(),
            writer: writer.transpose()?,
        })
    }

    pub fn record_observations(
        &mut self,
        observations: impl IntoIterator<Item = Observation>,
    ) -> anyhow::Result<()> {
        let result = observations.into_iter().try_for_each(|observation| {
            if let Some(writer) = &mut self.writer {
                serde_json::to_writer(&mut *writer, &observation)?;
                writer.write_all(b"\n")?;
            }
            self.history.record(observation);
            Ok(())
        });
        (result.and_then(|()| self.writer.as_mut().map_or(Ok(()), Write::flush)))
            .with_context(|| format!("cannot write {OBSERVATIONS_FILE}"))
    }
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

/// Reads the history that a [`Recorder`] wrote to `directory`.
pub fn load_history(directory: &Path) -> anyhow::Result<(Plan, History)> {
    let plan = load_plan(&directory.join(WORKLOAD_FILE), &[])?;
    let path = directory.join(OBSERVATIONS_FILE);
    let file = File::open(&path).with_context(|| format!("cannot read {}", path.display()))?;
    let mut history = History::default();
    for (line_number, line) in (1_u64..).zip(BufReader::new(file).lines()) {
        let describe_line = || format!("{}, line {line_number}", path.display());
        let line = line.with_context(describe_line)?;
        let text = line.trim_start_matches('\u{feff}').trim();
        if !text.is_empty() {
            history.record(parse_observation(&plan, text).with_context(describe_line)?);
        }
    }
    Ok((plan, history))
}

fn parse_observation(plan: &Plan, text: &str) -> anyhow::Result<Observation> {
    let observation = serde_json::from_str(text)?;
    if let Observation::Cut(cut) = &observation {
        let quantity_count = plan.world.quantities.len();
        anyhow::ensure!(
            cut.has_quantity_count(quantity_count),
            "the cut does not have the workload's {quantity_count} quantities"
        );
    }
    Ok(observation)
}
