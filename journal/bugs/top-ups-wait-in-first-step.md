# Each top-up in a leader's first step waited 3 s or more

- **Found by** a model tester of the steps.
- **Showed:** Silent workers held such a step for over 10 s.
- **Cause:** Only the leader knew what a quorum usually takes, and a new one knew nothing. With no input at all it waited 10 s, and twice as long each time.
- **Fix:** Hosts time their workers' answers, and report the longest of the last two steps. A new leader waits a multiple of that, and never longer than it did.
- **Cost:** One more number in each report of inputs. If all hosts are new and the whole draw is silent, nothing tells silence from a slow model, and the long waits stay.
- **Test:** `test_so_it_does_in_a_leaders_first_step` in tests/simulation/test_participation.py.
