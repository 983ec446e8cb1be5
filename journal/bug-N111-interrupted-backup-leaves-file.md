# N111: An interrupted backup left a hidden temporary file

**Found by** an independent model tester of backups.

**How it showed.** SIGINT or SIGTERM during `backup` left a `.tmp*` file of up to the size of the backup. `export` and `audit
--export` did the same.

**Cause.** The signal ends the process, so no destructor deletes the file.

**Fix.** These commands start a thread that deletes their temporary files, and then lets the signal end the process. Cancelling
the future instead would delay the signal during a long synchronous export. SIGKILL still leaves the file; `O_TMPFILE` would not,
but not every system and file system has it.

**Test.** `interruptions::interrupted_command_leaves_no_temporary_file`.

**Cost.** One thread.
