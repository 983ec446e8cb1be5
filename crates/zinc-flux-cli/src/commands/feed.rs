//! `feed`.

use anyhow::{Result, bail};

use crate::arguments::FeedArguments;
use crate::connection::POLL_INTERVAL;
use crate::output::try_print_line;

pub async fn print_feed(arguments: &FeedArguments) -> Result<()> {
    let client = arguments.connection.create_client()?;
    let (mut sequence, mut end_sequence) = (arguments.after, None);
    loop {
        let page = client.read_feed(arguments.region, sequence).await?;
        if let Some(first_sequence) = page.find_discarded_start(sequence) {
            bail!(
                "command {sequence} is not in the history of region {}: a restore or a recovery has discarded any commands from {first_sequence} on; continue with --after {}",
                arguments.region,
                first_sequence - 1
            );
        }
        for entry in &page.entries {
            let expected_sequence = page.find_next_sequence(sequence);
            if entry.sequence > expected_sequence {
                eprintln!(
                    "warning: commands {expected_sequence} to {} are no longer retained",
                    entry.sequence - 1
                );
            }
            sequence = entry.sequence;
            if !try_print_line(serde_json::to_string(entry)?)? {
                return Ok(());
            }
        }
        let has_reached_end = sequence >= *end_sequence.get_or_insert(page.last_sequence);
        if !arguments.follow && (has_reached_end || page.entries.is_empty()) {
            return Ok(());
        }
        if page.entries.is_empty() {
            tokio::time::sleep(POLL_INTERVAL).await;
        }
    }
}
