// Plain words for the API's enumerations.

/** @type {Record<string, {title: string, explanation: string, canArrive?: boolean}>} */
export const MISSING_REASONS = {
  not_sealed: {
    title: "Silent",
    explanation: "The recorder has no signed entry from after this span.",
    canArrive: true,
  },
  backlog_pending: {
    title: "Backlog pending",
    explanation: "The robot has not uploaded this span yet.",
    canArrive: true,
  },
  gap: { title: "Gap", explanation: "The robot did not deliver these entries." },
  fork: { title: "Fork", explanation: "The robot's key signed two conflicting histories." },
  overflow: { title: "Dropped events", explanation: "Events were invalid, the spool was full, or the input was lost." },
  unclean_restart: {
    title: "Unclean restart",
    explanation: "The robot restarted without a shutdown; events may be lost.",
  },
  replicas_unavailable: { title: "Replicas unavailable", explanation: "Too few replicas answered." },
  recorder_loss: { title: "Recorder loss", explanation: "The recorder lost these entries." },
  expired: { title: "Expired", explanation: "The retention policy deleted these entries." },
  time_unknown: {
    title: "Time unknown",
    explanation: "Only the robot's own clock places some unlisted entries outside this span.",
  },
  other_site: {
    title: "Other site",
    explanation: "The proof of this span needs entries of a site that the exporting user may not read.",
  },
};

/** @type {Record<string, string>} */
export const TIME_BASES = {
  proven: "proven by the recorder's beacons and receipts",
  estimated: "estimated from the recorder's time anchors",
  unanchored: "bounded by the runs before and after it, because this run never connected",
  wall_clock: "taken from the robot's own clock",
  attested: "stated by the recorder",
};

/** @type {Record<string, string>} */
export const CITATION_PROBLEMS = {
  pending: "has not arrived",
  expired: "was deleted by retention",
  lost_tail: "was lost in a power cut",
  mismatch: "does not match that robot's chain",
  unchecked: "was not looked up",
};
