// Requests to the node that served the page. The token is sent once, for a session. That lies in local
// storage, which only this node's pages can read: a cookie would go to every port of the host.

const TIMEOUT_MS = 15000;
const RETRY_MS = 2000;
const SESSION = "turncoat-session";
export const UNAUTHORIZED = 401;
export const NOT_FOUND = 404;
export const NOT_STARTED = 409;

export class Refusal extends Error {
  constructor(status, message) {
    super(message);
    this.status = status;
  }
}

const sentence = (text) => text + (/[.!?]$/.test(text) ? "" : ".");
export const describe = (error) => (error instanceof Refusal ? sentence(error.message) : "This node does not answer.");

export const session = () => localStorage.getItem(SESSION) ?? "";

export async function send(path, options = {}, name = session()) {
  const response = await fetch(path, { ...options, headers: { "Turncoat-Session": name } });
  if (response.ok) return response;
  const answer = response.headers.get("Content-Type")?.includes("json") ? await response.json() : {};
  throw new Refusal(response.status, answer.error ?? response.statusText);
}

/** An answer that outlives its session is not used. */
export async function request(path, method = "GET", body = undefined) {
  const options = { method, body: body && JSON.stringify(body), signal: AbortSignal.timeout(TIMEOUT_MS) };
  const name = session();
  const answer = await (await send(`/api/${path}`, options, name)).json();
  if (name !== session()) throw new Refusal(UNAUTHORIZED, "The session has ended.");
  return answer;
}

export async function signIn(token) {
  localStorage.setItem(SESSION, (await request("session", "POST", { token, cookie: false, cancels: true })).session);
}

/** The browser forgets the session at once, and the node is told as soon as it answers. */
export function signOut() {
  const name = session();
  localStorage.removeItem(SESSION);
  const tell = () => send("/api/session", { method: "DELETE" }, name).catch(() => setTimeout(tell, RETRY_MS));
  tell();
}
