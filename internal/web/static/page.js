// Keeps the parts of a page that are marked data-live up to date, by fetching
// the page again. The server does all the rendering.

const refreshEvery = 2000;
const patience = 20000;

/** Only the newest request may change the page. */
let latest = new AbortController();

/**
 * Puts fresh in old's place, and the keyboard's focus back where it was.
 * @param {Element} old
 * @param {Element} fresh
 */
function swap(old, fresh) {
  if (old.innerHTML === fresh.innerHTML) return;
  const href = old.querySelector("a:focus")?.getAttribute("href");
  old.replaceChildren(...fresh.childNodes);
  [...old.querySelectorAll("a")].find((a) => a.getAttribute("href") === href)?.focus();
}

async function refresh() {
  latest.abort();
  latest = new AbortController();
  const { signal } = latest;
  let stale = true;
  try {
    const response = await fetch(location.href, {
      signal: AbortSignal.any([signal, AbortSignal.timeout(patience)]),
    });
    const page = new DOMParser().parseFromString(await response.text(), "text/html");
    for (const old of document.querySelectorAll("[data-live]")) {
      const fresh = page.getElementById(old.id);
      if (fresh) swap(old, fresh);
    }
    stale = !response.ok;
  } catch {
    if (signal.aborted) return;
  }
  // An old "safe to close the lid" must not pass for a current one.
  document.body.classList.toggle("stale", stale);
}

/** A page that is slow to draw is asked for less often. */
async function poll() {
  const started = performance.now();
  if (!document.hidden) await refresh();
  setTimeout(poll, Math.max(refreshEvery, 4 * (performance.now() - started)));
}

if (document.querySelector("[data-live]")) {
  setTimeout(poll, refreshEvery);
  document.addEventListener("visibilitychange", () => document.hidden || refresh());
}

const search = document.querySelector("input[type=search]");
if (search instanceof HTMLInputElement) {
  search.addEventListener("input", () => {
    history.replaceState(null, "", `?${new URLSearchParams({ q: search.value })}`);
    refresh();
  });
}
