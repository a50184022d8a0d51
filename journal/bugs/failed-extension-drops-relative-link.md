# A failed extension lost a store that lay behind a relative link

- **Found by** a model tester. Its folder did not verify.
- **Cause.** The link dangled once it lay a folder deeper, and was then removed.
- **Fix.** Before a move, each relative link that leads out of what moves is made absolute, by a rename. That can be repeated after a crash.
- **Cost.** The failed extension's link no longer moves with the project.
- **Test.** `test_the_run_comes_back_also_if_its_store_lies_behind_a_link` in tests/cli/test_failed_extension.py.
