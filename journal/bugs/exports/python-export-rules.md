# Python's export overwrote a backup, and hid a missing cosignature

**Found by.** Independent tests of the robot's libraries and of leads from a review, by models.

**Symptom.** `export_bundle` replaced a backup, and returned normally after writing a bundle that lacked a required
cosignature. `cbb export` exits 2 and 3.

**Cause.** Python had its own, shorter copy of the command's rules for output files, and dropped the response's headers.

**Fix.** Both use `OutputFile`, `ProtectedFile` and the readers of warnings in `cbb-retrieval`. Python therefore also
writes atomically, and treats a mistyped type as the command does. An existing file that cannot be read is no longer
taken for an unprotected one.

**Cost.** The call raises `VerificationError` where it returned. Its file has mode 600, and a path that cannot be
written raises a `CbbError`, not an `OSError`.

**Test.** `test_export_bundle.py`.
