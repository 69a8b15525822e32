# An expired lease ended a periodic publisher

**Found by.** An independent test of the clients and connectors, by a model.

**Symptom.** One of two computers that published on a periodic topic lost its link. From 20 s later the robot was covered and final without its messages.

**Cause.** The node took each removal from the graph for the end of the publisher, and the other publisher kept the topic present.

**Fix.** DDS does not say why a publisher has left. One that ends on purpose leaves promptly, and one whose lease expires is silent first. So a publisher that was declared silent stays expected, until it returns or a node of its name starts a new one.

**Cost.** A killed publisher that never returns keeps the robot incomplete until the node restarts. A lease below 3.6 s still looks like an end.

**Test.** `test_periodic_publisher_is_expected_after_its_lease_has_expired`.
