# A plant number was taken for the version

**Found by.** An independent test of the clients and connectors, by a model.

**Symptom.** With `--interface germany/1100/uagv`, the subject was `uagv/v2/acme/7`, and the bridge waited for `acme/7` for ever.

**Cause.** The search for the version ignored the interface.

**Fix.** It starts at the last level of the interface. Names in an earlier checkpoint are converted, or they would be expected for ever.

**Cost.** The subjects of such a site change at the upgrade.

**Test.** `takes_no_level_of_the_interface_for_the_version`.
