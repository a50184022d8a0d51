# Two spellings of `data.path` were two experiments

- **Found by** a model tester. A resume was refused, and a report split the seeds.
- **Cause.** The path was compared as text.
- **Fix.** A resume compares where it leads. A report joins runs with the same examples from files of one name.
- **Cost.** Branches of two such runs stayed apart, [until later](origins-spelling-splits-branches.md).
- **Test.** `test_a_path_counts_by_where_it_leads` in tests/plugins/test_alike.py.
