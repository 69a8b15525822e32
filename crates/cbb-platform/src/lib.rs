//! The environment of a node or robot.
