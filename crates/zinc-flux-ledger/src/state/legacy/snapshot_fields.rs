//! Reads the fields of a snapshot that earlier formats lack, or store in another form.

use super::dense_link::DenseLink;
use crate::codec::{DecodeError, Reader};
use crate::state::Link;

/// Reads a value that snapshots of format 1 lack.
pub(in crate::state) fn read_format_2_value<T: Default + serde::de::DeserializeOwned>(
    reader: &mut Reader,
) -> Result<T, DecodeError> {
    match reader.get_version() {
        1 => Ok(T::default()),
        _ => reader.read_value(),
    }
}

/// Reads a value that snapshots of formats 1 and 2 lack.
pub(in crate::state) fn read_format_3_value<T: Default + serde::de::DeserializeOwned>(
    reader: &mut Reader,
) -> Result<T, DecodeError> {
    match reader.get_version() {
        1 | 2 => Ok(T::default()),
        _ => reader.read_value(),
    }
}

pub(in crate::state) fn read_links(reader: &mut Reader) -> Result<Vec<Link>, DecodeError> {
    if reader.get_version() > 1 {
        return reader.read_value();
    }
    let links: Vec<DenseLink> = reader.read_value()?;
    links.into_iter().map(Link::try_from).collect()
}
