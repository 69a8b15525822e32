# Search had a second, weaker coverage

**Found by** independent tests of the read path and of clients' histories, and a review of the code, all by models.

**Symptom.** `search`, `--count` and `explain --at` said complete where a query named the robot: after an unclean restart, a loss
that was declared after the range, a replaced chain, or a retirement. A search also dropped matches that it had found and could not
load. On a bundle it ignored withheld payloads and robots outside the bundle's area.

**Cause.** `find_reason` decided coverage from four flags of each stream, which knew only some of the query's rules.

## Options

| Option | Verdict |
|---|---|
| Add the missing rules to `find_reason` | Two implementations again, which the next rule would separate |
| Evaluate the whole range | A search can span a year of 6,000 robots, and the evaluation lists every block |
| Evaluate both ends of every robot, and each irregularity | 12,000 reads of archived blocks for a search that needed only the index (calculated) |
| Evaluate only where the index does not show an unbroken run | Chosen |

**Fix.** `irregularities.rs` lists the times of a stream's holes, open end, forks, overflows, expiries and of the restarts that
summaries do not prove clean. `search_coverage.rs` runs the query's evaluation at those times, until one names the robot. A span
of a part of the range is a span of the range, so no healthy robot is named. `find_reason` is deleted. A block that no replica can
read costs only its robot, which is named. A bundle's search has the reasons `redacted` and `not_in_bundle`.

Two conditions also missed matches. `--field` parsed the whole payload into a `serde_json::Value`, which refuses `1e999`, unpaired
surrogates and 128 levels; it now walks raw values. `--zone` compared a zone with each polygon of the area alone; it now also tests
their union. The verdict on a robot keeps the old measure, which is conservative there and is part of the bundle format.

**Cost.** One more call per shard, and a read of the last records of each robot that is not sealed past the range. The index is
visited once per clean restart in the range. These were not timed.

**Tests.** In `investigation::search_agreement`: `search_count_and_explain_name_the_robots_that_the_query_names`,
`search_of_a_bundle_names_what_the_bundle_withholds` and `finds_a_zone_that_only_several_polygons_cover_together`.
Also `archive_outage_gives_no_pending_citation_and_no_silently_shorter_search` and
`filter::tests::reads_valid_json_that_exceeds_the_limits_of_a_parsed_value`.
