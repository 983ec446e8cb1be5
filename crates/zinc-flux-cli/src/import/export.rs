//! Writes a cut as an import file.
//!
//! Invariant: each `expected_total` comes from the cut's audit, not from the written records, and
//! the export fails unless the two agree.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Result, anyhow, ensure};
use zinc_flux::audit::audit_cut;
use zinc_flux::limits::ContentLimits;
use zinc_flux::world::WorldDefinition;
use zinc_flux::{
    AccountId, ApplicationState, LinkDefinition, NoticeKind, QuantityId, RegionContents, RegionId,
    RegionState,
};
use zinc_flux_ledger::{Message, MessageKind, SettledCut};

use super::record::*;
use crate::backup_file::Backup;
use crate::output::start_progress_bar;

/// Passes each line of the import file of `backup` to `write_line`.
pub fn write_export(
    backup: &Backup,
    write_line: &mut dyn FnMut(&[u8]) -> Result<()>,
) -> Result<()> {
    let states = backup.decode_states()?;
    let definition = &backup.header.definition;
    let quantity_count = definition.quantities.len();
    let reports = Vec::from_iter(states.values().map(|state| Some(state.build_cut_report())));
    let balances = audit_cut(backup.header.epoch, &reports, &[])
        .quantities
        .into_iter();
    let mut expected_totals = Vec::from_iter(
        balances.map(|balance| balance.cell_total + balance.account_total + balance.escrow_total),
    );
    expected_totals.resize(quantity_count, 0);

    let cut = SettledCut::new(&states, &backup.topology)?;
    let mut writer = RecordWriter {
        definition,
        write_line,
        totals: vec![0; quantity_count],
    };
    writer.write_world(backup, &expected_totals)?;
    let bar = start_progress_bar("Writing regions", Some(states.len()));
    for (&region, state) in bar.wrap_iter(states.iter()) {
        let contents = cut.build_contents_without_accounts(region, quantity_count as u16)?;
        contents
            .validate_with_accounts(
                state.get_cell_count(),
                quantity_count,
                ContentLimits::EXPORTED,
                cut.iter_accounts(region),
            )
            .map_err(|cause| anyhow!("region {region} could not be imported: {cause}"))?;
        writer.write_region(state, contents)?;
        for (id, account) in cut.iter_accounts(region) {
            writer.write_account(region, id, account.into_owned())?;
        }
    }
    writer.write_borders(backup, &states)?;
    let messages = cut.list_messages();
    check_offer_ids(&messages)?;
    messages
        .into_iter()
        .try_for_each(|message| writer.write_message(message))?;
    ensure!(
        writer.totals == expected_totals,
        "the export has the totals {:?}, but the audit has {expected_totals:?}",
        writer.totals
    );
    Ok(())
}

/// Refuses two unsettled offers of one account with one ID, which a lossy recovery or a merge can leave.
fn check_offer_ids(messages: &[Message]) -> Result<()> {
    let mut offer_ids = BTreeSet::new();
    for (account, offer, _) in messages.iter().filter_map(Message::find_made_offer) {
        ensure!(
            offer_ids.insert((account, offer)),
            "account {account} has two offers with id {}; export again once one has been accepted or has expired",
            offer.0
        );
    }
    Ok(())
}

struct RecordWriter<'a> {
    definition: &'a WorldDefinition,
    write_line: &'a mut dyn FnMut(&[u8]) -> Result<()>,
    /// The units written so far, by quantity.
    totals: Vec<u128>,
}

impl RecordWriter<'_> {
    fn write_record(&mut self, record: Record) -> Result<()> {
        (self.write_line)((serde_json::to_string(&record)? + "\n").as_bytes())
    }

    fn write_world(&mut self, backup: &Backup, expected_totals: &[u128]) -> Result<()> {
        let (definition, topology) = (self.definition, &backup.topology);
        let (host_parameters, host_parameters_base64) = encode_value(&definition.host_parameters);
        let has_gaps = topology.removed_regions != Default::default()
            || (0..)
                .zip(topology.regions.keys())
                .any(|(index, id)| id.0 != index);
        self.write_record(Record::World(WorldRecord {
            name: definition.name.clone(),
            host_parameters,
            host_parameters_base64,
            grid: definition.grid,
            removed_regions: has_gaps.then(|| topology.removed_regions.clone()),
            exported_from: Some(backup.header.world_id.clone()),
        }))?;
        for ((quantity, bound), &total) in definition
            .quantities
            .iter()
            .zip(definition.get_escrow_bounds())
            .zip(expected_totals)
        {
            self.write_record(Record::Quantity(QuantityRecord {
                name: quantity.name.clone(),
                unit: quantity.unit.clone(),
                scale: Some(Integer(quantity.scale)),
                checkpoint_group: quantity.checkpoint_group,
                checkpoint_mode: quantity.checkpoint_mode,
                escrow_bound: Some(Integer(bound)),
                expected_total: Some(Integer(total)),
            }))?;
        }
        Ok(())
    }

    fn write_region(&mut self, state: &RegionState, contents: RegionContents) -> Result<()> {
        let (region, mut cells) = (state.get_id(), BTreeMap::new());
        for (quantity, column) in contents
            .columns
            .into_iter()
            .enumerate()
            .filter(|(_, column)| !column.is_empty())
        {
            self.totals[quantity] += column.iter().copied().map(u128::from).sum::<u128>();
            cells.insert(
                self.definition.quantities[quantity].name.clone(),
                column.into_iter().map(Integer).collect(),
            );
        }
        self.write_record(Record::Region(RegionRecord {
            id: region,
            cell_count: state.get_cell_count(),
            tick_hz: state.get_empty_rate(),
            wake: state.get_wake_state().map(|state| state.rates),
            is_tick_rate_overridden: state.is_tick_rate_overridden().then_some(true),
            cells,
        }))?;
        self.write_state(Some(region), None, contents.state)
    }

    fn write_account(
        &mut self,
        region: RegionId,
        id: AccountId,
        account: zinc_flux::Account,
    ) -> Result<()> {
        let balances = self.count_amounts(account.balances.into_iter().collect());
        self.write_record(Record::Account(AccountRecord {
            id: Integer(id.0),
            region,
            balances,
            _settled_offers: serde::de::IgnoredAny,
            _settled_offer_ranges: serde::de::IgnoredAny,
        }))?;
        self.write_state(None, Some(id), account.state.load_copy()?.into())
    }

    fn write_state(
        &mut self,
        region: Option<RegionId>,
        account: Option<AccountId>,
        state: ApplicationState,
    ) -> Result<()> {
        let account = account.map(|id| Integer(id.0));
        state.into_iter().try_for_each(|(key, entry)| {
            let (value, value_base64) = encode_value(&entry.value);
            self.write_record(Record::State(StateRecord {
                region,
                account,
                key,
                version: Some(Integer(entry.version)),
                value,
                value_base64,
            }))
        })
    }

    /// Writes each border at its second region, when the bounds of both links are known.
    fn write_borders(
        &mut self,
        backup: &Backup,
        states: &BTreeMap<RegionId, RegionState>,
    ) -> Result<()> {
        let default_bounds = self.definition.get_escrow_bounds();
        let mut first_link_bounds = BTreeMap::new();
        for (&region, state) in states {
            for LinkDefinition {
                peer,
                local_cells,
                peer_cells,
                bounds,
            } in state.get_definition().links
            {
                let bounds = (0..).map(QuantityId).zip(bounds);
                let bounds =
                    self.name_amounts(bounds.filter(|(quantity, bound)| {
                        *bound != default_bounds[usize::from(quantity.0)]
                    }));
                let Some(peer_bounds) = first_link_bounds.remove(&[peer, region]) else {
                    first_link_bounds.insert([region, peer], bounds);
                    continue;
                };
                self.write_record(Record::Border(BorderRecord {
                    regions: [peer, region],
                    cell_pairs: peer_cells
                        .into_iter()
                        .zip(local_cells)
                        .map(Into::into)
                        .collect(),
                    is_closed: backup.topology.regions[&region].borders[&peer]
                        .is_closed
                        .then_some(true),
                    escrow_bounds: Some([peer_bounds, bounds])
                        .filter(|bounds| !bounds.iter().all(Amounts::is_empty)),
                }))?;
            }
        }
        Ok(())
    }

    fn write_message(&mut self, message: Message) -> Result<()> {
        let (account, to_account) = (
            Integer(message.from_account.0),
            Integer(message.to_account.0),
        );
        let amounts = self.count_amounts(message.assets.amounts.into_iter().collect());
        let entries = Vec::from_iter(message.assets.entries.into_iter().map(|(key, entry)| {
            let (value, value_base64) = encode_value(&entry.value);
            EntryRecord {
                key,
                value,
                value_base64,
            }
        }));
        let (event, offer) = match message.kind {
            MessageKind::Offer {
                offer,
                take,
                expiry_unix_ms,
                ..
            } => {
                return self.write_record(Record::Offer(OfferRecord {
                    id: Integer(offer.0),
                    account,
                    to_account,
                    expiry_unix_ms: Integer(expiry_unix_ms),
                    give: amounts,
                    give_entries: entries,
                    take: self.name_amounts(take.amounts),
                    take_entries: take
                        .entries
                        .into_iter()
                        .map(|(key, version)| (key, version.map(Integer)))
                        .collect(),
                }));
            }
            // They hold nothing, and their offer is exported as expired.
            MessageKind::Cancellation { .. } | MessageKind::MissedCancellation { .. } => {
                return Ok(());
            }
            MessageKind::Transfer | MessageKind::TransferWithMemo(_) => (None, None),
            MessageKind::Return => (Some(NoticeKind::TransferReturned), None),
            MessageKind::Settlement { offer, outcome } => (Some(outcome), Some(Integer(offer.0))),
        };
        self.write_record(Record::Transfer(TransferRecord {
            account,
            to_account,
            amounts,
            entries,
            event,
            offer,
        }))
    }

    fn name_amounts(&self, amounts: impl IntoIterator<Item = (QuantityId, u64)>) -> Amounts {
        let get_name = |quantity: QuantityId| {
            self.definition.quantities[usize::from(quantity.0)]
                .name
                .clone()
        };
        amounts
            .into_iter()
            .map(|(quantity, amount)| (get_name(quantity), Integer(amount)))
            .collect()
    }

    /// Like [`Self::name_amounts`], and adds the amounts to the totals.
    fn count_amounts(&mut self, amounts: BTreeMap<QuantityId, u64>) -> Amounts {
        for (quantity, &amount) in &amounts {
            self.totals[usize::from(quantity.0)] += u128::from(amount);
        }
        self.name_amounts(amounts)
    }
}

/// Returns text if `bytes` are UTF-8, and otherwise the bytes.
fn encode_value(bytes: &[u8]) -> (Option<String>, Option<Vec<u8>>) {
    match String::from_utf8(bytes.to_vec()) {
        Ok(text) => (Some(text), None),
        Err(error) => (None, Some(error.into_bytes())),
    }
}
