# A real model at its real speed

[docs/reference/tasks.md](../docs/reference/tasks.md#compute) has the times. All are from one core of a busy AMD EPYC, and vary by about a tenth. No Intel processor was tried.

## Instructions

oneDNN and MKL read their limits from the environment at their first call, and not at import, as their verbose output shows. So a task lifts both limits as it is made, in a process
that is that model's alone. Warm starts keep working, and other plug-ins, the trials and the initial model stay portable. PyTorch's own kernels stay at AVX2: with them lifted too, a
bare 57M transformer was no quicker (1,370 against 1,130 ms, and 480 against 420 in bfloat16). The other way was to start every process of a run with another environment.

The guess was that `native` alone would gain 1.6 times, as on Intel. Here it gains a transformer nothing, and a ResNet between nothing and a quarter.
bfloat16 held to AVX2 took 22.6 s for that transformer, so it implies `native` unless told otherwise.

A branch must keep its instructions, since the process that replays its origin may already have multiplied matrices.

## The second pass

| Who | Passes | Why |
| --- | --- | --- |
| An auditor or referee whose result is the committed digest | 1 | Two processes agree |
| ... whose result is another | 2 | It would else accuse on an odd result |
| A probe, and the trial of the shortcuts | 1 | They are compared anyway |
| A worker, a replay, and a recheck in `simulate` | 2, or 1 with `compute.once` | Nobody else may compute a worker's input before the commit. The other two could stop at a known digest, and do not yet |

A 60M GPT-2 took 2.1 times its bare gradient here in 0.5.0, and the factor of 5 that was reported did not show. With `once` it takes 1.07 times, and 1.26 in bfloat16.
What is left there is the kernel's time, 240 against 110 ms, presumably for faulting in blocks of over 32 MiB. Keeping those would cost each worker their memory.

## Before the first commit

That GPT-2 with 4 workers on 4 cores, in seconds, before the last two trims. Those spare the encoding's trial its vetting, and a slow model its further repeats.

| Part | Seconds |
| --- | --- |
| Checking the spec | 14 |
| The encoding's trial | 20 |
| Vetting and storing the model | 14 |
| Trying the shortcuts | 21 |
| Probes, in three processes | 41 |
| Starting the machine, and step 1 | 26 |

The goal of one minute is missed. After the trims it took 130 s, and 0.5.0 took 126 s on one machine, in one run each. The passes that were dropped only pay for the
encoding's trial, which 0.5.0 lacks, and for the float32 inputs that it chooses here. The trials run one after another, and each builds the model anew. Running them side by side would leave about 80 s, by this table.

## An input beside a bare gradient

These are processor milliseconds for an input, with the bare PyTorch gradient in brackets, on a busy AMD EPYC with AVX512-BF16. They vary by about a tenth.

| Model | Default | `native` | `bfloat16` |
| --- | --- | --- | --- |
| `resnet`, 32 images of 28 × 28 | 90 (91) | 69 (65) | 42 (40) |
| `transformer` of 57M parameters, 256 tokens | 1,280 (1,150) | 1,190 (1,100) | 460 (430) |
| A GPT-2 plug-in of 60M, 256 tokens | 3,400 (1,630) | | |
| ... with `once` | 1,620 (1,430) | | 870 (730) |

With the default audits, 512 workers compute 560 gradients a step. At 256 tokens each, one step a second takes these cores:

| Model | Default | `compute.dtype = "bfloat16"` |
| --- | --- | --- |
| `transformer` of 57M parameters | 720 | 260 |
| A GPT-2 plug-in of 60M | 1,820 | 490, with `compute.once` |
