//! Checks each account's final state against the replies that its player received.
//!
//! Invariant checked: at most one region holds an account, and its final balances and region equal
//! the effects of all its acknowledged commands, none of its refused or shed ones, and some subset
//! of those without a reply. A balance may lack only payments, offers and carried units that the
//! cut shows in flight.

use std::collections::{BTreeMap, BTreeSet};
use std::hash::BuildHasher;

use rustc_hash::{FxBuildHasher, FxHashMap};
use zinc_flux_ledger::{AccountId, QuantityId, RegionId};

use super::Correctness;
use super::cuts::Cut;
use super::in_flight::UnitsInFlight;
use crate::history::{CommandObservation, FIRST_PROBE_ACCOUNT, PlayerAction, ReplyOutcome};
use crate::plan::Plan;
use crate::random::mix_bits;

/// Above this many unknown effects on one value, only the range of their subset sums is checked.
const MAX_ENUMERATED_EFFECT_COUNT: usize = 12;

/// One integer of an account's state.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
enum Variable {
    /// The balance of the quantity with this index.
    Balance(usize),
    /// 1 if this region holds the account, otherwise 0.
    Presence(RegionId),
}

type Effect = (Variable, i128);

/// A Bloom filter of effects. It only chooses the field in which a wrong account is counted.
#[derive(Default)]
struct EffectFilter([u64; 8]);

impl EffectFilter {
    fn list_bits(effect: Effect) -> [(usize, u64); 3] {
        let hash = mix_bits(FxBuildHasher.hash_one(effect));
        [0, 9, 18].map(|shift| {
            (
                (hash >> shift >> 6) as usize % 8,
                1 << ((hash >> shift) % 64),
            )
        })
    }

    fn insert(&mut self, effect: Effect) {
        for (index, mask) in Self::list_bits(effect) {
            self.0[index] |= mask;
        }
    }

    fn may_contain(&self, effect: Effect) -> bool {
        (Self::list_bits(effect).iter()).all(|&(index, mask)| self.0[index] & mask != 0)
    }
}

#[derive(Default)]
struct Account {
    /// The region of the first answered mine, which alone can create the account: a player mines
    /// there until a reply shows that the account exists.
    first_region: Option<RegionId>,
    has_applied_command: bool,
    has_unknown_command: bool,
    /// The sum of the acknowledged effects on each variable.
    applied_sums: Vec<Effect>,
    unknown_effects: Vec<Effect>,
    /// The sum of the incoming payments and own offers that were not refused, for each balance.
    receivable_sums: Vec<Effect>,
    effect_filter: EffectFilter,
    /// The source and destination of each carry that was not refused, without repeats.
    carries: Vec<(RegionId, RegionId)>,
}

/// The expected state of every player's account.
#[derive(Default)]
pub(super) struct Accounts(FxHashMap<AccountId, Account>);

impl Accounts {
    pub fn add_command(&mut self, command: &CommandObservation, outcome: ReplyOutcome) {
        let account = self.0.entry(command.account).or_default();
        account.has_applied_command |= outcome == ReplyOutcome::Applied;
        account.has_unknown_command |= outcome == ReplyOutcome::Unknown;
        match command.action {
            PlayerAction::Mine {
                quantity, amount, ..
            } => {
                account.first_region.get_or_insert(command.region);
                account.add_effect(
                    (Variable::Balance(quantity.0.into()), amount.into()),
                    outcome,
                );
            }
            PlayerAction::Deposit {
                quantity, amount, ..
            } => account.add_effect(
                (Variable::Balance(quantity.0.into()), -i128::from(amount)),
                outcome,
            ),
            PlayerAction::Transfer {
                partner,
                quantity,
                amount,
            } => self.add_payment([command.account, partner], quantity, amount, outcome),
            // It is refunded unless it is accepted.
            PlayerAction::Offer {
                quantity, amount, ..
            } => account.add_receivable(quantity, amount, outcome),
            PlayerAction::Accept {
                partner,
                quantity,
                amount,
                price_quantity,
                ..
            } => {
                self.add_payment([partner, command.account], quantity, amount, outcome);
                self.add_payment([command.account, partner], price_quantity, 1, outcome);
            }
            PlayerAction::Carry { destination } | PlayerAction::Teleport { destination } => {
                account.add_effect((Variable::Presence(command.region), -1), outcome);
                account.add_effect((Variable::Presence(destination), 1), outcome);
                let carry = (command.region, destination);
                if !outcome.excludes_effect() && !account.carries.contains(&carry) {
                    account.carries.push(carry);
                }
            }
        }
    }

    fn add_payment(
        &mut self,
        [payer, payee]: [AccountId; 2],
        quantity: QuantityId,
        amount: u64,
        outcome: ReplyOutcome,
    ) {
        for (id, change) in [(payer, -i128::from(amount)), (payee, amount.into())] {
            (self.0.entry(id).or_default())
                .add_effect((Variable::Balance(quantity.0.into()), change), outcome);
        }
        (self.0.entry(payee).or_default()).add_receivable(quantity, amount, outcome);
    }

    /// `is_truncated(first_region)` tells whether a failed host may have lost such commands.
    pub fn check_final_cut(
        self,
        plan: &Plan,
        cut: &Cut<'_>,
        mut in_flight: UnitsInFlight,
        is_truncated: impl Fn(Option<RegionId>) -> bool,
        result: &mut Correctness,
    ) {
        let mut accounts: BTreeMap<_, (Account, Vec<_>)> = (self.0.into_iter())
            .map(|(id, account)| (id, (account, Vec::new())))
            .collect();
        for (&region, observation) in cut {
            for (id, balances) in &observation.accounts {
                (accounts.entry(*id).or_default().1).push((region, balances.as_slice()));
            }
        }
        for (id, (account, final_states)) in accounts {
            if let [(first, _), (second, _), ..] = final_states[..] {
                result.duplicate_account_count += 1;
                result.add_finding(format_args!(
                    "account {id} is in regions {first} and {second}"
                ));
            }
            if id >= FIRST_PROBE_ACCOUNT || is_truncated(account.first_region) {
                continue;
            }
            result.verified_account_count += 1;
            let is_in_transit = final_states.is_empty() && account.may_be_in_transit(cut);
            let offline_region = plan.find_offline_region(id);
            let mut is_explained = |excess: Effect| match (excess.0, account.find_shortfall(excess))
            {
                (_, Some(0)) => true,
                (Variable::Presence(region), _) if offline_region == Some(region) => true,
                (Variable::Presence(_), _) => is_in_transit,
                (Variable::Balance(quantity), Some(units)) => {
                    (is_in_transit || units <= account.get_receivable_units(excess.0))
                        && in_flight.add_shortfall(id, quantity, units)
                }
                (Variable::Balance(_), None) => false,
            };
            let mut excesses = account.calculate_excesses(&final_states).into_iter();
            let Some(excess) = excesses.find(|&excess| !is_explained(excess)) else {
                continue;
            };
            // One more execution of some command may explain the excess.
            if account.effect_filter.may_contain(excess) || final_states.len() > 1 {
                result.duplicate_command_effect_count += 1;
            } else {
                result.lost_acknowledged_command_count += 1;
            }
            result.add_finding(format_args!(
                "account {id}: {:?} differs by {} from its acknowledged commands",
                excess.0, excess.1
            ));
        }
        in_flight.check_shortfalls(result);
    }
}

fn add_to_sums(sums: &mut Vec<Effect>, effect: Effect) {
    match sums.iter_mut().find(|(variable, _)| *variable == effect.0) {
        Some((_, sum)) => *sum += effect.1,
        None => sums.push(effect),
    }
}

impl Account {
    fn add_effect(&mut self, effect: Effect, outcome: ReplyOutcome) {
        self.effect_filter.insert(effect);
        match outcome {
            ReplyOutcome::Applied => add_to_sums(&mut self.applied_sums, effect),
            ReplyOutcome::Unknown | ReplyOutcome::NotAdmitted => self.unknown_effects.push(effect),
            ReplyOutcome::Refused | ReplyOutcome::Shed => {}
        }
    }

    fn add_receivable(&mut self, quantity: QuantityId, amount: u64, outcome: ReplyOutcome) {
        if !outcome.excludes_effect() {
            let effect = (Variable::Balance(quantity.0.into()), amount.into());
            add_to_sums(&mut self.receivable_sums, effect);
        }
    }

    fn get_receivable_units(&self, variable: Variable) -> i128 {
        let mut sums = self.receivable_sums.iter();
        sums.find(|sum| sum.0 == variable).map_or(0, |sum| sum.1)
    }

    /// Returns whether the account may be on a link that has not drained, or in a delivery.
    fn may_be_in_transit(&self, cut: &Cut<'_>) -> bool {
        self.carries.iter().any(|(source_id, destination_id)| {
            let (Some(source), Some(destination)) = (cut.get(source_id), cut.get(destination_id))
            else {
                return false;
            };
            match source.outbound.get(destination_id) {
                Some(sent) => {
                    Some(sent.sequence) > destination.inbound.get(source_id).map(|end| end.sequence)
                }
                None => source.pending_deliveries.iter().any(|&units| units > 0),
            }
        })
    }

    /// Returns the final value of each variable minus its acknowledged effects.
    fn calculate_excesses(&self, final_states: &[(RegionId, &[i128])]) -> BTreeMap<Variable, i128> {
        let mut excesses = BTreeMap::new();
        let mut add_excess = |variable, value| *excesses.entry(variable).or_default() += value;
        if let Some(region) = self.first_region
            && (self.has_applied_command || (self.has_unknown_command && !final_states.is_empty()))
        {
            add_excess(Variable::Presence(region), -1);
        }
        for &(variable, sum) in &self.applied_sums {
            add_excess(variable, -sum);
        }
        for &(region, balances) in final_states {
            add_excess(Variable::Presence(region), 1);
            for (index, &balance) in balances.iter().enumerate() {
                if balance != 0 {
                    add_excess(Variable::Balance(index), balance);
                }
            }
        }
        excesses
    }

    /// Returns the least amount by which `excess` is below the sum of a subset of the unknown
    /// effects on `variable`, or `None` if it exceeds every such sum.
    fn find_shortfall(&self, (variable, excess): Effect) -> Option<i128> {
        let effects = self
            .unknown_effects
            .iter()
            .filter(|effect| effect.0 == variable);
        let changes: Vec<i128> = effects.map(|effect| effect.1).collect();
        if changes.len() > MAX_ENUMERATED_EFFECT_COUNT {
            let minimum: i128 = changes.iter().filter(|change| **change < 0).sum();
            let maximum: i128 = changes.iter().filter(|change| **change > 0).sum();
            return (excess <= maximum).then_some((minimum - excess).max(0));
        }
        let mut sums = BTreeSet::from([0]);
        for change in changes {
            sums = sums.iter().flat_map(|&sum| [sum, sum + change]).collect();
        }
        sums.range(excess..).next().map(|sum| sum - excess)
    }
}
