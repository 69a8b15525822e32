# A site's backlog budget stopped its backlog

**Found by** an independent test of overload and of replication, by a model.

**How it showed.** With 40 robots and 200 kB/s, no backlog was acknowledged after the first minute, and a higher budget
did not restart it.

**Cause.** A connection slept for the site's whole debt without reading. Robots gave up after 20 s and sent the frame
again, which was charged again.

**Fix.** The budget is enforced by credit. Frames are always read, a segment is charged when it has arrived, and its
connection loses its credit if the site is 1 s ahead. Connections get credit back one at a time, in order. The debt is
in bytes, so a new budget applies at once. Only a robot that ignores its credit is left unread.

**Cost.** Under a budget, robots start one round trip apart.

**Tests.** `site_budget_withholds_credit_and_keeps_answering`.
