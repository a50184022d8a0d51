# `copytree(symlinks=True)` failed for a link that sorts before its target

- **Found by** a model tester.
- **Cause.** The shadow followed a link for every change of dates or owners, even if the call said not to.
- **Fix.** Such a call now ends at the link. A job may make no links, so there `copytree` copies their targets, as it did in 0.6.0.
- **Cost.** None.
- **Test.** `test_a_link_is_copied_before_its_target` in tests/plugins/test_links_and_walks.py.
- **Wrong guess.** That Python's wrappers followed the link. It was c/shadow.h.
