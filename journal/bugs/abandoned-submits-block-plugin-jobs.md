# abandoned-submits-block-plugin-jobs

- **Found by** a model tester of the promises under faults.
- **Showed:** After four interrupted submissions of a plug-in that hangs, everybody's plug-in submissions to that node waited for 20
  minutes.
- **Cause:** One researcher could take all four places for checks, and a check went on after its client had gone.
- **Fix:** One researcher takes at most three, and a check without a client is killed once another waits (queue/machine/places.py).
- **Test:** tests/service/test_abandoned_checks.py.
- **Not that way:** Killing it as soon as its client goes would never let a check end that outlasts the client's patience.
