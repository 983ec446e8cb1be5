# W28: The dashboard forgot nodes, kept foreign audits and showed no dates

**Found by** a model review of the code.

**How it showed.** After a second sign-in it said "No node answers" while only its own node was down. It kept another history's
audits at an equal epoch, and an old audit looked current.

**Cause.** The node list belonged to the token's client. Audits were compared by epoch alone. Times had no date, and the totals
had no time.

**Fix.** The node list outlives a sign-in, and another node's refusal of the token is shown. Audits are compared by epoch and
time, and discarded when the world changes. Each audit time has its date, and the totals name their audit's.

**Test.** "signs in again while its own node is down" and "dates audits, and replaces those of another history".

**Cost.** None.
