# A client that exits before it is accepted gets another retained source

**Found by.** An independent test of the clients, by a model.

**Symptom.** A program recorded a retained `config` under the default source, and exited while the agent was paused. The context had both this value and
that of the program's previous run, without a finding.

**Cause.** The default source is read from `/proc`. That of an exited process became `unknown`, or the digest of an empty command line.

**Fix.** The source cannot be recovered, so it counts as an omission. The overflow follows the event, which makes both values `retained_unconfirmed`: the
next run would not replace the new one either. If a child goes on using the connection, only its first such event and the connection's end declare a loss.
A named source, a schema and a process that is only hidden are not affected.

**Cost.** Like any loss, it clears the zone and ends the robot's other retained values. A script that exits without reading the response should name its source.

**Test.** `names_retained_values_that_an_exited_client_can_have_replaced`.
