import functools, os, random
LEVELS = dict(MODE=["seal", "8", "20", "peers", "late"], SPREAD=[0, 1], IDLE=[0, 1], WT=[0, 20000], REF=[0, 1], HOME=[0, 1], PIPE=[0, 1], RUNS=[1, 4], CHECKS=[0, 1], CHUNK=[1 << 22, 1 << 19], SW=[0.005, 0.0002], SH=[0.15, 0.3])
LEVELS.update(eval(os.environ.get("LV", "{}")))
step = 0
@functools.lru_cache(maxsize=8)
def block(b):
    r = random.Random(b + 1000 * int(os.environ.get("SEED", 0)))
    return {k: r.choice(v) for k, v in LEVELS.items()}
def F(name):
    return block(step // 3)[name]
def E(name):
    m = F("MODE")
    return {"AUD": "1" if m == "seal" else m if m.isdigit() else None, "PEERS": m == "peers", "NOPACE": m == "late", "LATE": m == "late"}.get(name)
