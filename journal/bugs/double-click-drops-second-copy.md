# Without scripts, a double click dropped two conflict copies

**Found by** the tester of clients.

**Cause.** The next page loaded between the clicks, with another row's button in the same place. Only `page.js` guarded against that.

**Fix.** With scripts off, the style sheet has a new page's buttons take no pointer for 600 ms. Keys work at once. It needs a browser that knows the `scripting` media feature, and was tried only in Chromium.

**Test.** `TestWithoutScriptsANewPageTakesNoSecondClick`.
