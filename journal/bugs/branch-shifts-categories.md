# branch-shifts-categories

- **Found by** a model tester of what researchers use.
- **Showed:** One renamed city took the accuracy from 100% to 0%.
- **Cause:** Words were sorted anew.
- **Fix:** They keep the origin's inputs. See [the design](../branch-reading.md).
- **Cost:** A new word is refused.
- **Test:** tests/training/test_precedent.py.
