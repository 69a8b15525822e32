# A download that was cut off behind nginx looked complete

**Found by.** A test with nginx and real processes, by a model.

**Symptom.** When the node died during a CSV download, nginx ended the response normally.

**Cause.** nginx sends HTTP/1.0 by default. In that version, a body of unknown length ends when its connection closes.

**Fix.** In HTTP/1.0, the node completes the response first, and states `Content-Length`. Heartbeats continue meanwhile, and the client checks the
length in their head. Refusing HTTP/1.0 was rejected, because every query through nginx's defaults would fail.

**Cost.** Such a download starts only when it is complete, and takes query memory or spill files. A client of 0.4.1 or earlier does not check the length after heartbeats.

**Test.** `file_in_http_1_0_has_a_content_length`, `client_rejects_blocks_that_end_before_their_content_length`.
