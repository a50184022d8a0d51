import functools, os, random
LEVELS = dict(SEAL=[0, 1], SPREAD=[0, 1], ADD=[0, 1], FIN=[1, 8], ADV=[1, 4], HASH=["seq4", "par4", "seq8"], CHECKS=[4, 3, 2], CHUNK=[1 << 22, 1 << 25], YIELD=[0, 1], HT=[0, 100], WT=[20, 100])
LEVELS.update(eval(os.environ.get("LV", "{}")))
step = 0
@functools.lru_cache(maxsize=8)
def block(b):
    r = random.Random(b + 1000 * int(os.environ.get("SEED", 0)))
    return {k: r.choice(v) for k, v in LEVELS.items()}
def F(name):
    return block(step // 3)[name]
