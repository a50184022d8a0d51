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

## The rules in full

A branch may have other data, and reads it as RUN did:

- It keeps RUN's scales of examples and targets, its class numbers, and a table's inputs and filled-in values. Columns are found by name.
  A label, column or category that RUN did not have is refused.
- Rows that RUN held out stay held out, and so is about a tenth of the new ones. Rows that RUN or its own origins trained on are not.
  A given test set, or the end of a text or token file, is refused if it has more of those than the duplicates in RUN's own test set explain.
  A row is known by its exact values, so one that was scaled otherwise counts as new. A test set is also refused if more than a few percent of it are RUN's training rows, rounded anew.
- A run of 0.6.0 or earlier did not store how it read its data. To give it other training examples, first branch for one step with the old ones.
