# M3: `check-restart` passed configurations that the start refuses

**Found by:** an independent model tester of the operator's tools.

**Symptom:** Another `world_id`, empty seeds and a `data_dir` below a file each passed the check, and the node then did not
start (`restart_check_passes_unusable_config.py`).

**Cause:** The check only parsed the file and loaded the certificates.

**Fix:** It also runs the start's own checks of the seeds and of the data directory's identity, creates a temporary file in a
changed `data_dir`, and binds changed addresses. It does not replay the log.

**Test:** `certificates::restart_check_refuses_settings_that_the_start_refuses`.

**Cost:** None while those settings are unchanged.
