# How do 512 workers share one GPU, and what limits the step then?

The machine had one H200, 16 Xeon cores, 125 GiB and PyTorch 2.11. It was there for half an hour, so each figure is of one run.

## The floor

For 384 inputs of 60M values, which are 23 GB:

| Stage | ms |
| --- | --- |
| Gradients of 512 tokens, as eight CUDA graphs side by side | 434 |
| Momentum and 8 bits | 23 |
| BLAKE3's chunks | 13 |
| One weighted sum | 5 |
| Copying to the host, at 55 GB/s. Parents go the other way at the same rate | 420 |
| The host copies them once, at 60 GB/s, and reads them once, at 115 GB/s | 385 and 200 |

So the floor is about 0.6 s while inputs pass through the host's memory. A context takes 552 MB, so 512 of them do not fit.

## The options

| A worker's gradient in bfloat16 | ms | Its bits |
| --- | --- | --- |
| A plain loop, which is bound by Python there | 31.1 | The reference, also in another process |
| One CUDA graph | 2.16 | The same |
| Four side by side | 1.24 | The same |
| **Eight side by side** | 1.13 | The same |
| `vmap` over 32 workers | 2.29 | The same in any group of 32, but others when alone |
| One gradient of 32 batches, which is nobody's input | 0.95 | |

- **The Triton encoder has the bits of the C one.** So an attack that encodes a gradient on the processor can send the honest input, and each run's probe compares the two.
- **The digest is found on the GPU.** An audit then returns only scales. A late copy into a restarted worker's outbox also cannot make it sign false bytes.
- **Parents are uploaded for each request.** Keeping them on the GPU would take up to 69 GB, and an audit would not read the host's checked copy.
  Memory is pinned at 19 to 24 GB/s, also read-only. Unpinned, it is copied at 8 to 13 GB/s.
- **A model is kept by the edition of its block**, not by its basis. A stale request could else upload a reused block under a basis that is asked for again.
- **Audits have their own device process**, and a mismatch is repeated in the workers' one. So two processes stand behind a conviction.
- **A supervisor holds the door**, and a request is simply made again. The host's part is only to list the pids.
- **NVIDIA's driver fails under Landlock**, by other projects' reports, because it names its threads through /proc. Allowing all of /proc would give root's jobs its settings.
  A preloaded `fopen` sends those names nowhere. Jobs ran with it, and were not tried without.

## The step

[The manual](../docs/reference/gpu.md#what-was-shown) has the runs. The device process serves 384 inputs in 0.72 s, or 0.71 s without the copy back.
A step takes 2.21 s, and **the host takes 30 processor seconds of it**, on 16 cores. The keepers take 1.8, all workers 0.7, and the device processes 0.5.
`send`, in which the host copies, hashes and fingerprints each input, is 1.83 s, and `combine` is 0.33 s.

So one step a second needs about 32 cores, or the host's passes on the GPU, where the probe's took under 20 ms. Neither was tried.

## What failed

- The first run was killed for memory at step 7. Each new auditor took 60 MB of zeros from the heap that it had inherited, and so copied them.
  That room is now a fresh mapping. An attacker who only signs now gets no outbox and one block, which saves 23 GB.
- The restarted host could not get its parents back: the replay fitted neither beside it in memory nor on the disk.
- A ResNet's gradient differed from the processor's by 0.3%. The guess was TF32. It was one ReLU at its kink: weights nudged by 3 parts in 10 million give the very same difference on the processor.
- A ResNet's pass takes about 3 ms, and the headline's step 0.29 s. Neither was profiled.
- A plug-in's device process compiles the Triton kernels anew, since it may read little. With that, a small plug-in took 78 s to its first step.
  A Hugging Face model was still being prepared after 170 s: each of its trial processes spent over 10 s on imports there.

## The measured runs

These ran once each, on one NVIDIA H200 with PyTorch 2.11, 16 cores and 125 GiB. Each had 512 workers, a quarter of them with ALIE, and three keepers.
Every honest input was admitted, and only attackers were convicted.

| Run | Steps | Median step |
| --- | --- | --- |
| real.toml, whose attackers are all expelled in step 1 | 50, which `verify` replayed in 123 s | 2.21 s |
| ... with `audit.expel = false` | 6 | 2.38 s |
| headline.toml | 40 | 0.29 s |
| ... with a ResNet-20 and a batch of 32 | 12 | 1.47 s |

The training loss of real.toml fell from 5.66 to about 3.5, around which it swings. A plain PyTorch loop needs 8.5 s for its 384 honest gradients alone in bfloat16,
and 10.9 s under autocast. `python bench/gpu.py RUN` times those. The processor limits the step, since the GPU's part takes 0.72 s.

The check for 128 GiB of free disk was lifted for real.toml.
