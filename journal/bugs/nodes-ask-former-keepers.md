# nodes-ask-former-keepers

- **Found by** a model tester.
- **Showed:** After the keepers had moved from 0, 1, 2 to 2, 3, 4 and keeper 2 was killed, every node answered 503 for an earlier job's steps.
- **Cause:** A node keeps clients for the last 32 runs, and each had copied the list of keepers as it was made.
- **Fix:** Clients look the keepers up for each call (bff82e04). [parts-keep-former-keepers](parts-keep-former-keepers.md) has the rest.
- **Test:** `test_clients_that_are_open_ask_the_new_keepers_and_any_that_may_still_vote` in tests/service/test_new_keepers.py. It has the two clients, and no real nodes.
