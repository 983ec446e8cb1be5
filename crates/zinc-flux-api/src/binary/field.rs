//! The encodings of the fields of messages. Integers are little-endian and have a fixed width.

use std::collections::BTreeMap;

use super::MessageError;
use crate::{
    AccountKey, Amount, Amounts, CommandKey, EntrySelector, Location, OfferKey, OfferedEntry,
    OperationOutput, StateValue,
};

pub(super) trait Field: Sized {
    fn write(&self, output: &mut Vec<u8>);

    /// Removes the field from the start of `input`.
    fn read(input: &mut &[u8]) -> Result<Self, MessageError>;
}

/// A length that does not fit exceeds every limit, so the receiver refuses its message anyway.
pub(super) fn to_length(length: usize) -> u32 {
    u32::try_from(length).unwrap_or(u32::MAX)
}

#[cold]
fn create_truncation_error() -> MessageError {
    MessageError::new("it ends within a field")
}

#[inline]
fn read_array<const LENGTH: usize>(input: &mut &[u8]) -> Result<[u8; LENGTH], MessageError> {
    let (array, rest) = (input.split_first_chunk()).ok_or_else(create_truncation_error)?;
    *input = rest;
    Ok(*array)
}

#[inline]
fn write_bytes(bytes: &[u8], output: &mut Vec<u8>) {
    to_length(bytes.len()).write(output);
    output.extend_from_slice(bytes);
}

#[inline]
fn read_bytes<'a>(input: &mut &'a [u8]) -> Result<&'a [u8], MessageError> {
    let length = u32::read(input)? as usize;
    (input.split_off(..length)).ok_or_else(create_truncation_error)
}

macro_rules! define_integers {
    ($($integer:ty),*) => {$(
        impl Field for $integer {
            #[inline]
            fn write(&self, output: &mut Vec<u8>) {
                output.extend_from_slice(&self.to_le_bytes());
            }

            #[inline]
            fn read(input: &mut &[u8]) -> Result<Self, MessageError> {
                read_array(input).map(Self::from_le_bytes)
            }
        }
    )*};
}

define_integers!(u8, u16, u32, u64);

/// A struct is its fields in order.
macro_rules! define_structs {
    ($($name:ident { $($field:tt),* })*) => {$(
        impl Field for $name {
            #[inline]
            fn write(&self, output: &mut Vec<u8>) {
                $(self.$field.write(output);)*
            }

            #[inline]
            fn read(input: &mut &[u8]) -> Result<Self, MessageError> {
                Ok(Self { $($field: Field::read(input)?),* })
            }
        }
    )*};
}

define_structs! {
    AccountKey { 0 }
    Amount { 0 }
    Amounts { 0 }
    OfferKey { 0 }
    OfferedEntry { version, value }
    EntrySelector { key, expected_version }
    OperationOutput { operation_index, version, value }
}

impl Field for CommandKey {
    #[inline]
    fn write(&self, output: &mut Vec<u8>) {
        output.extend_from_slice(&self.0.to_be_bytes());
    }

    #[inline]
    fn read(input: &mut &[u8]) -> Result<Self, MessageError> {
        Self::from_bytes(read_array(input)?).map_err(MessageError::new)
    }
}

impl Field for String {
    #[inline]
    fn write(&self, output: &mut Vec<u8>) {
        write_bytes(self.as_bytes(), output);
    }

    #[inline]
    fn read(input: &mut &[u8]) -> Result<Self, MessageError> {
        let text = str::from_utf8(read_bytes(input)?).map_err(MessageError::new)?;
        Ok(text.to_owned())
    }
}

impl Field for StateValue {
    fn write(&self, output: &mut Vec<u8>) {
        write_bytes(&self.0, output);
    }

    fn read(input: &mut &[u8]) -> Result<Self, MessageError> {
        Ok(Self(read_bytes(input)?.to_vec()))
    }
}

impl<T: Field> Field for Option<T> {
    fn write(&self, output: &mut Vec<u8>) {
        output.push(self.is_some().into());
        if let Some(value) = self {
            value.write(output);
        }
    }

    fn read(input: &mut &[u8]) -> Result<Self, MessageError> {
        match u8::read(input)? {
            0 => Ok(None),
            1 => T::read(input).map(Some),
            flag => Err(MessageError::new(format_args!(
                "the flag of an optional field is {flag}; expected 0 or 1"
            ))),
        }
    }
}

impl<T: Field> Field for Vec<T> {
    fn write(&self, output: &mut Vec<u8>) {
        to_length(self.len()).write(output);
        self.iter().for_each(|element| element.write(output));
    }

    fn read(input: &mut &[u8]) -> Result<Self, MessageError> {
        // Collecting results reserves nothing in advance, so a wrong count allocates nothing.
        (0..u32::read(input)?).map(|_| T::read(input)).collect()
    }
}

impl<T: Field> Field for BTreeMap<String, T> {
    fn write(&self, output: &mut Vec<u8>) {
        to_length(self.len()).write(output);
        for (name, value) in self {
            name.write(output);
            value.write(output);
        }
    }

    fn read(input: &mut &[u8]) -> Result<Self, MessageError> {
        let mut values = Self::new();
        for _ in 0..u32::read(input)? {
            let name = String::read(input)?;
            if values.contains_key(&name) {
                return Err(MessageError::new(format_args!("{name:?} is listed twice")));
            }
            values.insert(name, T::read(input)?);
        }
        Ok(values)
    }
}

impl Field for Location {
    #[inline]
    fn write(&self, output: &mut Vec<u8>) {
        match self {
            Self::Cell(cell) => {
                output.push(0);
                cell.write(output);
            }
            Self::Account(account) => {
                output.push(1);
                account.write(output);
            }
        }
    }

    #[inline]
    fn read(input: &mut &[u8]) -> Result<Self, MessageError> {
        match u8::read(input)? {
            0 => Field::read(input).map(Self::Cell),
            1 => Field::read(input).map(Self::Account),
            tag => Err(MessageError::new(format_args!(
                "the tag of a location is {tag}; expected 0 or 1"
            ))),
        }
    }
}
