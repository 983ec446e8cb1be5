# K3: a retried addition conflicted with its own account

**Found by** the model-written promise check.

**Symptom.** A retry of an accepted `add` got 409 "account already exists".

**Cause.** The endpoint looked up the accounts before the key, and excused only those that were still in the new region.

**Fix.** It sends its refusal to the directory, which returns the key's earlier result or stores the refusal. Looking up the key first would race
with the other attempt.

**Test.** `http::retries::retried_addition_gets_its_original_answer`, and `request_keys::first_of_an_acceptance_and_a_forwarding_nodes_refusal_answers_both`.

**Cost.** A refused addition is sent to the directory. Time is unmeasured.
