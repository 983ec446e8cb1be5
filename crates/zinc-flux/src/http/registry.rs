//! Translates between quantity names, which JSON uses, and quantity IDs.
//!
//! Invariant: the registry is append-only, so a lagging copy may lack a quantity but never
//! mistranslates one.

use std::collections::BTreeMap;

use axum::http::StatusCode;
use zinc_flux_ledger::{QuantityDefinition, QuantityId};

use super::problem::{ApiError, ApiResult};

#[derive(Clone, Copy)]
pub(super) struct Registry<'a>(pub &'a [QuantityDefinition]);

impl Registry<'_> {
    pub fn get_id(self, name: &str) -> ApiResult<QuantityId> {
        let index = self.0.iter().position(|quantity| quantity.name == name);
        index.map(|index| QuantityId(index as u16)).ok_or_else(|| {
            let detail =
                format!("quantity {name:?} is not registered; GET /v1/world lists the quantities");
            ApiError::new(StatusCode::BAD_REQUEST, "unknown_quantity", detail)
        })
    }

    /// Parses comma-separated names. `None` selects every quantity.
    pub fn parse_selection(self, names: Option<&str>) -> ApiResult<Option<Vec<QuantityId>>> {
        names
            .map(|names| {
                names
                    .split_terminator(',')
                    .map(|name| self.get_id(name))
                    .collect()
            })
            .transpose()
    }

    pub fn get_name(self, quantity: QuantityId) -> ApiResult<String> {
        let definition = self.0.get(usize::from(quantity.0));
        definition
            .map(|definition| definition.name.clone())
            .ok_or_else(|| {
                ApiError::from_unavailable(format!(
                    "this node has not yet received the name of quantity {quantity}"
                ))
            })
    }

    /// Like [`Registry::get_name`], but falls back to the ID, for reports that must not fail.
    pub fn get_label(self, quantity: QuantityId) -> String {
        self.get_name(quantity)
            .unwrap_or_else(|_| format!("#{quantity}"))
    }

    pub fn key_by_name<T>(
        self,
        values: impl Iterator<Item = (QuantityId, T)>,
    ) -> ApiResult<BTreeMap<String, T>> {
        values
            .map(|(quantity, value)| Ok((self.get_name(quantity)?, value)))
            .collect()
    }
}
