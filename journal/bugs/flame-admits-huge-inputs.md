# flame-admits-huge-inputs

- **Found by** a model tester.
- **Showed:** Against noise of deviation 1e20, FLAME's true positive rate fell from 100% to 65%.
- **Cause:** It formed 1 − cos from the squared distance less the squared difference of lengths. For unlike lengths both agree in all their digits.
- **Fix:** A pair whose lengths differ by over 16 times uses the inner product, which has no such difference. The flaw is `cancelled_cosines`.
- **Not chosen:** The inner product for all pairs: honest models point so nearly one way that their cosines have no digit left.
- **Cost:** One more pass over all pairs, only in a step that has such a pair.
- **Test:** tests/defenses/test_coming_and_going.py, from 1e3 to 1e35 in both encodings.
