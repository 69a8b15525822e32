# Another client's ID token was accepted

**Found by.** An independent test of leads from a code review, by a model.

**Symptom.** A token with `aud` of `wiki` and `cbb`, and `azp` of `wiki`, got 200.

**Cause.** The library requires only one matching audience.

**Fix.** Every audience, and `azp`, must be `oidc.client_id`. A future `iat` is refused too.

**Cost.** A provider that adds further audiences to cbb's ID tokens must be configured not to.

**Test.** `refuses_invalid_id_tokens_and_follows_key_rotation`.
