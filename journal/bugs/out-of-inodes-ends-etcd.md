# Small jobs used up the keepers' inodes, and etcd could not start again

- **Found by** a model tester. With 3.8 GB free, all members ended at their next snapshot, so no job could be deleted.
- **Cause.** The reserve for etcd counted only bytes. A small job's step keeps two files of under 4 KB, and ext4 has one inode for each 16 KB.
- **Fix.** A disk also counts as full below 4,096 free inodes, or an eighth of them. Jobs then stall, and `delete` makes room.
- **Left, from reading.** A user's quota has no reserve, and uploads do not heed the one of bytes.
- **Test.** tests/system/test_inodes.py.
