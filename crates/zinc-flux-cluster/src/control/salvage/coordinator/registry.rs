//! Reads the account registry, so that a lossy salvage can name the accounts that it has lost.
//!
//! Invariant: the entries never change a region, so a shard without a readable replica is skipped.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use zinc_flux_ledger::AccountId;
use zinc_flux_ledger::salvage::RegisteredAccount;
use zinc_flux_replication::{GroupId, NodeId};

use super::{Salvage, SalvageNetwork};
use crate::control::salvage::message::{REGISTRY_PAGE_LENGTH, RequestKind, ResponseKind};

impl<N: SalvageNetwork> Salvage<N> {
    /// Returns the entries of the most recent readable replica of each shard.
    pub(super) async fn read_registry(&mut self) -> Vec<RegisteredAccount> {
        let mut replicas = BTreeMap::<GroupId, Vec<_>>::new();
        for (&node, survey) in &self.surveys {
            for (&group, &last_log_id) in &survey.shards {
                (replicas.entry(group).or_default()).push((Reverse(last_log_id), node));
            }
        }
        let mut accounts = Vec::new();
        for (group, mut replicas) in replicas {
            replicas.sort_unstable();
            for (_, node) in replicas {
                if let Some(shard_accounts) = self.read_shard(node, group).await {
                    accounts.extend(shard_accounts);
                    break;
                }
            }
        }
        accounts
    }

    async fn read_shard(&mut self, node: NodeId, group: GroupId) -> Option<Vec<RegisteredAccount>> {
        let (mut accounts, mut next_id) = (Vec::new(), Some(0));
        while let Some(id) = next_id {
            self.surveys.get(&node)?;
            let request = (node, RequestKind::ReadRegistry(group, AccountId(id)));
            let convert = |response| match response {
                ResponseKind::Accounts(page) => Some(page),
                _ => None,
            };
            let page = self
                .exchange_requests(vec![request], convert)
                .await
                .pop()???;
            next_id =
                (page.get(REGISTRY_PAGE_LENGTH - 1)).and_then(|last| last.account.0.checked_add(1));
            accounts.extend(page);
        }
        Some(accounts)
    }
}
