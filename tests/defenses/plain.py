"""The defenses as their definitions read, in float64 on whole rows."""

import numpy as np


def pair_distances(rows):
    return ((rows[:, None] - rows[None]) ** 2).sum(axis=2)


def shorten(rows, radius):
    lengths = np.linalg.norm(rows, axis=1, keepdims=True)
    return rows * np.minimum(1, radius / np.maximum(lengths, 1e-300))


def mean(rows, f):
    return rows.mean(axis=0)


def median(rows, f):
    return np.median(rows, axis=0)


def trimmed_mean(rows, f):
    return np.sort(rows, axis=0)[f : len(rows) - f].mean(axis=0)


def mean_around_median(rows, f):
    ordered = np.sort(rows, axis=0)
    nearest = np.argsort(np.abs(ordered - median(rows, f)), axis=0, kind="stable")[: len(rows) - f]
    return np.take_along_axis(ordered, nearest, axis=0).mean(axis=0)


def centered_clip(rows, f, start=0, iterations=3, radius=None):
    point = start + np.zeros(rows.shape[1])
    radius = radius or np.median(np.linalg.norm(rows - point, axis=1))
    for _ in range(iterations):
        point = point + shorten(rows - point, radius).mean(axis=0)
    return point


def geometric_median(rows, f):
    point = rows.mean(axis=0)
    for _ in range(500):
        weights = 1 / np.maximum(np.linalg.norm(rows - point, axis=1), 1e-12)
        point = weights @ rows / weights.sum()
    return point


def norm_clip(rows, f):
    return shorten(rows, np.median(np.linalg.norm(rows, axis=1))).mean(axis=0)


def krum_scores(rows, neighbours):
    return np.sort(pair_distances(rows), axis=1)[:, 1 : neighbours + 1].sum(axis=1)


def krum(rows, f, neighbours=None):
    return rows[krum_scores(rows, neighbours or len(rows) - f - 2).argmin()]


def multi_krum(rows, f, keep=None):
    order = np.argsort(krum_scores(rows, len(rows) - f - 2), kind="stable")
    return rows[order[: keep or len(rows) - f]].mean(axis=0)


def bulyan(rows, f):
    left, chosen = list(range(len(rows))), []
    while len(left) > 2 * f:
        chosen.append(left.pop(krum_scores(rows[left], max(1, len(left) - f - 2)).argmin()))
    return mean_around_median(rows[chosen], 2 * f)


def nnm(rows, f):
    return rows[np.argsort(pair_distances(rows), axis=1, kind="stable")[:, : len(rows) - f]].mean(axis=1)


def arc(rows, f):
    clipped = 2 * f * (len(rows) - f) // len(rows)
    return shorten(rows, np.sort(np.linalg.norm(rows, axis=1))[-1 - clipped])


def spread_along_widest(rows, weights):
    centred = rows - weights @ rows
    _, values, vectors = np.linalg.svd(centred * np.sqrt(weights)[:, None], full_matrices=False)
    return values[0] ** 2, (centred @ vectors[0]) ** 2


def caf(rows, f):
    weights, least, best = np.ones(len(rows)), np.inf, None
    while weights.sum() >= len(rows) - 2 * f:
        variance, offsets = spread_along_widest(rows, weights / weights.sum())
        if variance < least:
            least, best = variance, np.average(rows, axis=0, weights=weights)
        weights = weights * np.maximum(1 - offsets / offsets[weights > 0].max(), 0)
    return best


def dnc(rows, f, samples=(slice(None),)):
    kept = set(range(len(rows)))
    for columns in samples:
        _, offsets = spread_along_widest(rows[:, columns], np.full(len(rows), 1 / len(rows)))
        kept &= set(np.argsort(offsets)[: len(rows) - f])
    return rows[sorted(kept)].mean(axis=0)


def fltrust(rows, root):
    units = rows / np.linalg.norm(rows, axis=1, keepdims=True)
    return np.linalg.norm(root) * np.average(units, axis=0, weights=np.maximum(units @ root, 0))


def foolsgold(rows, histories, confidence=1.0):
    units = histories / np.linalg.norm(histories, axis=1, keepdims=True)
    alike = units @ units.T - np.eye(len(rows))
    closest = alike.max(axis=1)
    for i, j in np.ndindex(alike.shape):
        if closest[j] > closest[i]:
            alike[i, j] *= closest[i] / closest[j]
    rates = (1 - alike.max(axis=1)).clip(0, 1)
    rates /= rates.max()
    with np.errstate(divide="ignore"):
        rates = (confidence * (np.log(rates / (1 - rates)) + 0.5)).clip(0, 1)
    return np.average(rows, axis=0, weights=rates)


def mean_shift_labels(points):
    """-1 for a point in no cluster."""
    bandwidth = np.sort(np.sqrt(pair_distances(points)))[:, len(points) // 2 - 1].mean()
    fullness = {}
    for mode in points:
        for _ in range(300):
            near = np.linalg.norm(points - mode, axis=1) <= bandwidth
            mode = points[near].mean(axis=0)
        fullness[tuple(mode)] = near.sum()
    centres = []
    for mode in sorted(fullness, key=lambda mode: (fullness[mode], mode), reverse=True):
        if all(np.linalg.norm(np.subtract(mode, centre)) > bandwidth for centre in centres):
            centres.append(mode)
    distances = np.linalg.norm(points[:, None] - np.array(centres), axis=2)
    return np.where(distances.min(axis=1) <= bandwidth, distances.argmin(axis=1), -1)


def signguard(rows):
    shares = np.stack([(rows > 0).mean(axis=1), (rows < 0).mean(axis=1), (rows == 0).mean(axis=1)], axis=1)
    labels = mean_shift_labels(shares / np.maximum(shares.max(axis=0), 1e-300))
    lengths = np.linalg.norm(rows, axis=1)
    ratios = lengths / np.median(lengths)
    trusted = (labels == np.bincount(labels[labels >= 0]).argmax()) & (ratios >= 0.1) & (ratios <= 3)
    return shorten(rows[trusted], np.median(lengths)).mean(axis=0)
