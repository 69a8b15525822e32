# A crashed robot's location differs by route

**Found by.** An independent test of the fixes, by a model.

**Symptom.** A query called a robot that reports only poses `elsewhere`, and its bundle `unlocated`; archiving could also
change the verdict.

**Cause.** Not traced.

**Fix.** Not attempted.

**Test.** None.
