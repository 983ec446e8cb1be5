# N20: Short-lived certificates hid the expiry of their authority

**Found by** an independent model tester of operations.

**How it showed.** With 5 of 365 days of the authority left and new 3-day certificates, neither `status` nor the metric warned
(`authority_expiry_not_reported.py`).

**Cause.** Only the validity period that ends first was kept, and the threshold of one fifth applied to that alone.

**Fix.** The threshold applies to each certificate of the chain and to the authority. The remaining time is still that of the
first to expire.

**Test.** `certificates::warns_of_an_expiring_authority_that_outlasts_a_short_lived_certificate`.

**Cost.** None.
