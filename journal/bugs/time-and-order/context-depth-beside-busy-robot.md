# A bundle lacked the earlier causes that its query listed

**Found by.** An independent test of the clients and connectors, by a model.

**Symptom.** A bundle of a small result had causes only one citation deep, with `omitted_context_count` 0.

**Cause.** Streamed entries limit the depth to one, so they need an answer of over 20,000 entries. That count included robots
that turned out to be elsewhere, and the few streamed entries of the selected robots stayed.

**Fix.** The loader applies the rule again whenever it confirms the streams, and decodes the remaining entries, at most
20,000, if it fails.

**Test.** `busy_robot_elsewhere_does_not_limit_the_depth_of_context`.
