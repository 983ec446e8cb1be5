# N680: A browser test's click can miss its button

**Found by** runs of "follows a cluster over HTTPS as its nodes die and return" with stalls of the disk. In one of 43, "Audit now" started no audit.
That run recorded no mouse events, so its cause is inferred. The product is unchanged.

**Cause.** Puppeteer's locator measures a button, and sends mouse events to those coordinates in later tasks. The page moves the button, 30 px high, by 32 px
or more whenever an error or a problem comes or goes, which it does about a second after a node dies. The scheduled audit hides a miss after 60 s,
except without a quorum, where the test waits for the error of its own audit.

**Fix.** `DashboardPage.clickButton` checks that the button is enabled and passes a hit test, and clicks it, in one task of the page.
Buttons therefore get a DOM click instead of mouse events; the map still gets mouse events.

**Test.** The five clicks on buttons in `dashboard/test` use it. In a separate experiment, on a button that moved by 32 px each second,
the locator missed 4 of 150 clicks in Firefox, and `clickButton` none.

**Cost.** None in the product.
