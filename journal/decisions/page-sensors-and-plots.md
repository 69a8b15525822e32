# Images, laser scans and plots in the page

## Problem

The timeline has no payloads, and a camera's frames are far larger than the rest of a window. The page must show the frame at the replay's time, and plot a field of
thousands of events, from a cluster and from a bundle.

## Options

These were compared on paper.

| For | Option | Decision |
|---|---|---|
| Frames | Load all frames of the window | Rejected: 30 s at 10 MB/s are 400 MB as Base64 |
| Frames | Ask `explain` for the one event, with one request open at a time and a cache of 32 | Built. A fast replay skips frames. Each frame has an audit entry |
| Plots | Query the payloads and decode them in the page | Rejected: a second decoder would decide what a path means |
| Plots | A route that returns columns of numbers | Not built. It would be smaller on the wire, and needs its own role, scope, audit and bundle route |
| Plots | A search with `select` | Built. It uses the scan's decoder and exists for bundles. Its response has the whole events, in pages of 10,000 |

The page's own ROS decoder only draws a single message and suggests paths. It returns a `uint8[]` as a view of the payload,
in place of an array with a number for each byte.

The content security policy allows no `blob:` image, so frames are decoded with `createImageBitmap` and drawn on a canvas.

## A failure

The demo's test searched payloads for the text `X7`, and a lidar's floats contain those two bytes. It now searches for `"X7"` with its quotes.
