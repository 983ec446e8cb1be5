# L17: a directory with one voter acknowledges changes

**Found by** a model review of the recovery.

## Symptom

After a recovery without a partner, `token create` succeeded while one of three nodes ran (`directory_acknowledges_on_one_disk.py`).

## Cause

Regions and shards wait for a second voter before they serve. The directory did not, because it starts with one voter and must register its partners.

## Fix

Once a world exists, a directory with one voter answers only reports and `status`. It registers nodes and repairs the placement, but starts no
audit, advances no topology change and publishes no view. Refusing reports too would leave no way to add a partner.

## Test

`recovery::histories::a_directory_with_one_voter_acknowledges_no_change_but_admits_a_node` in `zinc-flux-cluster` failed before the fix.

## Cost

Administrative requests get 503 until a second node holds the directory. No region serves in that state either. No format or protocol changes.
