# half-a-cache-in-outputs

- **Found by** a model tester of [the fix](next-load-reads-half-a-cache.md).
- **Showed:** After a killed `load`, a run trained on a tenth of its examples, if the cache lay in a folder of `outputs`.
- **Cause:** The note left those folders out, on the wrong guess that they hold only logs.
- **Fix:** It leaves nothing out.
- **Cost:** After a kill, a log of `load` is named too.
- **Test:** `test_no_later_command_reads_it_until_it_is_deleted` in tests/plugins/test_killed_load.py.
