# The second removal of a node locked out OpenSSL clients

**Found by.** An independent test of requests under faults, by a model.

**Symptom.** With the first `ca_certificate`, Python failed with "unable to get local issuer certificate".

**Cause.** Each earlier authority cross-signed the current one, and OpenSSL tries only the first certificate of an
issuer.

**Fix.** The handshake starts with one path through all authorities. Issued roots allow one intermediate, so all
successors share a name, which exempts them from that count. rustls limits a path's length regardless, and still gets
the direct cross-certificates.

**Cost.** Up to two certificates for each earlier authority. In a cluster that already has two differently named
successors, OpenSSL clients of the older one need `cbb discover`.

**Test.** `clients_of_every_earlier_authority_verify_the_certificate`.
