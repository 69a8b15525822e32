# A cited header named the robots of its own causes

**Found by** an independent test on real processes, by a model.

**Symptom.** A user of one site explained an event that cited another site. The cited header's citations named further robots of that site.

**Cause.** Each citation took its robot's name from any loaded record, and an explanation loads the other site's events for their order.

**Fix.** A scoped answer names no robot of another site unless an entry of the user's sites cites it.

**Cost.** None.

**Test.** `cited_header_of_another_site_names_no_robot_of_its_causes`.
