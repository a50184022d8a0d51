# Client ids became a feature under another split

- **Found by** a model tester of tasks and their numbers: 87% accuracy on noise.
- **Cause.** The column was left out only if the split or `data.group` named it.
- **Fix.** A column named group is no feature under any split, unless `categories` lists it or `group` is empty. Stored runs keep the flaw `loose_clients`.
- **Cost.** A true feature of that name needs a key, which a note names.
- **Test.** tests/training/test_clients.py.
