# random-trigger-scored-with-another

- **Found by** a model tester who followed the manual as a researcher would.
- **Showed:** A pattern that was drawn at a file's top gave a backdoor rate of 0% in place of 100%.
- **Cause:** The data is poisoned in one process and scored in another, and nothing compared their triggers.
- **Fix:** After a table's last shard, `with_trigger` is called in the process that poisoned and in a newly loaded one (lab/plugin/triggers.py). A difference refuses the run.
- **Cost:** The file is loaded once more.
- **Test:** tests/plugins/test_stray_state.py.
