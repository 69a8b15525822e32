# Python's `run_query` gave no warning for an unknown type

**Found by.** An independent test of the clients and connectors, by a model.

**Symptom.** A mistyped type gave an empty, covered result without a warning.

**Cause.** Only `export_bundle` warned.

**Fix.** Both call one function.

**Test.** `test_query_warns_of_an_unknown_type_as_an_export_does`.
