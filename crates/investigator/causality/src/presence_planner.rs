//! The inputs from which a replica plans the presence record of one stream.

use cbb_format::Summary;

use crate::{ClockPolicy, Closing, Narrowed, Region, Window};

/// The summaries of one stream around a window.
#[derive(Clone, Copy, Debug)]
pub struct PresencePlanner<'a> {
    /// In ascending order of first sequence.
    pub summaries: &'a [&'a Summary],
    /// What the window and the greatest delay after it need of `summaries`.
    pub narrowed: &'a Narrowed,
    /// What follows `narrowed.bracketed` until the window is settled.
    pub closing: &'a Closing,
    /// The last summary with a source list before `narrowed.bracketed`.
    pub last_source_list: Option<&'a Summary>,
    /// The selected window.
    pub window: Window,
    /// The robot's clock policy.
    pub policy: &'a ClockPolicy,
    /// The parts of the selected area.
    pub regions: &'a [Region<'a>],
    /// The poses next to `narrowed.bracketed`.
    pub neighbours: PoseNeighbours<'a>,
    /// An incomplete robot with entries in the window is read if it has fewer, and then proves its own holes.
    pub min_attested_entries: u64,
    /// Whether the absence must follow from the seals alone, because a bundle will hold it.
    pub needs_proof: bool,
}

/// The poses next to the run that spans a window.
#[derive(Clone, Copy, Debug, Default)]
pub struct PoseNeighbours<'a> {
    /// The last summary with a pose before the run.
    pub previous: Option<&'a Summary>,
    /// The first summary with a pose after the run.
    pub next: Option<&'a Summary>,
    /// Whether every entry from `previous` to the run can be read, and none is an overflow or a recovery or has another zone.
    pub is_previous_linked: bool,
    /// Whether an entry before the run has a subject. Summaries mix the locations of a bridge's vehicles.
    pub can_be_bridge: bool,
    /// Whether the robot came from another site before the window. Its first zone then does not stand for earlier times.
    pub has_moved: bool,
}
