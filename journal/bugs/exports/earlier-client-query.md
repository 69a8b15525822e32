# A client of the previous release called a query's evidence damaged

**Found by.** An independent test of the clients, by a model.

**Symptom.** A large `cbb query` of b6ae856, and its Python `run_query`, failed against upgraded nodes with "the bundle is
damaged".

**Cause.** The node sent evidence of bundle version 3 to every client.

**Fix.** A client states the version that it evaluates. For an earlier one the node renders the answer itself. The earlier
`run_query` accepts only evidence, and its rules give answers that version 3 corrects, so it gets 409 with the upgrade step.

**Test.** `client_of_an_earlier_bundle_version_gets_a_rendered_answer_or_the_upgrade_step`.

**Cost.** An earlier `cbb query` of a large result loads one node, as `/v1/query` does.
