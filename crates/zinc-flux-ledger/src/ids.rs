//! Identifiers and small validated values.

use std::fmt;
use std::str::FromStr;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use uuid::Uuid;

use crate::limits::{MAX_TICK_HZ, MIN_TICK_HZ};

macro_rules! define_id {
    ($(#[$attribute:meta])* $name:ident($integer:ty)) => {
        $(#[$attribute])*
        #[derive(
            Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
        )]
        #[serde(transparent)]
        #[repr(transparent)]
        pub struct $name(pub $integer);

        impl fmt::Display for $name {
            fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
                self.0.fmt(formatter)
            }
        }

        impl FromStr for $name {
            type Err = std::num::ParseIntError;

            fn from_str(text: &str) -> Result<Self, Self::Err> {
                text.parse().map(Self)
            }
        }
    };
}

define_id! {
    /// A region. IDs count from 0.
    RegionId(u32)
}

define_id! {
    /// A quantity: its index in the world's append-only registry.
    QuantityId(u16)
}

define_id! {
    /// The index of a border in one region's [`links`](crate::RegionDefinition::links). It names
    /// both the outbound and the inbound link of that border, and only within that region.
    LinkId(u16)
}

define_id! {
    /// The key of an account, such as a player inventory.
    AccountId(u64)
}

define_id! {
    /// An offer, among those of the account that makes it.
    OfferId(u64)
}

define_id! {
    /// A process that runs regions without storing them. It is drawn at random on each start.
    HostId(u64)
}

/// A world. It is drawn at random on creation and on restore, and printed as a UUID.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
#[serde(transparent)]
pub struct WorldId(#[serde(with = "uuid_format")] pub u128);

impl fmt::Display for WorldId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        Uuid::from_u128(self.0).fmt(formatter)
    }
}

impl FromStr for WorldId {
    type Err = ParseIdError;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        Ok(Self(parse_uuid(text)?.as_u128()))
    }
}

/// The idempotency key of a command: a UUIDv7, so keys sort by creation time.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
#[serde(transparent)]
pub struct CommandKey(#[serde(with = "uuid_format")] pub u128);

impl CommandKey {
    /// Builds a UUIDv7 from a Unix time and 74 of the low 80 bits of `random_bits`.
    pub fn new(unix_time_ms: u64, random_bits: u128) -> Self {
        let [_, _, _, _, _, _, random_bytes @ ..] = random_bits.to_be_bytes();
        let builder = uuid::Builder::from_unix_timestamp_millis(unix_time_ms, &random_bytes);
        Self(builder.into_uuid().as_u128())
    }

    /// Validates a UUIDv7 in network byte order.
    pub fn from_bytes(bytes: [u8; 16]) -> Result<Self, ParseIdError> {
        let uuid = Uuid::from_bytes(bytes);
        match uuid.get_version_num() {
            7 => Ok(Self(uuid.as_u128())),
            version => Err(ParseIdError::WrongVersion {
                text: uuid.to_string(),
                version,
            }),
        }
    }

    /// Returns the creation time that the key states.
    pub fn get_unix_time_ms(self) -> u64 {
        (self.0 >> 80) as u64
    }
}

impl fmt::Display for CommandKey {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        Uuid::from_u128(self.0).fmt(formatter)
    }
}

impl FromStr for CommandKey {
    type Err = ParseIdError;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        Self::from_bytes(parse_uuid(text)?.into_bytes())
    }
}

/// Why a text is not a [`WorldId`] or a [`CommandKey`].
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "each message documents its variant and fields")]
pub enum ParseIdError {
    #[error("{text:?} is not a UUID")]
    NotUuid { text: String },
    #[error("{text:?} is a version {version} UUID; expected version 7")]
    WrongVersion { text: String, version: usize },
}

fn parse_uuid(text: &str) -> Result<Uuid, ParseIdError> {
    Uuid::try_parse(text).map_err(|_| ParseIdError::NotUuid {
        text: text.to_owned(),
    })
}

/// Serializes a `u128` as a UUID string in text formats and as 16 bytes in binary formats.
mod uuid_format {
    use serde::de::Error;
    use serde::{Deserialize, Deserializer, Serialize, Serializer};

    pub fn serialize<S: Serializer>(value: &u128, serializer: S) -> Result<S::Ok, S::Error> {
        if serializer.is_human_readable() {
            serializer.collect_str(&uuid::Uuid::from_u128(*value))
        } else {
            value.to_be_bytes().serialize(serializer)
        }
    }

    pub fn deserialize<'de, D: Deserializer<'de>>(deserializer: D) -> Result<u128, D::Error> {
        if deserializer.is_human_readable() {
            let uuid = super::parse_uuid(&String::deserialize(deserializer)?);
            Ok(uuid.map_err(D::Error::custom)?.as_u128())
        } else {
            <[u8; 16]>::deserialize(deserializer).map(u128::from_be_bytes)
        }
    }
}

/// A region's tick rate: a finite frequency from [`MIN_TICK_HZ`] to [`MAX_TICK_HZ`].
#[derive(Clone, Copy, Debug, PartialEq, PartialOrd, Serialize, Deserialize)]
#[serde(try_from = "f64", into = "f64")]
pub struct TickRate(f64);

// The value is never NaN.
impl Eq for TickRate {}

/// A frequency outside the supported range.
#[derive(Clone, Copy, Debug, PartialEq, thiserror::Error)]
#[error("tick_hz {0} is outside the range {MIN_TICK_HZ} to {MAX_TICK_HZ}")]
pub struct InvalidTickRate(pub f64);

impl TickRate {
    /// Validates `tick_hz`.
    pub fn from_hz(tick_hz: f64) -> Result<Self, InvalidTickRate> {
        if (MIN_TICK_HZ..=MAX_TICK_HZ).contains(&tick_hz) {
            Ok(Self(tick_hz))
        } else {
            Err(InvalidTickRate(tick_hz))
        }
    }

    /// Returns the number of ticks per second.
    pub fn get_hz(self) -> f64 {
        self.0
    }

    /// Returns the time between two ticks.
    pub fn get_period(self) -> Duration {
        Duration::from_secs_f64(self.0.recip())
    }
}

impl TryFrom<f64> for TickRate {
    type Error = InvalidTickRate;

    fn try_from(tick_hz: f64) -> Result<Self, Self::Error> {
        Self::from_hz(tick_hz)
    }
}

impl From<TickRate> for f64 {
    fn from(rate: TickRate) -> Self {
        rate.0
    }
}

impl fmt::Display for TickRate {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{} Hz", self.0)
    }
}
