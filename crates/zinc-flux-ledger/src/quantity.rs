//! The definition of a quantity.
//!
//! Invariant: a definition in exact mode has the encoding of formats 1 to 3, which logs, snapshots and
//! backups embed without a version of its own.

use std::borrow::Cow;
use std::fmt;
use std::str::FromStr;

use serde::de::{Error, IntoDeserializer};
use serde::{Deserialize, Deserializer, Serialize, Serializer};

/// In a binary encoding, this bit above the 16 of the checkpoint group marks covered mode.
const COVERED_FLAG: u32 = 1 << u16::BITS;

/// What a region logs when a record would overdraw a logged cell of a quantity.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum CheckpointMode {
    /// A checkpoint of the quantity's group. A failover rewinds the group's interior flow to one tick.
    #[default]
    Exact,
    /// Moves from the cells that transfers and sources have credited, if those suffice. A failover
    /// rewinds each cell with logged writes to a time of its own.
    Covered,
}

impl CheckpointMode {
    /// Returns whether this is the default mode.
    pub fn is_exact(&self) -> bool {
        *self == Self::Exact
    }
}

impl fmt::Display for CheckpointMode {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        self.serialize(formatter)
    }
}

impl FromStr for CheckpointMode {
    type Err = serde::de::value::Error;

    fn from_str(name: &str) -> Result<Self, Self::Err> {
        Self::deserialize(name.into_deserializer())
    }
}

/// One entry of the quantity registry. Its index is its [`QuantityId`](crate::QuantityId).
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct QuantityDefinition {
    /// The unique name, such as `ore`.
    pub name: String,
    /// The physical unit, such as `kg`; for display only.
    pub unit: String,
    /// Integer units per physical unit.
    pub scale: u64,
    /// Quantities with the same group share their field checkpoints.
    pub checkpoint_group: u16,
    /// What an overdraft logs, and therefore what a failover rewinds.
    pub checkpoint_mode: CheckpointMode,
}

impl QuantityDefinition {
    /// Defines a unitless quantity in checkpoint group 0, in exact mode.
    pub fn new(name: impl Into<String>) -> Self {
        Self {
            name: name.into(),
            unit: String::new(),
            scale: 1,
            checkpoint_group: 0,
            checkpoint_mode: CheckpointMode::Exact,
        }
    }
}

#[derive(Serialize, Deserialize)]
#[serde(remote = "QuantityDefinition")]
struct TextForm {
    name: String,
    unit: String,
    scale: u64,
    checkpoint_group: u16,
    #[serde(default, skip_serializing_if = "CheckpointMode::is_exact")]
    checkpoint_mode: CheckpointMode,
}

/// Postcard encodes a `u16` and a `u32` of the same value alike.
#[derive(Serialize, Deserialize)]
struct BinaryForm<'a> {
    name: Cow<'a, str>,
    unit: Cow<'a, str>,
    scale: u64,
    group_and_flag: u32,
}

impl Serialize for QuantityDefinition {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        if serializer.is_human_readable() {
            return TextForm::serialize(self, serializer);
        }
        let flag = match self.checkpoint_mode {
            CheckpointMode::Exact => 0,
            CheckpointMode::Covered => COVERED_FLAG,
        };
        let form = BinaryForm {
            name: Cow::Borrowed(&self.name),
            unit: Cow::Borrowed(&self.unit),
            scale: self.scale,
            group_and_flag: u32::from(self.checkpoint_group) | flag,
        };
        form.serialize(serializer)
    }
}

impl<'de> Deserialize<'de> for QuantityDefinition {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        if deserializer.is_human_readable() {
            return TextForm::deserialize(deserializer);
        }
        let form = BinaryForm::deserialize(deserializer)?;
        Ok(Self {
            name: form.name.into_owned(),
            unit: form.unit.into_owned(),
            scale: form.scale,
            checkpoint_group: u16::try_from(form.group_and_flag & !COVERED_FLAG)
                .map_err(D::Error::custom)?,
            checkpoint_mode: match form.group_and_flag & COVERED_FLAG {
                0 => CheckpointMode::Exact,
                _ => CheckpointMode::Covered,
            },
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn exact_mode_keeps_the_released_encoding_and_covered_mode_round_trips() {
        for checkpoint_group in [0, 127, 128, u16::MAX] {
            let mut definition = QuantityDefinition {
                checkpoint_group,
                ..QuantityDefinition::new("ore")
            };
            let released_bytes = postcard::to_stdvec(&("ore", "", 1u64, checkpoint_group)).unwrap();
            assert_eq!(postcard::to_stdvec(&definition).unwrap(), released_bytes);
            assert_eq!(
                postcard::from_bytes(&released_bytes).as_ref(),
                Ok(&definition)
            );
            definition.checkpoint_mode = CheckpointMode::Covered;
            let bytes = postcard::to_stdvec(&definition).unwrap();
            assert_eq!(postcard::from_bytes(&bytes), Ok(definition));
        }
        let bytes = postcard::to_stdvec(&("ore", "", 1u64, 2 * COVERED_FLAG)).unwrap();
        assert!(postcard::from_bytes::<QuantityDefinition>(&bytes).is_err());
    }
}
