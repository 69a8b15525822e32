# A replay through an agent ignored the options of deferral

**Found by.** A reading of the clients' code, by a model.

**Symptom.** `cbb robot replay --socket PATH --defer-type camera` recorded the payloads at once, and exited 0.

**Cause.** Only an embedded recorder reads these options, and the list of those that conflict with `--socket` lacked them.

**Fix.** The command refuses them.

**Test.** `replay_through_an_agent_refuses_the_options_of_an_embedded_recorder`.
