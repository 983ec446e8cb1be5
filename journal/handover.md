# Planned handovers

## Problem

A planned move must pause its region for at most 50 ms. [On one quiet host](long-runs.md) it did, but moves off
[slow machines](separate-machines.md#with-moves-off-slow-nodes) took up to 74 ms, and under the 5% packet loss of `soak.toml` up to 321 ms.
The pause was a chain of seven messages and four syncs. The old leader, which is the slow node, had to run in the middle
of it, and a lost message waited for a timer of 100-200 ms.

| Step | Before | Now |
|---|---|---|
| The last record, with the field checkpoint | Message, sync, acknowledgement to the old leader | Message |
| `MsgTimeoutNow` | Message | In the same packet. It names the last entry, and the successor waits for that entry. |
| The successor's vote | Sync | In parallel with the next row |
| Another vote | Message, sync, message | The same |
| The new term's first entry | Message, sync, message | The same |

Five messages and two syncs remain, none of them at the old leader. Where a sync takes longer than a message, the voter is
still syncing the last record when the request arrives, which makes it four messages and three syncs. Both ends retransmit every
2 ms, at a slowly growing interval and for at most 1 s. A node that shuts down stays until it has heard from the new leader.

The directory's group, and a leader that hands over while it still proposes, use the earlier sequence.

## Safety

Raft's rules for voting and committing are unchanged. There are four differences.

1. **`MsgTimeoutNow` leaves before the last record commits.** It only starts an election, which is safe at any time. If the
   successor lacks a committed entry, it loses. The entry that the message names serves only to avoid a rewind.
2. **Messages are repeated.** The network may duplicate any message. A repeated append is built by `raft` from the current log.
3. **Messages are deferred.** The old leader defers a newer term until its log has committed, for at most 100 ms, so that it answers
   its last commands and reports arrivals. The network may delay any message, with one exception: none may cross a fence.
   Every deferred message is therefore dropped when a peer's new incarnation is accepted.
4. **Vote requests leave before the candidate's term, vote and last entries are durable.** The candidate processes no vote
   response until that sync has ended. This rule applies to every candidate, and has no timeout.

For the fourth, let C request votes in term T.

- If C's sync ends, C counts its votes in the same durable state as before. Voters only saw the request earlier.
- If C stops first, it has counted no vote and sent nothing as a leader. A response cannot reach its next incarnation, because it is
  bound to the session. What remains is voters in term T whose vote is spent, as after any failed election. The log that C advertised may
  be lost, but it only decided whether those unused votes were granted.
- Rejoin needs this: a voter V that forgets a vote which was *counted* must adopt a term of at least T. V reads C after C has fenced it.
  If that incarnation of C campaigned before the fence, its report has term T, and it is sent after the sync. If an earlier incarnation
  counted the vote, T was durable on C, and V's is the one disk that may be old. Otherwise the vote was never counted, and V may vote again.

The wire format is unchanged. The named entry uses two fields that `MsgTimeoutNow` left at zero, and zero names no entry.
An older successor ignores them and campaigns at once. On one connection the record precedes the request, so it can lack the record only
after a reconnect; it then loses, or the region rewinds as in a failover.
