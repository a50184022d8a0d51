# A branch reads data as its origin did

A model's weights mean something only with the scales, class numbers and columns that it was trained with. Those were worked out anew
from each run's data, and a branch compared only the counts.

- Every bundle now stores them once, as a `Reading` (`reading.json`). A branch's loader is given the origin's and fits nothing.
  What the reading has no place for is refused. Giving a new label the number of one that is gone would be a guess.
- An example is known by a 64-bit hash of the values that the model sees, without its label. So sorting, appending and correcting labels
  hide nothing. Only branches pay: they hash the origin's stored arrays, and store 8 bytes for each row that an ancestor trained on.
- Equal rows on both sides are ordinary in tables of categories. So the rule cannot be "no test row has a twin in training". Twins are
  divided as the origin divided them. A given test set may have the origin's own share of them, plus four standard deviations.
  If the origin had none, none is allowed.
- Windows of tokens are tried at every shift. Shifted cuts are allowed a few matches, since phrases recur.
- Earlier releases stored floats already standardised, and no names. Their reading is worked out from data that gives the same
  training arrays. Other data is refused.

Not seen: a trained row whose values were changed, such as by other rounding. Ancestors before an origin of 0.6.0 or earlier are not known.

Not that way: holding out by a hash of each row would change the test set of every new run, and would put all twins on one side.
