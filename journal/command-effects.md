# Command effects

## Problem

A command was executed four times: on the leader's speculative state and on each of three replicas. Each replica decoded it
into three allocations and searched a B-tree of accounts three times per credit. Every rule of an operation was also part of the
log format, because a replica had to decide as its leader had.

## Decision

The leader logs the primitive writes of a command beside its feed entry, and changes its own state through the same function
as the replicas. A replica copies the feed entry undecoded unless it has outputs, and checks that the effects balance with one
linear hash. A `put` refers to its value in the feed entry, which would otherwise be logged twice. Records of format 1 still run
through the leader's code.

Accounts are in a hash table, with a sorted set of IDs for snapshots, registry scans and `get_accounts`.

`cargo bench -p zinc-flux-ledger -- commands`, 6,000 accounts, three alternating runs on a host under load:

| Cumulative change | µs per command, leader and three replicas |
|---|---|
| Before | 5.46, 5.59, 5.49 |
| Effects | 4.76, 5.16, 5.39 |
| Hashed accounts | 3.77, 4.51, 3.94 |

## Wrong guess

Effects were expected to be the larger gain. For a `move`, the effects are nearly the operation itself, and a quarter of the
remaining time is two cache misses per replica: the table's slot and the account's map of balances. `Account::balances` is a
public `BTreeMap`, so the second stays. The main gain of effects is that trades and routing need no code on the replicas.
