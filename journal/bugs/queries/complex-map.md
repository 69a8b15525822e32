# A complex map made healthy replicas unavailable

**Found by.** An independent test of overload and extreme input, by a model.

**Symptom.** On a valid map of 200 concentric lanes with 1,000 vertices each, a query of ten zones omitted a saved event and
said `replicas_unavailable`. A search of them ran for over 50 s.

**Cause.** Each replica measured every zone of the map against every selected polygon, by comparing all pairs of edges, and
then all edges on every vertical line. That outlasted the timeout of the call.

**Fix.** A zone is measured when a robot first names it, and remembered. The sweep keeps only the edges that span its line. Where
all zones are needed, the question is only whether each is wholly inside, and the first face outside answers it.

**Cost.** None. The verdicts are the same.

**Test.** `answers_a_zone_query_and_a_search_on_a_map_of_concentric_lanes`.
