# A table's clients were ordered by the lengths of their names

- **Found by** a model tester of tasks and their numbers: doha came before amsterdam.
- **Cause.** Tables put the length before each id, so that 9 sorts before 10. Arrays sorted words as text.
- **Fix.** One natural order for both, in clients.py. Stored runs keep the flaw `loose_clients`.
- **Cost.** Arrays with ids such as c2 and c10 change their order too.
- **Test.** tests/training/test_clients.py.
