# failed-extension-tears-linked-store

- **Found by** a model tester of the pool and the sandbox.
- **Showed:** After a failed extension, a run whose `machines/` was a link no longer verified.
- **Cause:** The copy that is kept for that case, which was never released, copied the link and not the store.
- **Fix:** It follows every link outside a bundle.
- **Cost:** The store's copy needs room in the run's own folder, and stays there after a failure. The link moves to the failed extension, where a relative one leads nowhere.
- **Test:** The last of tests/cli/test_failed_extension.py.
