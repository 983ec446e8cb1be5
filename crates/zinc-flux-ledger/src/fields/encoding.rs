//! The encoding of one wrapping, signed amount per cell, in checkpoints and snapshots.
//!
//! | First byte | Contents, as packed vectors of zigzag values | Suits |
//! |---|---|---|
//! | `DENSE` | Each amount | Noise. It is the only form of format 1, which has no first byte |
//! | `SMOOTH` | Each amount minus that of the previous cell | Diffusion, wind and sunlight |
//! | `SPARSE` | A count, the gaps between the cells, and their amounts | Few non-zero amounts |
//! | `INTERLEAVED`, `INTERLEAVED_SMOOTH` | The first two, as an [`InterleavedVector`], since format 4 | The same without many scattered zeros. It is several times faster |
//!
//! Invariant: the form depends only on the amounts.

use std::ops::Range;

use multiversion::multiversion;

use super::interleaved::{
    self, CHUNK_LENGTH, Chunk, InterleavedVector, InterleavedWriter, measure_width,
};
use super::kernels::{Summary, has_few_values, list_values, replace_bases};
use crate::codec::{
    BLOCK_LENGTH, DecodeError, PackedVector, Reader, check_field, encode_vector, write_integer,
};

const DENSE: u8 = 0;
const SMOOTH: u8 = 1;
const SPARSE: u8 = 2;
const INTERLEAVED: u8 = 3;
const INTERLEAVED_SMOOTH: u8 = 4;
/// Every n-th block is measured to choose a dense form. A prime avoids the period of the rows.
const SAMPLE_STRIDE: usize = 13;
/// A larger column is measured at wider, odd multiples of that stride.
const MAX_SAMPLED_BLOCK_COUNT: usize = 32;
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
pub(super) fn encode_dense_cells(amounts: &[u64], output: &mut Vec<u8>) {
    if has_few_values(amounts, get_max_sparse_count(amounts.len())) {
        return encode_sparse_cells(&list_values(amounts), output);
    }
    let copy_amounts = |start: usize, buffer: &mut [u64]| {
        buffer.copy_from_slice(&amounts[start..][..buffer.len()]);
    };
    let (form, _) = choose_dense_form(amounts.len(), copy_amounts);
    encode_chunks(form, amounts.len(), copy_amounts, output);
}

/// Appends `values - bases`, and then copies `values` to `bases`. Also returns whether more than
/// `max_small_count` cells have changed.
pub(super) fn encode_differences(
    (values, bases): (&[u64], &mut [u64]),
    max_small_count: usize,
    output: &mut Vec<u8>,
) -> (Summary, bool) {
    let subtract_bases = |start: usize, buffer: &mut [u64]| {
        for ((amount, value), &base) in buffer.iter_mut().zip(&values[start..]).zip(&bases[start..])
        {
            *amount = value.wrapping_sub(base);
        }
    };
    let (form, estimated_count) = choose_dense_form(values.len(), subtract_bases);
    let mut summary = Summary::default();
    let mut compute_amounts = |start: usize, buffer: &mut [u64]| {
        replace_bases(&values[start..], &mut bases[start..], buffer, &mut summary);
    };
    if estimated_count > get_max_sparse_count(values.len()).max(max_small_count) {
        encode_chunks(form, values.len(), compute_amounts, output);
        return (summary, true);
    }
    let (mut amounts, mut buffer) = (Vec::new(), [0; CHUNK_LENGTH]);
    for start in (0..values.len()).step_by(CHUNK_LENGTH) {
        let buffer = &mut buffer[..CHUNK_LENGTH.min(values.len() - start)];
        compute_amounts(start, buffer);
        let changes = list_values(buffer).into_iter();
        amounts.extend(changes.map(|(index, amount)| (start as u32 + index, amount)));
    }
    encode_sparse_cells(&amounts, output);
    (summary, amounts.len() > max_small_count)
}

/// Returns the dense form that suits a sample of the amounts, and an estimate of how many are not zero.
/// `copy_amounts(start, buffer)` writes the amounts from cell `start` on.
#[multiversion(targets(
    "x86_64+avx512vbmi2+avx512vl+avx512dq+bmi2+lzcnt",
    "x86_64+avx2+bmi2+lzcnt"
))]
fn choose_dense_form<F: Fn(usize, &mut [u64])>(cell_count: usize, copy_amounts: F) -> (u8, usize) {
    let (mut amounts, mut values) = ([0; BLOCK_LENGTH + 1], [0; BLOCK_LENGTH]);
    // The bits of each form, by its first byte.
    let mut bit_counts = [0, 0, usize::MAX, 0, 0];
    let (mut sample_count, mut nonzero_count) = (0, 0);
    let stride = SAMPLE_STRIDE * BLOCK_LENGTH;
    let stride = stride * ((cell_count / stride / MAX_SAMPLED_BLOCK_COUNT) | 1);
    for start in (0..cell_count).step_by(stride) {
        let length = BLOCK_LENGTH.min(cell_count - start);
        copy_amounts(start, &mut amounts[1..=length]);
        amounts[0] = amounts[1];
        for forms @ [form, _] in [[DENSE, INTERLEAVED], [SMOOTH, INTERLEAVED_SMOOTH]] {
            let values = &mut values[..length];
            transform_amounts(&amounts, form == SMOOTH, values);
            let count = values.iter().filter(|&&value| value != 0).count();
            let halves = values.chunks(interleaved::BLOCK_LENGTH);
            let [packed_bits, interleaved_bits] = forms.map(usize::from);
            // The slower form must save a third.
            bit_counts[packed_bits] +=
                (measure_width(values) * count + length * usize::from(count > 0)) * 3 / 2;
            bit_counts[interleaved_bits] += halves
                .map(|half| measure_width(half) * half.len())
                .sum::<usize>();
            nonzero_count += if form == DENSE { count } else { 0 };
        }
        sample_count += length;
    }
    let forms = [INTERLEAVED, INTERLEAVED_SMOOTH, DENSE, SMOOTH].into_iter();
    let form = forms.min_by_key(|&form| bit_counts[usize::from(form)]);
    let estimated_count = nonzero_count * cell_count / sample_count.max(1);
    (form.expect("there are four forms"), estimated_count)
}

/// Appends the amounts in the dense `form`. It calls `copy_amounts(start, buffer)` once per chunk.
#[multiversion(targets(
    "x86_64+avx512vbmi2+avx512vl+avx512dq+bmi2+lzcnt",
    "x86_64+avx2+bmi2+lzcnt"
))]
fn encode_chunks<F: FnMut(usize, &mut [u64])>(
    form: u8,
    cell_count: usize,
    mut copy_amounts: F,
    output: &mut Vec<u8>,
) {
    output.push(form);
    let mut amounts = [0; CHUNK_LENGTH + 1];
    let mut values: Chunk = [0; CHUNK_LENGTH];
    let mut writer = match form {
        DENSE | SMOOTH => Err(output),
        _ => Ok(InterleavedWriter::new(cell_count, output)),
    };
    for start in (0..cell_count).step_by(CHUNK_LENGTH) {
        let length = CHUNK_LENGTH.min(cell_count - start);
        amounts[0] = amounts[CHUNK_LENGTH];
        copy_amounts(start, &mut amounts[1..=length]);
        transform_amounts(&amounts, is_smooth(form), &mut values);
        match &mut writer {
            Ok(writer) => writer.write_chunk(&mut values, length),
            Err(output) => encode_vector(&values[..length], output),
        }
    }
    if let Ok(writer) = writer {
        writer.finish();
    }
}

fn is_smooth(form: u8) -> bool {
    matches!(form, SMOOTH | INTERLEAVED_SMOOTH)
}

/// Writes the values that encode `amounts[1..]`. The first amount is that of the previous cell.
#[inline(always)]
fn transform_amounts(amounts: &[u64], is_smooth: bool, values: &mut [u64]) {
    let mask = u64::from(is_smooth).wrapping_neg();
    for ((value, &amount), &previous) in values.iter_mut().zip(&amounts[1..]).zip(amounts) {
        *value = encode_zigzag(amount.wrapping_sub(previous & mask));
    }
}

#[derive(Clone, Copy)]
enum Values<'a> {
    Packed(PackedVector<'a>),
    Interleaved(InterleavedVector<'a>),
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
    values: Values<'a>,
}

impl<'a> CellVector<'a> {
    /// Validates and skips the amounts of `cell_count` cells.
    #[inline(never)]
    pub fn read(reader: &mut Reader<'a>, cell_count: usize) -> Result<Self, DecodeError> {
        let (bytes, form) = match reader.get_version() {
            1 => (&[][..], DENSE),
            _ => (reader.get_remainder(), reader.read_byte()?),
        };
        check_field(form <= INTERLEAVED_SMOOTH, "cell encoding", form.into())?;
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
            values: match form {
                ..INTERLEAVED => Values::Packed(PackedVector::read(reader, value_count)?),
                _ => Values::Interleaved(InterleavedVector::read(reader, value_count)?),
            },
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
        match self.values {
            Values::Packed(values) => decode_blocks(values, is_smooth(self.form), &mut visit),
            Values::Interleaved(values) => {
                decode_chunks(values, self.value_count, is_smooth(self.form), &mut visit)
            }
        }
    }
}

#[multiversion(targets(
    "x86_64+avx512vbmi2+avx512vl+avx512dq+bmi2+lzcnt",
    "x86_64+avx2+bmi2+lzcnt"
))]
fn decode_chunks(
    mut values: InterleavedVector,
    value_count: usize,
    is_smooth: bool,
    visit: &mut dyn FnMut(Range<usize>, &[u64]),
) {
    let (mut amounts, mut sum) = ([0; CHUNK_LENGTH], 0);
    for start in (0..value_count).step_by(CHUNK_LENGTH) {
        values.read_chunk(&mut amounts);
        restore_amounts(&mut amounts, is_smooth, &mut sum);
        let length = CHUNK_LENGTH.min(value_count - start);
        visit(start..start + length, &amounts[..length]);
    }
}

/// Reverts [`transform_amounts`]. `sum` is the amount of the previous cell.
#[inline(always)]
fn restore_amounts(values: &mut [u64], is_smooth: bool, sum: &mut u64) {
    for value in &mut *values {
        *value = decode_zigzag(*value);
    }
    if is_smooth {
        for value in values {
            *sum = sum.wrapping_add(*value);
            *value = *sum;
        }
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
            restore_amounts(&mut amounts, is_smooth, &mut sum);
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
        let cases: [(Generator, u8, usize); 6] = [
            (
                |_, noise| (noise % 256).wrapping_sub(128),
                INTERLEAVED,
                1400,
            ),
            (
                |cell, noise| u64::from(cell % 8 == 0) * (noise % 256),
                DENSE,
                400,
            ),
            (|cell, _| (cell / 8) << 20, SMOOTH, 700),
            (
                |cell, _| (cell * 3).wrapping_sub(1 << 40),
                INTERLEAVED_SMOOTH,
                900,
            ),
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
