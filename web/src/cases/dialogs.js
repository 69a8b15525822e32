// The controls of a case inside an investigation: opening one, its notes, its bundle and closing it.

import { postJson, postRequest } from "../core/api.js";
import { formatReference } from "../core/events.js";
import { formatSelectionLink } from "../core/route.js";
import { parseTime } from "../core/time.js";
import { markIncompleteName, saveBundle } from "../incident/saved-file.js";
import { selectEvent } from "../incident/state.js";
import { setChildren, tags, updateChildren } from "../ui/dom.js";
import { keepDraft } from "../ui/drafts.js";
import { showNotification } from "../ui/notification.js";
import { renderActionButton, renderFields, renderIconButton } from "../ui/widgets.js";
import { formatCaseLink, renderBundleBadge, renderCoverageBadge } from "./case.js";
import { SharedCase } from "./shared-case.js";

/**
 * @import { Incident } from "../incident/state.js"
 * @import { Child } from "../ui/dom.js"
 * @import { Case, CaseEvent, CaseNote } from "./case.js"
 */

const { a, button, dialog, div, h2, h3, input, label, li, ol, p, section, span, strong, textarea } = tags;
const MAX_SHOWN_MATCHES = 10;

/**
 * @param {string} name
 * @param {Child} title
 * @param {Child[]} sections
 */
function renderCaseDialog(name, title, ...sections) {
  /** @type {HTMLDialogElement} */
  const element = dialog(
    { "aria-label": name },
    div(
      { class: "panel-heading" },
      h2(title),
      renderIconButton("×", "Close", () => element.close()),
    ),
    div({ class: "sections" }, ...sections),
  );
  return element;
}

/** @param {Incident} incident */
export function renderOpenCaseButton({ store, selection, clock }) {
  const start = parseTime(selection.from);
  const time = `${clock.formatDate(start)}-${clock.formatTime(start, 0).replaceAll(":", "")}`;
  const nameInput = input({ value: `${selection.site}-${time}`, maxlength: 200 });
  const openCase = async () => {
    const [name, { pins, event }] = [nameInput.value.trim(), store.state];
    /** @type {{expired_robots: string[]}} */
    const { expired_robots: expiredRobots } = await postJson("cases", { name, selection });
    const failures = [];
    for (const pin of pins?.filter(Boolean) ?? []) {
      await postJson("cases/pins", { name, event: pin, pinned: true }).catch((error) => failures.push(error.message));
    }
    if (expiredRobots.length > 0) failures.push(`data of ${expiredRobots.join(", ")} had already expired`);
    if (failures.length > 0) showNotification(`The case is open, but ${failures.join("; ")}.`);
    location.hash = formatSelectionLink("/incident", selection, { case: name, event });
  };
  const explanation = "A case holds this selection, saves its bundle, and shares pins and notes with your colleagues.";
  const element = renderCaseDialog(
    "Open a case",
    "Open a case",
    section(
      p({ class: "muted" }, explanation),
      label({ class: "field" }, "Name", nameInput),
      renderActionButton("Open the case", openCase, "primary"),
    ),
  );
  return [button({ onclick: () => element.showModal() }, "Open a case…"), element];
}

/**
 * @param {SharedCase} shared
 * @param {(event: CaseEvent) => Child} renderEventLink
 */
function renderNotes(shared, renderEventLink) {
  const { store, clock, userName } = shared.incident;
  const [list, subject] = [ol({ class: "case-notes", "aria-label": "Notes" }), span()];
  const text = keepDraft(textarea({ rows: 3, maxlength: 10_000 }), [userName, "case note", shared.name]);
  const isAboutEvent = input({ type: "checkbox", checked: true });
  const subjectField = label(isAboutEvent, subject);
  const addNote = async () => {
    await shared.change("cases/notes", { text: text.value, event: isAboutEvent.checked ? store.state.event : null });
    text.value = "";
    text.dispatchEvent(new Event("input"));
  };
  const form = [
    label({ class: "field" }, "New note", text),
    subjectField,
    renderActionButton("Add note", addNote, "primary"),
  ];
  store.subscribe(["event"], ({ event }) => setChildren(subject, ` About the selected event, ${event}`));
  const renderNote = (/** @type {CaseNote} */ note) => {
    const time = parseTime(note.time);
    const heading = [
      strong(note.author),
      span({ class: "muted" }, ` ${clock.formatDate(time)} ${clock.formatTime(time, 0)} `),
    ];
    return li(
      div(heading, note.event && renderEventLink(note.event)),
      note.text.split("\n").map((line) => p(line)),
    );
  };
  const updateNotes = () => {
    const { theCase } = shared.store.state;
    updateChildren(list, theCase?.notes.map(renderNote));
    form.forEach((element) => (element.hidden = Boolean(theCase?.closed_at)));
    subjectField.hidden ||= !store.state.event;
  };
  store.subscribe(["event"], updateNotes);
  shared.store.subscribe(["theCase"], updateNotes);
  return section(h3("Notes"), list, form);
}

/** @param {SharedCase} shared */
function renderCaseActions(shared) {
  const downloadBundle = async () => {
    const response = await postRequest("cases/export", { name: shared.name });
    await saveBundle(response, `${markIncompleteName(response, shared.name)}.cbb`);
  };
  const closeCase = async () => {
    const question = `Close case ${shared.name}? That releases its hold and deletes its saved bundle, and cannot be undone.`;
    if (confirm(question)) await shared.change("cases/close", {});
  };
  const closeButton = renderActionButton("Close the case", closeCase);
  shared.store.subscribe(["theCase"], ({ theCase }) => (closeButton.hidden = Boolean(theCase?.closed_at)));
  return section(div({ class: "row" }, renderActionButton("Download the case's bundle", downloadBundle), closeButton));
}

/**
 * @param {Incident} incident
 * @param {string} name
 */
export function renderCaseControls(incident, name) {
  const [shared, state, facts] = [new SharedCase(incident, name), span({ class: "row" }), section()];
  const openButton = button({ onclick: () => element.showModal() });
  const renderEventLink = (/** @type {CaseEvent} */ event) => {
    const onclick = () => {
      element.close();
      selectEvent(incident.store, formatReference(event));
    };
    return button({ class: "link", onclick }, `${event.robot}:${event.sequence}`);
  };
  /** @param {Case} theCase */
  const listFacts = (theCase) => {
    const otherCount = theCase.match_count - MAX_SHOWN_MATCHES;
    const matches = [
      theCase.events.slice(0, MAX_SHOWN_MATCHES).map(renderEventLink),
      otherCount > 0 && `and ${otherCount} more`,
    ];
    return renderFields([
      ["Owner", theCase.owner],
      ["Trigger", theCase.trigger],
      ["Matches", theCase.match_count > 0 && div({ class: "row" }, matches)],
      ["Coverage", renderCoverageBadge(theCase)],
      ["Bundle", renderBundleBadge(theCase)],
      ["Error", theCase.error],
    ]);
  };
  const element = renderCaseDialog(
    "Case",
    ["Case ", name],
    facts,
    renderNotes(shared, renderEventLink),
    renderCaseActions(shared),
  );
  shared.store.subscribe(["theCase", "error"], ({ theCase, error }) => {
    const isOtherWindow = (/** @type {"from" | "to"} */ end) =>
      theCase && parseTime(theCase.selection[end]) !== parseTime(incident.selection[end]);
    updateChildren(openButton, `Case and notes (${theCase?.notes.length ?? "…"})`);
    updateChildren(facts, theCase && listFacts(theCase));
    updateChildren(
      state,
      error && span({ class: "badge warning" }, `▲ The case is not up to date: ${error}`),
      theCase &&
        (isOtherWindow("from") || isOtherWindow("to")) &&
        a({ href: formatCaseLink(theCase) }, "Show the case's whole window"),
      theCase && renderBundleBadge(theCase),
    );
  });
  return [state, openButton, element];
}
