# N43: an addition with an unknown quantity lost its error code

**Found by** an independent model tester of the fixes to requests.

**Symptom.** The code was `bad_request`, and `unknown_quantity` in 0.2.0 (`addition_loses_unknown_quantity_code.py`).

**Cause.** The fix of [L16](bug-L16-refused-removal-executes.md) stored only the refusal's text in the directory.

**Fix.** It is stored as `ControlError::UnknownQuantity`, so a retry gets the code too.

**Test.** `http::retries::addition_with_an_unknown_quantity_keeps_its_code`.

**Cost.** One appended variant in format 3.
