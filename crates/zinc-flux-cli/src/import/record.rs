//! The lines of an import file.

use std::collections::BTreeMap;
use std::fmt::Display;
use std::str::FromStr;

use serde::de::Error;
use serde::{Deserialize, Deserializer};
use serde_json::value::RawValue;
use serde_with::base64::Base64;
use serde_with::{As, rust::maps_duplicate_key_is_error};
use zinc_flux::{RegionId, TickRate};

/// A non-negative integer, written as a JSON number or a decimal string. It is parsed from its
/// text, so that no value passes through floating point.
#[derive(Clone, Copy)]
pub struct Integer<T = u64>(pub T);

impl<'de, T: FromStr<Err: Display>> Deserialize<'de> for Integer<T> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let text = <&RawValue>::deserialize(deserializer)?.get();
        text.trim_matches('"').parse().map(Self).map_err(|error| {
            D::Error::custom(format!(
                "{text:.60} is not an unsigned {}-bit integer ({error})",
                size_of::<T>() * 8
            ))
        })
    }
}

/// One line: an object whose only key names the kind of record.
#[derive(Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Record {
    World(WorldRecord),
    Quantity(QuantityRecord),
    Region(RegionRecord),
    Border(BorderRecord),
    Account(AccountRecord),
    State(StateRecord),
}

impl Record {
    /// Returns a sort key under which every record follows those that it refers to.
    pub fn get_dependency_order(&self) -> (u8, RegionId) {
        let no_region = RegionId::default();
        match self {
            Self::World(_) => (0, no_region),
            Self::Quantity(_) => (1, no_region),
            Self::Region(region) => (2, region.id),
            Self::Border(_) => (3, no_region),
            Self::Account(_) => (4, no_region),
            Self::State(_) => (5, no_region),
        }
    }
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct WorldRecord {
    pub name: String,
    #[serde(default)]
    pub host_parameters: String,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct QuantityRecord {
    pub name: String,
    #[serde(default)]
    pub unit: String,
    pub scale: Option<Integer>,
    #[serde(default)]
    pub checkpoint_group: u16,
    pub escrow_bound: Option<Integer>,
    pub expected_total: Option<Integer<u128>>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct RegionRecord {
    pub id: RegionId,
    pub cell_count: u32,
    pub tick_hz: TickRate,
    #[serde(default, with = "maps_duplicate_key_is_error")]
    pub cells: BTreeMap<String, Vec<Integer>>,
}

#[derive(Clone, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct BorderRecord {
    pub regions: [RegionId; 2],
    pub cell_pairs: Vec<[u32; 2]>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct AccountRecord {
    pub id: Integer,
    pub region: RegionId,
    #[serde(default, with = "maps_duplicate_key_is_error")]
    pub balances: BTreeMap<String, Integer>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct StateRecord {
    pub region: Option<RegionId>,
    pub account: Option<Integer>,
    pub key: String,
    pub value: Option<String>,
    #[serde(default, with = "As::<Option<Base64>>")]
    pub value_base64: Option<Vec<u8>>,
}
