//! `feed`.

use anyhow::Result;

use crate::arguments::FeedArguments;
use crate::connection::POLL_INTERVAL;
use crate::output::try_print_line;

pub async fn print_feed(arguments: &FeedArguments) -> Result<()> {
    let client = arguments.connection.create_client()?;
    let (mut sequence, mut end_sequence) = (arguments.after, None);
    loop {
        let page = client.read_feed(arguments.region, sequence).await?;
        for entry in &page.entries {
            if entry.sequence > sequence + 1 {
                eprintln!(
                    "warning: commands {} to {} are no longer retained",
                    sequence + 1,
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
