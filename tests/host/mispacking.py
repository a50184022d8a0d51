"""A fault in the packing itself, which a frame's own checksum cannot show."""

import numpy as np

CHECKSUM_BYTES = 8


def pack_wrongly(pack_rows, is_victim, sets, borders, *making):
    """Each set is a chance. A victim has a value packed one too large, under the true ones' checksum."""
    parcels, spoilt = pack_rows(sets, borders, *making), [*sets]
    for at, (values, like) in enumerate(sets):
        if is_victim(values, like):
            spoilt[at] = values.copy(), like
            spoilt[at][0][borders[0], 5:6] += 1
    both = zip(parcels, pack_rows(spoilt, borders), strict=True)
    return [np.append(sound[:CHECKSUM_BYTES], wrong[CHECKSUM_BYTES:]) for sound, wrong in both]
