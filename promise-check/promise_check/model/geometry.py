"""The map that all sites have, and the plane geometry of areas. Coordinates are in metres."""

import math

Point = tuple[float, float]
Line = tuple[Point, Point]
Disc = tuple[float, float, float]

SITE_SIZE_METRES = 50
# The lowest and the highest corner of each zone. The zones tile the site.
ZONE_CORNERS: dict[str, tuple[Point, Point]] = {
    "dock-1": ((0, 0), (25, 15)),
    "dock-2": ((25, 0), (50, 15)),
    "aisle-1": ((0, 15), (20, 50)),
    "aisle-2": ((20, 15), (40, 50)),
    "charger": ((40, 15), (50, 50)),
}


def find_zone(point: Point) -> str:
    return next(zone for zone in ZONE_CORNERS if does_line_meet_zone((point, point), zone, 0))


def does_line_meet_zone(line: Line, zone: str, margin: float) -> bool:
    """Return whether `line` meets the rectangle of `zone`, extended by `margin` on each side."""
    first, last = 0.0, 1.0
    for start, end, low, high in zip(*line, *ZONE_CORNERS[zone], strict=True):
        low, high = low - margin, high + margin
        if start != end:
            crossings = sorted((bound - start) / (end - start) for bound in (low, high))
            first, last = max(first, crossings[0]), min(last, crossings[1])
        elif not low <= start <= high:
            return False
    return first <= last


def does_line_meet_disc(line: Line, disc: Disc, margin: float) -> bool:
    start, end = (complex(*point) - complex(*disc[:2]) for point in line)
    fraction = 0 if start == end else min(1, max(0, (start / (start - end)).real))
    return abs(start + fraction * (end - start)) <= disc[2] + margin


def does_zone_meet_disc(zone: str, disc: Disc, margin: float) -> bool:
    bounds = zip(disc[:2], *ZONE_CORNERS[zone], strict=True)
    nearest = [min(high, max(low, centre)) for centre, low, high in bounds]
    return math.dist(nearest, disc[:2]) <= disc[2] + margin
