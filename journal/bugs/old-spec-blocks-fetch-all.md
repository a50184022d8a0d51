# old-spec-blocks-fetch-all

- **Found by** a model tester of the clients.
- **Showed:** One cancelled job of 0.4.0, whose spec is now refused, kept `fetch --all` and the report from its whole submission.
- **Cause:** All specs of a package were read at once, and the first error left the handler.
- **Fix:** Such a job is listed like one whose package is gone, with the defense `unknown`.
- **Cost:** None.
- **Test:** tests/service/test_racing_answers.py.
