# N121: A backup died of an ignored SIGINT, and left a file after SIGHUP

**Found by** an independent model tester of the fix for [N111](bug-N111-interrupted-backup-leaves-file.md), which caused the first part.

**How it showed.** Ctrl-C in a script ended its `zinc-flux backup FILE &`, although the shell starts that with SIGINT ignored. A
closed terminal still left a `.tmp*` file (`backup_mishandles_signals.py`).

**Cause.** The handlers replaced the inherited dispositions, and SIGHUP had none.

**Fix.** SIGHUP deletes the files too. A signal that is ignored at the start stays ignored, so `nohup` keeps working.

**Test.** `interruptions::interrupted_command_leaves_no_temporary_file`, which now sends the ignored signals first.

**Cost.** None.
