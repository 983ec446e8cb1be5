# N1104: A stop after a restore lists no gap

**Reproduction.** Run `restore --from URL` and `archive stop`, credit an account, and run `archive run --to URL`. The new world opens with the higher balance,
no entry has the credit, and `archive list` shows no gap.

**Cause.** `is_archived` is false in a restored world with or without the stop. A region that has recorded nothing before the stop also keeps its start
sequence number. The directory would have to store that the recording was stopped.
