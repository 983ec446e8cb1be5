# Exporting a whole world

## Problem

The audit export has no application state or borders, and a backup is binary. A studio could neither inspect and edit a world nor
leave with it.

| Option | Result |
|---|---|
| Extend the audit export | Rejected: scripts depend on its form, and it is made of link counters, which an import would have to trust |
| Serialize each region's whole state as JSON | Rejected: counters, receipts and keys make every edit break the audit, and would become a public format |
| Write the existing import format, with everything in transit settled offline | Chosen. An edited file is validated like any other import |

Lane escrow is credited to its cell, and an account in transit appears at its destination. A transfer cannot be settled offline,
because it may return or stay held, so it remains a record that the new world's leader delivers by the ordinary rules. Open offers
take the same path, which spares the import a second copy of their limits; the recipient gets `offer_arrived` again.

State versions are kept, because an offer's price can name one. The new world then skips versions, as a restore does.

## Check

The command sums what it writes and compares that with the audit of the cut. On three nodes, 150 exports were taken while 24
clients carried, transferred, offered, accepted and cancelled, and a region was added and removed 32 times. Each had all 200
accounts and 200 items once, and passed `init --dry-run`. Together they caught 27 transfers in transit.
