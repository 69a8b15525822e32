# The test of the Python example depended on other tests

**Found by** CI, where `test_example_runs_outside_the_checkout` counted a third event.

**Cause.** The example selects its whole site, which all tests shared. Another test's retained `/map` was in force there, and so
correctly in the answer as context. Making that event not retained only hid the dependency.

**Fix.** The test has its own cluster, with the same assertions. The `/map` is retained again.
