# Wrong results from the task's side

Each of these ended with exit 0 and a wrong figure, and was found by running small experiments as a researcher would.

## Who holds the data

With a sorted split, five attackers side by side held two whole classes. They sent the honest mean, and accuracy was 68% for
84%. Now the honest workers share all the data: 83.6 to 84.2% over three seeds, beside 84.0 to 84.5% with no attack.

An attacker still needs a shard, for its true input and for poisoning.

| Its shard | For | Against |
| --- | --- | --- |
| The whole data, as in several papers | Unbiased | Its size, and under an uneven split its gradient, would mark every attacker |
| A copy of an honest one | Looks like any other | Twins, which rules that hunt for sybils would find for the wrong reason |
| **From a second deal of the same kind** | Same size and skew, other examples | Its examples also lie in honest shards |

The code that writes the shards is told only who shares, and stores no mark. Whoever compares all the shards could still
tell, but the manifest beside them has the spec. The wall is what code is handed, as everywhere.

## Batch statistics

A test set in the order of its labels scored 32% for 88%. A backdoor that worked 97% of the time scored 20%, because in a
batch where everything has the trigger, the trigger is the mean. A last batch of one example crashed the scorer.

Freezing each BatchNorm on training data would be cheap, but misses `functional.batch_norm` and anything written by hand. Scoring
each example alone among clean ones is general, and 250 times the work. So batches are even and ordered by a hash of the examples,
which costs nothing, and triggers come one in ten, but only if a trial shows that the model looks at its batch. The two cases now
give 88.4% in both orders, and 98.3%. Stored runs keep the old batches, or `verify` would reject their scores.

## Changed data

A hash of the file would refuse a table that was only saved again, and miss what a plug-in reads on its own. So the data is
loaded again and compared with the stored arrays, as is a plug-in's initial model. Data that is gone has not changed.

## Views of a parameter

Parameters move into the vector, so a second parameter or a kept view in the same memory is left behind. The first idea
was to fill the old memory with NaN and see whether the output changes. But a plug-in may have mapped that memory from the user's own
file. So a function mode watches one pass for any tensor that lies there.

## Which steps are scored

The scorer used to spend a share of the clock, so curves had other points on other machines, and a profile gave it 15% of all
processor time. The period now follows from the spec, at about a tenth as many test examples as trained ones. The first version
of this would have lost points whenever scoring lagged behind the thinning, so a thread fetches each model that is due at once.

## Tables

A column is taken as words only if no cell starts like a number. Otherwise a decimal comma or "12%" would silently have become
one feature for each value. Missing cells are refused by default, with the key that decides: filling them in changes the data.
Respelled copies of two tables showed two silent faults in the first version. "clay." became a word beside "clay", and a
constant column of remarks became a feature.

## The exact rules for odd data

- An unused array of the examples' shape is refused if it has labels. It is also refused if its name has `test` or `val`, unless it is a mask or a statistic.
- Large sets of bytes are normalized from a sample, to within 0.03 deviations.
- Series and grey images share one scale, unless a channel along some axis spans under a quarter of the whole range. Along a side of a square of 8 or more,
  the limit is 1/256, since a picture's border may be nearly blank. Each channel along that axis is then standardised, and the notes say so.
- In a table, cells such as `4wd` or `500` are words if the column has more different words than such cells. They are also words if up to five that are no plain
  numbers stand beside a word.
- A pair of quotes is refused if the lines between them are whole rows, each with a label.
- To find a loss that skips a label, the check tries the first class, the last, and up to 256 of the commonest.
