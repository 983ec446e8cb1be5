//! Import files: an existing world in JSON Lines, with its records in any order.
//!
//! Invariant: the whole file is validated before any node is contacted.

mod addition;
mod export;
mod lines;
mod messages;
mod record;
mod spilling;
#[cfg(test)]
mod tests;
mod world;

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::io::BufRead;

use anyhow::{Context, Result, anyhow, bail, ensure};
use zinc_flux::limits::{
    ContentLimits, MAX_ESCROW_BOUND, MAX_INITIAL_STATE_VERSION, MAX_STATE_KEY_BYTES,
    MAX_STATE_VALUE_BYTES, STATE_ENTRY_OVERHEAD_BYTES,
};
use zinc_flux::world::{DEFAULT_ESCROW_BOUND, RegionParameters, WorldError, validate_cell_pairs};
use zinc_flux::{
    Account, AccountId, QuantityDefinition, QuantityId, RegionContents, RegionId, StateEntry,
};

pub use self::addition::read_addition;
pub use self::export::write_export;
use self::lines::read_records;
use self::record::{
    AccountRecord, Amounts, BorderRecord, QuantityRecord, Record, RegionRecord, StateRecord,
    WorldRecord,
};
pub use self::spilling::Spilling;
pub use self::world::ImportedWorld;

/// Reads and validates an import file. Errors name the line and the field.
pub fn read_large_import(
    reader: impl BufRead + Clone + Send,
    spilling: Spilling,
) -> Result<ImportedWorld> {
    let builder = WorldBuilder {
        spilling,
        ..WorldBuilder::default()
    };
    let mut builder = read_records(reader, builder)?;
    builder.spilling.finish_spilling(&mut builder.world)?;
    ensure!(
        builder.has_world_record,
        "the file has no world record, such as {{\"world\": {{\"name\": \"planet\"}}}}"
    );
    builder.world.definition.validate()?;
    builder.check_regions()?;
    builder.check_totals()?;
    builder.world.finish_graph()?;
    Ok(builder.world)
}

/// Checks an entry of application state, and returns its bytes.
fn decode_value(key: &str, text: Option<String>, bytes: Option<Vec<u8>>) -> Result<Vec<u8>> {
    let value = text.map(String::into_bytes).xor(bytes);
    let value = value.context("state: expected exactly one of value and value_base64")?;
    let (key_length, value_length) = (key.len(), value.len());
    ensure!(
        (1..=MAX_STATE_KEY_BYTES).contains(&key_length),
        "state.key: length {key_length} is outside the range 1 to {MAX_STATE_KEY_BYTES}"
    );
    ensure!(
        value_length <= MAX_STATE_VALUE_BYTES,
        "state.value: length {value_length} exceeds {MAX_STATE_VALUE_BYTES}"
    );
    Ok(value)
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
    has_world_record: bool,
    totals: Vec<QuantityTotal>,
    borders: BTreeSet<[RegionId; 2]>,
    spilling: Spilling,
    account_regions: HashMap<AccountId, RegionId>,
    /// Each offer's account and ID.
    offers: BTreeSet<(u64, u64)>,
    /// The size of each account's application state and, under `None`, of the whole region's.
    state_byte_counts: HashMap<(RegionId, Option<AccountId>), usize>,
}

impl WorldBuilder {
    fn add_line(&mut self, line_number: usize, record: Record) -> Result<()> {
        (self.add_record(line_number, record)).with_context(|| format!("line {line_number}"))
    }

    /// Whether `record` is the state of an account that a later line may define.
    fn lacks_owner(&self, record: &Record) -> bool {
        matches!(record, Record::State(StateRecord { account: Some(id), .. })
            if !self.account_regions.contains_key(&AccountId(id.0)))
    }

    fn add_record(&mut self, line_number: usize, record: Record) -> Result<()> {
        if self.added_borders.is_some() {
            addition::check_record(&record)?;
        }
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
            Record::Offer(record) => self.add_offer(record).context("offer"),
            Record::Transfer(record) => self.add_transfer(record).context("transfer"),
        }
    }

    fn set_world(&mut self, record: WorldRecord) -> Result<()> {
        ensure!(
            !self.has_world_record,
            "world: the file already has a world record"
        );
        self.has_world_record = true;
        self.world.definition.name = record.name;
        let parameters = match (record.host_parameters, record.host_parameters_base64) {
            (Some(_), Some(_)) => {
                bail!("world: expected at most one of host_parameters and host_parameters_base64")
            }
            (text, bytes) => text.map(String::into_bytes).or(bytes),
        };
        self.world.definition.host_parameters = parameters.unwrap_or_default().into();
        self.world.grid = record.grid;
        self.world.removed_regions = record.removed_regions;
        self.world.exported_from = record.exported_from;
        Ok(self.world.definition.validate_metadata()?)
    }

    fn add_quantity(&mut self, line_number: usize, record: QuantityRecord) -> Result<()> {
        let definition = &mut self.world.definition;
        definition.quantities.push(QuantityDefinition {
            name: record.name,
            unit: record.unit,
            scale: record.scale.map_or(1, |scale| scale.0),
            checkpoint_group: record.checkpoint_group,
            checkpoint_mode: record.checkpoint_mode,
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
            is_tick_rate_overridden,
            wake,
            cells,
        } = record;
        let next_id = RegionId(self.world.regions.len() as u32);
        let previous_index = self
            .world
            .region_indexes
            .insert(id, self.world.regions.len());
        ensure!(
            previous_index.is_none(),
            "region.id: region {id} is defined twice"
        );
        ensure!(
            id == next_id || self.added_borders.is_some() || self.world.removed_regions.is_some(),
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
        self.world.wake_rates.extend(wake.map(|rates| (id, rates)));
        if is_tick_rate_overridden == Some(true) {
            self.world.overridden_regions.insert(id);
        }
        self.world.regions.push(RegionContents {
            columns,
            ..RegionContents::default()
        });
        Ok(())
    }

    fn add_border(&mut self, record: BorderRecord) -> Result<()> {
        let BorderRecord {
            regions,
            cell_pairs,
            is_closed,
            escrow_bounds,
        } = record;
        let [first_index, second_index] =
            regions.map(|region| self.world.find_index(region).context("border.regions"));
        let indexes = [first_index?, second_index?];
        let cell_counts = indexes.map(|index| self.world.definition.regions[index].cell_count);
        validate_cell_pairs(regions, cell_counts, &cell_pairs, self.totals.len())?;
        let is_new = self
            .borders
            .insert([regions[0].min(regions[1]), regions[0].max(regions[1])]);
        ensure!(
            is_new,
            WorldError::DuplicateBorder {
                regions: regions.map(|region| region.0)
            }
        );
        self.world
            .definition
            .add_border(indexes.map(|index| RegionId(index as u32)), cell_pairs);
        if is_closed == Some(true) {
            self.world.closed_borders.push(regions);
        }
        for (side, bounds) in escrow_bounds.into_iter().flatten().enumerate() {
            let bounds = self
                .resolve_amounts(bounds)
                .context("border.escrow_bounds")?;
            for &bound in bounds.values() {
                ensure!(
                    bound <= MAX_ESCROW_BOUND,
                    "border.escrow_bounds: {bound} is outside the range 0 to {MAX_ESCROW_BOUND}"
                );
            }
            self.world
                .link_bounds
                .insert([regions[side], regions[1 - side]], bounds);
        }
        Ok(())
    }

    fn get_limits(&self) -> ContentLimits {
        if self.world.exported_from.is_some() {
            ContentLimits::EXPORTED
        } else {
            ContentLimits::NEW
        }
    }

    fn add_account(&mut self, record: AccountRecord) -> Result<()> {
        let (id, region) = (AccountId(record.id.0), record.region);
        if let Some(other_region) = self.account_regions.insert(id, region) {
            bail!("account.id: account {id} is already defined, in region {other_region}");
        }
        let account = Account {
            balances: self
                .add_amounts(record.balances)
                .context("account.balances")?
                .into(),
            ..Account::default()
        };
        let max_count = self.get_limits().account_count;
        let index = self.world.find_index(region).context("account.region")?;
        ensure!(
            self.world.count_accounts(index) < max_count,
            "account.region: region {region} exceeds the limit of {max_count} accounts"
        );
        self.world.regions[index].accounts.insert(id, account);
        self.spilling.add_bytes(&mut self.world, 0)
    }

    fn add_state(&mut self, record: StateRecord) -> Result<()> {
        let value = decode_value(&record.key, record.value, record.value_base64)?;
        let (key, key_length, value_length) = (record.key.clone(), record.key.len(), value.len());
        let version = record.version.map_or(1, |version| version.0);
        ensure!(
            (1..=MAX_INITIAL_STATE_VERSION).contains(&version),
            "state.version: {version} is outside the range 1 to {MAX_INITIAL_STATE_VERSION}"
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
        let limits = self.get_limits();
        let account_limit = account.map(|_| (account, "account", limits.account_state_bytes));
        for (owner, owner_kind, limit) in
            account_limit
                .into_iter()
                .chain([(None, "region", limits.region_state_bytes)])
        {
            let byte_count = self.state_byte_counts.entry((region, owner)).or_default();
            *byte_count += STATE_ENTRY_OVERHEAD_BYTES + key_length + value_length;
            ensure!(
                *byte_count <= limit,
                "state.value: the {owner_kind}'s state of {byte_count} bytes exceeds {limit}"
            );
        }
        let index = self.world.find_index(region).context("state.region")?;
        let entry = StateEntry {
            version,
            value: value.into(),
        };
        let previous_entry = match account {
            Some(id) => (self.world)
                .update_account(index, id, |account| account.state.insert(record.key, entry))?,
            None => self.world.regions[index].state.insert(record.key, entry),
        };
        ensure!(
            previous_entry.is_none(),
            "state.key: {key:?} is defined twice for the same owner"
        );
        (self.spilling).add_bytes(&mut self.world, key_length + value_length)
    }

    fn find_quantity(&self, name: &str) -> Result<QuantityId> {
        let quantity = self.world.definition.find_quantity(name);
        quantity.with_context(|| format!("quantity {name:?} is not defined"))
    }

    fn add_to_total(&mut self, name: &str, amount: u128) -> Result<QuantityId> {
        let quantity = self.find_quantity(name)?;
        self.totals[usize::from(quantity.0)].total += amount;
        Ok(quantity)
    }

    fn resolve_amounts(&self, amounts: Amounts) -> Result<BTreeMap<QuantityId, u64>> {
        amounts
            .into_iter()
            .map(|(name, amount)| Ok((self.find_quantity(&name)?, amount.0)))
            .collect()
    }

    /// Like [`Self::resolve_amounts`], and counts the amounts in the totals.
    fn add_amounts(&mut self, amounts: Amounts) -> Result<BTreeMap<QuantityId, u64>> {
        amounts
            .into_iter()
            .map(|(name, amount)| Ok((self.add_to_total(&name, amount.0.into())?, amount.0)))
            .collect()
    }

    /// Applies the check of an export and of `create_world`. The checks of single records only add the line.
    fn check_regions(&self) -> Result<()> {
        let definition = &self.world.definition;
        for (region, &index) in &self.world.region_indexes {
            let cell_count = definition.regions[index].cell_count;
            let (contents, limits) = (&self.world.regions[index], self.get_limits());
            let quantity_count = definition.quantities.len();
            match self.world.packed_accounts.get(index) {
                Some(accounts) => contents.validate_with_accounts(
                    cell_count,
                    quantity_count,
                    limits,
                    accounts.get_accounts().scan(..),
                ),
                None => contents.validate_within(cell_count, quantity_count, limits),
            }
            .map_err(|cause| anyhow!("region {region}: {cause}"))?;
        }
        Ok(())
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
