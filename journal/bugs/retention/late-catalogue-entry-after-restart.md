# A hold gave no warning of an expiry that was still being uploaded

**Found by.** Independent tests of the operator's tools and of clients' requests, by models.

**Symptom.** The primary restarted while a slow store was applying its catalogue entry. `hold create` exited 0 and the window was covered. Then all its payloads expired.

**Cause.** A node that answered counted as having no pending commit, although a request can outlive its sender.

**Fix.** An expiry of the last 15 minutes must be confirmed by the process that committed it, or be in the catalogue. Reading the catalogue every time failed healthy holds behind 256 further entries, as an independent test of the fix, by a model, showed. So after a failed pass, `hold create` exits 1 for that time or until the next pass, and the hold is in force. A store that applies an upload even later is not noticed.

**Test.** `hold_fails_only_while_an_unreachable_or_restarted_node_has_an_uncommitted_expiry`.
