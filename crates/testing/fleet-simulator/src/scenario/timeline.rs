//! Timed actions on robots.

use serde::Deserialize;

use super::distribution::Distribution;
use super::settings::SettingsOverride;

/// `[[timeline]]`: one action on a group of robots.
#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct TimelineEntry {
    /// A name to which query windows and later entries can refer.
    pub name: Option<String>,
    /// The phase or earlier entry from whose start `at_s` counts; the start of the run if absent.
    pub after: Option<String>,
    /// Time of the action. Negative times lie in the backlog or history.
    #[serde(default)]
    pub at_s: f64,
    /// Additional delay, drawn for each robot.
    pub delay_s: Option<Distribution>,
    /// Time between repetitions until the end of the run, drawn for each robot and repetition.
    pub repeat_s: Option<Distribution>,
    /// The group or class; all robots if absent.
    pub group: Option<String>,
    /// What happens.
    pub action: ActionSpec,
}

/// What a timeline entry does to each robot.
#[derive(Clone, Debug, Deserialize)]
#[serde(tag = "kind", rename_all = "snake_case", deny_unknown_fields)]
pub enum ActionSpec {
    /// Changes settings from now on.
    Set {
        /// The overrides.
        settings: SettingsOverride,
    },
    /// Records one additional event, such as an incident.
    Emit {
        /// Overrides for this event only.
        #[serde(default)]
        settings: SettingsOverride,
    },
    /// Cuts the link.
    Cut {
        /// How the link fails.
        #[serde(default)]
        mode: CutMode,
        /// Time until the link returns; until a `reconnect` action if absent.
        duration_s: Option<Distribution>,
    },
    /// Restores the link and releases any backlog.
    Reconnect {},
    /// Enrols the robot, which does not exist before.
    Enroll {},
    /// Restarts the robot.
    Reboot {
        /// True for power loss, which loses the unsealed tail.
        #[serde(default)]
        power_loss: bool,
        /// Time for which the robot is off.
        downtime_s: Option<Distribution>,
    },
    /// Shuts the robot down, uploads its spool and retires it in the registry.
    Retire {},
    /// Stops the robot for ever, with whatever its spool holds.
    Vanish {},
    /// Rotates the signing key within the chain.
    RotateKey {},
    /// Wipes the spool and starts a new chain under the same name.
    NewChain {},
    /// Moves the robot to another site.
    MoveSite {
        /// The destination.
        site: String,
    },
    /// Steps the wall clock.
    ClockStep {
        /// Size of the step.
        step_ms: Distribution,
        /// Whether one sample applies to all robots, as with a faulty time server.
        #[serde(default)]
        correlated: bool,
    },
    /// Stops the wall clock.
    ClockFreeze {
        /// Time until it runs again.
        duration_s: Distribution,
        /// Whether the monotonic clock stops too, which exceeds the drift bound.
        #[serde(default)]
        monotonic: bool,
    },
    /// Sets the wall clock to 1970-01-01.
    ClockReset {},
    /// Makes the robot commit one defect.
    Defect {
        /// The defect.
        defect: Defect,
    },
}

/// How a link fails.
#[derive(Clone, Copy, Debug, Default, Deserialize, serde::Serialize, PartialEq, Eq)]
#[serde(rename_all = "snake_case")]
pub enum CutMode {
    /// Connections are reset and new ones refused.
    #[default]
    Clean,
    /// Nothing passes in either direction, and neither end is told.
    Silent,
    /// Nothing passes from the robot to the servers.
    Upstream,
    /// Nothing passes from the servers to the robot, so acknowledgements are lost.
    Downstream,
}

/// A violation of the recording protocol by a robot.
#[derive(Clone, Copy, Debug, Deserialize, PartialEq, Eq)]
#[serde(rename_all = "snake_case")]
pub enum Defect {
    /// A sealed segment is never uploaded.
    Gap,
    /// The robot restarts from an old disk image and signs a second branch.
    Fork,
    /// A segment is sent with a changed payload.
    EditedPayload,
    /// A segment is sent with two entries exchanged.
    Reordered,
    /// A segment is sent with a wrong hash of the preceding entry.
    BadLink,
    /// A segment is sent with a changed signature.
    BadSignature,
    /// A connection is made with a key that was never enrolled.
    UnknownKey,
    /// The robot's key is revoked and it keeps recording.
    RevokedKey,
    /// An event cites a token whose hash was changed.
    ForgedCitation,
    /// An event cites a token whose `hlc` lies a year in the future.
    FutureCitation,
}
