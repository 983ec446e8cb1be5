# H11: an unknown quantity blocks a feed page

**Found by** an independent model tester of the host API (`unknown_quantity_blocks_feed.py`).

**Symptom.** After one host command with an unknown quantity ID, each feed page with that refusal answered 503.

**Cause.** The encoder took every ID without a name for a lagging registry.

**Fix.** Once the directory has confirmed the node's registry, the feed and the change stream show any other ID as `#ID`.

**Test.** `http::reads::feed_shows_the_refusal_of_an_unknown_quantity` (runtime).

**Cost.** Such a page takes one request to the directory, and gets 503 while that is unavailable.
