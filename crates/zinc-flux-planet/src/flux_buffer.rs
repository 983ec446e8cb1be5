//! A quantizer with reusable input and output vectors, so that a tick does not allocate.

use zinc_flux::{QuantizeError, Quantizer};

pub(crate) struct FluxBuffer {
    quantizer: Quantizer,
    values: Vec<f64>,
    signed_amounts: Vec<i64>,
    amounts: Vec<u64>,
}

impl FluxBuffer {
    pub fn new(length: usize) -> Self {
        Self {
            quantizer: Quantizer::new(length, 1.0).expect("1.0 is a valid unit_scale"),
            values: vec![0.0; length],
            signed_amounts: Vec::new(),
            amounts: Vec::new(),
        }
    }

    /// Returns the input of the next quantization, in units.
    pub fn get_values_mut(&mut self) -> &mut [f64] {
        &mut self.values
    }

    pub fn quantize_signed(&mut self) -> Result<&[i64], QuantizeError> {
        self.signed_amounts.resize(self.values.len(), 0);
        self.quantizer
            .quantize_signed(&self.values, &mut self.signed_amounts)?;
        Ok(&self.signed_amounts)
    }

    pub fn quantize_unsigned(&mut self) -> Result<&[u64], QuantizeError> {
        self.amounts.resize(self.values.len(), 0);
        self.quantizer
            .quantize_unsigned(&self.values, &mut self.amounts)?;
        Ok(&self.amounts)
    }

    /// Replaces the input with the non-negative `values` and quantizes it.
    pub fn quantize_values(
        &mut self,
        values: impl Iterator<Item = f64>,
    ) -> Result<&[u64], QuantizeError> {
        self.values.clear();
        self.values.extend(values);
        self.quantize_unsigned()
    }
}
