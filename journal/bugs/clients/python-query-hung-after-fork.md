# A Python query hung in the child of a fork

**Found by** an independent test on real processes, by a model.

**Symptom.** After one query in the parent, no query returned in a `multiprocessing` worker. Also, `verify_bundle` raised `FileNotFoundError`, which is no `CbbError`.

**Cause.** The child inherits the global thread pool and the client's runtime without their threads, and shares the client's sockets with its parent.

**Fix.** In such a child, an evaluation runs on the calling thread, and an inherited client makes a new connection for each call. An unreadable file raises `InvalidInputError`.

**Cost.** A child whose parent has evaluated an answer uses one core for the last step of its own. A stream or a scan that was opened before the fork still belongs to the parent.

**Test.** `test_child_of_a_fork_queries_and_exports_after_its_parent` and `test_verify_bundle_raises_an_error_of_the_package_for_a_missing_file`.
