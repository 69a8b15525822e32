# The documented restore left files that no node could read

**Found by.** An independent test of the operator's tools, by a model.

**Symptom.** `cbb restore` ran as root, as documented, and exited with status 0. No node started, because its identity and its control directory
belonged to root.

**Cause.** The command created files of mode 600 as its caller.

**Fix.** After it has read the backup, a restore as root continues as the owner of the data directory, or else of the identity's directory. Changing
the owner afterwards was rejected: it needs a list of every written path, and lets root write through links that the node's user has made.

**Cost.** That user must be able to read the archive and its credentials, as the node must.

**Test.** `restore_writes_files_of_the_user_who_owns_the_data_directory`, which has an effect only as root.
