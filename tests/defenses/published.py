"""FLAME, FLDetector and the robust learning rate in plain NumPy, as their papers and authors' code have them.

Only the random numbers are taken from Turncoat.
"""

import numpy as np

from turncoat.spec.seeds import generator


def rlr(rows, threshold):
    return np.where(abs(np.sign(rows).sum(axis=0)) >= threshold, 1, -1) * rows.mean(axis=0)


def flames_cluster(rows):
    """The majority's component of the graph of all pairs within the least distance that gives one."""
    units = rows / np.linalg.norm(rows.astype(float), axis=1, keepdims=True)
    distances = ((units[:, None] - units[None]) ** 2).sum(axis=-1)
    for level in np.unique(distances):
        joined = np.linalg.matrix_power(distances <= level, len(rows))
        if 2 * joined.sum(axis=1).max() > len(rows):
            return joined[joined.sum(axis=1).argmax()]


def flame(rows, models, seed, step, noise=0.001):
    lengths = np.linalg.norm(rows, axis=1)
    clipped = rows * np.minimum(1, np.median(lengths) / lengths)[:, None]
    normal = generator(seed, "flame", step).standard_normal(rows.shape[1], np.float32)
    return clipped[flames_cluster(models)].mean(axis=0) + noise * np.median(lengths) * normal


def hessian_times(moves, changes, vector):
    """The compact form of L-BFGS."""
    w, g = np.transpose(moves), np.transpose(changes)
    sigma, lower = g[:, -1] @ w[:, -1] / (w[:, -1] @ w[:, -1]), np.tril(w.T @ g, -1)
    middle = np.block([[sigma * w.T @ w, lower], [lower.T, -np.diag(np.diag(w.T @ g))]])
    sides = np.hstack([sigma * w, g])
    return sigma * vector - sides @ np.linalg.solve(middle, sides.T @ vector)


def two_means(values):
    """The least sum of squared offsets within two clusters, and the higher one's mask."""
    splits = [values >= edge for edge in np.unique(values)[1:]]
    spreads = [sum(part.var() * len(part) for part in (values[high], values[~high])) for high in splits]
    return min(spreads), splits[np.argmin(spreads)]


def has_two_clusters(scores, uniform):
    def logs(values):
        with np.errstate(divide="ignore"):
            return np.log([values.var() * len(values), two_means(values)[0]])

    expected = np.array([logs(each) for each in uniform])
    gaps = np.log(np.exp(expected).mean(axis=0)) - logs((scores - scores.min()) / np.ptp(scores))
    return gaps[0] < gaps[1] - expected[:, 1].std() * np.sqrt(1 + 1 / len(uniform))


class FLDetector:
    def __init__(self, window, from_step, rule=np.mean):
        self.window, self.from_step, self.rule = window, from_step, rule
        self.models, self.aggregates, self.last, self.shares, self.dropped = [], [], {}, [], []

    def score(self, worker):
        """The paper has no absences. As the manual says, the step's median stands in for a missing share."""
        return np.mean(
            [each.get(worker, np.median([*each.values()])) for each in self.shares[-self.window :]]
        )

    def step(self, rows, workers, model, seed, step):
        rows, model = rows.astype(float), model.astype(float)
        if len(self.models) > self.window:
            pairs = [np.diff(each, axis=0)[-self.window :] for each in (self.models, self.aggregates)]
            errors = {
                worker: np.linalg.norm(
                    self.last[worker] + hessian_times(*pairs, model - self.models[-1]) - row
                )
                for worker, row in zip(workers, rows, strict=True)
                if worker in self.last
            }
            self.shares.append({worker: error / sum(errors.values()) for worker, error in errors.items()})
            self.scores = np.array([self.score(worker) for worker in workers])
        has_window = len(self.models) >= 2 * self.window
        if step >= self.from_step and has_window and not len(self.dropped) and len(workers) > 3:
            uniform = generator(seed, "fldetector", step).random((10, len(workers)))
            if has_two_clusters(self.scores, uniform):
                high, known = two_means(self.scores)[1], set(workers).union(*self.shares)
                least = (self.scores[high].mean() + self.scores[~high].mean()) / 2
                self.dropped = sorted(worker for worker in known if self.score(worker) >= least)
        self.last = dict(zip(workers, rows, strict=True))
        self.models.append(model)
        self.aggregates.append(self.rule(rows[~np.isin(workers, self.dropped)], axis=0))
        return self.aggregates[-1]
