# W15: A quantity that occurred twice in a price lost its first amount

**Found by:** a model review of the node.

**Symptom:** An offer with `"take": {"gold": "60", "gold": "1"}` got 200, and the buyer paid 1
(`repeated_quantity_drops_amount.py`).

**Cause:** `serde` keeps the last value of a repeated map key. The cells, balances and state of a region addition had the
same defect, and so had the Rust client's `Amounts::from`.

**Fix:** Every map of a request refuses a repeated key with 400, as import files already did. `Amounts::from` cannot fail, so
it sums the amounts.

**Test:** `http::limits::refuses_a_key_that_occurs_twice_in_a_map` and
`trade::tests::amounts_of_a_repeated_quantity_are_summed`.

**Cost:** None.
