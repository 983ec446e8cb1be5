# N16: audits and backups omitted a serving region

**Found by.** An independent model tester of the operator's tools.

**Symptom.** `directory_recovery_hides_added_region.py`: a lossy recovery of the directory discarded an addition. The
region acknowledged commands, and backups exited 0 without it.

**Cause.** A cut has the regions of the directory's view, and the directory ignored reports of other regions.

**Fix.** After a lossy recovery, the directory records each region that a leader reports and it lacks, with its borders.
Backups and topology changes wait until the nodes and all known regions have reported. A region without a leader at that
time is recorded once it has one. Discarded changes of borders between known regions are not recovered.

**Test.** `directory_records_a_discarded_addition_again`.

**Cost.** One directory command in format 3. A region whose borders have changed lists them in its reports. Topology
changes get 503 after such a recovery until all regions have been reachable at one time.
