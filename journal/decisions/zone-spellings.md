# Spellings of a zone, and maps in degrees

**Problem.** A robot that reported `Kühlhaus 2` with a trailing space, a no-break space or a decomposed `ü` was `elsewhere` for that zone, and its bundle verified.
So was every robot with poses, by a GeoJSON map in degrees, whose zones are then under a millimetre wide.

| Option for names | Outcome |
|---|---|
| Normalize or refuse in the agent | Rejected: stored data and deployed agents keep the bug |
| Expand the selection to the spellings that the registry has seen | Rejected: the registry learns names late and only up to a limit, and a verifier cannot check that list |
| Normalize where an overlap is measured | Chosen, as a rule of bundle version 4. Seals and entries have the names, so presence proofs, holds and both verifiers follow |

The index has only hashes of the recorded spellings. I expected that to need a new index. For queries it does not: the hashes only choose what to read, and
every absence is then checked against the names in seals. A search did skip blocks by hash. It now skips a block only if the map or the registry knows each
of its zone hashes as outside, so a late registry costs reads and no match.

All spaces are removed, so `dock 7` and `dock7` are one zone. Two zones that really differ in that way are merged, which selects more robots and never fewer.

| Option for maps | Outcome |
|---|---|
| Convert degrees | Rejected: the map does not say in which projection the robots report their metres |
| Refuse a geographic `crs` | Chosen, but not enough: RFC 7946 has no `crs`, and its maps are in degrees |
| Also refuse a map whose polygons are all at most 0.1 m wide | Chosen. As degrees, that is about 10 km |
| Parse a stored map in degrees as empty | Rejected: the transparency log has the digest of its polygons, so its bundles would fail. Version 4 ignores such polygons when it evaluates |

A bundle before version 4 that was exported with an area keeps its verdicts, because its claims are signed and it lacks the entries of the robots that it calls `elsewhere`.
