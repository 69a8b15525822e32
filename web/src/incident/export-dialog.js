// Downloads the report, the bundle, or the events in another tool's format.

import { postRequest } from "../core/api.js";
import { formatCount } from "../core/format.js";
import { setChildren, tags } from "../ui/dom.js";
import { saveFile } from "../ui/download.js";
import { keepDraft } from "../ui/drafts.js";
import { showNotification } from "../ui/notification.js";
import { renderWarnings } from "../ui/warning-list.js";
import { renderActionButton, renderIconButton } from "../ui/widgets.js";
import { reloadIfChanged } from "./loading.js";
import { describeSavedFile, markIncompleteName, saveBundle } from "./saved-file.js";
import { listKeyEvents, listKeyReferences } from "./state.js";

/** @import { Incident } from "./state.js" */

const { button, code, dialog, div, h2, h3, input, label, p, section, textarea } = tags;

/** The API's name, the button's label and the file's extension. */
const FILE_FORMATS = [
  ["csv", "CSV", "csv"],
  ["parquet", "Parquet", "parquet"],
  ["mcap", "MCAP", "mcap"],
  ["mcap-raw", "Raw MCAP", "raw.mcap"],
  ["perfetto", "Perfetto", "trace.json"],
];

/** @param {Incident} incident */
function getBaseName({ selection, clock, store, isPath }) {
  const { origin } = store.state.timeline;
  return `${isPath ? "path" : selection.site}-${clock.formatDate(origin)}-${clock.formatTime(origin, 0).replaceAll(":", "")}`;
}

/**
 * Returns the name of the file in `response`. The proof of a path claims no coverage, so it is not marked.
 * @param {Incident} incident
 * @param {Response} response
 */
function chooseBaseName(incident, response) {
  return incident.isPath ? getBaseName(incident) : markIncompleteName(response, getBaseName(incident));
}

/**
 * @param {Incident} incident
 * @param {string} format
 * @param {string} extension
 */
async function downloadEvents(incident, format, extension) {
  // CSV has no room for the coverage, so it comes as a first line and is saved beside the file.
  const hasSummaryLine = format === "csv" && !incident.isPath;
  const response = await postRequest("query", { selection: incident.selection, format, summary_line: hasSummaryLine });
  const fileName = `${chooseBaseName(incident, response)}.${extension}`;
  const contents = await response.blob();
  const summaryLength = hasSummaryLine ? new Uint8Array(await contents.arrayBuffer()).indexOf(0x0a) + 1 : 0;
  saveFile(contents.slice(summaryLength), fileName);
  if (hasSummaryLine) {
    const { summary } = JSON.parse(await contents.slice(0, summaryLength).text());
    saveFile(new Blob([JSON.stringify(summary, null, 2)]), `${fileName}.coverage.json`);
  }
  return response;
}

/** @param {Incident} incident */
export function renderExportButton(incident) {
  const { store, selection, bundleName, isPath } = incident;
  const title = input({
    placeholder: isPath ? "Proof of a hash path" : `Incident at ${selection.site}`,
    maxlength: 200,
  });
  const note = textarea({ rows: 3, maxlength: 20_000, placeholder: "Optional. The report marks it as your account." });
  [title, note].forEach((field) => keepDraft(field, [incident.userName, "report", field.tagName, selection]));
  const [verdict, reportDescription] = [div({ class: "warning-list", role: "status" }), p({ class: "muted" })];
  const openDialog = () => {
    setChildren(verdict, !isPath && renderWarnings(store.state.timeline.summary.warnings));
    element.showModal();
  };
  /** The node evaluates the selection again for each file, so the page's verdicts need not be the file's. */
  const showFileVerdict = (/** @type {Response} */ response) => {
    if (isPath) return;
    const { text, contents, warnings } = describeSavedFile(response);
    setChildren(verdict, contents);
    if (!element.open) showNotification(text);
    if (!bundleName && JSON.stringify(warnings) !== JSON.stringify(store.state.timeline.summary.warnings)) {
      // After a failure, the periodic check reports the error.
      reloadIfChanged(incident, true).catch(() => {});
    }
  };
  store.subscribe(["timeline", "pins"], (state) => {
    const events = formatCount(listKeyEvents(state).length, "key event");
    setChildren(
      reportDescription,
      `A printable page with the coverage, ${events}, figures and hashes, in a ZIP archive with its bundle.`,
    );
  });
  const downloadReport = async () => {
    const contents = {
      title: title.value,
      note: note.value,
      focus: store.state.timeline.findEvent(store.state.firstMatch) === null ? null : store.state.firstMatch,
      events: store.state.pins ? listKeyReferences(store.state) : null,
    };
    const response = await postRequest("report", { selection, contents });
    saveFile(await response.blob(), `${chooseBaseName(incident, response)}-report.zip`);
    showFileVerdict(response);
  };
  const downloadBundle = async () => {
    const response = await postRequest("export", { selection });
    await saveBundle(response, bundleName ?? `${chooseBaseName(incident, response)}.cbb`).finally(() =>
      showFileVerdict(response),
    );
  };
  const formatButtons = FILE_FORMATS.map(([format, name, extension]) =>
    renderActionButton(name, () => downloadEvents(incident, format, extension).then(showFileVerdict)),
  );
  /** @type {HTMLDialogElement} */
  const element = dialog(
    { "aria-label": "Export" },
    div(
      { class: "panel-heading" },
      h2("Export"),
      renderIconButton("×", "Close", () => element.close()),
    ),
    div(
      { class: "sections" },
      verdict,
      section(
        h3("Report"),
        reportDescription,
        label({ class: "field" }, "Title", title),
        label({ class: "field" }, "Note", note),
        renderActionButton("Download report", downloadReport, "primary"),
      ),
      section(
        h3("Evidence bundle"),
        p(
          { class: "muted" },
          "Anyone can check it offline with ",
          code("cbb verify"),
          " and open it with ",
          code("cbb view"),
          ".",
        ),
        renderActionButton("Download bundle", downloadBundle),
      ),
      section(
        h3("For other tools"),
        p(
          { class: "muted" },
          isPath
            ? "These carry no proof, and a path has no coverage."
            : "These state the coverage, but carry no proof.",
        ),
        div({ class: "row" }, formatButtons),
      ),
    ),
  );
  return [button({ class: "primary", onclick: openDialog }, "Export…"), element];
}
