//! Checks the records of a remote host before a storage leader proposes them.

mod forwarded_values;

pub use forwarded_values::ForwardedValues;
