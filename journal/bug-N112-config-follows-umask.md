# N112: The directories in `config/` were not owner-only

**Found by** an independent model tester, as a lead.

**How it showed.** `config/` and `config/node-N/` had mode 0755, or 0777 with umask 0, so others could replace the files in them.
The files had mode 0600.

**Cause.** Only the files were created with an explicit mode.

**Fix.** The directories are created with mode 0700. Existing ones are left as they are.

**Test.** `configuration::configuration_directories_are_private`.

**Cost.** None.
