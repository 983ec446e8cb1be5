//! Reads one node's stream from a replica.

use std::time::Duration;

use anyhow::{Context, Result, bail};
use redis::{Connection, Value};

use crate::Run;

/// What a consumer received after warm-up.
#[derive(Default)]
pub struct Receipts {
    pub transfer_count: u64,
    pub latencies_us: Vec<u64>,
}

/// Returns the ID, the field and the value of a stream entry.
fn split_entry(entry: &Value) -> Result<[&[u8]; 3]> {
    if let Some([Value::BulkString(id), Value::Array(pair)]) = entry.as_sequence()
        && let [Value::BulkString(field), Value::BulkString(value)] = &pair[..]
    {
        return Ok([id, field, value]);
    }
    bail!("unexpected stream entry {entry:?}")
}

/// Reads the stream of `node` to its end.
pub fn receive_transfers(run: &Run, mut connection: Connection, node: u32) -> Result<Receipts> {
    let (mut receipts, mut last_id) = (Receipts::default(), b"0".to_vec());
    loop {
        let reply: Value = redis::cmd("XREAD")
            .arg(("BLOCK", 0, "STREAMS", node, &last_id[..]))
            .query(&mut connection)?;
        let now = run.start.elapsed();
        let entries = reply
            .as_sequence()
            .and_then(|streams| streams.first()?.as_sequence()?.get(1)?.as_sequence());
        for entry in entries.context("the XREAD reply holds no stream")? {
            let [id, field, transfers] = split_entry(entry)?;
            if field.is_empty() {
                return Ok(receipts);
            }
            id.clone_into(&mut last_id);
            let scheduled_time = Duration::from_micros(u64::from_le_bytes(field.try_into()?));
            if run.is_measured(scheduled_time) {
                receipts.transfer_count +=
                    transfers.len() as u64 / u64::from(run.options.transfer_bytes);
                receipts
                    .latencies_us
                    .push((now - scheduled_time).as_micros() as u64);
            }
        }
    }
}
