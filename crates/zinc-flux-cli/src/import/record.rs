//! The lines of an import file.

use std::collections::BTreeMap;
use std::fmt::Display;
use std::str::FromStr;

use serde::de::Error;
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use serde_json::value::RawValue;
use serde_with::base64::Base64;
use serde_with::{As, rust::maps_duplicate_key_is_error, skip_serializing_none};
use zinc_flux::world::{GridLayout, RegionSet};
use zinc_flux::{CheckpointMode, NoticeKind, RegionId, TickRate, WakeRates};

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

impl<T: Display> Serialize for Integer<T> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_str(&self.0)
    }
}

/// Units by quantity name.
pub type Amounts = BTreeMap<String, Integer>;

/// One line: an object whose only key names the kind of record.
#[derive(Deserialize, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Record {
    World(WorldRecord),
    Quantity(QuantityRecord),
    Region(RegionRecord),
    Border(BorderRecord),
    Account(AccountRecord),
    State(StateRecord),
    Offer(OfferRecord),
    Transfer(TransferRecord),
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
            Self::Offer(_) | Self::Transfer(_) => (6, no_region),
        }
    }
}

#[skip_serializing_none]
#[derive(Deserialize, Serialize)]
#[serde(deny_unknown_fields)]
pub struct WorldRecord {
    pub name: String,
    pub host_parameters: Option<String>,
    #[serde(default, with = "As::<Option<Base64>>")]
    pub host_parameters_base64: Option<Vec<u8>>,
    pub grid: Option<GridLayout>,
    /// If it is present, the region IDs may have gaps.
    pub removed_regions: Option<RegionSet>,
    /// The ID of the world that was exported, whose later state versions must match nothing.
    pub exported_from: Option<String>,
}

#[skip_serializing_none]
#[derive(Deserialize, Serialize)]
#[serde(deny_unknown_fields)]
pub struct QuantityRecord {
    pub name: String,
    #[serde(default)]
    pub unit: String,
    pub scale: Option<Integer>,
    #[serde(default)]
    pub checkpoint_group: u16,
    #[serde(default, skip_serializing_if = "CheckpointMode::is_exact")]
    pub checkpoint_mode: CheckpointMode,
    pub escrow_bound: Option<Integer>,
    pub expected_total: Option<Integer<u128>>,
}

#[skip_serializing_none]
#[derive(Deserialize, Serialize)]
#[serde(deny_unknown_fields)]
pub struct RegionRecord {
    pub id: RegionId,
    pub cell_count: u32,
    pub tick_hz: TickRate,
    /// Whether an operator has set `tick_hz`, and no tick has changed it since.
    pub is_tick_rate_overridden: Option<bool>,
    pub wake: Option<WakeRates>,
    #[serde(default, with = "maps_duplicate_key_is_error")]
    pub cells: BTreeMap<String, Vec<Integer>>,
}

#[skip_serializing_none]
#[derive(Clone, Deserialize, Serialize)]
#[serde(deny_unknown_fields)]
pub struct BorderRecord {
    pub regions: [RegionId; 2],
    pub cell_pairs: Vec<[u32; 2]>,
    pub is_closed: Option<bool>,
    /// The bounds that differ from the quantity's, on the link from each of `regions`.
    pub escrow_bounds: Option<[Amounts; 2]>,
}

#[skip_serializing_none]
#[derive(Deserialize, Serialize)]
#[serde(deny_unknown_fields)]
pub struct AccountRecord {
    pub id: Integer,
    pub region: RegionId,
    #[serde(default, with = "maps_duplicate_key_is_error")]
    pub balances: BTreeMap<String, Integer>,
    /// Exports of 0.3.0 have this field and the next.
    #[serde(default, skip_serializing, rename = "settled_offers")]
    pub _settled_offers: serde::de::IgnoredAny,
    #[serde(default, skip_serializing, rename = "settled_offer_ranges")]
    pub _settled_offer_ranges: serde::de::IgnoredAny,
}

#[skip_serializing_none]
#[derive(Deserialize, Serialize)]
#[serde(deny_unknown_fields)]
pub struct StateRecord {
    pub region: Option<RegionId>,
    pub account: Option<Integer>,
    pub key: String,
    pub version: Option<Integer>,
    pub value: Option<String>,
    #[serde(default, with = "As::<Option<Base64>>")]
    pub value_base64: Option<Vec<u8>>,
}

/// An entry of application state that is on its way to an account.
#[skip_serializing_none]
#[derive(Deserialize, Serialize)]
#[serde(deny_unknown_fields)]
pub struct EntryRecord {
    pub key: String,
    pub value: Option<String>,
    #[serde(default, with = "As::<Option<Base64>>")]
    pub value_base64: Option<Vec<u8>>,
}

#[derive(Deserialize, Serialize)]
#[serde(deny_unknown_fields)]
pub struct OfferRecord {
    pub id: Integer,
    pub account: Integer,
    pub to_account: Integer,
    pub expiry_unix_ms: Integer,
    #[serde(default, with = "maps_duplicate_key_is_error")]
    pub give: Amounts,
    #[serde(default)]
    pub give_entries: Vec<EntryRecord>,
    #[serde(default, with = "maps_duplicate_key_is_error")]
    pub take: Amounts,
    /// The version that each entry must have, if any.
    #[serde(default, with = "maps_duplicate_key_is_error")]
    pub take_entries: BTreeMap<String, Option<Integer>>,
}

#[skip_serializing_none]
#[derive(Deserialize, Serialize)]
#[serde(deny_unknown_fields)]
pub struct TransferRecord {
    pub account: Integer,
    pub to_account: Integer,
    #[serde(default, with = "maps_duplicate_key_is_error")]
    pub amounts: Amounts,
    #[serde(default)]
    pub entries: Vec<EntryRecord>,
    /// The notice that the arrival causes.
    pub event: Option<NoticeKind>,
    pub offer: Option<Integer>,
}
