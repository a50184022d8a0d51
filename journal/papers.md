# Where Turncoat differs from its sources

## What could be read

| Source | Read | Not read |
| --- | --- | --- |
| Gorbunov, Borzunov, Diskin and Ryabinin, *Secure Distributed Training at Scale* (BTARD, 2022) | The abstract and the first paragraph. A third party's summary of the method. The released `resnet/centered_clip.py`, in full. | The algorithms, the theorems and the appendices. |
| Karimireddy, He and Jaggi, *Learning from History for Byzantine Robust Optimization* (2021) | The abstract and the first paragraph. A third party's summary. | The rule's statement, the choice of radius, the theorems, the authors' code for the rule. |
| ByzFL 0.0.11 | The source of its aggregators and pre-aggregators. | |

The papers behind the other rules were not read. Their citations in the source are from memory, and
the definitions were checked against ByzFL's outputs, except Bulyan, which ByzFL lacks. No bound in
docs/reference/defenses.md is quoted from a paper: see [bounds.md](bounds.md).

FLTrust, FoolsGold, DnC, SignGuard and CAF were also written from memory of their papers. CAF was held against ByzFL's source, and SignGuard's clustering against scikit-learn's `MeanShift`.

## FoolsGold, SignGuard and Neurotoxin, against their authors

Only the papers' beginnings could be opened. No rule was changed for what follows.

| Rule | Held against | Result |
| --- | --- | --- |
| FoolsGold | `deep-fg/fg/foolsgold.py` of DistributedML/FoolsGold (0aa5511), **run** on 200 draws of 5 to 29 workers with up to half of them alike | The aggregates agree within 4·10⁻⁷, once its weights are scaled to add up to 1 |
| SignGuard | `aggregators/signguard.py` of JianXu95/SignGuard (e1fcafc), **run** on 20 draws each of 50 inputs of 20,000 values, ten of them false | The same limits on lengths, features and clipping. See below |
| Neurotoxin | Section 2.3 of the paper, as a third party's notes quote it, and `grad_mask_cv` of jhcknzzm/Federated-Learning-Backdoor (21a9eaf), read | The paper's attacker ranks the coordinates by the gradient that it downloaded from the round before, as ours does. Its code departs from that, and takes a gradient on clean data. Both mask each local step, with one ranking for all layers as an option |

| SignGuard keeps, of the false; the honest | Its authors' code | Ours |
| --- | --- | --- |
| Flipped signs | 0; 98% | 0; 100% |
| ALIE with z = 1 | 0; 100% | 0; 100% |
| Noise | 8.5; 85% | 0; 100% |
| Ten times the input | 0; 70% | 0; 68% |

That code counts signs in one random run of a tenth of the coordinates, so its features are noisier. That is the likely cause of the third row, and the manual lists the difference.
The same repository's DnC intersects its iterations' sets, as ours does. No code of DnC's own authors was found, and FLTrust's could not be told from a copy.

## Bulyan, FLTrust and DnC

None of the three papers could be opened. The code below was read, not run, and compared step by step. No rule was changed for it.

| Rule | Read | Agrees | Differs, or is unchecked |
| --- | --- | --- | --- |
| Bulyan | The authors' `aggregators/bulyan.py` in LPD-EPFL/ByzantineMomentum (0a8d3da), and its wrapper in AggregaThor (f55e696) | m ≥ 4f + 3; m − f − 2 neighbours at first; a selection, of which each coordinate averages all but 2f, nearest to the median | That code calls itself Bulyan over Multi-Krum: it selects m − 2f − 2 averages, scores by unsquared distances, and takes the lower median. Ours is over Krum with m − 2f inputs, as remembered from the paper and as one third party's code has it. So it is still not checked against its authors |
| FLTrust | An MXNet `fltrust` function in a public repository. It looks like the authors' release, but its origin could not be seen. Four other reimplementations | Trust is the cosine cut at 0 and divided by its sum; each input is stretched to the root's length; no trust gives zero, in that function | It adds 10⁻⁹ to divisors. Two of the others fall back on the root's gradient or divide by zero. How the root's batch is drawn was not seen |
| DnC | The `Dnc` class of Blades, a third party, in one version. The README and file list of the authors' NDSS21-Model-Poisoning, which name no DnC | The defaults of 10,000, 1 and 1; centring; squared offsets along the top singular vector; m − ⌊cf⌋ kept | That version joins the iterations' sets, where ours intersects them, as remembered from the paper. With one iteration they are equal |

## BTARD

The shape is BTARD's: the vector is cut into one part per worker, each worker clips its part, workers
commit to hashes, and randomly chosen workers recompute others' gradients.

| | BTARD | Known from | Turncoat | Why |
| --- | --- | --- | --- | --- |
| Trust | No trusted server. | Abstract | Hosts and keepers may crash, but do not lie. | It is a testbed on one group's machines, and "never committed wrong" needs one honest pass over each slice. This is a weaker result than the paper's, not a stronger one. |
| Who audits | Drawn by a multi-party random generator. | Summary | Drawn by a keyed hash of the step and the sealed inputs. | The hosts are trusted, and a run must replay. |
| Checking an owner | Broadcast hashes and inner products. | Summary | The host recomputes the slice, bit for bit. | It works for any defense, and has no tolerance to tune. |
| A dispute that only its two parties can see | Both are removed. | Memory only | Nobody is removed; it counts as absence. | No worker that followed the protocol may be banned. |
| When audits act | After the step is applied. | Memory only | Before it commits. | A caught lie never enters the model. |
| Clipping starts from | The part's coordinate-wise median. | Code | The last aggregate. | A median costs about ten times a clipping iteration here, and needs all pieces in one place. |
| Iterations | Until a move is under 1e-6; 20 at most by default. | Code | A fixed number, 3 by default. | Every machine then makes the same exchanges. |
| Radius | A fixed τ. | Code | The median distance from the start, or fixed. | A fixed radius does not carry over between slice sizes. |
| Exchange | Each worker scatters a part to every other. | Code | Machines exchange 8-bit stripes, or exact partial sums. | The n² small messages were BTARD's main cost. |

So `centered_clip` does not reproduce BTARD's numbers. A function of `rows` in a plug-in can.

## Centered clipping

The abstract makes two points. Common rules can fail to converge with no attacker at all, and attackers
who stay within a rule's bound in every round can still add up to divergence. Its remedies are
iterated clipping and momentum at the workers. Both are Turncoat's defaults. The differences:

- The default scope is the slice, as in BTARD. `scope = "whole"` is the rule on whole vectors, and
  matches ByzFL's implementation of it.
- The automatic radius is ours.
- Inputs are rounded stochastically to 8 bits unless `exchange.encoding = "float32"`.
- We bound one step's distance. We make no claim about convergence.
