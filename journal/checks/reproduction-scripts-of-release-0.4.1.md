# The reproduction scripts on release 0.4.1

**Checked by** a model, on an optimized build of 06095740, whose product is that of release 0.4.1. The C and Python libraries were debug builds. The load average was 20 to 135 on 32 cores.

Each of 390 scripts ran once, without its control. The scripts about slow nodes, which compare times, and two slow ones were left out. **Of those 390, 364 passed at once.** Ten more passed on 5a52fa20:
nine had started before the Python package was installed, and the set-up of one had failed, which is not traced.

| Scripts that failed | Cause |
|---|---|
| Ten, about K81, K86, K95 to K100 and K105 | Known issues of that release. Each passed once or twice on a later build with its fix |
| A hold keeps payloads from 11 days after its window | [A regression of release 0.4.1](../bugs/retention/waiting-hold-kept-a-later-extent.md), now fixed |
| A loss that is declared after its span was covered; a stopped ROS 2 node and a `KEEP_ALL` publisher | Limits of any design |
| Two publishers of a latched topic | The script's stub of the `cbb` package lacks the present names |
| Two that need release 0.1.0 or the C library of 0.3.0 | Those builds were missing, so these two are unchecked |
