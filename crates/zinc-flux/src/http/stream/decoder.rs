//! Decodes the flat commands of either encoding, without an allocation.

use rustc_hash::FxHashMap;
use zinc_flux_api::binary;
use zinc_flux_ledger::{CommandKey, FlatOperation, QuantityDefinition, QuantityId};

use super::StreamEncoding;
use super::parser::parse_moves;

#[derive(Default)]
pub(super) struct FlatDecoder {
    /// A prefix of the registry, which is append-only.
    quantity_ids: FxHashMap<Box<[u8]>, QuantityId>,
}

impl FlatDecoder {
    pub fn update_registry(&mut self, quantities: &[QuantityDefinition]) {
        for (index, quantity) in quantities.iter().enumerate().skip(self.quantity_ids.len()) {
            (self.quantity_ids).insert(quantity.name.as_bytes().into(), QuantityId(index as u16));
        }
    }

    /// Returns the region and the key of the command in `body`, if it is flat and valid, and
    /// replaces `operations` with its own.
    #[inline]
    pub fn decode_command<'a>(
        &self,
        encoding: StreamEncoding,
        body: &'a [u8],
        operations: &mut Vec<FlatOperation<'a>>,
    ) -> Option<(u32, CommandKey)> {
        let find_quantity = |name: &[u8]| self.quantity_ids.get(name).copied();
        match encoding {
            StreamEncoding::Binary => binary::decode_flat_command(body, find_quantity, operations),
            StreamEncoding::JsonLines => parse_moves(body, find_quantity, operations),
        }
    }
}
