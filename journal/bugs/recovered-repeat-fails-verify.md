# recovered-repeat-fails-verify

**Found by:** a model tester of the steps.

**How it showed.** An attacker sent the same bytes before and after a mark, and the hosts were killed. The finished run failed `verify`, and had 2 of the mark's 48 inputs.

**Cause.** A copy is found by its digest, and dates from when those bytes were first sent. The new host took them for the mark's, and stored them.
`verify` allowed no such file. The other inputs were got by a second replay, which the run's end overtook.

**Fix.** No host can tell the two apart without the steps that it has missed, and a paused host or saved parents lead to the same guess. It must hold the bytes
before it can ask, and a plan finds stored inputs by digest, so one too many does no harm. `verify` now allows a stored input that was admitted on both sides of a mark.
So the runs that 0.6.0 has stored verify too. The replay of lost parents also keeps the inputs of a mark that it passes, so no second replay is needed.

**Cost.** One file too many in this case. A run's end still does not wait for a mark's lost inputs. If it comes within the seconds of their replay, replays start a mark earlier.

**Test.** `test_bytes_that_were_sent_on_both_sides_of_a_mark_verify_after_a_crash`, in tests/cli/test_thinning.py.
