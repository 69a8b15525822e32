# A hung archive blocked queries of hot data for minutes

**Found by.** An independent test of the core, by a model.

**Symptom.** With an object store that accepted connections and never replied, a query of a hot window did not return within
90 s if its robots had archived retained events. b6ae856 took 17 s.

**Cause.** Since one unreadable object costs only its own events, a query reads each extent by itself after a failure. Every
read, in every attempt and context round, waited 8 s.

**Fix.** Each node reads the archive's marker every 2 s. Once that has gone unanswered for 8 s, reads wait 250 ms, until any
reply arrives. A slow store and a single hung object keep the full timeout.

**Test.** `reads_fail_quickly_only_while_the_store_is_silent`.

**Still open.** A further test showed 85 s or more if each reply takes 10 s, or only the marker replies, since a reply ends the silence. b6ae856 took 32 s.
