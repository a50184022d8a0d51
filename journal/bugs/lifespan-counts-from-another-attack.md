# lifespan-counts-from-another-attack

- **Found by** a model tester.
- **Showed:** Beside any attack plug-in or second backdoor, the lifespan read 0 or nothing. It also read 0 for a strike that momentum delivered just after `to_step`.
- **Cause:** It took every table with a file for the scored backdoor, and ended at the first rate under 50%, even that of `to_step` itself.
- **Fix:** The manifest's `planters` are the tables whose trigger does to some test examples what the scored one does. The count begins with the first evaluation after the end of the last of them that struck. The flaw is `loose_lifespan`.
- **Not chosen:** Only the first table: the parts of `dba` are often planted by a table each, at different steps.
  Beginning where the rate first reaches 50% was built, and taken out again. It needs an arbitrary limit, or a model that another attack wrecks much later counts as a living backdoor. And it is not the documented figure, for which the rate must stay at 50%: the tester's control has 0 where it gave 10.
  That left a wrong 0, so [it is back, with a limit that follows from the momentum](late-backdoor-has-no-lifespan.md).
- **Cost:** The manifest has a new field.
- **Test:** tests/lab/test_lifespan.py.
