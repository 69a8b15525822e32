# One version of each large dependency

The binary had two versions each of reqwest and zstd, and the lock file two each of sha2 and curve25519-dalek.

| Crate | Result |
|---|---|
| zstd | 0.14, as `mcap` and `parquet` have. Both versions wrapped the same C library, so no stored byte changes |
| reqwest | 0.13, as `object_store` has. Its default verifier refuses to build a client on a machine without CA certificates, which would have stopped a plain HTTP witness in a minimal container. So `ExternalClient` loads the roots itself |
| sha2, curve25519-dalek | 0.10 and 4, with ed25519-zebra 4. See below |

## sha2 and curve25519-dalek

Every release of `quorum-set` that openraft accepts needs sha2 0.10, and the tests' independent checker `signed_note` needs
that and curve25519-dalek 4. ed25519-zebra 5 needs the newer version of both. So one version means the older one.

| Option | Result |
|---|---|
| Keep both | The binary linked only sha2 0.11, since openraft uses no part of `quorum-set` that hashes. The second versions cost build time and review |
| Replace `signed_note` by recorded vectors | Removes only curve25519-dalek 4, and an independent implementation with it |
| Use the older versions | Chosen. The lock file has 11 fewer crates |

| Fastest of many calls, three or four rounds on a loaded x86 machine | Older | Newer |
|---|---|---|
| One signature | 49 to 55 µs | 50 to 55 µs |
| SHA-256 of 65 bytes | 115 to 118 ns | 111 to 116 ns |
| SHA-256 of 400 bytes | 326 to 337 ns | 321 to 332 ns |

The costs are one pointer cast for `compress256`, and sha2's `asm` feature on ARM, which has not been built here.
