# A login provider's new key under the same id was refused

**Found by.** An independent test of the clients, by a model.

**Symptom.** After a provider replaced its key and kept the `kid`, or had none, logins failed for up to 15 minutes. A key with
`"use": "enc"` verified tokens and hid a signing key of the same `kid`, and `iss` could be a list.

**Cause.** Only the first key with the token's `kid` was tried, and only an unknown `kid` fetched the keys again.

**Fix.** Every signing key with that `kid` is tried, and a token that none of them has signed fetches the keys again, at most
once in 5 s. `iss` must be a string.

**Test.** `refuses_invalid_id_tokens_and_follows_key_rotation`.

**Cost.** While the provider is unreachable, a token with a wrong signature gets 503 in place of 401.
