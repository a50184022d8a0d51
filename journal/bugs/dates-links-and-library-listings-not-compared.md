# dates-links-and-library-listings-not-compared

- **Found by** a model reviewer of the fixes to experiment identity.
- **Showed:** Runs passed for one although another file was the newest, a link led elsewhere, or a folder that a library lists had grown.
- **Cause:** No part covered those.
- **Fix:** A part has the folders that a check saw listed, the links and files that it asked for, and, if its code asks for dates, the order of its files by age. Dates themselves would differ in every copy.
- **Cost:** A copy that loses the order of dates stops the resume of such a plug-in.
- **Test:** tests/plugins/test_identity.py.
