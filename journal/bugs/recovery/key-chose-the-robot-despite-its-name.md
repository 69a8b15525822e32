# The key chose the robot, whatever name it presented

**Found by** [tests on real processes](../../checks/mechanisms-of-release-0.4.md#k41-a-key-transfer-leaves-a-false-recorder_loss-finding) of one key that two histories had enrolled under two names.

**Symptom.** After the import, one robot's segments were refused if the import had retired it or if it started a new chain. The other robot got false `invalid_segment` and `recorder_loss` findings. Separately, a robot whose `name` was edited could not upload.

**Cause.** A connection belonged to the key's owner. Only a segment of a registered chain of a robot in service moved the key. Any name without that key was taken for one of a lost history.

**Fix.** The presented name moves the key before the connection opens. For an agent that presents no name, a retired robot's chain moves the key too, and a declaration of the other robot's chain is ignored.
An unknown name counts as edited if this history contains the robot's position, because one history enrols a key under one name.

**Cost.** Each connection that moves the key is one change of the registry. An agent of 0.3.1 or earlier that shares its key and starts a new chain is still refused until it is upgraded. So is a new chain under an edited name, because its genesis entry has that name.

**Test.** `both_robots_of_one_key_upload_after_an_import_without_a_false_finding` and `robot_with_an_edited_name_continues_its_chain`.
