// Keeps a page that is marked data-live up to date, by fetching it again. The
// server does all the rendering. On a site with a data-guard, every page is
// emptied once that address refuses, as it does when the device locks.

import { morph } from "./morph.js";
import { submitSealed } from "./seal.js";
import { send } from "./send.js";

const refreshEvery = 2000;
/** An answer older than this is shown as old. */
const lateAfter = 7000;
const patience = 35000;
/** The longest gap between the clicks of a double click, and how far the second may stray. */
const doubleClick = { ms: 600, pixels: 8 };

const content = /** @type {HTMLElement} */ (document.getElementById("content"));
const isLive = () => content.hasAttribute("data-live");

/** Only the newest request may change the page. */
let latest = new AbortController();
let lateTimer = 0;
let emptied = false;

function answered() {
  document.body.classList.remove("stale", "late");
  clearTimeout(lateTimer);
  const at = new Date().toLocaleTimeString();
  lateTimer = setTimeout(() => {
    document.getElementById("as-of")?.replaceChildren(at);
    document.body.classList.toggle("late", isLive());
  }, lateAfter);
}

/** An error page is an answer too. It takes the page's place until the page is back. */
async function refresh() {
  latest.abort();
  latest = new AbortController();
  const { signal } = latest;
  let page;
  try {
    const response = await fetch(location.href, {
      signal: AbortSignal.any([signal, AbortSignal.timeout(patience)]),
    });
    if (response.headers.has("Content-Disposition")) {
      // This page stands for a download that failed, and now works. A file is never a page.
      latest.abort();
      location.replace("files");
      return;
    }
    page = new DOMParser().parseFromString(await response.text(), "text/html");
  } catch {
    if (signal.aborted) return;
  }
  const fresh = page?.getElementById(content.id);
  if (!page || !fresh) {
    // An old "safe to close the lid" must not pass for a current one.
    document.body.classList.add("stale");
    return;
  }
  answered();
  document.title = page.title;
  const focused = document.activeElement;
  morph(content, fresh);
  if (focused instanceof HTMLElement && focused !== document.activeElement)
    focused.focus({ preventScroll: true });
}

/** Runs even in a hidden tab. The page is live from then on, until it can be drawn again. */
async function guard() {
  const address = document.body.dataset.guard;
  if (!address) return;
  const allowed = await fetch(address, { signal: AbortSignal.timeout(patience) }).then(
    (response) => response.ok,
    () => false,
  );
  const hides = !allowed && !content.hasAttribute("data-keyless");
  if (hides && !emptied) {
    document.querySelector("main > #refusal")?.remove();
    content.replaceChildren();
    content.toggleAttribute("data-live", true);
  }
  emptied = hides;
  // A form that was refused stays as it is, unless the device is opened in some other way.
  const overtaken =
    allowed && !isLive() && content.querySelector(":is(#start, #unlock) output:empty");
  if (overtaken) document.querySelector("main > #refusal")?.remove();
  if (emptied || overtaken) await refresh();
  setTimeout(guard, refreshEvery);
}

/** A page that is slow to draw is asked for less often. */
async function poll() {
  const started = performance.now();
  if (isLive() && !document.hidden) await refresh();
  setTimeout(poll, Math.min(Math.max(refreshEvery, performance.now() - started), lateAfter / 2));
}

answered();
setTimeout(poll, refreshEvery);
setTimeout(guard, refreshEvery);
document.addEventListener("visibilitychange", () => isLive() && !document.hidden && refresh());

// Going back must not show a phrase, a code or a key that the browser has kept in memory.
addEventListener("pageshow", ({ persisted }) => {
  if (!persisted || !document.querySelector("[data-keyless], #code")) return;
  content.replaceChildren();
  location.reload();
});

// Nor must it show a question that was changed for the next page, above this page's answer.
addEventListener("pageshow", ({ persisted }) => {
  if (!persisted) return;
  for (const form of document.forms) if (form.method === "get") form.reset();
  document.body.classList.remove("edited");
});

// A reload should neither send a form again nor repeat that something was done.
const here = new URL(location.href);
here.searchParams.delete("done");
history.replaceState(null, "", here);

document.addEventListener("input", ({ target }) => {
  if (!(target instanceof HTMLInputElement && target.hasAttribute("data-instant"))) return;
  history.replaceState(null, "", `?${new URLSearchParams({ q: target.value })}`);
  content.ariaBusy = "true";
  refresh();
});

// An answer must not stand under a question that has been changed.
document.addEventListener("input", ({ target }) => {
  if (target instanceof Element && target.hasAttribute("data-question"))
    document.body.classList.add("edited");
});

// A page can load between the clicks of a double click, and put another row's
// button under the second. Keys have no count of clicks.
document.addEventListener("click", (event) => {
  if (event.detail === 0) return;
  const click = { x: event.clientX, y: event.clientY, at: Date.now() };
  /** @type {typeof click | null} */
  const last = JSON.parse(sessionStorage.getItem("click") ?? "null");
  sessionStorage.setItem("click", JSON.stringify(click));
  const again =
    last &&
    click.at - last.at < doubleClick.ms &&
    Math.hypot(click.x - last.x, click.y - last.y) < doubleClick.pixels;
  const submits =
    event.target instanceof Element && event.target.closest("form button, button[form]");
  if (submits && (again || event.detail > 1)) event.preventDefault();
});

document.addEventListener("submit", (event) => {
  const field = document.getElementById("phrase");
  if (!(field instanceof HTMLInputElement && field.form && field.form === event.target)) return;
  event.preventDefault();
  submitSealed(field.form, field);
});

document.addEventListener("submit", (event) => {
  if (!(event.target instanceof HTMLFormElement && event.target.dataset.busy)) return;
  event.preventDefault();
  latest.abort();
  content.removeAttribute("data-live");
  send(event.target);
});

// Leaving the page ends an upload. The upload is itself a leaving, which must pass.
let leavings = 0;
document.addEventListener("submit", (event) => {
  if (event.target instanceof Element && event.target.hasAttribute("data-names"))
    addEventListener("beforeunload", askBeforeLeaving);
});

/** @param {BeforeUnloadEvent} event */
function askBeforeLeaving(event) {
  leavings++;
  if (leavings > 1) event.preventDefault();
}

addEventListener("pageshow", () => {
  leavings = 0;
  removeEventListener("beforeunload", askBeforeLeaving);
});

// A browser sends a quote in a file's name as %22, and %22 as that too.
document.addEventListener(
  "formdata",
  (event) => {
    const { target, formData } = /** @type {FormDataEvent} */ (event);
    if (!(target instanceof Element && target.hasAttribute("data-names"))) return;
    for (const file of formData.getAll("file"))
      if (file instanceof File)
        formData.append("escaped-file", file, encodeURIComponent(file.name));
    formData.delete("file");
  },
  { capture: true },
);

/** Selects the invite code, so that the keyboard can copy it. */
function selectCode() {
  const code = document.getElementById("code");
  if (code) getSelection()?.selectAllChildren(code);
  return code?.textContent ?? "";
}

document.addEventListener(
  "focusin",
  ({ target }) => target instanceof Element && target.id === "code" && selectCode(),
);
document.addEventListener("click", async ({ target }) => {
  if (!(target instanceof Element && target.id === "copy")) return;
  const outcome = await navigator.clipboard.writeText(selectCode()).then(
    () => "Copied.",
    () => "It is selected: copy it with the keyboard.",
  );
  document.querySelector("output")?.replaceChildren(outcome);
});
