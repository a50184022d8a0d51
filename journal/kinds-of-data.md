# What examples are

## The problem

A grey image and a series have the same type and shape, and so have a tagger's labels and a language model's. Up to 0.7.0 their values decided:
dark bars, unlike ranges, the share of ids among the labels, and whether a mirrored image resembles another example. Each test left a case.
An image with one bar passed for a series, and 16 tags of 20 tokens for tokens. Labels that equal their tokens gave a perplexity of 1.0004 on random tokens of 30 kinds, with only a note.

## The choice

| Option | Why not |
| --- | --- |
| More tests of the values | Two rounds of them each left new cases |
| A note on each guess | The run still counts as finished in reports |
| Always require `data.kind` | It breaks every spec with tables or ordinary images, and they gain nothing |
| **Require it where type and shape leave several readings** | Taken. The refusal prints the lines to choose from |

Two exact comparisons remain. Labels that are the next tokens need no key, and labels that all equal their tokens are refused whatever the kind.
An autoencoder has its own key, since someone with unshifted labels would add `kind = "tokens"` just as readily.

A series may have its time first or last, and the longer axis need not be time. So without `channels` each value has its own scale, which drowns no channel in either case.

A square of floats with one channel counts as an image by its shape, [unless the readings differ](bugs/square-series-read-as-image.md).

The old tests lie in training/data/guesses.py, since waiting jobs must read their data as they would have. Only the search for places was deleted: it refused, and decided no bits.

## Topping up a Dirichlet split

Short shards used to take from the end of the largest, which stayed the largest and held one class. With 100 workers and an alpha of 0.01, that class was 34 to 54% of a step's examples.

| Option | Why not |
| --- | --- |
| Draw the split again until no shard is short | At small alphas that never ends |
| Random examples | Half of the workers would hold an even mix, which a small alpha is meant to prevent |
| **A random sample of the spare examples, sorted by class and dealt in runs** | Taken. Shards stay skewed, and the classes keep their shares |

A split with no short shard keeps its bits.
