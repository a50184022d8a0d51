"""The layers of `RealPorts`, by what each talks to. Each builds on the one before: base, workers, network,
ledger, step and momentum.
"""
