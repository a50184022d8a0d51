# idle-small-disk-blocks-newcomer

- **Found by** a model tester.
- **Showed:** A newcomer waited "for disk" until a long job ended, though that job's machine had plenty.
- **Cause:** The search left the busy machine for an idle one without room, and named only the last lack. One of disk gives no claim to a pause.
- **Fix:** It names what the machines with room lack.
- **Cost:** None.
- **Test:** the last of tests/service/test_bookings.py.
