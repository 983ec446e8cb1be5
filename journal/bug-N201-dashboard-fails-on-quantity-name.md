# N201: A quantity named `constructor` breaks the dashboard

**Found by** an independent model tester of the clients (`dashboard_fails_on_quantity_name.py`).

**Symptom.** After `quantity add constructor`, the dashboard of a healthy cluster said "No node answers".

**Cause.** While an audit or a region's sample lacked the quantity, the lookup by name found the property of `Object.prototype`, and rendering threw.

**Fix.** The lookups use `Object.hasOwn`.

**Test.** The browser test "shows a quantity named constructor". Without the fix, it times out on "No node answers".

**Cost.** None.
