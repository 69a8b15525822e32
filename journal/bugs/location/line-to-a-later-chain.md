# A robot that was wiped while driving was elsewhere

**Found by.** The simulator's audit of `locations.toml`, with seed 1

**Symptom.** A robot's last pose was just outside a circle, which it then crossed before its spool was wiped. The line to its
next pose, in the new chain, met the circle, but the robot was `elsewhere`.

**Cause.** The fix that keeps a later chain from making earlier windows unlocated ignored that chain altogether. Release
b6ae856 drew the line.

**Fix.** A later chain can select a robot by that line, and decides nothing else. The vector's robot `replaced-later`
expected the wrong verdict; it now stays outside, beside `replaced-moving`, which crosses the area.

**Test.** `pose_excludes_a_robot_only_across_an_unbroken_chain`, and the vector `discontinuities`.
