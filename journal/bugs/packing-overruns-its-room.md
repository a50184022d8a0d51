# Packing an attack's vector overran its heap buffer

- **Found by** a model tester of the steps, with `fang_krum` on three machines of different addresses. Hosts died of heap corruption. Where a spoilt row
  still had a valid form, the receiver took wrong values with no error.
- **Cause.** An 8-bit row was packed as its difference from a multiple of the last aggregate. That difference can need up to 32 bits, and the factor is
  fitted on only every seventh run. Python gave the row room for 8 bits a value, and C never looked at the end of it.
- **Fix.** C reckons the room, and compares with its end after each run of 64 values. A row whose differences pass the size of its values is packed again
  with a factor of 0, which always fits. The format is the same, so all that was packed soundly is still read.
  A factor is also never subnormal now, since a receiver that flushes those would read it as 0.
- **Not done:** room for 32 bits a value. It would not overrun, but such rows would travel at up to four times their size.
- **Cost.** One comparison for each run. A row that does not fit is packed twice.
- **Test.** `test_bytes_come_back_though_their_differences_from_the_like_row_are_wider` in tests/kernels/test_packing.py. Without the fix its first case fails,
  and the second aborts the process.
