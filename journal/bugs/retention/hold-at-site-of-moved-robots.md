# A hold gave no warning at a site whose robots had moved in

**Found by** an independent test of the operator's tools, by a model.

**Symptom.** `hold create` exited 0 without a warning, although its window was `expired`. The site had got its robots by `cbb robot move`.

**Cause.** The check of [hold-missed-earlier-expiry.md](hold-missed-earlier-expiry.md) asked the replicas of the shards that were created for the site. A moved robot
keeps its shard, so nobody was asked. It also counted one majority over all of a site's nodes, which a whole shard could be outside of.

**Fix.** It asks the current and previous replicas of the shards of the robots that the hold can select, and needs a majority of each shard.

**Cost.** None.

**Test.** `hold_warns_of_an_expiry_at_a_site_whose_robots_moved_in`.
