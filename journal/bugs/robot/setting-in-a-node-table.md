# A setting at the end of `robot.toml` was ignored

**Found by.** An independent test of the clients and connectors, by a model.

**Symptom.** An appended `required_sources` had no effect, and the robot was covered without that source.

**Cause.** The line belongs to the last `[[nodes]]` table, which alone accepted unknown keys.

**Fix.** That table refuses them too, and the error says where a setting belongs.

**Cost.** A robot with such a line does not start until the line is moved. A warning was rejected, because the embedded libraries have no log.

**Test.** `refuses_a_setting_that_is_appended_to_the_last_node`.
