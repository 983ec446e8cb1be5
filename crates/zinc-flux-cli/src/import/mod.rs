//! Import files: an existing world in JSON Lines, with its records in any order.
//!
//! Invariant: the whole file is validated before any node is contacted.

mod addition;
mod record;
#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, BTreeSet};
use std::io::BufRead;

use anyhow::{Context, Result, anyhow, bail, ensure};
use zinc_flux::limits::{
    MAX_ACCOUNT_COUNT, MAX_ACCOUNT_STATE_BYTES, MAX_REGION_STATE_BYTES, MAX_STATE_KEY_BYTES,
    MAX_STATE_VALUE_BYTES, STATE_ENTRY_OVERHEAD_BYTES,
};
use zinc_flux::world::{DEFAULT_ESCROW_BOUND, RegionParameters, WorldDefinition, WorldError};
use zinc_flux::{
    Account, AccountId, QuantityDefinition, QuantityId, RegionContents, RegionId, StateEntry,
};

pub use self::addition::read_addition;
use self::record::{
    AccountRecord, BorderRecord, QuantityRecord, Record, RegionRecord, StateRecord, WorldRecord,
};

/// The validated contents of an import file.
#[derive(Debug, Default, PartialEq)]
pub struct ImportedWorld {
    pub definition: WorldDefinition,
    /// Indexed by region ID.
    pub regions: Vec<RegionContents>,
}

/// Reads and validates an import file. Errors name the line and the field.
pub fn read_import(reader: impl BufRead) -> Result<ImportedWorld> {
    let builder = read_records(reader, WorldBuilder::default())?;
    ensure!(
        builder.has_world_record,
        "the file has no world record, such as {{\"world\": {{\"name\": \"planet\"}}}}"
    );
    builder.world.definition.validate()?;
    builder.check_totals()?;
    Ok(builder.world)
}

fn read_records(reader: impl BufRead, mut builder: WorldBuilder) -> Result<WorldBuilder> {
    let mut records = Vec::new();
    for (line_number, line) in (1_usize..).zip(reader.lines()) {
        let line = line.with_context(|| format!("line {line_number}"))?;
        let text = line.trim_start_matches('\u{feff}').trim_end();
        if !text.is_empty() {
            records.push((
                line_number,
                parse_record(text).with_context(|| format!("line {line_number}"))?,
            ));
        }
    }
    records.sort_by_key(|(_, record)| record.get_dependency_order());
    for (line_number, record) in records {
        builder
            .add_record(line_number, record)
            .with_context(|| format!("line {line_number}"))?;
    }
    Ok(builder)
}

fn parse_record(text: &str) -> Result<Record> {
    // serde_json counts lines within `text`, so its line number is always 1.
    let describe_error = |error: &serde_json::Error| {
        error
            .to_string()
            .replace(" at line 1 column ", " at column ")
    };
    let mut deserializer = serde_json::Deserializer::from_str(text);
    let record =
        serde_path_to_error::deserialize(&mut deserializer).map_err(|error| {
            match error.path().iter().next() {
                Some(_) => anyhow!("{}: {}", error.path(), describe_error(error.inner())),
                None => anyhow!(
                    "expected one record per line, such as {{\"region\": {{...}}}}: {}",
                    describe_error(error.inner())
                ),
            }
        })?;
    deserializer
        .end()
        .map_err(|error| anyhow!(describe_error(&error)))?;
    Ok(record)
}

#[derive(Clone, Default)]
struct QuantityTotal {
    line_number: usize,
    expected_total: Option<u128>,
    total: u128,
}

#[derive(Default)]
struct WorldBuilder {
    world: ImportedWorld,
    /// Present if the file is added to a running world, which validates these borders.
    added_borders: Option<Vec<BorderRecord>>,
    /// The index of each region in `world`.
    region_indexes: BTreeMap<RegionId, usize>,
    has_world_record: bool,
    totals: Vec<QuantityTotal>,
    borders: BTreeSet<[RegionId; 2]>,
    account_regions: BTreeMap<AccountId, RegionId>,
    /// The size of each account's application state and, under `None`, of the whole region's.
    state_byte_counts: BTreeMap<(RegionId, Option<AccountId>), usize>,
}

impl WorldBuilder {
    fn add_record(&mut self, line_number: usize, record: Record) -> Result<()> {
        if let (Some(borders), Record::Border(border)) = (&mut self.added_borders, &record) {
            borders.push(border.clone());
            return Ok(());
        }
        match record {
            Record::Quantity(record) if self.added_borders.is_some() => {
                self.expect_total(line_number, &record)
            }
            Record::World(record) => self.set_world(record),
            Record::Quantity(record) => self.add_quantity(line_number, record),
            Record::Region(record) => self.add_region(record),
            Record::Border(record) => self.add_border(record),
            Record::Account(record) => self.add_account(record),
            Record::State(record) => self.add_state(record),
        }
    }

    fn set_world(&mut self, record: WorldRecord) -> Result<()> {
        ensure!(
            !self.has_world_record,
            "world: the file already has a world record"
        );
        self.has_world_record = true;
        self.world.definition.name = record.name;
        self.world.definition.host_parameters = record.host_parameters.into();
        Ok(self.world.definition.validate_metadata()?)
    }

    fn add_quantity(&mut self, line_number: usize, record: QuantityRecord) -> Result<()> {
        let definition = &mut self.world.definition;
        definition.quantities.push(QuantityDefinition {
            name: record.name,
            unit: record.unit,
            scale: record.scale.map_or(1, |scale| scale.0),
            checkpoint_group: record.checkpoint_group,
        });
        definition.escrow_bounds.push(
            record
                .escrow_bound
                .map_or(DEFAULT_ESCROW_BOUND, |bound| bound.0),
        );
        let expected_total = record.expected_total.map(|total| total.0);
        self.totals.push(QuantityTotal {
            line_number,
            expected_total,
            total: 0,
        });
        Ok(definition.validate_quantities()?)
    }

    fn add_region(&mut self, record: RegionRecord) -> Result<()> {
        let RegionRecord {
            id,
            cell_count,
            tick_hz,
            cells,
        } = record;
        let next_id = RegionId(self.world.regions.len() as u32);
        let previous_index = self.region_indexes.insert(id, self.world.regions.len());
        ensure!(
            previous_index.is_none(),
            "region.id: region {id} is defined twice"
        );
        ensure!(
            id == next_id || self.added_borders.is_some(),
            "region.id: IDs count from 0, but region {next_id} is missing before region {id}"
        );
        self.world.definition.validate_region_size(id, cell_count)?;
        let mut columns = vec![Vec::new(); self.totals.len()];
        for (name, values) in cells {
            let value_count = values.len();
            ensure!(
                value_count == cell_count as usize,
                "region.cells.{name}: {value_count} values, but cell_count is {cell_count}"
            );
            let sum = values.iter().map(|value| u128::from(value.0)).sum();
            let quantity = self.add_to_total(&name, sum).context("region.cells")?;
            columns[usize::from(quantity.0)] = values.into_iter().map(|value| value.0).collect();
        }
        self.world.definition.regions.push(RegionParameters {
            cell_count,
            tick_rate: tick_hz,
        });
        self.world.regions.push(RegionContents {
            columns,
            ..RegionContents::default()
        });
        Ok(())
    }

    fn add_border(
        &mut self,
        BorderRecord {
            regions,
            cell_pairs,
        }: BorderRecord,
    ) -> Result<()> {
        self.world
            .definition
            .validate_border(regions, &cell_pairs)?;
        let is_new = self
            .borders
            .insert([regions[0].min(regions[1]), regions[0].max(regions[1])]);
        ensure!(
            is_new,
            WorldError::DuplicateBorder {
                regions: regions.map(|region| region.0)
            }
        );
        self.world.definition.add_border(regions, cell_pairs);
        Ok(())
    }

    fn add_account(&mut self, record: AccountRecord) -> Result<()> {
        let (id, region) = (AccountId(record.id.0), record.region);
        if let Some(other_region) = self.account_regions.insert(id, region) {
            bail!("account.id: account {id} is already defined, in region {other_region}");
        }
        let mut account = Account::default();
        for (name, balance) in record.balances {
            let quantity = self
                .add_to_total(&name, balance.0.into())
                .context("account.balances")?;
            account.balances.insert(quantity, balance.0);
        }
        let accounts = &mut self.find_region(region).context("account.region")?.accounts;
        ensure!(
            accounts.len() < MAX_ACCOUNT_COUNT,
            "account.region: region {region} exceeds the limit of {MAX_ACCOUNT_COUNT} accounts"
        );
        accounts.insert(id, account);
        Ok(())
    }

    fn add_state(&mut self, record: StateRecord) -> Result<()> {
        let value = record
            .value
            .map(String::into_bytes)
            .xor(record.value_base64);
        let value = value.context("state: expected exactly one of value and value_base64")?;
        let (key, key_length, value_length) = (record.key.clone(), record.key.len(), value.len());
        ensure!(
            (1..=MAX_STATE_KEY_BYTES).contains(&key_length),
            "state.key: length {key_length} is outside the range 1 to {MAX_STATE_KEY_BYTES}"
        );
        ensure!(
            value_length <= MAX_STATE_VALUE_BYTES,
            "state.value: length {value_length} exceeds {MAX_STATE_VALUE_BYTES}"
        );
        let account = record.account.map(|id| AccountId(id.0));
        let region = match (record.region, account) {
            (Some(region), None) => region,
            (None, Some(id)) => *self
                .account_regions
                .get(&id)
                .with_context(|| format!("state.account: account {id} is not defined"))?,
            _ => bail!("state: expected exactly one of region and account"),
        };
        let account_limit = account.map(|_| (account, "account", MAX_ACCOUNT_STATE_BYTES));
        for (owner, owner_kind, limit) in
            account_limit
                .into_iter()
                .chain([(None, "region", MAX_REGION_STATE_BYTES)])
        {
            let byte_count = self.state_byte_counts.entry((region, owner)).or_default();
            *byte_count += STATE_ENTRY_OVERHEAD_BYTES + key_length + value_length;
            ensure!(
                *byte_count <= limit,
                "state.value: the {owner_kind}'s state of {byte_count} bytes exceeds {limit}"
            );
        }
        let contents = self.find_region(region).context("state.region")?;
        let state = match account {
            Some(id) => &mut contents.accounts.entry(id).or_default().state,
            None => &mut contents.state,
        };
        let previous_entry = state.insert(
            record.key,
            StateEntry {
                version: 1,
                value: value.into(),
            },
        );
        ensure!(
            previous_entry.is_none(),
            "state.key: {key:?} is defined twice for the same owner"
        );
        Ok(())
    }

    fn add_to_total(&mut self, name: &str, amount: u128) -> Result<QuantityId> {
        let quantity = self.world.definition.find_quantity(name);
        let quantity = quantity.with_context(|| format!("quantity {name:?} is not defined"))?;
        self.totals[usize::from(quantity.0)].total += amount;
        Ok(quantity)
    }

    fn find_region(&mut self, region: RegionId) -> Result<&mut RegionContents> {
        self.region_indexes
            .get(&region)
            .map(|&index| &mut self.world.regions[index])
            .with_context(|| format!("region {region} is not defined"))
    }

    fn check_totals(&self) -> Result<()> {
        for (quantity, totals) in self.world.definition.quantities.iter().zip(&self.totals) {
            let QuantityTotal {
                line_number,
                expected_total,
                total,
            } = *totals;
            if let Some(expected_total) = expected_total.filter(|&expected| expected != total) {
                bail!(
                    "line {line_number}: quantity.expected_total is {expected_total}, but cells and accounts hold {total} units of {}",
                    quantity.name
                );
            }
        }
        Ok(())
    }
}
