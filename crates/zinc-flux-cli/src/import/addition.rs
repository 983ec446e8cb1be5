//! Import files that are added to a running world.
//!
//! Such a file may use any region IDs, and its borders may name the world's regions. It needs no
//! world record and no quantity records.

use std::collections::BTreeMap;
use std::io::BufRead;

use anyhow::{Context, Result, bail};
use zinc_flux::{ApplicationState, QuantityDefinition};
use zinc_flux_api::{NewAccount, NewBorder, NewRegion, StateValue};

use super::record::{QuantityRecord, Record};
use super::{QuantityTotal, WorldBuilder, read_records};

/// Reads the regions and borders to add to a world with `quantities`.
pub fn read_addition(
    reader: impl BufRead + Clone + Send,
    quantities: Vec<QuantityDefinition>,
) -> Result<(Vec<NewRegion>, Vec<NewBorder>)> {
    let mut builder = WorldBuilder {
        added_borders: Some(Vec::new()),
        totals: vec![QuantityTotal::default(); quantities.len()],
        ..WorldBuilder::default()
    };
    builder.world.definition.quantities = quantities;
    let builder = read_records(reader, builder)?;
    builder.check_totals()?;
    let definition = &builder.world.definition;
    let get_name = |quantity: usize| definition.quantities[quantity].name.clone();
    let regions = builder.world.region_indexes.iter().map(|(id, &index)| {
        let contents = &builder.world.regions[index];
        let columns = contents
            .columns
            .iter()
            .enumerate()
            .filter(|(_, values)| !values.is_empty());
        let accounts = contents.accounts.iter().map(|(id, account)| NewAccount {
            id: id.0.into(),
            balances: (account.balances.iter())
                .map(|(quantity, &balance)| (get_name(quantity.0.into()), balance.into()))
                .collect(),
            state: encode_state(&account.state),
        });
        NewRegion {
            id: id.0,
            cell_count: definition.regions[index].cell_count,
            tick_hz: definition.regions[index].tick_rate.get_hz(),
            wake: builder.world.wake_rates.get(id).map(|&rates| rates.into()),
            cells: columns
                .map(|(quantity, values)| {
                    (
                        get_name(quantity),
                        values.iter().map(|&value| value.into()).collect(),
                    )
                })
                .collect(),
            accounts: accounts.collect(),
            state: encode_state(&contents.state),
        }
    });
    let borders = builder
        .added_borders
        .into_iter()
        .flatten()
        .map(|border| NewBorder {
            regions: border.regions.map(|region| region.0),
            cell_pairs: border.cell_pairs,
        });
    Ok((regions.collect(), borders.collect()))
}

/// Refuses what a running world cannot take, so that it is not dropped silently.
pub(super) fn check_record(record: &Record) -> Result<()> {
    let field = match record {
        Record::Offer(_) => "offer",
        Record::Transfer(_) => "transfer",
        Record::Region(region) if region.is_tick_rate_overridden == Some(true) => {
            "region.is_tick_rate_overridden"
        }
        Record::Border(border) if border.is_closed == Some(true) => "border.is_closed",
        Record::Border(border) if border.escrow_bounds.is_some() => "border.escrow_bounds",
        Record::State(state) if state.version.is_some() => "state.version",
        _ => return Ok(()),
    };
    bail!("{field}: only a new world can import it")
}

fn encode_state(state: &ApplicationState) -> BTreeMap<String, StateValue> {
    state
        .iter()
        .map(|(key, entry)| (key.clone(), StateValue(entry.value.to_vec())))
        .collect()
}

impl WorldBuilder {
    /// Takes only the `expected_total` of `record`, which must name one of the world's quantities.
    pub(super) fn expect_total(
        &mut self,
        line_number: usize,
        record: &QuantityRecord,
    ) -> Result<()> {
        let quantity = self.world.definition.find_quantity(&record.name).with_context(|| {
            format!("quantity.name: the world has no quantity {:?}; `zinc-flux quantity add` adds it", record.name)
        })?;
        let total = &mut self.totals[usize::from(quantity.0)];
        (total.line_number, total.expected_total) =
            (line_number, record.expected_total.map(|total| total.0));
        Ok(())
    }
}
