// One run: its curves, a grid of its workers, its stalls, and each conviction with its proof.

import { NOT_STARTED, UNAUTHORIZED, describe, request } from "./api.js";
import { chart } from "./chart.js";
import { badge, bar, count, duration, el, link, moment, note, number, part, percent, table } from "./dom.js";
import { cancelButton, hasEnded, mayCancel, progress, timeLeft } from "./queue.js";

const REASONS = {
  false_input: "signed a false input",
  false_accusation: "accused an honest input",
  cover_up: "vouched for a false input",
  false_slice: "signed a false slice of the aggregate",
};
const SUBJECTS = { input: "the input of worker", audit: "its audit of worker", slice: "slice" };
const WHY_VOID = "The run's code was found or suspected not to repeat itself, so no conviction proves a lie.";

function proofBody(proof, isVoid) {
  const rows = {
    "Signed result": proof.signed_result,
    "Recomputed result": proof.recomputed_result,
    "Basis (run, history and model)": proof.basis,
    [proof.kind === "slice" ? "Sealed inputs" : "Parent input"]: proof.given,
    "Ed25519 signature": proof.signature,
    "Public key": proof.public_key,
    "Record that holds it": proof.record_hash || "none, since its step has not committed",
  };
  return [
    el("h2", {}, isVoid ? `The conviction of worker ${proof.worker} is void` : `Worker ${proof.worker} ${REASONS[proof.reason]}`),
    ...(isVoid ? [el("p", { class: "problem" }, WHY_VOID)] : []),
    el("p", {}, `In step ${count(proof.step)} it signed a hash for ${SUBJECTS[proof.kind]} ${proof.subject}. `,
      "Two recomputations agreed on another."),
    el("dl", {}, Object.entries(rows).flatMap(([label, hex]) => [el("dt", {}, label), el("dd", {}, hex)])),
    proof.authentic
      ? note(`The signature is valid. ${proof.record_hash && "To repeat the recomputation, fetch the run and use turncoat verify."}`)
      : el("p", { class: "problem" }, "The signature is not valid."),
  ];
}

async function showProof(path, worker, isVoid) {
  const body = await request(`${path}/proofs/${worker}`).then(
    (proof) => proofBody(proof, isVoid),
    (error) => error.status !== UNAUTHORIZED && [el("p", {}, describe(error))],
  );
  if (!body) return;
  const dialog = document.getElementById("proof");
  dialog.replaceChildren(...body, el("form", { method: "dialog" }, el("button", {}, "Close")));
  dialog.showModal();
}

function drawJob(path, { job, defense, attacks, seed }) {
  const facts = [
    `${count(job.workers)} workers${job.machines.length ? ` on machine${job.machines.length > 1 ? "s" : ""} ${job.machines.join(", ")}` : ""}`,
    defense && `${defense} against ${attacks.join(" + ") || "no attack"}`,
    seed && `seed ${seed}`,
    job.state === "running" && job.steps_per_s && `${number(job.steps_per_s)} steps/s`,
    timeLeft(job),
    `submitted ${moment(job.submitted)}`,
  ];
  const report = el("a", { href: `/api/${path}/report`, target: "_blank" }, "Report");
  const troubled = ["stalled", "failed", "diverged"].includes(job.state);
  return [
    el("div", { class: "heading" }, el("h1", {}, job.name), report),
    el("p", { class: "facts" }, badge(job.state), progress(job), el("span", {}, `Job ${job.id} of `,
      link("owner", job.owner, job.owner), ", in ", link("submission", job.submission, `submission ${job.submission}`))),
    note(facts.filter(Boolean).join(" · ")),
    job.cause ? el("p", { class: troubled ? "problem" : "note" }, job.cause) : null,
    job.cause === job.reason ? null : el("details", {}, el("summary", {}, "The whole message"), el("pre", {}, job.reason)),
  ];
}

/** Such as "0–127, 300". */
function ranges(workers) {
  const spans = [];
  for (const worker of workers) {
    if (spans.at(-1)?.[1] === worker - 1) spans.at(-1)[1] = worker;
    else spans.push([worker, worker]);
  }
  return spans.map(([first, last]) => (first === last ? first : `${first}–${last}`)).join(", ") || "nobody";
}

function drawResult({ result, convicted }) {
  if (!result) return [];
  const [attacked, infinite] = [result.attackers.length > 0, new Map(Object.entries(result.infinite))];
  const last = (name) =>
    result.state === "finished" ? `Final ${name.toLowerCase()}` : `${name} at step ${count(result.steps)}`;
  const figures = [
    (result.accuracy != null || !result.shown_metrics.length) && [last("Test accuracy"), percent(result.accuracy)],
    ...result.shown_metrics.map(([name, value, isShare]) => [last(`Test ${name}`), infinite.get(name) ?? (isShare ? percent : number)(value)]),
    [last("Test loss"), infinite.get("loss") ?? number(result.loss)],
    result.backdoor_rate != null && [last("Backdoor success"), percent(result.backdoor_rate)],
    ["Honest inputs admitted", percent(result.honest_included)],
    attacked && ["Strikes not caught", `${count(result.uncaught_strikes)} of ${count(result.strikes)}`],
    attacked && ["Attackers' largest share of a step", percent(result.worst_attacker_share)],
    ...result.detection.map(([title, value, isShare]) => [title, (isShare ? percent : number)(value)]),
  ];
  const groups = [
    ["Attackers", result.attackers],
    ...result.attackers_by_attack.map(([attack, workers]) => [`Ran ${attack}`, workers]),
    ["Convicted", convicted],
    ["Struck and never caught", result.never_caught],
  ];
  const tile = ([label, value]) => el("div", { class: "card" }, el("dt", {}, label), el("dd", {}, value));
  const line = ([label, workers]) => el("p", {}, el("b", {}, `${label} (${count(workers.length)}): `), ranges(workers));
  return [
    el("h2", {}, "The whole run"),
    ...result.doubts.map((doubt) => el("p", { class: "problem" }, `This run ${doubt}.`)),
    el("dl", { class: "tiles" }, figures.filter(Boolean).map(tile)),
    ...(attacked ? groups.map(line) : [note("Nobody attacked.")]),
    ...result.notes.map(note),
  ];
}

/** What the grid's marks mean. During a stall they are of the step that cannot be sealed. */
function legend(view, step, stalled) {
  const marks = stalled
    ? { admitted: `sent an input for step ${step}`, late: `without a usable input for step ${step}` }
    : { admitted: `admitted in step ${step}`, late: `left out of step ${step}` };
  if (view.drawn) marks.resting = stalled ? `not awaited for step ${step}` : `not drawn for step ${step}`;
  if (view.drawn && stalled) delete marks.admitted;
  return { ...marks, ...(view.void ? { void: "with a void conviction" } : { convicted: "convicted in any step" }) };
}

/** The grid keeps its elements from step to step, so that a click is never lost to a redraw. */
function workerGrid(path) {
  const [title, keys, cells] = [el("h2"), el("p", { class: "keys" }), el("div", { class: "workers" })];
  const key = (classes, text) => el("span", {}, el("i", { class: `worker ${classes}` }), text);
  const node = el("section", { id: "workers", hidden: "" }, title, cells, keys);

  function show(view, job) {
    const stalled = job.state === "stalled" && view.holding_up.length > 0;
    const step = view.step + (stalled ? 1 : 0);
    node.hidden = !step;
    while (cells.children.length < view.workers) {
      const worker = cells.children.length;
      const click = ({ target }) => target.matches(".convicted, .void") && showProof(path, worker, target.matches(".void"));
      cells.append(el("i", { click }));
    }
    const [late, struck] = [new Set(stalled ? view.holding_up : view.left_out), new Set(view.struck)];
    const [uncaught, striking] = [new Set(view.result?.never_caught), `struck in step ${count(view.struck_at)}`];
    const convicted = new Map(view.convicted.map((conviction) => [conviction.worker, conviction.step]));
    const expelled = new Set(view.convicted.filter((each) => view.expel && each.step < step).map((each) => each.worker));
    const [states, mark] = [legend(view, count(step), stalled), view.void ? "void" : "convicted"];
    const drawn = new Set(view.drawn);
    const totals = { admitted: 0, late: 0, resting: 0, [mark]: convicted.size };
    [...cells.children].forEach((cell, worker) => {
      const rests = view.drawn && (stalled || !drawn.has(worker));
      const input = expelled.has(worker) ? null : late.has(worker) ? "late" : rests ? "resting" : "admitted";
      if (input) totals[input] += 1;
      const verdict = () => `${view.void ? states[mark] : "convicted"} in step ${count(convicted.get(worker))}`;
      const facts = [states[input], convicted.has(worker) && verdict(), struck.has(worker) && striking];
      cell.className = `worker ${convicted.has(worker) ? mark : input}${struck.has(worker) ? " struck" : ""}${uncaught.has(worker) ? " uncaught" : ""}`;
      cell.title = `Worker ${worker}: ${facts.filter(Boolean).join(", ")}`;
    });
    const kept = !view.expel && convicted.size ? el("span", {}, "This run expels nobody, so the convicted count in the other figures too.") : "";
    const when = `at step ${count(step)}${stalled ? ", which is stalled" : ""}`;
    title.replaceChildren("Workers ", el("small", {}, view.result ? `${when}, the last` : when));
    keys.replaceChildren(
      ...Object.entries(states).map(([state, text]) => key(state, `${totals[state]} ${text}`)),
      view.struck_at ? key("struck", `${struck.size} ${striking}`) : "",
      uncaught.size ? key("uncaught", `${uncaught.size} struck and never caught`) : "",
      kept,
    );
  }
  return { node, show };
}

function drawStalls({ stalls, isStalled }) {
  const unmeasured = (stall) => (isStalled && !stall.is_over ? badge("stalled") : "unknown");
  const row = (stall) => [
    count(stall.step),
    moment(stall.time),
    stall.seconds == null ? unmeasured(stall) : duration(stall.seconds),
    stall.causes.join("; "),
  ];
  return [
    el("h2", {}, "Stalls ", el("small", {}, count(stalls.length))),
    stalls.length ? table(["After step", "Began", "Lasted", "Cause"], stalls.toReversed().map(row)) : null,
  ];
}

function drawTimes({ phases, meanings, notes, slow, lately }) {
  if (!phases.length && !slow.length) return [];
  const [columns, heads] = Object.keys(lately).length ? [[lately, Object.fromEntries(phases)], ["Lately", "Over all steps"]] : [[Object.fromEntries(phases)], ["Takes"]];
  const total = Object.values(columns[0]).reduce((sum, ms) => sum + ms, 0);
  const row = ([phase]) => [phase, ...columns.map((each) => `${number(each[phase])}\u00a0ms`), bar(columns[0][phase] ?? 0, total), meanings[phase] ?? ""];
  return [
    el("h2", {}, "Where a step's time goes"),
    phases.length ? table(["Phase", ...heads, "", "What happens"], phases.map(row)) : null,
    ...notes.map(note),
    ...slow.map((line) => el("p", {}, line)),
  ];
}

function drawConvictions(path, { convicted, isVoid }) {
  const row = ({ worker, step, reason, isCommitted }) => [
    String(worker),
    count(step) + (isCommitted ? "" : ", not committed"),
    isVoid ? `void (${REASONS[reason]})` : REASONS[reason],
    el("button", { class: "link", click: () => showProof(path, worker, isVoid) }, "Proof"),
  ];
  return [
    el("h2", {}, isVoid ? "Void convictions " : "Convictions ", el("small", {}, count(convicted.length))),
    isVoid ? note(WHY_VOID) : null,
    convicted.length ? table(["Worker", "Step", "Reason", ""], convicted.map(row)) : null,
  ];
}

export function runPage(id, me) {
  const path = `jobs/${encodeURIComponent(id)}`;
  const head = part("job", (data) => drawJob(path, data));
  const cancel = cancelButton(path, "Cancel", `Cancel job ${id}?`, refresh);
  const result = part("result", drawResult);
  const workers = workerGrid(path);
  const charts = part("charts", (all) => all.map(chart));
  const times = part("times", drawTimes);
  const stalls = part("stalls", drawStalls);
  const convictions = part("convictions", (data) => drawConvictions(path, data));
  const settings = part("settings", (all) => [
    el("details", {}, el("summary", {}, "Settings"), table(["Key", "Value"], Object.entries(all))),
  ]);
  let job = null;
  let view = null;
  let planned = null;
  let complete = false;

  async function refresh() {
    job = await request(path);
    cancel.hidden = !mayCancel(me(), job);
    try {
      if (job.started == null) settings.show((planned ??= await request(`${path}/settings`)));
      if (complete || job.started == null) return;
      view = await request(`${path}/view`);
      const convicted = view.void ? [] : view.convicted.map(({ worker }) => worker).sort((a, b) => a - b);
      result.show({ result: view.result, convicted });
      workers.show(view, job);
      charts.show(view.charts);
      times.show(view.times);
      stalls.show({ stalls: view.stalls, isStalled: job.state === "stalled" });
      const marked = view.convicted.map((each) => ({ ...each, isCommitted: each.step <= view.step }));
      convictions.show({ convicted: marked, isVoid: view.void });
      settings.show(view.settings);
      complete = hasEnded(job) && view.step === job.step && view.is_final;
    } catch (error) {
      if (error.status !== NOT_STARTED) throw error;
    } finally {
      head.show({ job, defense: view?.defense, attacks: view?.attacks, seed: view?.seed });
    }
  }

  const lists = el("div", { class: "pair" }, stalls.node, convictions.node);
  return { nodes: [head.node, cancel, result.node, workers.node, charts.node, times.node, lists, settings.node], refresh, title: () => job?.name };
}
