# MCAP exports mixed IDL definitions

**Found by** two independent tests of the exports, by a model.

**Symptom.** `rosbags` read swapped values if a type had a `ros2msg` and an IDL definition, or two IDL types had two versions
of a nested one. Invalid IDL, `float64 speed;` or CRLF kept the file from opening.

**Cause.** IDL was compared as one text, under a name of another form, and anything could follow a field's name.

**Fix.** Each IDL file must define the structure of its name, whose fields are compared in the form of `ros2msg`. A first
attempt compared each file's text, and so wrapped every IDL type that shared a `Header` with a `ros2msg` one. Nothing outside
the structure is parsed, so other errors still reach the reader. Definitions with CRLF are rewritten.

**Test.** The tests of `ros2_types.rs`.
