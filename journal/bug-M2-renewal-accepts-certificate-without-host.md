# M2: A renewed certificate without the HTTP host was used

**Found by:** an independent model tester of the operator's tools.

**Symptom:** After such a renewal, HTTPS clients failed, while `status` and `check-restart` reported nothing
(`renewal_accepts_certificate_without_host.py`).

**Cause:** Loading verified only the name that peers check.

**Fix:** The start, a renewal, the restart check and `node add` share one loader, which also verifies the host of an HTTPS
`http.url`. The manual already required that name.

**Test:** `certificates::certificate_without_the_https_host_is_reported_and_unused`.

**Cost:** A node whose certificate lacks that host no longer starts, even if a proxy hid the defect.
