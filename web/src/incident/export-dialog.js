// Downloads the report, the bundle, or the events in another tool's format.

import { postRequest } from "../core/api.js";
import { formatCount } from "../core/format.js";
import { setChildren, tags } from "../ui/dom.js";
import { saveFile } from "../ui/download.js";
import { renderActionButton, renderIconButton } from "../ui/widgets.js";
import { listRobots } from "./loading.js";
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
 * Saves a bundle, and throws if the node says that it will not verify.
 * @param {Response} response
 * @param {string} fileName
 */
export async function saveBundle(response, fileName) {
  saveFile(await response.blob(), fileName);
  const warning = response.headers.get("cbb-log-warning");
  if (warning) throw new Error(`the file was saved, but does not verify: ${warning}`);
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
  const suffix = response.headers.get("cbb-incomplete-count") === "0" ? "" : "-incomplete";
  const fileName = `${getBaseName(incident)}${suffix}.${extension}`;
  const contents = await response.blob();
  const summaryLength = hasSummaryLine ? new Uint8Array(await contents.arrayBuffer()).indexOf(0x0a) + 1 : 0;
  saveFile(contents.slice(summaryLength), fileName);
  if (hasSummaryLine) {
    const { summary } = JSON.parse(await contents.slice(0, summaryLength).text());
    saveFile(new Blob([JSON.stringify(summary, null, 2)]), `${fileName}.coverage.json`);
  }
}

/** @param {Incident} incident */
export function renderExportButton(incident) {
  const { store, selection, bundleName, isPath } = incident;
  const title = input({
    placeholder: isPath ? "Proof of a hash path" : `Incident at ${selection.site}`,
    maxlength: 200,
  });
  const note = textarea({ rows: 3, maxlength: 20_000, placeholder: "Optional. The report marks it as your account." });
  const [warning, reportDescription] = [div(), p({ class: "muted" })];
  store.subscribe(["timeline", "pins"], (state) => {
    const robots = formatCount(listRobots(state.timeline.missingSpans).length, "incomplete robot");
    const isIncomplete = state.timeline.missingSpans.length > 0;
    setChildren(
      warning,
      isIncomplete && p({ class: "callout warning" }, `▲ The record has ${robots}. Every export says so.`),
    );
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
      events: store.state.pins ? listKeyReferences(store.state) : null,
    };
    const response = await postRequest("report", { selection, contents });
    saveFile(await response.blob(), `${getBaseName(incident)}-report.zip`);
  };
  const downloadBundle = async () =>
    saveBundle(await postRequest("export", { selection }), bundleName ?? `${getBaseName(incident)}.cbb`);
  const formatButtons = FILE_FORMATS.map(([format, name, extension]) =>
    renderActionButton(name, () => downloadEvents(incident, format, extension)),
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
      warning,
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
  return [button({ class: "primary", onclick: () => element.showModal() }, "Export…"), element];
}
