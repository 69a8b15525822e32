# Alternating runs against release 0.1.0

Each change had been measured alone, mostly on 8 cores. These runs compare ce7bf18 (old) with 22ba75a (new), with the commands and
machine of [the ingest table](figures-before-0.4.0.md#ingest). A round ran the four scenarios in turn, old before new. Later commits,
among them the store's new caches, were not measured. Each cell lists rounds 1 to 3, and every audit was clean.

| Load | Measure | Old | New |
|---|---|---|---|
| All | Seconds that the virtual CPUs waited for the host | 2; 1,046; 256 | 30; 525; 137 |
| Peak | Events per core-second | 338,604; 240,471; 243,006 | 338,563; 252,355; 320,228 |
| | Server cores | 7.30; 5.40; 4.56 | 4.32; 4.65; 7.55 |
| | Drain, s | 15.0; 29.8; 35.3 | 26.1; 33.2; 15.4 |
| | Live p99, ms | 1,343; 2,556; 2,523 | 1,376; 2,195; 918 |
| | Query median, ms | 147; 340; 209 | 197; 283; 160 |
| | Query p99, ms | 1,220; 2,527; 1,407 | 1,313; 1,699; 1,121 |
| | Simulator lag p99, ms | 3.7; 43.0; 3.7 | 3.5; 7.3; 4.4 |
| | Bytes per event | 160.1; 162.5; 163.5 | 161.8; 162.6; 160.1 |
| | Peak RSS, MB | 819; 930; 953 | 808; 945; 817 |
| Steady | Events per core-second | 109,410; 130,341; 109,529 | 107,340; 135,626; 96,592 |
| | Events per second | 900,817; 874,098; 872,476 | 814,677; 950,193; 807,942 |
| | Server cores | 8.23; 6.71; 7.97 | 7.59; 7.01; 8.36 |
| | Live p99, ms | 152; 918; 2,064 | 2,490; 1,278; 1,917 |
| | Simulator lag p99, ms | 3.0; 19.5; 11.3 | 3.3; 8.1; 3.2 |
| | Bytes per event | 240.6; 198.4; 211.9 | 233.7; 207.4; 237.6 |
| | Peak RSS, MB | 937; 1,034; 1,102 | 1,087; 1,023; 1,067 |
| Archive | Events per core-second | 57,170; 46,563; 45,844 | 71,579; 56,698; 60,181 |
| | Server cores | 3.90; 4.80; 4.87 | 3.12; 3.94; 3.71 |
| | Live p99, ms | 127; 137; 133 | 143; 158; 154 |
| | Simulator lag p99, ms | 3.2; 4.4; 3.7 | 3.0; 4.0; 3.3 |
| | Bytes per event | 163.6; 163.6; 163.6 | 165.7; 165.6; 165.6 |
| | Peak RSS, MB | 956; 1,012; 961 | 859; 867; 843 |
| Idle | Server cores | 1.25; 1.60; 1.48 | 0.94; 1.03; 0.94 |
| | Peak RSS, MB | 384; 371; 376 | 370; 373; 371 |

The peak's median rose by 32%, but it lies within the old range, and the quietest round shows no difference. The 7 to 10% of
[live writes](../decisions/live-writes.md) did not show at the full steady load, and the new version never met the live limit there. That may be
a regression, or the shared disk just after the peak's writes; neither was tested. With the archive, the live p99 is about 20 ms higher in every pair.

## The steady load alone

To test for that regression, release builds of 9ef5f2e (new) and ce7bf18 (old) ran only the steady scenario, new before old, on an
otherwise idle 32-core Intel Xeon. Every audit was clean.

| Measure | Old | New |
|---|---|---|
| Seconds that the virtual CPUs waited for the host | 0; 0; 77; 1 | 8; 0; 22; 0 |
| Events per core-second | 160,488; 175,696; 141,431; 162,550 | 159,730; 173,091; 239,199; 184,184 |
| Events per second | 904,651; 897,511; 882,873; 903,041 | 906,132; 902,291; 921,908; 896,628 |
| Server cores | 5.64; 5.11; 6.24; 5.56 | 5.67; 5.21; 3.85; 4.87 |
| Live p99, ms | 244; 217; 475; 223 | 209; 209; 958; 231 |

The regression did not reproduce. The machine, build profile and commit differ from the runs above, so their cause remains unknown.
The new version's third run is no gain: it fell behind and stored 187 bytes per event instead of 240, which suggests larger segments.

## After the second round

The 32-core AMD EPYC machine again, with `fast` builds in three alternating runs, old before new. Every audit was clean. New is 60d26c6 for the peak and
the steady load, and 27029ca for the others.

| Load | Measure | Old | New |
|---|---|---|---|
| Peak | Events per core-second | 266,559; 295,744; 328,206 | 231,096; 262,507; 278,448 |
| | Drain, s | 30.6; 29.1; 19.2 | 45.6; 35.8; 32.0 |
| | Live p99, ms | 2,228; 2,130; 1,950 | 182; 303; 211 |
| | Investigation p99, ms | 1,322; 1,438; 1,176 | 411; 448; 930 |
| Steady | Events per second | 901,855; 905,191; 791,358 | 843,141; 848,442; 860,925 |
| | Server cores | 9.36; 9.39; 9.00 | 8.19; 8.49; 7.24 |
| | Live p99, ms | 193; 166; 2,884 | 1,040; 1,008; 746 |
| Archive | Events per core-second | 53,425; 42,786; 55,392 | 68,019; 56,832; 59,172 |
| | Live p99, ms | 127; 180; 483 | 205; 156; 1,540 |
| Idle | Server cores | 1.21; 1.49; 1.27 | 0.70; 0.84; 2.10 |

The last new run of the archive and of idle robots waited 816 s for the host. The steady load has now fallen behind on this machine in both rounds, so it
should be taken as a regression. It was not profiled there. Alone on the idle Intel machine, release builds again showed none: ce7bf18 took 7.51, 7.36 and 7.81 cores
with a live p99 of 324, 270 and 250 ms, and c9723ef took 7.40, 7.54 and 7.15 with 201, 260 and 287.

Release builds on an 8-core machine, with `peak.toml --scale 0.04`, alternating with the baseline ca947bb:

| | ca947bb | ce7bf18 | 60d26c6 |
|---|---|---|---|
| Events per core-second | 263,378; 283,702; 280,868 | 519,275; 544,494; 496,676 | 568,818; 515,506; 519,524 |
| Drain, s | 16.7; 14.9; 15.0 | 8.4; 7.5; 8.8 | 7.0; 7.5; 6.8 |
| Live p99, ms | 270; 205; 246 | 133; 131; 133 | 135; 135; 137 |
| Investigation p99, ms | 1,004; 1,002; 1,637 | 151; 172; 188 | 186; 184; 207 |

The same three with 8a5b72e as the newest, on `steady.toml --scale 0.15`, gave 63, 62 and 61; 89, 76 and 85; and 89, 81 and 86 thousand events per core-second.
The other 8-core rows of [that page](figures-before-0.4.0.md) are of 8a5b72e too.
