//! Checks the promises of the history from its chunks alone.

use std::collections::BTreeMap;

use super::{HistoryCause, HistoryChunk, HistoryEntry};
use crate::{AccountId, Balances, DecodeError, QuantityId, RegionId};

/// A broken promise of the history.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "each message documents its variant and fields")]
pub enum HistoryViolation {
    #[error(transparent)]
    Malformed(#[from] DecodeError),
    #[error("region {region} continues at {sequence}, but the last entry was {last_sequence}")]
    Gap {
        region: RegionId,
        sequence: u64,
        last_sequence: u64,
    },
    #[error("entry {sequence} of region {region} differs from an earlier copy")]
    Changed { region: RegionId, sequence: u64 },
    #[error("account {account} has entries of several regions at version {version}")]
    Unordered { account: AccountId, version: u64 },
    #[error(
        "entry {sequence} of region {region} gives account {account} balance {balance}, but its amounts add up to {sum}"
    )]
    WrongBalance {
        region: RegionId,
        sequence: u64,
        account: AccountId,
        balance: u64,
        sum: i128,
    },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
struct Row {
    account: AccountId,
    version: u64,
    sequence: u64,
    region: RegionId,
    quantity: Option<QuantityId>,
    amount: i128,
    balance: u64,
    cause: HistoryCause,
}

/// Holds the history of a world in memory, and checks its order, its completeness and its sums.
#[derive(Clone, Debug, Default)]
pub struct HistoryVerifier {
    /// By region, its `start_sequence` and the later entries.
    regions: BTreeMap<RegionId, (u64, Vec<Row>)>,
}

impl HistoryVerifier {
    /// Adds the new entries of `chunk`, and compares the others with their earlier copies.
    pub fn add_chunk(&mut self, chunk: &HistoryChunk) -> Result<(), HistoryViolation> {
        let region = chunk.region;
        let (start_sequence, rows) =
            (self.regions.entry(region)).or_insert((chunk.start_sequence, Vec::new()));
        let mut result = Ok(());
        chunk.visit_entries(|entry| {
            let (row, sequence) = (build_row(region, entry), entry.sequence);
            let last_sequence = start_sequence.wrapping_add(rows.len() as u64);
            match rows.get(sequence.wrapping_sub(*start_sequence).wrapping_sub(1) as usize) {
                _ if result.is_err() => {}
                Some(earlier_row) if *earlier_row == row => {}
                Some(_) => result = Err(HistoryViolation::Changed { region, sequence }),
                None if sequence == last_sequence.wrapping_add(1) => rows.push(row),
                None => {
                    result = Err(HistoryViolation::Gap {
                        region,
                        sequence,
                        last_sequence,
                    })
                }
            }
        })?;
        result
    }

    /// Returns each region with the sequence number of its last entry.
    pub fn list_cursors(&self) -> Vec<(RegionId, u64)> {
        (self.regions.iter())
            .map(|(&region, (start_sequence, rows))| (region, start_sequence + rows.len() as u64))
            .collect()
    }

    /// Returns the number of entries of each cause.
    pub fn count_causes(&self) -> BTreeMap<HistoryCause, usize> {
        let mut counts = BTreeMap::new();
        for row in self.regions.values().flat_map(|(_, rows)| rows) {
            *counts.entry(row.cause).or_default() += 1;
        }
        counts
    }

    /// Adds up each account's entries in their order, and checks every resulting balance. It uses the
    /// entries up to the sequence number that `get_end` returns for their region, which must be those of a cut.
    /// The result omits accounts without a balance.
    pub fn sum_balances(
        &self,
        get_end: impl Fn(RegionId) -> u64,
    ) -> Result<BTreeMap<AccountId, Balances>, HistoryViolation> {
        let rows = self.regions.values().flat_map(|(_, rows)| rows);
        let mut rows = Vec::from_iter(rows.filter(|row| row.sequence <= get_end(row.region)));
        rows.sort_unstable();
        let mut accounts = BTreeMap::new();
        for rows in rows.chunk_by(|left, right| left.account == right.account) {
            let (account, mut balances) = (rows[0].account, BTreeMap::new());
            for (row, next_row) in rows.iter().zip(&rows[1..]) {
                if row.version == next_row.version && row.region != next_row.region {
                    let version = row.version;
                    return Err(HistoryViolation::Unordered { account, version });
                }
            }
            for row in rows {
                let Some(quantity) = row.quantity else {
                    continue;
                };
                let sum =
                    i128::from(balances.insert(quantity, row.balance).unwrap_or(0)) + row.amount;
                if sum != row.balance.into() {
                    return Err(HistoryViolation::WrongBalance {
                        region: row.region,
                        sequence: row.sequence,
                        account,
                        balance: row.balance,
                        sum,
                    });
                }
            }
            balances.retain(|_, balance| *balance > 0);
            if !balances.is_empty() {
                accounts.insert(account, balances.into_iter().collect());
            }
        }
        Ok(accounts)
    }
}

fn build_row(region: RegionId, entry: &HistoryEntry) -> Row {
    Row {
        account: entry.account,
        version: entry.version,
        sequence: entry.sequence,
        region,
        quantity: entry.quantity,
        amount: entry.amount,
        balance: entry.balance,
        cause: entry.cause,
    }
}
