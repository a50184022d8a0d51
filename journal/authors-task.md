# How does a node know that it builds the author's task?

A plug-in can find other files on a node in more ways than can be listed, so the outcome is compared. `submit` builds the data, the first model and one gradient under a fixed
seed, once for each task of a sweep. The node does the same before it accepts. It builds the model again when it prepares the job, which may be days later and on another keeper.

Hashes alone would refuse an author whose processor gives other last bits. Rounding before hashing only moves the edge. So an array of floats also has four products with fixed
random vectors. They lie about as far apart as the arrays do, and unlike a sum or a norm they notice a changed order. Data and weights may differ by 10⁻⁴ of their length, and
the gradient by 10⁻², since a ReLU that flips moves it more. These bounds are reasoned, not measured on two makers' processors. Whole numbers must be equal.

An array that differs between two builds on the node is not compared, so a generator without a seed works as before.

Nothing is compared if the author's computer cannot build the task, as with data that only nodes have, or if the request has no `trials`. Defenses, attacks and optimizers are not tried.

**Cost:** `submit` loads PyTorch and the data if the spec has a data, model or loss plug-in, or an absolute `data.path`. The node builds the task once more, and again for each job with a model or loss plug-in.
