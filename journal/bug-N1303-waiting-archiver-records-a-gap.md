# N1303: an archiver that had waited took a successor's first entries for a stopped recording

**Symptom.** In one run of the promise check with `--salvage` and two archivers, the archive got a second world with the successor's ID and two gaps. Entries were
missing, and the amounts of accounts no longer added up to their balances.

**Cause.** `claim_archive` read the world once, and could then wait for seconds until the parent's archiver had stopped. If another archiver started on the successor and
committed entries meanwhile, the first combined that manifest with its outdated `is_archived: false`. That combination means `archive stop`.

**Fix.** Each attempt reads the manifest and then the world. Entries in the manifest thus imply that the world shows its archiver. If the manifest changes in between, the conditional write of the claim fails.

**Test.** None is committed. The promise check with `--salvage` reaches the case in some runs. By hand: pause an archiver of a restored world once it logs that it waits,
let a second one archive entries, and resume the first.
