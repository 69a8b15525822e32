# Some denials were not audited

**Found by.** An independent test of proofs and access, by a model.

**Symptom.** No `access.denied` entry followed a note on another site's finding, an API token at `/v1/join`, a one-use
token at the API, or a login without a grant.

**Cause.** Only a 403 from a handler behind the authentication was audited.

**Fix.** Authentication returns the caller together with the refusal of an authentic credential. That, the one-use
routes and the hidden finding call `record_denial`, after the rate limit.

**Cost.** One audit entry for each such request.

**Test.** `refusals_of_a_wrong_kind_of_token_and_of_a_hidden_finding_are_audited`, and
`refuses_invalid_id_tokens_and_follows_key_rotation`.
