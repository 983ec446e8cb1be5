//! The markers and the configuration that storage has sent to a remote host.
//!
//! Invariant: its size is bounded. A host logs such a value soon after it arrives, or skips it for
//! a later one, so only the latest are needed.

use std::collections::VecDeque;
use std::sync::Arc;

use bytes::Bytes;

use crate::codec::{Reader, write_value};
use crate::{CheckpointMode, CutMarker, FORMAT_VERSION, QuantityDefinition};

/// The number of distinct values of each kind that are retained.
const MAX_VALUE_COUNT: usize = 64;
const SUMMARY_MARKER_COUNT: usize = 8;

/// The values that a remote host's records may log besides tagged input. A clone shares their memory.
#[derive(Clone, Debug, Default)]
pub struct ForwardedValues(pub(super) Arc<Values>);

#[derive(Clone, Debug, Default)]
pub(super) struct Values {
    pub markers: VecDeque<CutMarker>,
    pub settled_epoch: u64,
    pub registries: VecDeque<Arc<[(QuantityDefinition, u64)]>>,
    /// The checkpoint mode of each quantity, by the directory's revision.
    pub modes: VecDeque<(u64, Vec<CheckpointMode>)>,
    pub format_version: u8,
}

impl Values {
    /// Iterates over the definitions and bounds that were forwarded for the quantity at `index`.
    pub fn list_quantities(
        &self,
        index: usize,
    ) -> impl Iterator<Item = &(QuantityDefinition, u64)> {
        (self.registries.iter()).filter_map(move |registry| registry.get(index))
    }
}

fn push_value<T: PartialEq>(values: &mut VecDeque<T>, value: T) {
    if !values.contains(&value) {
        values.truncate(MAX_VALUE_COUNT - 1);
        values.push_front(value);
    }
}

impl ForwardedValues {
    /// Permits `marker`, which a forwarded request, batch or receipt holds.
    pub fn add_marker(&mut self, marker: CutMarker) {
        if !self.0.markers.contains(&marker) {
            push_value(&mut Arc::make_mut(&mut self.0).markers, marker);
        }
    }

    /// Permits the settlement of the epochs up to `epoch`.
    pub fn add_settled_epoch(&mut self, epoch: u64) {
        if epoch > self.0.settled_epoch {
            Arc::make_mut(&mut self.0).settled_epoch = epoch;
        }
    }

    /// Permits the quantities of `registry`, and its checkpoint modes under `mode_revision`.
    pub fn add_registry(&mut self, registry: &[(QuantityDefinition, u64)], mode_revision: u64) {
        self.add_quantities(registry);
        let modes = (registry.iter()).map(|(definition, _)| definition.checkpoint_mode);
        let values = Arc::make_mut(&mut self.0);
        push_value(&mut values.modes, (mode_revision, modes.collect()));
    }

    /// Permits the quantities of `registry`, which a frame or a view of the cluster holds.
    pub fn add_quantities(&mut self, registry: &[(QuantityDefinition, u64)]) {
        push_value(&mut Arc::make_mut(&mut self.0).registries, registry.into());
    }

    /// Permits records up to the format `version` that the world has activated.
    pub fn set_max_format_version(&mut self, version: u8) {
        if version > self.0.format_version.max(FORMAT_VERSION) {
            Arc::make_mut(&mut self.0).format_version = version;
        }
    }

    /// Returns whether `other` is a clone, and neither has changed since.
    pub fn is_same_version(&self, other: &Self) -> bool {
        Arc::ptr_eq(&self.0, &other.0)
    }

    /// Encodes the latest markers and modes, which the next storage leader may never see. The host stores
    /// the result for it, under a checksum that the host does not compute.
    pub fn encode_summary(&self) -> Bytes {
        let markers = Vec::from_iter(self.0.markers.iter().take(SUMMARY_MARKER_COUNT));
        let mut output = Vec::new();
        write_value(
            &(markers, self.0.settled_epoch, self.0.modes.front()),
            &mut output,
        );
        let checksum = crc32fast::hash(&output);
        output.extend(checksum.to_le_bytes());
        output.into()
    }

    /// Permits the values of an earlier [`encode_summary`](Self::encode_summary), unless it is damaged.
    pub fn merge_summary(&mut self, summary: &[u8]) {
        let Some((contents, _)) = (summary.split_last_chunk())
            .filter(|(contents, checksum)| crc32fast::hash(contents).to_le_bytes() == **checksum)
        else {
            return;
        };
        if let Ok((markers, settled_epoch, modes)) =
            Reader::new(contents).read_value::<(Vec<_>, _, Option<_>)>()
        {
            markers
                .into_iter()
                .rev()
                .for_each(|marker| self.add_marker(marker));
            self.add_settled_epoch(settled_epoch);
            if let Some(modes) = modes {
                push_value(&mut Arc::make_mut(&mut self.0).modes, modes);
            }
        }
    }
}
