// The first page: machines and jobs. It can be narrowed to one researcher or one submission.

import { NOT_FOUND, Refusal, describe, request } from "./api.js";
import { MISSING, badge, bar, count, duration, el, link, moment, note, number, part, percent, table } from "./dom.js";

const ENDED_STATES = ["finished", "diverged", "failed", "cancelled"];
const WAITING_STATES = ["queued", "paused"];
const PAGE_ROWS = 50;
const GIB = 2 ** 30;

export const hasEnded = (job) => ENDED_STATES.includes(job.state);

/** Null if that is not known. */
function secondsLeft(job) {
  if (job.wait_s != null) return job.takes_s == null ? null : job.wait_s + job.takes_s;
  return job.steps_per_s ? (job.steps - job.step) / job.steps_per_s : null;
}

export function timeLeft(job) {
  if (job.wait_s != null) {
    const start = job.wait_s ? `starts in about ${duration(job.wait_s)}` : "starts now";
    return job.takes_s == null ? start : `${start}, ends in about ${duration(secondsLeft(job))}`;
  }
  if (job.state !== "running" || !job.steps_per_s) return "";
  if (job.step >= job.steps) return "scoring its last steps";
  return `about ${duration(secondsLeft(job))} left`;
}

function allLeft(live) {
  const known = live.map(secondsLeft).filter((seconds) => seconds != null);
  if (!known.length) return "";
  const time = duration(Math.max(...known));
  return known.length < live.length ? `The last job ends in ${time} or later.` : `The last job ends in about ${time}, if nothing more is submitted.`;
}

export const mayCancel = (me, job) => Boolean(me && (me.admin || me.name === job.owner) && !hasEnded(job));

/** It keeps its element, so that a click is never lost to a redraw. */
export function cancelButton(path, label, question, refresh) {
  async function click() {
    if (!confirm(`${question} That cannot be undone. Committed steps stay.`)) return;
    await request(`${path}/cancel`, "POST").then(refresh, (error) => alert(describe(error)));
  }
  return el("button", { click, hidden: "" }, label);
}

export const progress = (job) =>
  el("span", { class: "progress" }, bar(job.step, job.steps), `${count(job.step)} / ${count(job.steps)}`);

function gauge(label, share, text) {
  const attributes = { value: share, low: 0.85, high: 0.95, optimum: 0 };
  const meter = el("meter", label === "CPU" ? { value: share } : attributes);
  return el("div", { class: "gauge" }, el("span", {}, label), meter, el("span", {}, text));
}

const space = (label, free, total) => gauge(label, total ? 1 - free / total : 0, `${number(free / GIB)} GiB free`);

/** Without a quorum a node knows only who answers it. */
function machineCard(machine, quorum) {
  const gpus = machine.gpus && (machine.gpus === 1 ? "1 GPU" : `${machine.gpus} GPUs`);
  const roles = [machine.keeper && "keeper", machine.scheduler && "scheduler", machine.leaving && "leaving", gpus].filter(Boolean);
  const jobs = machine.jobs.length === 1 ? "1 job" : `${machine.jobs.length} jobs`;
  const gauges = () => [
    gauge("CPU", machine.load, `${Math.round(100 * machine.load)}% of ${number(machine.cores)} core${machine.cores === 1 ? "" : "s"}`),
    space("Memory", machine.memory_free_bytes, machine.memory_bytes),
    space("Disk", machine.disk_free_bytes, machine.disk_bytes),
  ];
  return el(
    "div",
    { class: "card machine" },
    el("h3", {}, `Machine ${machine.machine} `, badge(machine.up ? "up" : "down")),
    note((quorum ? [...roles, jobs] : roles).join(" · ")),
    machine.up && quorum ? gauges() : null,
    machine.slow.length ? el("p", { class: "problem" }, `Slow ${machine.slow[0].part}: ${machine.slow[0].detail}`) : null,
    machine.problem ? el("p", { class: "problem" }, machine.problem) : null,
  );
}

const IDENTITY = ["Job", "Name", "Owner", "State", "Steps"];
const identity = (job) => [
  link("job", job.id, job.id),
  link("job", job.id, job.name),
  link("owner", job.owner, job.owner),
  badge(job.state),
  progress(job),
];
function result({ measure, overflow, state, step }) {
  if (!measure && !overflow) return MISSING;
  const figure = overflow || `${measure.name} ${(measure.is_share ? percent : number)(measure.value)}`;
  return state === "finished" ? figure : `${figure} at step ${count(step)}`;
}
const reason = (job) => el("span", { class: "reason", title: job.cause }, job.cause);

const LISTS = {
  running: {
    title: "Running",
    heads: ["Steps/s", "Time", "Reason"],
    cells: (job) => [number(job.steps_per_s), timeLeft(job), reason(job)],
  },
  waiting: {
    title: "Waiting",
    heads: ["Waits for", "Time"],
    cells: (job) => [reason(job), timeLeft(job) || MISSING],
  },
  ended: {
    title: "Ended",
    heads: ["Result", "Ended", "Reason"],
    cells: (job) => [result(job), moment(job.ended), reason(job)],
  },
};

function jobList(kind, refresh) {
  const { title, heads, cells } = LISTS[kind];
  const list = { rows: PAGE_ROWS };
  function more() {
    list.rows *= 4;
    refresh();
  }
  const section = part(kind, ({ jobs, total }) => [
    el("h2", {}, `${title} `, el("small", {}, count(total))),
    jobs.length ? table([...IDENTITY, ...heads], jobs.map((job) => [...identity(job), ...cells(job)])) : null,
    total > jobs.length ? el("button", { class: "link", click: more }, "Show more") : null,
  ]);
  list.node = section.node;
  list.show = (jobs, total = jobs.length) => section.show({ jobs: jobs.slice(0, list.rows), total });
  return list;
}

function heading(kind, name) {
  if (kind === "owner") return el("h1", {}, `Jobs of ${name}`);
  const report = el("a", { href: `/api/submissions/${encodeURIComponent(name)}/report`, target: "_blank" }, "Report");
  return el("div", { class: "heading" }, el("h1", {}, `Submission ${name}`), report);
}

function drawUsage(researchers) {
  if (!researchers.length) return [];
  const share = (value) => el("span", { class: "progress" }, bar(value, 1), percent(value));
  const row = (each) => [link("owner", each.owner, each.owner), share(each.booked), share(each.recent), count(each.running), count(each.waiting)];
  const booked = researchers.reduce((sum, each) => sum + each.booked, 0);
  return [
    el("h2", {}, "Researchers ", el("small", {}, `${Math.round(100 * booked)}% of the pool is booked`)),
    table(["Name", "Booked now", "Over about an hour", "Running", "Waiting"], researchers.map(row)),
  ];
}

export function queuePage(kind, name, me) {
  const filter = ["owner", "submission"].includes(kind) ? { [kind]: name } : null;
  const machines = part("machines", ({ machines: all, quorum }) => [
    el("h2", {}, "Machines ", el("small", {}, `${all.filter((machine) => machine.up).length} of ${all.length} up`)),
    quorum ? null : note("This node has no quorum. It shows which machines answer it."),
    el("div", { class: "cards" }, all.map((machine) => machineCard(machine, quorum))),
  ]);
  const [running, waiting, ended] = Object.keys(LISTS).map((list) => jobList(list, showJobs));
  const top = filter ? heading(kind, name) : machines.node;
  const [usage, end] = [part("usage", drawUsage), part("end", (text) => [text ? note(text) : null])];
  const cancel = cancelButton(`submissions/${encodeURIComponent(name)}`, "Cancel all", `Cancel every job of submission ${name}?`, showJobs);

  async function showJobs() {
    const { jobs, total } = await request(`jobs?${new URLSearchParams(filter ?? { ended: ended.rows })}`);
    const isUnknown = kind === "submission" && !jobs.length;
    [top, running.node, waiting.node, ended.node].forEach((node) => (node.hidden = isUnknown));
    if (isUnknown) throw new Refusal(NOT_FOUND, `There is no submission ${name}.`);
    const live = jobs.filter((job) => !hasEnded(job));
    const waits = (job) => WAITING_STATES.includes(job.state);
    const soonest = (a, b) => (a.wait_s ?? Number.MAX_VALUE) - (b.wait_s ?? Number.MAX_VALUE);
    end.show(filter ? allLeft(live) : "");
    cancel.hidden = kind !== "submission" || !live.some((job) => mayCancel(me(), job));
    running.show(live.filter((job) => !waits(job)));
    waiting.show(live.filter(waits).sort(soonest));
    ended.show(jobs.filter(hasEnded).sort((a, b) => b.ended - a.ended), (filter ? jobs.length : total) - live.length);
  }

  const showMachines = async () => machines.show(await request("machines"));

  async function showUsage() {
    const { researchers } = await request("usage");
    usage.show(researchers.filter(({ owner }) => !filter || owner === name));
  }

  return {
    nodes: [top, end.node, cancel, usage.node, running.node, waiting.node, ended.node],
    refresh: () => Promise.all([showJobs(), filter ? null : showMachines(), me()?.admin && kind !== "submission" && showUsage()]),
    title: () => "",
  };
}
