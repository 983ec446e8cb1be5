# N250: a replaced removal forgot the quantity limit of its region

**Found by** an independent model tester of the directory, in the code.

**Symptom.** After a blocked removal had got another heir, `quantity add` could exceed the number of values that the sealed region can hold.
It was not reproduced with processes.

**Cause.** The limit came from the topology before the replacement, which no longer lists that region.

**Fix.** A replacement takes the limit of the removal that it replaces.

**Test.** `quantities::tests::replaced_removal_keeps_the_limit_of_its_region`.

**Cost.** None.
