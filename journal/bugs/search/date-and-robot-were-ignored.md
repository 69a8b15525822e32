# A search ignored its date, and a bundle hid its area

**Found by.** An independent test that compared answers with the producers' own logs.

**Symptom.** `cbb search --date` without times searched the last 24 hours. `cbb query --bundle --robot` of a robot outside the bundle's zone printed no event and "covered".

**Cause.** Defaults filled the window and the area, and nothing compared them with the options that were given.

**Fix.** A search's missing times default to its date. With a bundle, a date without times is an error, and so is a named robot that the inherited area leaves out.

**Test.** `answer_has_the_date_and_the_robot_that_were_named_or_fails`.
