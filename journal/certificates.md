# Certificate expiry and restart checks

## Problem

Open connections outlive a certificate, so an expired one showed only at the next restart, which `check-restart` had called safe. A
partner's expired certificate and a broken `node.toml` have the same effect.

| Option | Result |
|---|---|
| Reload only on SIGHUP | Rejected: renewal tools need a hook, and an embedding host needs a signal handler |
| Watch the files with inotify | Rejected: secret stores replace a directory through a symbolic link |
| Compare the files' contents every 5 s, on a separate thread | Chosen: four small reads per interval |

A result that is 5 s old would pass a restart right after a bad edit. The client therefore sends the check to the node itself, which
reads its files first.

A fixed warning period of 14 days would always hold for certificates that last a day. The warning also needs less than a fifth of the
validity period to remain.
