# A copy of the environment gave a withheld variable's default in silence

- **Found by** the work on [declared inputs](../declared-inputs.md#variables).
- **Showed.** `dict(os.environ).get(name, 1)` gave 1 for a variable that was set and not in `env`, if the name was computed or came from the spec.
- **Cause.** A plain dict tells nobody what is sought in it, so the refusal went by the names that the plug-in's files spell.
- **Open.** The attempt below was undone, since [such a copy could not be saved](copy-of-variables-cannot-be-saved.md).
- **Attempt.** A copy that the plug-in's own code makes has an empty stand-in for each withheld variable. Its key has the hash of that name, so the dict compares the two, and the key refuses the call.
- **Not chosen.** A subclass of `dict` from `copy()`, which `dict(...)` and `{**...}` lose.
- **Cost.** Such a copy has keys that begin with `_TURNCOAT_WITHHELD_`. They are of a subclass of `str`, which a strict serializer may refuse.
- **Left.** A copy whose keys are made anew, as in lower case, and a library's copy. For those the spelling still decides.
- **Test.** tests/plugins/test_environment.py.
