# One version of each large dependency

The binary had two versions each of reqwest and zstd, and the lock file two each of sha2 and curve25519-dalek.

| Crate | Result |
|---|---|
| zstd | 0.14, as `mcap` and `parquet` have. Both versions wrapped the same C library, so no stored byte changes |
| reqwest | 0.13, as `object_store` has. Its default verifier refuses to build a client on a machine without CA certificates, which would have stopped a plain HTTP witness in a minimal container. So `ExternalClient` loads the roots itself |
| sha2 | 0.10 remains, because `quorum-set`, a dependency of openraft, requires it |
| curve25519-dalek | Version 4 remains only in the tests, through the independent checker `signed_note` |
