# A field search that finds nothing

**Problem.** `--field 'speed>1,5'` compared numbers with the text `1,5`, and a condition on a ROS payload skipped it. Both gave zero matches, `incomplete: false` and status 0.

**Parsing.** Requiring a number after `<` and `>` was the simplest rule, but dates and words are compared as text, and that works. So only what
looks like a mistake is refused: an operator after the operator, a second condition, a missing value, and an ordered value that is no number, date or word. Double quotes make any text valid.
`speed=2m/s` cannot be refused, because `id=2m` is a good condition on a string. It is reported after the search, if the field was comparable in no payload.

**Counting.** A list is scanned by two replicas, and the faster one reads a part again in the next round, so a plain sum would be at least double.

| Option | Outcome |
|---|---|
| The set of undecodable sequences of each stream | Rejected on paper: with alternating types it has one range for each event |
| A flag in place of a count | Rejected: one stray payload would look like a whole undecodable topic |
| A tally for each block; for each stream, the largest sum of one replica | Chosen. With 3,000 alternating payloads, a list, a count and a bundle all give 3,000 and 1,500 |

A replica only estimates times, so the tally can include payloads just outside the range. The check for literal keys still avoids most parses: a
payload that lacks a key is parsed only while another of its fields has not yet been seen as comparable in that block.

**Not done.** The search does not decode ROS messages. It says how many it met, and of which types.
