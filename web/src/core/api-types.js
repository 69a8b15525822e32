// The documents of the HTTP API, as far as the page reads them. Times are RFC 3339.

/**
 * @typedef {{x: number, y: number, radius: number}} Circle
 *
 * @typedef {object} Selection
 * @property {string} site
 * @property {string} from
 * @property {string} to
 * @property {string | null} date
 * @property {string[]} zones
 * @property {Circle | null} near
 * @property {string[]} robots
 * @property {string[]} types
 */

/**
 * @typedef {object} Caller
 * @property {string} name
 * @property {string} role
 * @property {boolean} can_investigate
 * @property {boolean} [can_read_findings]
 * @property {{selection: Selection, is_path: boolean}} [bundle] Present if `cbb view` serves a file.
 */

/**
 * @typedef {{name: string, time_zone: string, zones: string[], robot_count: number}} Site
 * @typedef {{robot: string, reason: string, from: string, to: string, last_zone: string | null}} MissingSpan
 * @typedef {{kind: string, robot: string | null, detail: string, blames_robot: boolean}} Finding
 * @typedef {{kind: string, severity: "incomplete" | "caution" | "note", message: string}} Warning
 * @typedef {{robot: string, vehicle: string | null, pose: {x: number, y: number, heading: number}}} LastPose
 */

/**
 * @typedef {object} Citation
 * @property {string | null} robot
 * @property {number} sequence
 * @property {string} hash
 * @property {string} status
 * @property {number} [delay_min_ns]
 * @property {number | null} [delay_max_ns]
 *
 * @typedef {{robot: string, type: string, count: number, earliest: string, last_event: string}} Fold
 * @typedef {{events: EventRow[], folded: Fold[], truncated: boolean, warnings: Warning[]}} Ancestors
 */

/**
 * @typedef {object} Summary
 * @property {string} site
 * @property {string} time_zone
 * @property {string} from
 * @property {string} to
 * @property {string[]} covered
 * @property {string[]} selected
 * @property {string[]} elsewhere
 * @property {string[]} unlocated
 * @property {string[]} suspended
 * @property {{robot: string, suspended_by: string, suspended_at: string}[]} suspensions
 * @property {LastPose[]} last_poses
 * @property {MissingSpan[]} incomplete
 * @property {Finding[]} findings
 * @property {number} event_count
 * @property {Warning[]} warnings
 */

/**
 * @typedef {object} EventRow
 * @property {string} robot
 * @property {string} chain
 * @property {number} boot
 * @property {number} sequence
 * @property {string} hash
 * @property {string} type
 * @property {string | null} zone
 * @property {string} earliest
 * @property {string} latest
 * @property {string} time_basis
 * @property {string} wall_time
 * @property {boolean} saved
 * @property {boolean} [urgent]
 * @property {boolean} [observed]
 * @property {boolean} [forked]
 * @property {boolean} [unsealed]
 * @property {boolean} [after_revocation]
 * @property {string} [source]
 * @property {string[]} [subjects]
 * @property {{x: number, y: number, heading: number}} [pose]
 * @property {boolean} [payload_deferred]
 * @property {string | null} payload_base64
 * @property {Citation[]} citations
 */

/**
 * @typedef {object} SearchResult
 * @property {EventRow[]} events
 * @property {boolean} truncated
 * @property {Warning[]} warnings
 */

/**
 * @typedef {object} ChannelSchema
 * @property {string} message_encoding
 * @property {{name: string, encoding: string, data_base64: string} | null} schema
 */

export {};
