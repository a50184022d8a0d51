# killed-fork-fails-simulation

- **Found by** the test that kills a process of every role, and before it by a token file that rotted.
- **Showed:** One kill of the computing process, its pool's founder or a fork ended a simulation as `failed`, with "signal 9". Rot in a token file read the same, since its finder ends that way.
- **Cause:** Nothing started the computing process again, or asked why it had been killed.
- **Fix:** The command checks the bundle's arrays, and names a file that has changed. Otherwise a new process resumes the run. After four kills at one step it is `stopped`.
- **Cost:** A kill costs a resume, with its replay. A model that is too large for the memory is killed four times instead of once.
- **Not covered:** A local run has one copy of a token file, so somebody must restore it.
- **Test:** tests/cli/test_every_role.py, and tests/cli/test_rotten_arrays.py, `test_a_simulation_names_tokens_that_rot`.
