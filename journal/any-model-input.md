# A fast input for any PyTorch model

## The problem

The native path served only stock `nn.Linear` layers. The same network with a `forward` of its own took 1.3 times its bare
gradient for each input, and a 60M model left 270 to 390 MB in every worker, which 512 workers cannot afford.

Figures are processor time and private memory for one worker. 128 forked workers (16 for the large models) with the layout
of 512 were woken together on a virtual machine of 8 Zen 5 cores, old and new in turns. That machine's memory speed drifted
by half within minutes, so ranges over three turns are given. The large models had one turn.

## What each change gained

| Change | Case | Before | After |
| --- | --- | --- | --- |
| Every product with a weight is served | `functional.linear` in a subclass | 6.4 to 8.8 ms, 13 MB | 3.3 to 4.6 ms, 5.5 MB |
| | `x @ weight.T` | 9.3 to 10.6 ms, 23 MB | 2.8 to 4.5 ms, 5.4 MB |
| | The first, at 60M | 353 ms, 267 MB | 71 ms, 12 MB |
| A gradient is encoded when it is finished | CNN | 8.4 to 10.3 ms | 8.0 to 8.9 ms, which is noise: its large layer was native already |
| | Transformer, 60M | 393 MB | 354 MB |
| glibc's small caches are off | Transformer, 60M (one process) | 342 MB | 152 MB, and no change in time |
| One native call for a stack, and one for its batch | Python in the headline's input, on a crowded machine | 0.70 to 0.84 ms | 0.30 to 0.38 ms |

The bare gradient of the first case took 4.8 to 7.6 ms, so its input went from 1.3 to 0.6 of that. Whole steps of 128 workers
on that machine went from 357 to 402 ms to 228 to 248 ms, but that includes other changes to the step.

## Catching a product however it is written

| Option | Why not |
| --- | --- |
| Replace `functional.linear` and `Tensor.__matmul__` while a gradient is computed | It misses imported names, and reaches other threads and TorchScript |
| Make the weights a tensor subclass | The model can see that, and each of our own accesses pays |
| **A `TorchFunctionMode`** | Chosen. It costs a call to Python for every operation |

None of the first two was built. Because of that cost, a trial pass decides once whether the mode serves a tenth of the weights
that stock layers do not, and the task stores the answer. Models of stock layers and all stored runs keep their path and their bits.
`einsum` and the inside of `nn.MultiheadAttention` are not served.

`torch.autograd.backward` leaves the mode while it runs, and a checkpointed part would be recomputed on another path than
in the forward pass. So the engine is called directly.

## Encoding early

A hook encodes the slices that lie wholly within a finished gradient, keeps its two ends, and frees it. A piece depends only
on its own values, so the bits are the same. A reentrant checkpoint can add to a gradient after that. The input is then
computed again, and that parameter waits for the end from then on.

**The wrong guess was that freeing the gradients would free the memory.** It gave back a tenth. PyTorch aligns its blocks,
glibc 2.36 then asks for more than their size, and the scraps cut off each end lie in the per-thread cache or a fast bin and never
merge. So a freed block is too small for the next of the same size, and the heap grows as if nothing were freed. With only the first
cache off it was 296 MB. What is left is about the activations. The bare gradient stays at 360 MB.

## What is left

A plain model's input is 1.3 to 1.6 ms of native kernels and 1.7 to 3.3 ms of PyTorch and Python with cold caches, spread over
the module calls, the mode, `Function.apply` and the engine. It does not grow with the model. Serving the small last layer too, to keep
the matrix library out, changed nothing on two machines and gained a seventh on a third, and was not adopted.

The forward kernel takes 0.22 to 0.36 ms with the weights in the last cache, where its multiply-adds need 0.25, and 0.45 to 0.63 ms
from memory, where only reading them takes 0.37 to 0.57. Eight other patterns of prefetching were within the noise, and none at all
was four times slower.

## Why the baseline was slow

`turncoat bench` once took 183 ms for bare gradients that another program did in 110 to 160. Six suspects were kept running side by
side and took turns step by step, 40 times:

| Variant | Time over the baseline's, paired |
| --- | --- |
| `gc.freeze` before the fork | 1.02 |
| The workers' long turns on the cores | 1.03 |
| Waking on one core after another | 1.02 |
| Weights in huge pages | 1.02 |
| The heap in huge pages | 1.05 |
| PyTorch free to use AVX-512 | 1.05 |
| Five mixtures of those, on another machine | 0.96 to 1.02 |

None matters. Run one after another, the same variants had seemed to differ by 20%, in another order each time. The unchanged
baseline took 86 to 115 ms within three minutes on one machine, and single steps 100 to 344 ms on the other. Each worker writes 8 MB
into cold memory, so the figure is that of the memory's other users, and it was the median of 2 s. It is now that of the fastest
five steps in a row within 6 s, which errs against the product.

## Which path a model takes

| Model | Path |
| --- | --- |
| An `nn.Sequential` of an optional `nn.Flatten` and `nn.Linear` layers with an `nn.ReLU` between each two, with no subclass, hook or `forward` of your own, the default loss and a batch of up to 64 | Native kernels throughout. The bits are the same on every processor. |
| Any other | PyTorch, with native kernels behind each product of up to 64 rows with a weight of at least 4,096 values: an `nn.Linear`, `functional.linear`, `@`, `mm` or `addmm`. Every other large gradient is encoded and freed as soon as autograd has finished it. |

A plug-in's gradient is first tried both ways. PyTorch alone computes it if the kernels give another result, if a large weight has no gradient at first, or if the model
has a hook from `register_backward_hook`. The same holds for any batch in which a hook is hung on autograd's nodes for a large weight. A plug-in that runs natively
throughout is not computed twice.
