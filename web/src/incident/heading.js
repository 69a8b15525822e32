// The question in words, and the actions on the whole investigation.

import { renderCaseControls, renderOpenCaseButton } from "../cases/dialogs.js";
import { formatDuration } from "../core/format.js";
import { formatSelectionLink } from "../core/route.js";
import { parseTime } from "../core/time.js";
import { renderError } from "../ui/async-region.js";
import { tags } from "../ui/dom.js";
import { showNotification } from "../ui/notification.js";
import { renderActionButton } from "../ui/widgets.js";
import { renderExportButton } from "./export-dialog.js";
import { renderHoldButton } from "./hold.js";
import { formatPins, writeViewLink } from "./view-link.js";

/**
 * @import { Selection } from "../core/api-types.js"
 * @import { Incident } from "./state.js"
 */

const { a, button, div, h1, span } = tags;

/** @param {Selection} selection */
function describeSelection({ site, zones, near, robots, types }) {
  const circle = near && `within ${near.radius} m of (${near.x}, ${near.y})`;
  const filters = [robots, types].map((names) => names.length > 0 && `only ${names.join(", ")}`);
  return [site, zones.join(", "), circle, ...filters].filter(Boolean).join(" · ");
}

/** @param {Incident} incident */
function describeWindow({ selection, clock }) {
  const [from, to] = [selection.from, selection.to].map(parseTime);
  const digits = from % 1000 || to % 1000 ? 3 : 0;
  const times = `${clock.formatTime(from, digits)} – ${clock.formatNear(to, from, digits)}`;
  return `${clock.formatDate(from)}, ${times} ${clock.timeZone} (${formatDuration(to - from)})`;
}

/** @param {Incident} incident */
export function renderHeading(incident) {
  const { store, selection, bundleName, isPath, caseName } = incident;
  const title = isPath ? "Proof of a hash path" : describeSelection(selection);
  document.title = `${title} · cbb`;
  const copyLink = async () => {
    writeViewLink(incident);
    await navigator.clipboard.writeText(location.href);
    showNotification("Copied the link to this view. It holds no credential.");
  };
  const editLink = a("Edit question");
  store.subscribe(
    ["pins"],
    ({ pins }) => (editLink.href = formatSelectionLink("/", selection, { pin: formatPins(pins) })),
  );
  return div(
    { class: "incident-heading row" },
    h1(caseName && `${caseName}: `, title),
    !isPath && span({ class: "muted" }, describeWindow(incident)),
    !bundleName && editLink,
    div(
      { class: "row push-right" },
      renderActionButton("Copy link", copyLink),
      caseName
        ? renderCaseControls(incident, caseName)
        : !bundleName && [renderHoldButton(incident), ...renderOpenCaseButton(incident)],
      renderExportButton(incident),
    ),
  );
}

/**
 * @param {unknown} error
 * @param {Selection} question
 */
export function renderQuestionError(error, question) {
  return renderError(
    error,
    a({ class: "button primary", href: formatSelectionLink("/", question) }, "Edit question"),
    button({ onclick: () => location.reload() }, "Try again"),
  );
}
