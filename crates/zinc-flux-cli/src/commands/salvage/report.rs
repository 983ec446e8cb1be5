//! The report of `salvage`, as text and as JSON. Neither form omits an entry.

use std::collections::BTreeMap;
use std::path::Path;

use anyhow::Result;
use serde::Serialize;
use zinc_flux::cluster::GroupId;
use zinc_flux::{QuantityId, SuccessorConfig};
use zinc_flux_cluster::control::salvage::SalvageReport;
use zinc_flux_ledger::salvage::{Adjustment, AdjustmentCause};

use crate::output::{escape_control_characters, print_json, print_line, print_table};

pub enum Outcome<'a> {
    /// While nodes run, the adjustments are estimates.
    DryRun {
        is_estimate: bool,
    },
    Refused,
    Written {
        path: &'a Path,
        successor: SuccessorConfig,
    },
}

#[derive(Serialize)]
pub struct Report {
    /// `dry_run`, `refused` or `written`.
    outcome: &'static str,
    may_lose_data: bool,
    read_nodes: Vec<u32>,
    unread_nodes: Vec<UnreadNode>,
    risks: Vec<Risk>,
    adjustments: Vec<AdjustmentEntry>,
    are_adjustments_estimated: bool,
    interrupted_changes: Vec<InterruptedChange>,
    output: Option<String>,
    /// The ID of the successor.
    world_id: Option<String>,
    /// The line for each node's configuration.
    setting: Option<String>,
}

#[derive(Serialize)]
struct UnreadNode {
    node: u32,
    cause: String,
}

#[derive(Serialize)]
struct Risk {
    /// `directory`, or a region's ID.
    group: String,
    cause: String,
}

#[derive(Serialize)]
struct InterruptedChange {
    version: u64,
    description: String,
}

#[derive(Serialize)]
struct AdjustmentEntry {
    region: u32,
    kind: &'static str,
    #[serde(skip_serializing_if = "Option::is_none")]
    peer: Option<u32>,
    #[serde(skip_serializing_if = "Option::is_none")]
    account: Option<String>,
    description: String,
    sources: BTreeMap<String, String>,
    sinks: BTreeMap<String, String>,
}

impl AdjustmentEntry {
    fn new(adjustment: &Adjustment, quantity_names: &[String]) -> Self {
        use AdjustmentCause::*;
        let (kind, peer, account) = match adjustment.cause {
            Link { peer, .. } => ("link", Some(peer), None),
            UnpairedBorder { peer } => ("unpaired_border", Some(peer), None),
            OutdatedAccount { account, holder } => {
                ("outdated_account", Some(holder), Some(account))
            }
            LostAccount { account, receiver } => ("lost_account", Some(receiver), Some(account)),
            LostAccountState { account } => ("lost_account_state", None, Some(account)),
            LostRegisteredAccount { account, .. } => ("lost_account", None, Some(account)),
            LostHistory => ("lost_history", None, None),
            LostOffer { account, .. } => ("lost_offer", None, Some(account)),
            EmptyRegion => ("empty_region", None, None),
            MissingRegion => ("missing_region", None, None),
            RemovedRegion => ("removed_region", None, None),
            RevivedRegion => ("revived_region", None, None),
            IncompleteAddition { .. } => ("incomplete_addition", None, None),
            Deliveries => ("deliveries", None, None),
            FormerBorders => ("former_borders", None, None),
            InitialTotals => ("initial_totals", None, None),
        };
        let name_totals = |totals: &BTreeMap<QuantityId, u128>| {
            let get_name = |quantity: QuantityId| quantity_names[usize::from(quantity.0)].clone();
            (totals
                .iter()
                .map(|(&id, total)| (get_name(id), total.to_string())))
            .collect()
        };
        Self {
            region: adjustment.region.0,
            kind,
            peer: peer.map(|peer| peer.0),
            account: account.map(|account| account.to_string()),
            description: adjustment.cause.to_string(),
            sources: name_totals(&adjustment.sources),
            sinks: name_totals(&adjustment.sinks),
        }
    }
}

fn format_totals(totals: &BTreeMap<String, String>) -> String {
    let parts = Vec::from_iter(totals.iter().map(|(name, total)| format!("{total} {name}")));
    match parts.is_empty() {
        true => "-".to_owned(),
        false => parts.join(", "),
    }
}

impl Report {
    pub fn new(report: &SalvageReport, outcome: Outcome<'_>) -> Self {
        let unread_nodes = report.unread_nodes.iter().map(|(node, cause)| UnreadNode {
            node: node.0,
            cause: cause.clone(),
        });
        let risks = report.risks.iter().map(|risk| Risk {
            group: match risk.group {
                GroupId::DIRECTORY => "directory".to_owned(),
                group => group.to_string(),
            },
            cause: risk.cause.to_string(),
        });
        let changes = (report.interrupted_changes.iter().cloned()).map(|(version, description)| {
            InterruptedChange {
                version,
                description,
            }
        });
        let (outcome_name, output) = match &outcome {
            Outcome::DryRun { .. } => ("dry_run", None),
            Outcome::Refused => ("refused", None),
            Outcome::Written { path, successor } => ("written", Some((path, successor))),
        };
        Self {
            outcome: outcome_name,
            may_lose_data: report.may_lose_data(),
            read_nodes: report.read_nodes.iter().map(|node| node.0).collect(),
            unread_nodes: unread_nodes.collect(),
            risks: risks.collect(),
            adjustments: (report.adjustments.iter())
                .map(|adjustment| AdjustmentEntry::new(adjustment, &report.quantity_names))
                .collect(),
            are_adjustments_estimated: matches!(outcome, Outcome::DryRun { is_estimate: true }),
            interrupted_changes: changes.collect(),
            output: output.map(|(path, _)| path.display().to_string()),
            world_id: output
                .and_then(|(_, successor)| Some(successor.world_ids.last()?.to_string())),
            setting: output.map(|(_, successor)| successor.format_setting()),
        }
    }

    pub fn print(&self, is_json: bool) -> Result<()> {
        if is_json {
            return print_json(self);
        }
        let (read_count, unread_count) = (self.read_nodes.len(), self.unread_nodes.len());
        print_line(format!(
            "Read {read_count} of {} nodes.",
            read_count + unread_count
        ))?;
        let unread_rows =
            (self.unread_nodes.iter()).map(|node| vec![node.node.to_string(), node.cause.clone()]);
        print_section(&["UNREAD NODE", "CAUSE"], unread_rows)?;
        let risk_rows =
            (self.risks.iter()).map(|risk| vec![risk.group.clone(), risk.cause.clone()]);
        print_section(&["GROUP", "WHY COMMITS MAY BE MISSING"], risk_rows)?;
        let adjustment_rows = self.adjustments.iter().map(|entry| {
            let [sources, sinks] = [&entry.sources, &entry.sinks].map(format_totals);
            vec![
                entry.region.to_string(),
                entry.description.clone(),
                sources,
                sinks,
            ]
        });
        let title = match self.are_adjustments_estimated {
            true => "ESTIMATED ADJUSTMENT",
            false => "ADJUSTMENT",
        };
        print_section(
            &["REGION", title, "SOURCE (DUPLICATED)", "SINK (LOST)"],
            adjustment_rows,
        )?;
        let change_rows = (self.interrupted_changes.iter())
            .map(|change| vec![change.version.to_string(), change.description.clone()]);
        print_section(
            &["VERSION", "INTERRUPTED CHANGE, TO REPEAT AFTER THE RESTORE"],
            change_rows,
        )?;
        print_line(format!("\n{}", self.describe_outcome()))
    }

    fn describe_outcome(&self) -> String {
        let finding = match self.may_lose_data {
            true => "Commits may be missing.",
            false => "No commit is missing.",
        };
        match (
            self.outcome,
            self.output.as_ref().zip(self.setting.as_ref()),
        ) {
            (_, Some((path, setting))) => format!(
                "{finding} Wrote {path}; the old world stays frozen.\n\
                 1. Put this line at the top of each node.toml, or let `zinc-flux node prepare-restore {path}` do so:\n   {}\n\
                 2. Restart the nodes.\n\
                 3. Run `zinc-flux restore {path}`.\n\
                 For a cluster of `up`, stop it, and start it again with `--restore {path}`.",
                escape_control_characters(setting)
            ),
            ("dry_run", _) if self.may_lose_data => {
                format!(
                    "{finding} A salvage needs --accept-data-loss. Dry run: nothing was changed."
                )
            }
            ("dry_run", _) => format!("{finding} Dry run: nothing was changed."),
            _ => finding.to_owned(),
        }
    }
}

fn print_section(header: &[&str], rows: impl ExactSizeIterator<Item = Vec<String>>) -> Result<()> {
    if rows.len() == 0 {
        return Ok(());
    }
    print_line("")?;
    print_table(header, rows)
}
