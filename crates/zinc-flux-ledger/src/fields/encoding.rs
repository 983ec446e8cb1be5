//! The encoding of one wrapping, signed amount per cell, in checkpoints and snapshots.
//!
//! | First byte | Contents, as packed vectors of zigzag values | Suits |
//! |---|---|---|
//! | `DENSE` | Each amount | Noise. It is the only form of format 1, which has no first byte |
//! | `SMOOTH` | Each amount minus that of the previous cell | Diffusion, wind and sunlight |
//! | `SPARSE` | A count, the gaps between the cells, and their amounts | Few non-zero amounts |
//!
//! Invariant: the form depends only on the amounts.

use std::ops::Range;

use multiversion::multiversion;

use super::kernels::{has_few_values, list_values};
use crate::codec::{
    BLOCK_LENGTH, DecodeError, PackedVector, Reader, check_field, encode_vector, write_integer,
};

const DENSE: u8 = 0;
const SMOOTH: u8 = 1;
const SPARSE: u8 = 2;
/// Every n-th block is measured to choose a dense form. A prime avoids the period of the rows.
const SAMPLE_STRIDE: usize = 13;
/// The values that are transformed at a time. It is a multiple of [`BLOCK_LENGTH`].
const CHUNK_LENGTH: usize = 512;
/// A column is dense above one non-zero value per this many cells.
const CELLS_PER_SPARSE_VALUE: usize = 16;

/// Returns the most non-zero values that the sparse form holds, in memory and in an encoding.
pub(super) fn get_max_sparse_count(cell_count: usize) -> usize {
    cell_count / CELLS_PER_SPARSE_VALUE
}

#[inline(always)]
fn encode_zigzag(amount: u64) -> u64 {
    (amount << 1) ^ (amount >> 63).wrapping_neg()
}

#[inline(always)]
fn decode_zigzag(value: u64) -> u64 {
    (value >> 1) ^ (value & 1).wrapping_neg()
}

/// Appends the non-zero `amounts`, which are in ascending order of cell.
pub(super) fn encode_sparse_cells(amounts: &[(u32, u64)], output: &mut Vec<u8>) {
    output.push(SPARSE);
    write_integer(amounts.len() as u64, output);
    // No gap is zero, so that their blocks need no bitmap.
    let mut end = 0;
    let mut values = Vec::from_iter(
        amounts
            .iter()
            .map(|&(cell, _)| u64::from(cell + 1 - std::mem::replace(&mut end, cell + 1))),
    );
    encode_vector(&values, output);
    for (value, &(_, amount)) in values.iter_mut().zip(amounts) {
        *value = encode_zigzag(amount);
    }
    encode_vector(&values, output);
}

/// Appends `amounts`, one per cell.
#[multiversion(targets("x86_64+avx2+lzcnt+popcnt"))]
pub(super) fn encode_dense_cells(amounts: &[u64], output: &mut Vec<u8>) {
    if has_few_values(amounts, get_max_sparse_count(amounts.len())) {
        return encode_sparse_cells(&list_values(amounts), output);
    }
    let mut buffer = [0; CHUNK_LENGTH];
    let [dense_bits, smooth_bits] = [false, true].map(|is_smooth| {
        let starts = (0..amounts.len()).step_by(SAMPLE_STRIDE * BLOCK_LENGTH);
        starts.fold(0, |bit_count, start| {
            let values = transform_amounts(amounts, start, is_smooth, &mut buffer[..BLOCK_LENGTH]);
            let width = u64::BITS - values.iter().fold(0, |a, b| a | b).leading_zeros();
            bit_count + width as usize * values.iter().filter(|&&value| value != 0).count()
        })
    });
    let is_smooth = smooth_bits < dense_bits;
    output.push(if is_smooth { SMOOTH } else { DENSE });
    for start in (0..amounts.len()).step_by(CHUNK_LENGTH) {
        encode_vector(
            transform_amounts(amounts, start, is_smooth, &mut buffer),
            output,
        );
    }
}

/// Returns the values that encode `amounts[start..]`, as far as `buffer` holds them.
#[inline(always)]
fn transform_amounts<'a>(
    amounts: &[u64],
    start: usize,
    is_smooth: bool,
    buffer: &'a mut [u64],
) -> &'a [u64] {
    let (earlier_amounts, amounts) = amounts.split_at(start);
    let length = buffer.len().min(amounts.len());
    let (values, mask) = (&mut buffer[..length], u64::from(is_smooth).wrapping_neg());
    let encode = |amount: u64, previous: u64| encode_zigzag(amount.wrapping_sub(previous & mask));
    values[0] = encode(amounts[0], earlier_amounts.last().copied().unwrap_or(0));
    for ((value, &amount), &previous) in values[1..].iter_mut().zip(&amounts[1..]).zip(amounts) {
        *value = encode(amount, previous);
    }
    values
}

/// Encoded amounts whose structure has been validated, so that reading them cannot fail.
#[derive(Clone, Copy)]
pub(crate) struct CellVector<'a> {
    /// The encoding. It is empty in format 1.
    bytes: &'a [u8],
    form: u8,
    cell_count: usize,
    value_count: usize,
    /// It is empty unless the form is sparse.
    gaps: PackedVector<'a>,
    values: PackedVector<'a>,
}

impl<'a> CellVector<'a> {
    /// Validates and skips the amounts of `cell_count` cells.
    #[inline(never)]
    pub fn read(reader: &mut Reader<'a>, cell_count: usize) -> Result<Self, DecodeError> {
        let (bytes, form) = match reader.get_version() {
            1 => (&[][..], DENSE),
            _ => (reader.get_remainder(), reader.read_byte()?),
        };
        check_field(form <= SPARSE, "cell encoding", form.into())?;
        let (gap_count, value_count) = match form {
            SPARSE => {
                let count = usize::try_from(reader.read_integer()?).unwrap_or(usize::MAX);
                check_field(count <= cell_count, "sparse cell count", count)?;
                (count, count)
            }
            _ => (0, cell_count),
        };
        let gaps = PackedVector::read(reader, gap_count)?;
        let (mut end, mut nonzero_count) = (0u64, 0);
        gaps.for_each_block(|_, block| {
            block.for_each_value(|_, gap| {
                end = end.saturating_add(gap);
                nonzero_count += usize::from(gap != 0);
            })
        });
        check_field(nonzero_count == gap_count, "cell gap count", nonzero_count)?;
        check_field(end <= cell_count as u64, "end cell", end as usize)?;
        Ok(Self {
            form,
            cell_count,
            value_count,
            gaps,
            values: PackedVector::read(reader, value_count)?,
            bytes: &bytes[..bytes.len().saturating_sub(reader.get_remainder().len())],
        })
    }

    pub(super) fn as_bytes(self) -> &'a [u8] {
        self.bytes
    }

    pub(super) fn get_cell_count(self) -> usize {
        self.cell_count
    }

    /// Returns the number of encoded amounts.
    pub(super) fn count_values(self) -> usize {
        self.value_count
    }

    pub(super) fn is_sparse(self) -> bool {
        self.form == SPARSE
    }

    /// Calls `visit(cell, amount)` for each non-zero amount.
    #[inline(always)]
    pub(super) fn for_each_value(self, mut visit: impl FnMut(u32, u64)) {
        let (gaps, mut end) = (self.gaps.to_vec(), 0);
        self.for_each_block(|indexes, amounts| {
            for (index, &amount) in indexes.zip(amounts) {
                end += gaps.get(index).map_or(1, |&gap| gap as u32);
                if amount != 0 {
                    visit(end - 1, amount);
                }
            }
        });
    }

    /// Calls `visit(indexes, amounts)` for each block. Unless the form is sparse, an index is a cell.
    #[inline(always)]
    pub(super) fn for_each_block(self, mut visit: impl FnMut(Range<usize>, &[u64])) {
        decode_blocks(self.values, self.form == SMOOTH, &mut visit);
    }
}

#[multiversion(targets("x86_64+avx2+bmi1+bmi2+popcnt"))]
fn decode_blocks(
    values: PackedVector,
    is_smooth: bool,
    visit: &mut dyn FnMut(Range<usize>, &[u64]),
) {
    let mut sum = 0u64;
    values.for_each_block(
        #[inline(always)]
        |indexes, block| {
            let mut amounts = [0; BLOCK_LENGTH];
            block.for_each_value(
                #[inline(always)]
                |index, value| amounts[index % BLOCK_LENGTH] = value,
            );
            amounts = amounts.map(decode_zigzag);
            if is_smooth {
                for amount in &mut amounts {
                    sum = sum.wrapping_add(*amount);
                    *amount = sum;
                }
            }
            visit(indexes.clone(), &amounts[..indexes.len()]);
        },
    );
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn chooses_the_form_that_suits_the_amounts() {
        type Generator = fn(u64, u64) -> u64;
        let cases: [(Generator, u8, usize); 4] = [
            (|_, noise| (noise % 256).wrapping_sub(128), DENSE, 1400),
            (|cell, _| (cell * 3).wrapping_sub(1 << 40), SMOOTH, 900),
            (
                |cell, noise| u64::from(cell % 100 == 99) * noise,
                SPARSE,
                120,
            ),
            (|_, _| 0, SPARSE, 2),
        ];
        let mut random = fastrand::Rng::with_seed(1);
        for (generate, expected_form, max_bytes) in cases {
            let amounts = Vec::from_iter((0..1300).map(|cell| generate(cell, random.u64(..))));
            let (mut bytes, mut decoded) = (Vec::new(), Vec::new());
            encode_dense_cells(&amounts, &mut bytes);
            assert_eq!(bytes[0], expected_form);
            assert!(bytes.len() <= max_bytes, "{} bytes", bytes.len());
            let vector = CellVector::read(&mut Reader::new(&bytes), amounts.len()).unwrap();
            vector.for_each_value(|cell, amount| decoded.push((cell, amount)));
            assert_eq!(decoded, list_values(&amounts));
            assert_eq!(vector.as_bytes(), bytes);
        }
    }

    #[test]
    fn refuses_a_sparse_cell_past_the_end() {
        let mut bytes = Vec::new();
        encode_sparse_cells(&[(3, 1), (10, 1)], &mut bytes);
        let is_valid = |cell_count| CellVector::read(&mut Reader::new(&bytes), cell_count).is_ok();
        assert_eq!([10, 11].map(is_valid), [false, true]);
    }
}
