# M5: Neither client used batches if a proxy refused the upgrade with 403

**Found by** an independent model tester of the clients.

**How it showed.** Every command ended as unknown behind such a proxy (`clients_fail_if_proxy_refuses_upgrade_with_403.py`).

**Cause.** Both clients took every 403 as the node's.

**Fix.** A 403 without a problem document selects batches.

**Test.** `commands_use_batches_if_a_proxy_forbids_the_upgrade`, in Rust and in Python.

**Cost.** None.
