# newest-by-ctime-is-wrong

A second model tester found [newest-by-ctime-is-last-by-name](newest-by-ctime-is-last-by-name.md) with a defense. The cause, the fix and the test are the same.
