//! Tests of the archive's format and protocol, on a store in memory.

mod crashes;
mod cuts;
mod faulty_store;
mod history;
mod samples;
