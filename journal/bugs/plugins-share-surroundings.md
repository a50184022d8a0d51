# plugins-share-surroundings

- **Found by** model testers of plug-ins.
- **Showed:** one plug-in's `os.environ` and `sys.path` reached the others in whichever processes had loaded it. `torch.set_num_interop_threads` at a file's top was
  refused. A defense or an optimizer drew the same numbers from the global generators under every `seed`.
- **Cause:** plug-ins shared processes. PyTorch allows the third call once in a process, and a file is loaded several times. The generators were
  seeded by the step alone.
- **Fix:** each plug-in has processes of its own ([own-modes.md](../own-modes.md)), in which the third call does nothing. The generators are seeded from the data
  seed too, which owners have. Earlier runs keep the flaws `unseeded_defense` and `unseeded_optimizer`.
- **Test:** tests/plugins/test_surroundings.py.
- **Guessed wrong:** that switching both for each call would do. An attack's `tamper` and a model's `train` ran outside those calls, and lost their variables.
- **The rest:** [patches](plugins-share-patches.md) and [files](read-files-not-stored.md).
