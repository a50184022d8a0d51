# A full disk under `shutil.copytree` failed a sound run for good

- **Found by** a model tester.
- **Cause.** `copytree` collects its errors as texts, and raises one without a number, so the experiment got the blame.
- **Fix.** An `OSError` without a number has that of a full or unreadable disk, if its text quotes one.
- **Cost.** None known. Errors of other classes that only quote one still fail the run.
- **Test.** tests/system/test_errors_as_text.py.
