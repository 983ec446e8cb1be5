//! The encoding of a [`TopologyChange`] in messages, and in the directory's log and snapshots.
//!
//! Invariant: a removal that was stored before format 4 decodes with [`CellDestination::Modulo`], and
//! encodes as before, so the checksum of its key still matches. So does an addition without wake rates.

use std::borrow::Cow;

use serde::{Deserialize, Deserializer, Serialize, Serializer};
use zinc_flux_ledger::world::CellDestination;
use zinc_flux_ledger::{RegionId, WakeRates};

use super::topology::{NewBorder, NewRegion, TopologyChange};

#[derive(Serialize, Deserialize)]
enum EncodedChange<'a> {
    Add(EncodedAddition<'a>),
    RemoveRegionModulo(RegionId, RegionId),
    CloseBorder([RegionId; 2]),
    OpenBorder([RegionId; 2]),
    RemoveBorder([RegionId; 2]),
    RemoveRegion(RegionId, RegionId, CellDestination),
    /// With the wake rates of each region.
    AddWithWakeRates(EncodedAddition<'a>, Vec<Option<WakeRates>>),
}

#[derive(Serialize, Deserialize)]
struct EncodedAddition<'a>(Cow<'a, [NewRegion]>, Cow<'a, [NewBorder]>, Cow<'a, str>);

impl EncodedAddition<'_> {
    fn into_change(self, wake_rates: Vec<Option<WakeRates>>) -> TopologyChange {
        let mut regions = self.0.into_owned();
        for (region, rates) in regions.iter_mut().zip(wake_rates) {
            region.wake_rates = rates;
        }
        TopologyChange::Add {
            regions,
            borders: self.1.into_owned(),
            reason: self.2.into_owned(),
        }
    }
}

impl Serialize for TopologyChange {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let change = match self {
            Self::Add {
                regions,
                borders,
                reason,
            } => {
                let addition = EncodedAddition(regions.into(), borders.into(), reason.into());
                let wake_rates = Vec::from_iter(regions.iter().map(|region| region.wake_rates));
                match wake_rates.iter().any(Option::is_some) {
                    true => EncodedChange::AddWithWakeRates(addition, wake_rates),
                    false => EncodedChange::Add(addition),
                }
            }
            Self::RemoveRegion {
                region,
                heir,
                destination,
            } => match destination {
                CellDestination::Modulo => EncodedChange::RemoveRegionModulo(*region, *heir),
                _ => EncodedChange::RemoveRegion(*region, *heir, destination.clone()),
            },
            Self::CloseBorder(regions) => EncodedChange::CloseBorder(*regions),
            Self::OpenBorder(regions) => EncodedChange::OpenBorder(*regions),
            Self::RemoveBorder(regions) => EncodedChange::RemoveBorder(*regions),
        };
        change.serialize(serializer)
    }
}

impl<'de> Deserialize<'de> for TopologyChange {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        Ok(match EncodedChange::deserialize(deserializer)? {
            EncodedChange::Add(addition) => addition.into_change(Vec::new()),
            EncodedChange::AddWithWakeRates(addition, rates) => addition.into_change(rates),
            EncodedChange::RemoveRegionModulo(region, heir) => Self::RemoveRegion {
                region,
                heir,
                destination: CellDestination::Modulo,
            },
            EncodedChange::RemoveRegion(region, heir, destination) => Self::RemoveRegion {
                region,
                heir,
                destination,
            },
            EncodedChange::CloseBorder(regions) => Self::CloseBorder(regions),
            EncodedChange::OpenBorder(regions) => Self::OpenBorder(regions),
            EncodedChange::RemoveBorder(regions) => Self::RemoveBorder(regions),
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn removal_of_format_3_keeps_its_mapping_and_its_bytes() {
        let stored_bytes = [1, 7, 4];
        let expected = TopologyChange::RemoveRegion {
            region: RegionId(7),
            heir: RegionId(4),
            destination: CellDestination::Modulo,
        };
        assert_eq!(postcard::to_stdvec(&expected).unwrap(), stored_bytes);
        assert_eq!(postcard::from_bytes(&stored_bytes), Ok(expected));
    }
}
