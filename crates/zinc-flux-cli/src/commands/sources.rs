//! `sources`: traces a change in a world total to its reason, region and account.
//!
//! Cuts hold cumulative totals by region and reason; only the command feed names accounts. The
//! report states whatever part of the requested period these no longer cover.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::time::{Duration, Instant, SystemTime};

use anyhow::{Result, ensure};
use futures_util::{StreamExt, TryStreamExt, stream};
use serde::Serialize;
use zinc_flux::RegionId;
use zinc_flux::audit::OVERFLOW_REASON;
use zinc_flux::world::RegionSet;
use zinc_flux_api::{AccountKey, Drift, FeedEntry, Location, Operation, ReasonTotal, RegionCut};
use zinc_flux_client::{Client, ClientError};

use super::audit::{require_all_regions, take_cut};
use crate::arguments::{Grouping, SourcesArguments};
use crate::connection::CONCURRENT_REQUEST_COUNT;
use crate::failure::Failure;
use crate::output::{format_list, print_json, print_line, print_table, start_progress_bar};

#[derive(Default, PartialEq, Eq, PartialOrd, Ord, Serialize)]
struct RowKey {
    quantity: String,
    reason: String,
    region: Option<u32>,
    account: Option<AccountKey>,
    caller: Option<String>,
}

#[derive(Serialize)]
struct Row {
    #[serde(flatten)]
    key: RowKey,
    sources: Drift,
    sinks: Drift,
    net: Drift,
}

struct Summary<'a> {
    arguments: &'a SourcesArguments,
    /// Sources and sinks.
    totals: BTreeMap<RowKey, [i128; 2]>,
    notes: Vec<String>,
}

pub async fn print_sources(arguments: &SourcesArguments) -> Result<()> {
    let client = arguments.report.connection.create_client()?;
    let world = client.get_world().await?;
    if let Some(name) = &arguments.quantity {
        let names = world.quantities.iter().map(|quantity| &quantity.name);
        ensure!(
            names.clone().any(|other| other == name),
            "--quantity {name:?} is not one of {}",
            format_list(names)
        );
    }
    let unix_time = SystemTime::UNIX_EPOCH.elapsed()?;
    let start_time_ms = arguments
        .since
        .map(|period| unix_time.saturating_sub(period).as_millis() as u64);
    let mut summary = Summary {
        arguments,
        totals: BTreeMap::new(),
        notes: Vec::new(),
    };
    match (arguments.by, start_time_ms) {
        (Grouping::Reason, _) if arguments.region.is_none() => {
            summary.add_world_cuts(&client, start_time_ms).await?
        }
        (Grouping::Reason | Grouping::Region, None) => summary.add_region_cuts(&client).await?,
        _ => {
            summary
                .add_feeds(&client, start_time_ms.unwrap_or(0))
                .await?
        }
    }
    summary.print_rows()
}

async fn read_region_cuts(
    client: &Client,
    regions: Vec<u32>,
    epoch: u64,
) -> Result<Vec<RegionCut>, ClientError> {
    let bar = start_progress_bar("Reading cuts", Some(regions.len()));
    let requests = stream::iter(regions).map(|region| client.get_region_cut(region, epoch));
    let cuts = requests.buffer_unordered(CONCURRENT_REQUEST_COUNT);
    cuts.inspect(|_| bar.inc(1)).try_collect().await
}

fn is_region_removed(error: &ClientError) -> bool {
    error
        .as_problem()
        .is_some_and(|problem| problem.code == "region_removed")
}

/// By quantity and reason, the differences of the sources and of the sinks between two audits.
type ReasonChanges = BTreeMap<(String, String), [i128; 2]>;

fn add_changes(changes: &mut ReasonChanges, totals: Vec<ReasonTotal>, sign: i128) {
    for total in totals {
        let [sources, sinks] = changes.entry((total.quantity, total.reason)).or_default();
        *sources += sign * total.sources.0.cast_signed();
        *sinks += sign * total.sinks.0.cast_signed();
    }
}

/// Offsets each decrease against the increase of `OVERFLOW_REASON`, to which an heir has moved that
/// total. A decrease beyond that increase is from a lossy recovery, and remains.
fn cancel_renamed_totals(changes: &mut ReasonChanges) {
    let overflow_changes =
        Vec::from_iter(changes.extract_if(.., |(_, reason), _| reason == OVERFLOW_REASON));
    for (overflow_key, mut increases) in overflow_changes {
        let same_quantity = (changes.iter_mut()).filter(|(key, _)| key.0 == overflow_key.0);
        for (_, amounts) in same_quantity {
            for (amount, increase) in amounts.iter_mut().zip(&mut increases) {
                let renamed_amount = amount.saturating_neg().min(*increase).max(0);
                *amount += renamed_amount;
                *increase -= renamed_amount;
            }
        }
        changes.insert(overflow_key, increases);
    }
}

impl Summary<'_> {
    fn add_amounts(&mut self, key: RowKey, [source_amount, sink_amount]: [i128; 2]) {
        let matches_filter = |filter: &Option<String>, value| {
            filter.as_ref().is_none_or(|expected| expected == value)
        };
        if matches_filter(&self.arguments.quantity, &key.quantity)
            && matches_filter(&self.arguments.reason, &key.reason)
        {
            let [sources, sinks] = self.totals.entry(key).or_default();
            *sources += source_amount;
            *sinks += sink_amount;
        }
    }

    fn add_reason_totals(&mut self, region: u32, totals: Vec<ReasonTotal>) {
        for ReasonTotal {
            quantity,
            reason,
            sources,
            sinks,
        } in totals
        {
            let key = RowKey {
                quantity,
                reason,
                region: Some(region),
                ..RowKey::default()
            };
            self.add_amounts(key, [sources, sinks].map(|total| total.0.cast_signed()));
        }
    }

    /// Adds a new cut, and subtracts the retained audit that is closest to `start_time_ms`.
    async fn add_world_cuts(&mut self, client: &Client, start_time_ms: Option<u64>) -> Result<()> {
        let mut start_description = "the world's creation".to_owned();
        let mut changes = ReasonChanges::new();
        if let Some(start_time_ms) = start_time_ms {
            let audits = client.list_audits(u32::MAX).await?;
            let candidates = audits
                .into_iter()
                .filter(|audit| audit.missing_regions.is_empty());
            if let Some(base) =
                candidates.min_by_key(|audit| audit.unix_time_ms.abs_diff(start_time_ms))
            {
                let time = SystemTime::UNIX_EPOCH + Duration::from_millis(base.unix_time_ms);
                start_description =
                    format!("the audit at {}", humantime::format_rfc3339_seconds(time));
                add_changes(&mut changes, base.reasons, -1);
            }
        }
        let audit = take_cut(client, false).await?;
        require_all_regions(&audit)?;
        add_changes(&mut changes, audit.reasons, 1);
        self.notes
            .push(format!("The totals count from {start_description}."));
        cancel_renamed_totals(&mut changes);
        if (changes.iter())
            .any(|((_, reason), amounts)| reason == OVERFLOW_REASON && *amounts != [0, 0])
        {
            self.notes.push(format!(
                "The reason `{OVERFLOW_REASON}` has amounts of reasons that an heir could not store, so the other rows are lower bounds."
            ));
        }
        for ((quantity, reason), amounts) in changes {
            let key = RowKey {
                quantity,
                reason,
                ..RowKey::default()
            };
            self.add_amounts(key, amounts);
        }
        Ok(())
    }

    /// Takes a new cut whenever a region's removal or move loses the previous one.
    async fn add_region_cuts(&mut self, client: &Client) -> Result<()> {
        let (start_time, timeout) = (Instant::now(), self.arguments.report.connection.timeout);
        let cuts = loop {
            let audit = take_cut(client, false).await?;
            let mut regions = Vec::from_iter(audit.list_regions());
            if let Some(region) = self.arguments.region {
                ensure!(
                    regions.contains(&region),
                    "--region {region} does not exist"
                );
                regions = vec![region];
            } else {
                require_all_regions(&audit)?;
            }
            match read_region_cuts(client, regions, audit.epoch).await {
                Err(error) if matches!(error.get_status(), Some(404 | 410)) => ensure!(
                    start_time.elapsed() < timeout,
                    Failure::Incomplete(format!("the cut is incomplete: {error}"))
                ),
                cuts => break cuts?,
            }
        };
        for cut in cuts {
            self.add_reason_totals(cut.region, cut.reasons);
        }
        self.notes
            .push("The totals count from the world's creation.".to_owned());
        Ok(())
    }

    async fn add_feeds(&mut self, client: &Client, start_time_ms: u64) -> Result<()> {
        let regions = match self.arguments.region {
            Some(region) => vec![region],
            None => Vec::from_iter(
                client
                    .get_status()
                    .await?
                    .regions
                    .iter()
                    .map(|region| region.id),
            ),
        };
        self.add_region_feeds(client, regions, start_time_ms).await
    }

    async fn add_region_feeds(
        &mut self,
        client: &Client,
        regions: Vec<u32>,
        start_time_ms: u64,
    ) -> Result<()> {
        let bar = start_progress_bar("Reading feeds", Some(regions.len()));
        let (mut truncated_regions, mut removed_regions) = (Vec::new(), RegionSet::default());
        for region in bar.wrap_iter(regions.into_iter()) {
            match self.add_feed(client, region, start_time_ms).await {
                Ok(true) => {}
                Ok(false) => truncated_regions.push(region),
                Err(error) if self.arguments.region.is_none() && is_region_removed(&error) => {
                    removed_regions.insert(RegionId(region));
                }
                Err(error) => return Err(error.into()),
            }
        }
        self.notes.push(
            "The totals count commands only, not the sources and sinks of physics.".to_owned(),
        );
        if !truncated_regions.is_empty() {
            let regions = format_list(truncated_regions);
            self.notes.push(format!(
                "Regions {regions} may have evicted the earliest commands of the period."
            ));
        }
        if self.arguments.region.is_none() {
            removed_regions.insert_all(&client.get_topology().await?.removed_regions);
            // A region may have been removed after some of its feed was read.
            let is_removed = |region| removed_regions.contains(RegionId(region));
            self.totals
                .retain(|key, _| !key.region.is_some_and(is_removed));
            let ranges = Vec::from(removed_regions).into_iter();
            let ranges = Vec::from_iter(ranges.map(|[first, last]| {
                if first == last {
                    first.to_string()
                } else {
                    format!("{first} to {last}")
                }
            }));
            if !ranges.is_empty() {
                self.notes.push(format!(
                    "The totals omit the commands of removed regions {}, which `--by reason` includes.",
                    format_list(ranges)
                ));
            }
        }
        Ok(())
    }

    /// Returns whether the feed retains every source and sink since `start_time_ms`.
    async fn add_feed(
        &mut self,
        client: &Client,
        region: u32,
        start_time_ms: u64,
    ) -> Result<bool, ClientError> {
        let (mut sequence, mut end_sequence, mut is_complete) = (0, u64::MAX, true);
        while sequence < end_sequence {
            let page = client.read_feed(region, sequence).await?;
            end_sequence = if page.entries.is_empty() {
                sequence
            } else {
                end_sequence.min(page.last_sequence)
            };
            let first_sequence = page.find_next_sequence(0);
            for entry in page.entries {
                // Later gaps are only commands without a source or sink.
                let follows_gap = entry.sequence > first_sequence && sequence == 0;
                sequence = entry.sequence;
                if entry.unix_time_ms >= start_time_ms {
                    is_complete &= !follows_gap;
                    self.add_command(region, entry);
                }
            }
        }
        Ok(is_complete)
    }

    fn add_command(&mut self, region: u32, entry: FeedEntry) {
        for operation in entry
            .operations
            .into_iter()
            .filter(|_| entry.refusal.is_none())
        {
            let (location, quantity, reason, amounts) = match operation {
                Operation::Source {
                    to,
                    quantity,
                    amount,
                    reason,
                } => (to, quantity, reason, [amount.0, 0]),
                Operation::Sink {
                    from,
                    quantity,
                    amount,
                    reason,
                } => (from, quantity, reason, [0, amount.0]),
                _ => continue,
            };
            let mut key = RowKey {
                quantity,
                reason,
                region: Some(region),
                ..RowKey::default()
            };
            if self.arguments.by == Grouping::Account {
                key.caller = Some(entry.caller.clone());
                if let Location::Account(account) = location {
                    key.account = Some(account);
                }
            }
            self.add_amounts(key, amounts.map(i128::from));
        }
    }

    fn print_rows(mut self) -> Result<()> {
        let changed_totals = self
            .totals
            .into_iter()
            .filter(|(_, totals)| *totals != [0, 0]);
        let mut rows: Vec<_> = changed_totals
            .map(|(key, [sources, sinks])| Row {
                key,
                sources: sources.into(),
                sinks: sinks.into(),
                net: (sources - sinks).into(),
            })
            .collect();
        rows.sort_by_key(|row| Reverse(row.net.0.unsigned_abs()));
        let limit = self.arguments.limit;
        if rows.len() > limit {
            self.notes.push(format!(
                "--limit {limit} omits {} smaller rows.",
                rows.len() - limit
            ));
            rows.truncate(limit);
        }
        if self.arguments.report.json {
            return print_json(&serde_json::json!({ "rows": rows, "notes": self.notes }));
        }
        let format_row = |Row {
                              key,
                              sources,
                              sinks,
                              net,
                          }| {
            let details = [
                key.quantity,
                key.reason,
                format_list(key.region),
                format_list(key.account),
                format_list(key.caller),
            ];
            details
                .into_iter()
                .chain([sources, sinks, net].map(|total| total.to_string()))
        };
        print_table(
            &[
                "QUANTITY", "REASON", "REGION", "ACCOUNT", "CALLER", "SOURCES", "SINKS", "NET",
            ],
            rows.into_iter().map(format_row),
        )?;
        self.notes.iter().try_for_each(print_line)
    }
}

#[cfg(test)]
mod tests {
    use std::io::{BufRead, BufReader, Write};
    use std::net::TcpListener;

    use clap::Parser;
    use serde_json::json;
    use zinc_flux_client::ClientConfig;

    use super::*;
    use crate::arguments::{Arguments, Command};

    #[test]
    fn totals_that_an_heir_has_renamed_are_no_change() {
        let build_changes = |amounts: [[i128; 2]; 4]| {
            let keys = [
                ("gold", "mining"),
                ("gold", "quest"),
                ("gold", OVERFLOW_REASON),
                ("iron", "mining"),
            ];
            let keys = keys.map(|(quantity, reason)| (quantity.to_owned(), reason.to_owned()));
            ReasonChanges::from_iter(keys.into_iter().zip(amounts))
        };
        let mut changes = build_changes([[-100, -7], [5, -3], [130, 10], [-9, 0]]);
        cancel_renamed_totals(&mut changes);
        assert_eq!(changes, build_changes([[0, 0], [5, 0], [30, 0], [-9, 0]]));
    }

    /// Returns a client of a mock node that has no region, and whose topology lists no removal yet.
    fn create_mock_client() -> Client {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let url = format!("http://{}", listener.local_addr().unwrap());
        std::thread::spawn(move || {
            for mut stream in listener.incoming().flatten() {
                let lines = BufReader::new(&stream).lines().map_while(Result::ok);
                let head = String::from_iter(lines.take_while(|line| !line.is_empty()));
                let (status, body) = if head.starts_with("GET /v1/topology") {
                    (
                        200,
                        json!({"version": 0, "regions": [], "removed_regions": [], "next_region_id": 8}),
                    )
                } else {
                    (
                        410,
                        json!({"status": 410, "type": "", "title": "", "code": "region_removed", "detail": ""}),
                    )
                };
                write!(
                    stream,
                    "HTTP/1.1 {status} Test\r\nConnection: close\r\n\r\n{body}"
                )
                .unwrap();
            }
        });
        Client::new(ClientConfig::new([url], "token")).unwrap()
    }

    #[tokio::test]
    async fn region_that_is_removed_during_the_report_is_omitted_and_named() {
        let command = Arguments::parse_from(["zinc-flux", "sources", "--by", "account"]).command;
        let Command::Sources(arguments) = &command else {
            unreachable!()
        };
        let key = RowKey {
            region: Some(7),
            ..RowKey::default()
        };
        let mut summary = Summary {
            arguments,
            totals: [(key, [1, 0])].into(),
            notes: Vec::new(),
        };
        let client = create_mock_client();
        summary.add_region_feeds(&client, vec![7], 0).await.unwrap();
        assert!(summary.totals.is_empty());
        assert!(summary.notes.concat().contains("removed regions 7,"));
    }
}
