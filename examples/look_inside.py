"""Who sent what in a step of a run that has ended: look_inside.py DIR STEP"""

import sys

import torch

import turncoat

run = turncoat.Run(sys.argv[1])
inputs, attackers = run.inputs(int(sys.argv[2])), run.summary.attackers
mean = torch.stack([sent for worker, sent in inputs.items() if worker not in attackers]).mean(0)
for worker, sent in inputs.items():
    print(f"{worker:4} {'attacker' if worker in attackers else 'honest':8} {(sent - mean).norm():.4f}")
