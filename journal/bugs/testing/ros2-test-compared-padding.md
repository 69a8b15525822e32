# A ROS 2 test compared uninitialized padding

Found by a model, in one failing run of `test_reaction_cites_the_message_that_caused_it`.

The test requires equal payloads of all `/obstacle` messages. Fast CDR does not initialize the three bytes between the empty
`frame_id` and the first coordinate, so equal messages can differ there. The test now compares all other bytes. Tokens are not
affected, because `RecordingPublisher` publishes the bytes that it records.
