# N1021: Simulated clients discarded late results

**Symptom.** Seed 306709 at `8b89307a`: in a one-node world, commands were still unanswered 45 s after the last fault.

**Cause.** The fault was in the simulator's client. The seed shrinks the node's slices to about 360 requests per second. CPU steal and a hung tick let hundreds of tasks pile up, and the node then answered in
0.3 to 0.5 s. `send_until_answered` dropped each attempt after 0.4 s and sent another, so the node stayed saturated with copies whose results nobody took. The real clients keep an
earlier attempt when they send a further one.

**Evidence.** At that commit, a client that takes late results only from second 25 on has the same schedule until then, and the seed passes.

**Wrong guess.** Retransmissions, response delays and the registry's start were suspected, because they had changed last.

**Fix.** The simulated client repeats a command as often as before, and also takes the result of an earlier attempt. No timeout or check has changed.
