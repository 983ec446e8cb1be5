//! Checks each account's final state against the replies that its player received.
//!
//! Invariant checked: the final balances and region of an account equal the effects of all its
//! acknowledged commands, none of its refused ones, and some subset of those without a reply.

use std::collections::{BTreeMap, BTreeSet};

use rustc_hash::FxHashMap;
use zinc_flux_ledger::{AccountId, CommandKey, RegionId};

use super::Correctness;
use super::cuts::Cut;
use crate::history::{CommandObservation, History, PlayerAction, ReplyOutcome};
use crate::plan::Plan;

/// Above this many unknown effects on one value, only the range of their subset sums is checked.
const MAX_ENUMERATED_EFFECT_COUNT: usize = 12;

/// One integer of an account's state.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Variable {
    /// The balance of the quantity with this index.
    Balance(usize),
    /// 1 if this region holds the account, otherwise 0.
    Presence(RegionId),
}

#[derive(Default)]
struct VariableHistory {
    final_value: i128,
    effects: Vec<(ReplyOutcome, i128)>,
}

#[derive(Default)]
struct AccountHistory<'a> {
    commands: Vec<(&'a CommandObservation, ReplyOutcome)>,
    final_states: Vec<(RegionId, &'a [i128])>,
}

pub(super) fn check_commands(
    plan: &Plan,
    history: &History,
    final_cut: &Cut<'_>,
    result: &mut Correctness,
) {
    let outcomes = merge_replies(history, result);
    let mut accounts = BTreeMap::<AccountId, AccountHistory<'_>>::new();
    for command in &history.commands {
        let outcome = outcomes
            .get(&command.key)
            .copied()
            .unwrap_or(ReplyOutcome::Unknown);
        accounts
            .entry(command.account)
            .or_default()
            .commands
            .push((command, outcome));
    }
    for (&region, cut) in final_cut {
        for (account, balances) in &cut.accounts {
            accounts
                .entry(*account)
                .or_default()
                .final_states
                .push((region, balances));
        }
    }
    for (account, account_history) in accounts {
        let is_truncated = match account_history.commands.first() {
            Some((command, _)) => history.has_lost_players(plan, command.region),
            None => !history.truncated_hosts.is_empty(),
        };
        if is_truncated || account_history.may_be_in_transit(final_cut) {
            continue;
        }
        result.verified_account_count += 1;
        let variables = account_history.list_variables();
        let Some((variable, variable_history)) = variables
            .iter()
            .find(|(_, history)| !history.is_explained())
        else {
            continue;
        };
        if variable_history.has_extra_effect() || account_history.final_states.len() > 1 {
            result.duplicate_command_effect_count += 1;
        } else {
            result.lost_acknowledged_command_count += 1;
        }
        result.add_finding(format_args!(
            "account {account}: {variable:?} is {}, which differs by {} from its acknowledged commands",
            variable_history.final_value,
            variable_history.calculate_excess()
        ));
    }
}

/// Returns the definite outcome of each command that has one. All its replies must agree.
fn merge_replies(
    history: &History,
    result: &mut Correctness,
) -> FxHashMap<CommandKey, ReplyOutcome> {
    let mut outcomes = FxHashMap::default();
    for reply in history
        .replies
        .iter()
        .filter(|reply| reply.outcome != ReplyOutcome::Unknown)
    {
        let outcome = outcomes.entry(reply.key).or_insert(reply.outcome);
        if *outcome != reply.outcome {
            *outcome = ReplyOutcome::Applied;
            result.duplicate_command_effect_count += 1;
            result.add_finding(format_args!(
                "command {} was both applied and refused",
                reply.key
            ));
        }
    }
    outcomes
}

impl AccountHistory<'_> {
    /// Returns whether the account is absent and may be in a parcel on a link that has not drained.
    fn may_be_in_transit(&self, cut: &Cut<'_>) -> bool {
        self.final_states.is_empty()
            && self
                .commands
                .iter()
                .any(|&(command, outcome)| match command.action {
                    PlayerAction::Carry { destination } if outcome != ReplyOutcome::Refused => {
                        let sent = cut
                            .get(&command.region)
                            .and_then(|region| region.outbound.get(&destination));
                        let applied = cut
                            .get(&destination)
                            .and_then(|region| region.inbound.get(&command.region));
                        sent.map(|end| end.sequence) > applied.map(|end| end.sequence)
                    }
                    _ => false,
                })
    }

    fn list_variables(&self) -> BTreeMap<Variable, VariableHistory> {
        let mut variables = BTreeMap::<Variable, VariableHistory>::new();
        let mut add_effect = |variable, outcome, change| {
            variables
                .entry(variable)
                .or_default()
                .effects
                .push((outcome, change));
        };
        let is_created = !self.final_states.is_empty()
            || self
                .commands
                .iter()
                .any(|&(_, outcome)| outcome == ReplyOutcome::Applied);
        if is_created && let Some((first_command, _)) = self.commands.first() {
            add_effect(
                Variable::Presence(first_command.region),
                ReplyOutcome::Applied,
                1,
            );
        }
        for &(command, outcome) in &self.commands {
            match command.action {
                PlayerAction::Mine {
                    quantity, amount, ..
                } => {
                    add_effect(
                        Variable::Balance(quantity.0.into()),
                        outcome,
                        i128::from(amount),
                    );
                }
                PlayerAction::Deposit {
                    quantity, amount, ..
                } => {
                    add_effect(
                        Variable::Balance(quantity.0.into()),
                        outcome,
                        -i128::from(amount),
                    );
                }
                PlayerAction::Carry { destination } => {
                    add_effect(Variable::Presence(command.region), outcome, -1);
                    add_effect(Variable::Presence(destination), outcome, 1);
                }
            }
        }
        for &(region, balances) in &self.final_states {
            variables
                .entry(Variable::Presence(region))
                .or_default()
                .final_value += 1;
            for (quantity, balance) in balances
                .iter()
                .enumerate()
                .filter(|(_, balance)| **balance != 0)
            {
                variables
                    .entry(Variable::Balance(quantity))
                    .or_default()
                    .final_value += balance;
            }
        }
        variables
    }
}

impl VariableHistory {
    fn list_changes(&self, outcome: ReplyOutcome) -> impl Iterator<Item = i128> {
        self.effects
            .iter()
            .filter(move |effect| effect.0 == outcome)
            .map(|effect| effect.1)
    }

    fn calculate_excess(&self) -> i128 {
        self.final_value - self.list_changes(ReplyOutcome::Applied).sum::<i128>()
    }

    /// Returns whether a subset of the unknown effects sums to the excess.
    fn is_explained(&self) -> bool {
        let excess = self.calculate_excess();
        let changes: Vec<i128> = self.list_changes(ReplyOutcome::Unknown).collect();
        if changes.len() > MAX_ENUMERATED_EFFECT_COUNT {
            let minimum: i128 = changes.iter().filter(|change| **change < 0).sum();
            let maximum: i128 = changes.iter().filter(|change| **change > 0).sum();
            return (minimum..=maximum).contains(&excess);
        }
        let mut sums = BTreeSet::from([0]);
        for change in changes {
            sums = sums.iter().flat_map(|&sum| [sum, sum + change]).collect();
        }
        sums.contains(&excess)
    }

    /// Returns whether one more execution of some command explains the excess.
    fn has_extra_effect(&self) -> bool {
        let excess = self.calculate_excess();
        self.effects.iter().any(|&(_, change)| change == excess)
    }
}
