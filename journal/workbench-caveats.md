# The workbench dropped what the commands say

**Found by** an independent test of the workbench in Chromium, by a model.

**Symptom.** With only a stale node up, the start page said "No urgent events", although a collision was saved. It cut that list
at 12 without a word. "What led to it" showed a history with a pending citation as whole.

**Cause and fix.** The page ignored `possibly_incomplete`, `truncated` and `search_complete`, and now shows them. That costs nothing.
The README's known issues list the page's other faults.

**Tests.** `web/tests/caveats.test.js`.
