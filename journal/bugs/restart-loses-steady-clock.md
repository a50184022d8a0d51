# A step's time was wrong if all keepers restarted in it and their dates were set

- **Found by** reading the code.
- **Cause.** A keeper's steady clock had a random number that ended with its process, though the clock itself counts from the boot.
- **Fix.** The number follows the kernel's boot id and the offsets of a time namespace. The leader keeps the keepers' numbers apart, since clones of a virtual machine share a boot id.
- **Left.** If all keepers' computers boot in that step too, no clock has run on, and nothing but their dates can tell the time. No fix is possible.
- **Test.** tests/ledger/test_run_clock.py.
