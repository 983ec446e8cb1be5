# N342: a repair ignored a misspelled `?revision=`

**Found by** an independent model tester of the fixes of administrative requests, as a lead (`n342_misspelled_revision_ignored.py`).

**Symptom.** With `?revison=` or `?key=`, a recovery or a reconciliation ran without a guard, although unknown fields must fail.

**Cause.** Its query type was the only one that accepted unknown parameters.

**Fix.** They get 400.

**Test.** One more case in `http::retries::repair_runs_only_for_the_revision_of_its_dry_run`.

**Cost.** A program that sends other parameters to these five endpoints must drop them.
