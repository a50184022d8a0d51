# many-calls-never-reach-owners

- **Found by** a model tester of the limits.
- **Showed:** a defense with 5,000 calls of `inputs` stalled `run` for good, or had honest workers left out.
- **Cause:** an owner's request listed every plan, and outgrew its packet of 128 KiB.
- **The same mistake:** a held worker's request listed every crafted vector. The additions on sums were already bounded, and first frames already go in a file.
- **Found next:** the 10,000th call was refused, since the defense's result counted as one more. It no longer does.
- **Fix:** a list of over 256 items lies encoded in the arena, and the request holds that block. The arena has 64 GiB of addresses beside its inputs, where 4 GiB of answers or a `state` of 256 MiB could use up its 4 GiB.
- **Cost:** none for short lists. Only addresses are added, and no memory.
- **Test:** the last two in tests/host/test_long_chains.py, and `test_a_defense_may_make_the_last_of_its_calls_and_no_more` in tests/defenses/test_inputs.py.
