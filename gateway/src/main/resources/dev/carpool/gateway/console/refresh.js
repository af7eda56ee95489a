// Pages that follow the cluster. Such a page always states how old it is, and loses its colours when it is outdated.

import { sendRequest, sleep } from "./api.js";
import { getServerTimeMs } from "./clock.js";
import { createElement, createErrorAlert } from "./dom.js";
import { formatTime } from "./format.js";

const REFRESH_INTERVAL_MS = 2000;
const REFRESH_TIMEOUT_MS = 4000;

/**
 * Shows a title and the children, and passes the response of path to update until signal aborts.
 * @param {HTMLElement} container
 * @param {{title: string, path: string, children: HTMLElement[], update: (response: any) => void}} page
 * @param {AbortSignal} signal
 * @returns {Promise<void>}
 */
export async function showLivePage(container, { title, path, children, update }, signal) {
  const updateTime = createElement("span", { class: "note" }, "Loading…");
  const failure = createElement("div", { class: "sticky" });
  const content = createElement("div", {}, children);
  container.append(
    createElement("div", { class: "title" }, createElement("h1", {}, title), updateTime),
    failure,
    content,
  );
  while (!signal.aborted) {
    let isCurrent = false;
    try {
      if (!document.hidden) {
        update(await sendRequest("GET", path, { timeoutMs: REFRESH_TIMEOUT_MS }));
        updateTime.textContent = `As of ${formatTime(getServerTimeMs())}`;
        failure.replaceChildren();
        isCurrent = true;
      }
    } catch (error) {
      if (!failure.textContent.includes(error.message)) {
        failure.replaceChildren(createErrorAlert(error, "This page is not updating. "));
      }
    }
    content.classList.toggle("outdated", !isCurrent);
    await sleep(REFRESH_INTERVAL_MS);
  }
}
