# A signal or a pause could fail a native file call, or cut a listing short

- **Found by** its developer, under a storm of signals.
- **Cause.** A watched call sleeps until the thread answers. Linux ended that sleep for a signal, and dropped an answer that had just come.
- **Fix.** `SECCOMP_FILTER_FLAG_WAIT_KILLABLE_RECV` holds a call that has been received. Before that, Python's handlers have `SA_RESTART`, and c/signals.h undoes it for calls that really block. A served file is now added and returned in two steps, since by the kernel's source a pause between them could otherwise return descriptor 0. That was never seen.
- **Cost.** A fork whose call the paused thread has just received, or that waits for another fork's lock, stops only when that ends.
- **Test.** tests/plugins/test_signalled_calls.py. With only `SA_RESTART`, or only pauses, the old code gave a wrong listing within 20,000 rounds.
- **Failed.** Repeating a call whose number the two instructions before it load. Listings still failed.
- **Left.** Handlers that native code or a program sets without `SA_RESTART`, other processors than x86-64, and kernels that lack the flag (before 5.19) or the fix of its race from 2025.
