# A location still outlived its source

**Found by** a review of release 0.4.0 by a model.

**Symptom.** A robot was `elsewhere` although its locator had ended. That happened after a restart of the agent beside a second recorder of the same name, after an upgrade of the agent, and on an idle robot whose locator was an unregistered stream. A healthy robot also became `unlocated` when the other recorder of that name exited.

**Cause.** `sources.json` had only the locator's name, and not that it had failed. A location without a stored locator stayed in force, and an earlier release stores none. The 5 s timeout excepted streams, because a stream that sends one event and ends looks like a killed one.

**Fix.** The file also has the locator's session, its failure, and whether another source has shared its name. A shared name continues no location. A missing file, or one without locators, stands for a failed locator, so each first run now writes the file. A stream has the same timeout as any source.

**Cost.** A stream that reports a zone and ends without `announce_exit` or `flush` locates an idle robot for 5 s, where it did so until the next event. After an upgrade from 0.3.1 or earlier, or from a run of 0.4.0 that wrote no `sources.json`, a robot is `unlocated` until its next report. So is one whose locator shares its name, after each reboot. A location that 0.4.0 has already inherited from an earlier release stays in force, and so does that of a stream which ended under 0.4.0, until the next event.

**Test.** `source_of_the_same_name_does_not_continue_a_location_after_a_restart` and the four tests after it.
