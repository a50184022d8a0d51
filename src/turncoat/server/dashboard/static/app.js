// Signing in, choosing the page from the address, and polling.
//
// A page is {nodes, refresh, title}. One refresh runs at a time, and none while the tab is hidden. When one
// fails, the page keeps what it showed and says that it is out of date.

import { Refusal, UNAUTHORIZED, describe, request, session, signIn, signOut } from "./api.js";
import { queuePage } from "./queue.js";
import { runPage } from "./run.js";

const POLL_MS = 2000;
const byId = (id) => document.getElementById(id);
const main = document.querySelector("main");

let page = null;
let me = null; // null while the node has not said, which it cannot without a quorum

function say(trouble) {
  byId("trouble").textContent = trouble;
  byId("trouble").hidden = !trouble;
}

function clear() {
  page = null;
  main.replaceChildren();
  byId("proof").close();
  byId("proof").replaceChildren();
  document.title = "Turncoat";
  say("");
}

function showAccount(isSignedIn) {
  byId("sign-in").hidden = isSignedIn;
  byId("account").hidden = !isSignedIn;
  byId("me").textContent = me?.name ?? "";
}

function showSignIn() {
  me = null;
  clear();
  showAccount(false);
  byId("token").focus();
}

const pause = () => new Promise((resolve) => setTimeout(resolve, POLL_MS));
const visible = () =>
  new Promise((resolve) => document.addEventListener("visibilitychange", resolve, { once: true }));

async function askWho() {
  me ??= await request("me");
  showAccount(true);
}

async function open() {
  const [, kind, encoded = ""] = location.hash.split("/");
  const name = new URLSearchParams(`name=${encoded}`).get("name");
  clear();
  const mine = (page = kind === "job" ? runPage(name, () => me) : queuePage(kind, name, () => me));
  main.replaceChildren(...mine.nodes);
  let shownAt = null;
  while (page === mine) {
    try {
      await Promise.all([askWho(), mine.refresh()]); // without a quorum the machines are still told
      shownAt = new Date();
      if (page !== mine) return;
      say("");
    } catch (error) {
      if (page !== mine) return;
      if (error.status === UNAUTHORIZED) return showSignIn();
      if (!(error instanceof Refusal)) console.warn(error);
      showAccount(Boolean(me || session()));
      say(describe(error) + (shownAt ? ` What you see is from ${shownAt.toLocaleTimeString()}.` : ""));
    }
    if (mine.title()) document.title = `${mine.title()} · Turncoat`;
    await pause();
    if (document.hidden) await visible();
  }
}

function onNewSession() {
  showSignIn();
  if (session()) open();
}

byId("sign-in").addEventListener("submit", (event) => {
  event.preventDefault();
  signIn(byId("token").value.trim()).then(onNewSession, (error) => say(describe(error)));
  byId("token").value = "";
});
byId("sign-out").addEventListener("click", () => {
  signOut();
  showSignIn();
});
window.addEventListener("storage", onNewSession); // in another tab
window.addEventListener("hashchange", open);
open();
