# Two caps on sources changed answers

**Found by.** An independent test of the clients and connectors, by a model.

**Symptom.** A span named 8 of 12 lost relays, without a sign of the cut. 36 relays with 1,024 topics each made the robot's segments invalid.

**Cause.** The ninth pending loss was merged into the eighth, under that name. The list of sources was one payload, and only each source had a limit.

**Fix.** 64 losses keep their names, and the rest share `(further sources)`. A list above 1 MiB counts its topics, and then ends with that name. Refusing a registration was rejected: the relay's events matter more than its topics' names, and stored lists would stay too large.

**Cost.** Up to 65 declarations for each watermark in place of 8, while that many sources are lost.

**Test.** `names_each_lost_source_or_says_that_there_are_further_ones`, `source_list_fits_a_payload_and_says_what_it_omits`.
