# A change of keepers altered `--keep-days` and what jobs book of the disks

- **Found by** model testers. From three to five, 7 days became 400. From five to three, a waiting job was said to need 5/3 of its disk and never started, and a former keeper's longer setting could not be shortened.
- **Cause.** A keeper that was never told a value counted as 400 days. A job stored its disk as a sum over the keepers of its day.
- **Fix.** The transaction that names the keepers also hands the setting over, with its days unchanged. A former keeper's value then counts like a removed machine's.
  A job stores how many keepers it summed over, and is scaled when it is read. A job of an earlier release is taken to be of the keepers before this release's first change.
- **Not mended.** A job that 0.8.0 accepted and then changed the keepers under keeps its wrong booking, since nothing says which it was. The 400 days that 0.8.0 has put in stay until they are set again.
  Three ways were weighed, and none was built. The stored sum is a multiple of the count, but may be one of both 3 and 5. etcd's revisions tell whether the job came before the last change, but not which of several it followed.
  Working the booking out anew would be exact. It needs the job's model and data, so a check of each old job in the sandbox, as at its submission.
- **Formats.** One more field each in a job's `need` and in the setting.
- **Test.** tests/service/test_new_keepers.py: 300 seeded changes leave the days alone. The old job is an expected failure there.
