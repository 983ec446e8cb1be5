# N261: a command on an account in a silent region gets 503, not `account_moved` (open)

**Found by** a model's comparison of the manual with the promises of 0.2.0.

**How it shows.** The registry answers, but the region that it names does not. A command in another region gets 503 `account_unresolved` until that region
returns. 0.2.0 answered 409 `account_moved` with the last known region, and accepted transfers to the account.

**Cause.** A search must reach the account, because the last known region may have closed it. The old answer was then wrong, and stored under its key.

**Why it stays.** A closure commits in its region without the registry, as the manual promises. The other nodes see the same whether or not the silent
region has closed the account, so the only final answer that they could give is wrong in one of those cases. 503 stores nothing, and both clients retry it.

**Test.** `command_on_an_account_in_a_silent_region_gets_account_moved` is expected to fail. `failed_search_for_a_closed_account_stores_no_result` is the other execution.
