import { morph } from "./morph.js";

/**
 * Sends a slow form without leaving it, so that a refusal keeps the secrets that
 * were typed and the file that was chosen. The server never sends those back.
 * @param {HTMLFormElement} form
 */
export async function send(form) {
  const progress = /** @type {HTMLOutputElement} */ (form.querySelector("output"));
  if (progress.value) return;
  progress.value = form.dataset.busy ?? "";
  const fields = new FormData(form);
  const body = form.enctype.startsWith("multipart/")
    ? fields
    : new URLSearchParams([...fields].map(([name, value]) => [name, String(value)]));
  try {
    const response = await fetch(form.action, { method: "POST", body });
    if (response.redirected) {
      location.assign(response.url);
      return;
    }
    const page = new DOMParser().parseFromString(await response.text(), "text/html");
    const [old, fresh] = [document, page].map((each) => each.querySelector("main"));
    if (!old || !fresh) throw new Error(response.statusText);
    document.title = page.title;
    morph(old, fresh);
    document.getElementById("refusal")?.focus();
  } catch {
    document.body.classList.add("stale");
  }
  progress.value = "";
}
