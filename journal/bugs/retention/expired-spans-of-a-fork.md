# A forked robot was expired in the wrong windows

**Found by** the deterministic simulation, once it applied retention, and an independent test of the operator's tools, by a model.

**How it showed.** A window whose events had expired had only a `fork` span. A window of which nothing had expired had an `expired` one, and `hold
create` warned.

**Cause.** Missing spans came from the trunk alone. Once the fork has expired, the trunk is whichever remnant has the lowest sequence, often the old
branch's last entry. Its open end overlapped the other branch's tombstones, or the other branch's hole was not examined.

**Fix.** For a forked chain, `expired` comes from every sealed branch. A hole ends at an unlinked entry, and starts at the latest entry that can
precede it. Tombstones name no branch, so that span can also include time in which the robot was off.

**Tests.** `forked_robot_is_expired_only_where_a_branch_is` and the vector `expired-forks`.
