# MCAP exports mixed IDL definitions

**Found by** an independent test of the exports, by a model.

**Symptom.** `rosbags` read swapped values if a type had a `ros2msg` and an IDL definition, or two IDL types had two versions
of a nested one. Invalid IDL, `float64 speed;` or CRLF kept the file from opening.

**Cause.** IDL was compared as one text, under a name of another form, and anything could follow a field's name.

**Fix.** Each IDL file is compared under its type's name, and must define that structure. IDL is not parsed further, so other
errors in it still reach the reader. Definitions with CRLF are rewritten.

**Test.** The tests of `ros2_types.rs`.
