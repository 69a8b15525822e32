# Omitting a moved robot's other site from a bundle

## Problem

A bundle for a user of one site had the other site's headers up to the end of each leaf that it needed, which is minutes for a segment of an
earlier release ([backlog-after-a-move.md](../bugs/access/backlog-after-a-move.md)). It also had the other site's last zone, in the entry that
brackets the window, even if the robot had recorded nothing since the move. Trimming ran before the runs were extended to their leaves, and
gave up whenever a verdict would change.

## Options

| Option | Outcome |
|---|---|
| Replace a foreign header by the state of SHA-256 | Rejected on paper. The seal at the end of the leaf still has the other site's zone and bounding box |
| Remove every entry of the other site | Rejected on paper. A robot is usually moved while it is off, and only its next boot covers that downtime. Every window before such a move would be incomplete |
| Remove its events, and each system entry that adds a location; cut each run back to a leaf's end; name the rest `other_site` | Chosen |

The removal is the last step of an export, so nothing extends a run afterwards. It adds the defect only if the missing spans have
changed, so that a silent robot stays `not_sealed`. If a removed entry had declared a loss in the window, everything from that loss on
is removed too, because the window must not become covered. A citation of a removed entry becomes an attested one.

## Cost

A scoped bundle loses up to one leaf or segment of the user's own events before each departure. A scoped user's answer reads a moved robot's
entries where seals would do for an administrator, and does not stream a robot that moved within a minute of the window. Neither was measured.

## What remains

A robot signs its last zone into its entries at the new site until it names another. An offline robot signs the same bytes whether or not it was
moved, and a verifier needs those bytes.

**Tests.** `scoped_bundle_lacks_the_last_zone_of_the_previous_site` and `scoped_bundle_omits_a_segment_that_spans_a_departure_and_names_its_span`.
