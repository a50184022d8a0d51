#!/usr/bin/env python
"""Clients submit, follow, cancel, fetch and delete while an operator works on the cluster and nodes fail.

It records every answer, and checks the record at the end. ACTS lists the operator's acts, SEED the clients'.
"""

import json
import os
import random
import re
import shutil
import signal
import subprocess
import threading
import time
from pathlib import Path

from lab import is_up, node, show, stop, tc, until, write, write_spec

import turncoat
from turncoat.queue.errors import NotFound, NotNow, NoToken, WrongState

C = "etc/cluster.toml"
ACTS = os.environ.get(
    "ACTS",
    "join:4 replace:0 dead:3 partial:1 undo:3 promote:2 rotate:0 join:5 move:1 waver:5 replace:1 remove:3",
)
KEEPERS = int(os.environ.get("KEEPERS", "3"))
PLUGIN = "def defend(rows):\n    return rows.mean(0)\n"
nodes, breaches, done, quiet = {}, [], threading.Event(), threading.Lock()
accepted, hashes, endings, deleted, copies, tokens = {}, {}, {}, {}, [], {}


def say(*words):
    print(time.strftime("%H:%M:%S"), *words, flush=True)


def hold(condition, text):
    if not condition:
        say("BREACH", text)
        breaches.append(text)


def look(client):
    listed = {job.id: job for job in client.queue()}
    for number, name in accepted.items():
        if number in deleted:
            hold(number not in listed or not deleted[number], f"deleted job {number} is back")
        else:
            hold(number in listed and listed[number].name == name, f"job {number} is lost")
    hold(len({job.name for job in listed.values()}) == len(listed), "a submission was queued twice")
    for job in listed.values():
        if job.over or job.id in endings:
            hold(endings.setdefault(job.id, job.state) == job.state, f"job {job.id} has two endings")
        if job.step:
            for line in next(client.follow(job.id, max(0, job.step - 30))).steps:
                note_step(job.id, line.step, line.record_hash)
        hold(all(step <= job.step + 400 for of, step in hashes if of == job.id), f"job {job.id} went back")
    return listed


def note_step(number, step, record):
    hold(hashes.setdefault((number, step), record) == record, f"step {step} of job {number} changed")


def fetch(client, number):
    folder = client.fetch(number, f"copies/{number}-{len(copies)}")
    copies.append(folder)
    log = folder / "steps.jsonl"
    lines = [json.loads(line) for line in log.read_text().splitlines()] if log.exists() else []
    for line in lines:
        note_step(number, line["step"], line["record_hash"])
    return lines


def one_request(rng):
    client = turncoat.Client(C, patience_s=10)
    listed = look(client)
    job = rng.choice([*listed.values()][-4:])
    act = rng.choice(["submit", "cancel", "delete", "fetch", "token"])
    if act == "submit" and sum(not each.over for each in listed.values()) < 3:
        name = f"job-{rng.random()}"
        [number] = client.submit("spec.toml", [f"name={name}", "steps=60"], key=name)
        hold(accepted.setdefault(number, name) == name, f"id {number} was given twice")
    elif act == "cancel" and job.id != "1":
        endings[job.id] = client.cancel(job.id).state
    elif act == "delete" and job.over:
        deleted[job.id] = False
        client.delete(job.id)
        deleted[job.id] = True
    elif act == "fetch":
        fetch(client, job.id)
    elif act == "token":
        token = client.add_token("ann")
        client.revoke_token("ann")
        tokens[token] = False


def load():
    rng = random.Random(os.environ.get("SEED", "1"))
    while not done.wait(1):
        if not upgraded.is_set():
            continue
        with quiet:
            try:
                one_request(rng)
            except (NotNow, WrongState, NotFound):
                pass
            except Exception as error:
                hold(False, repr(error))


upgraded = threading.Event()
joined, folders, chance = {}, {}, random.Random(os.environ.get("SEED", "1"))


def start(k):
    where = ("--join", joined[k], "--cores", 1) if k in joined else ("--machine", k)
    nodes[k] = node(C, folders.get(k, f"m{k}"), *where)


def kill(k):
    nodes[k].kill()
    nodes[k].wait()


def cut_short(most_s, *words):
    child = subprocess.Popen(["turncoat", *map(str, words)])
    time.sleep(chance.uniform(0, most_s))
    child.kill()
    child.wait()


def join(k):
    joined[k] = f"127.0.2.{k}"
    for _ in range(3):
        start(k)
        time.sleep(chance.uniform(0.5, 4))
        kill(k)
    start(k)
    hold(until(lambda: is_up(C, k), 90, must=False), f"machine {k} did not join: {nodes[k].last()}")


def remove(k):
    cut_short(4, "machine", "remove", k, "--cluster", C)
    tc("machine", "remove", k, "--cluster", C, timeout=400)
    if (leaver := nodes.pop(k)).poll() is None:
        hold(leaver.wait(90) == 4, "the removed node did not exit with 4")


def replace(k, *flags):
    until(lambda: not tc("replace-keeper", C, k, *flags, check=False).returncode, 30)


def perform(act, k):
    say("now", act, k)
    if act == "upgrade":  # by way of a backup, and on other ports
        Path("old/turncoat").unlink()
        perform("move", k)
        return upgraded.set()
    if act == "pause":
        nodes[k].send_signal(signal.SIGSTOP)
        time.sleep(8)
        nodes[k].send_signal(signal.SIGCONT)
    elif act == "kill":
        kill(k)
        time.sleep(3)
        start(k)
    elif act == "join":
        join(k)
    elif act == "replace":  # the first new machine dies as it catches up, and is replaced in turn
        for turn in range(2):
            kill(k)
            folders[k] = f"m{k}-{chance.random()}"
            replace(k, "--address", f"127.0.{chance.randrange(3, 250)}.{k + 2}")
            start(k)
            time.sleep(0 if turn else chance.uniform(2, 9))
        kill(k)
        start(k)
    elif act == "promote":  # the last joiner is removed, and takes a keeper's place on the folder that it has
        leaver = max(set(joined) & set(nodes))
        kill(k)
        remove(leaver)
        folders[k] = f"m{leaver}"
        replace(k, "--address", joined[leaver])
        start(k)
    elif act == "remove":
        remove(k)
    elif act == "dead":
        kill(k)
        remove(k)
    elif act == "undo":
        tc("machine", "restore", k, "--cluster", C)
        start(k)
        hold(until(lambda: is_up(C, k), 90, must=False), f"machine {k} is not back: {nodes[k].last()}")
    elif act == "waver":
        cut_short(6, "machine", "remove", k, "--cluster", C)
        tc("machine", "restore", k, "--cluster", C)
        time.sleep(5)
        if nodes[k].poll() is not None:
            start(k)
    else:
        with quiet:
            stop(*nodes.values())
            disks = [folders.get(each, f"m{each}") for each in range(KEEPERS)]
            if act == "rotate":
                tc("keys", C, "--rotate", quiet=True)
            else:
                subprocess.run(["tar", "-cSf", "backup.tar", *disks], check=True)
                for each in nodes:
                    shutil.rmtree(folders.get(each, f"m{each}"))
                subprocess.run(["tar", "-xf", "backup.tar"], check=True)
            if act == "partial":  # one keeper's backup is lost, and its machine too
                shutil.rmtree(disks[k])
                replace(k, "--address", f"127.0.{chance.randrange(3, 250)}.{k + 2}")
            if act == "move":
                port = re.search(r"port = \d+", Path(C).read_text())[0]
                Path(C).write_text(Path(C).read_text().replace(port, f"port = {8000 + 100 * k}"))
                tc("keys", C, quiet=True)
                for each in nodes:
                    start(each)
                time.sleep(chance.uniform(3, 12))
                for each in nodes:
                    kill(each)
            for each in nodes:
                start(each)


def main():
    if "upgrade" in ACTS:
        Path("old").mkdir()
        Path("old/turncoat").symlink_to(os.environ["TURNCOAT_0_6_0"])
        os.environ["PATH"] = f"{Path('old').resolve()}:{os.environ['PATH']}"
    else:
        upgraded.set()
    machines = (
        f'[[machine]]\naddress = "127.0.0.{k + 2}"\nport = 7400\nkeeper = {str(k < KEEPERS).lower()}\n'
        for k in range(KEEPERS + 1)
    )
    tc("keys", write(C, "".join(machines)), quiet=True)
    for k in range(KEEPERS + 1):
        start(k)
    until(lambda: is_up(C, *nodes), 90)
    write("own.py", PLUGIN)
    tc("submit", write_spec("steps = 20000\n"), "--set", "defense.file=own.py", "--cluster", C)
    accepted["1"] = "experiment"
    (thread := threading.Thread(target=load, daemon=True)).start()

    def goes_on(after):
        client = turncoat.Client(C, patience_s=90)
        step = client.job("1").step
        moved = until(lambda: client.job("1").step > step + 10, 100, must=False)
        hold(moved, f"no progress after {after}: {client.job('1').reason}")
        ready = until(lambda: not tc("keepers", C, check=False, quiet=True).returncode, 90, must=False)
        hold(ready, f"the keepers are not ready after {after}")
        for k, each in nodes.items():
            hold(each.poll() is None, f"node {k} has ended after {after}: {each.last()}")
        say("after", after, "job 1 is at", client.job("1").step)

    try:
        goes_on("the start")
        for word in ACTS.split():
            perform(word.split(":")[0], int(word.split(":")[1]))
            goes_on(word)
    finally:
        done.set()
    thread.join()
    client = turncoat.Client(C)
    client.cancel("1")
    until(lambda: all(job.over for job in client.queue()), 120)
    midway, models = copies[:], set()
    for job in look(client).values():
        if job.step:
            lines = fetch(client, job.id)
            hold(len(lines) == max(step for of, step in hashes if of == job.id), f"{job.id} lost steps")
            models.update([lines[-1]["model_hash"]] * (job.state == "finished"))
    hold(len(models) < 2, "equal jobs gave different models")
    for folder in [*copies[len(midway) :][:4], *midway[:: max(1, len(midway) // 6)]]:
        ran = tc("verify", folder, check=False, quiet=True)
        hold(not ran.returncode, f"{Path(folder).name} fails verify: {ran.said[-300:]}")
    for token in tokens:
        try:
            hold(turncoat.Client(C, token).queue() is None, "a revoked token works")
        except NoToken:
            continue
    counts = f"{len(accepted)} jobs, {len(deleted)} deleted, {len(copies)} copies, {len(hashes)} steps"
    return int(bool(breaches)), f"{counts}; breaches: {breaches[:5]}"


show(main)
