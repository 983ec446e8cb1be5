# M6: An `admin` token could not back up or export

**Found by:** an independent model tester of the clients.

**Symptom:** `backup`, `export` and `node check-restart` exited with "lacks the scope read"
(`admin_token_cannot_back_up.py`). A slow topology change failed likewise after its acceptance.

**Cause:** These procedures take a cut, or read the world, the topology or the status, and those endpoints accepted only
`read`.

**Fix:** Those endpoints accept `read` or `admin`, and the OpenAPI document lists both. Accounts, cells, state, feeds and
metrics still need `read`. `every_documented_endpoint_enforces_its_scope` now refuses these endpoints to a token without
either scope, and fixes their list.

**Test:** `deployment::admin_scope_suffices_for_administrative_commands`.

**Cost:** None.
