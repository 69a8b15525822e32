# The page could not decode a package's own `Header`

**Found by.** An independent test of the clients, by a model.

**Symptom.** A ROS 2 message whose package defines `Header` was not decoded.

**Cause.** The parser applied ROS 1's rule, by which that name always means `std_msgs/Header`.

**Fix.** The rule applies only if the schema lacks the package's own type.

**Test.** "prefers a package's own Header to that of std_msgs" in `web/tests/payload.test.js`.
