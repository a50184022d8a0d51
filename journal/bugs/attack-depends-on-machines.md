# attack-depends-on-machines

- **Found by** a model tester of a researcher's numbers. Another then got past the first fix.
- **Showed:** a `craft` with a maximum over its own slices was accepted for half of all model sizes. After the first fix, one that
  took that maximum only in step 15 committed a step that never verified.
- **Cause:** each host showed the hook only its own slices, while `simulate` and `verify` show it all.
- **Fix:** every host shows a plug-in's `craft` and `learn` all slices (lab/whole_view.py), and the hosts compare their results. Those are
  the bits that `verify` always computed, so stored runs need no flaw. The rehearsal before a run is gone, and such hooks now simply work.
- **Cost:** `start`, `aggregate`, and the moments if a hook reads them, travel to every host at 4 bytes a value, and every host does the hook's
  arithmetic on the whole vector. `rows` and `each_slice` send the pieces to all hosts. A hook that asks from its own threads makes every host
  hold all inputs, up to 2 GiB. Built-in attacks are unchanged.
- **Test:** tests/plugins/test_whole_view.py (`test_craft_gives_the_bits_of_one_host`), and the first test of tests/plugins/test_machines.py.
- **Tried:** the first fix rehearsed the hook on three make-believe machines, which was a sample. Calling it stripe by stripe on every cluster
  would be repeatable too, but would silently make a maximum one of 64, and do any work on a gathered vector 64 times.
