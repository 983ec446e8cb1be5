# M9: pages of the manual contradicted each other

**Found by** the model-written list of promises.

**Symptom.** Pages disagreed on limits and behavior, such as whether 410 means "not executed", and which Python version the tests need.

**Cause.** The same fact stood on several pages, and changes updated only some.

**Fix.** `d34119b` makes the pages agree with the code. The README's availability limit still conflicts with K12, and says so.

**Test.** None can check prose. An independent model tester read the change and found no weakened promise beyond an already stated exception.

**Cost.** None.
