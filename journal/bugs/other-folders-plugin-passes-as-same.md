# other-folders-plugin-passes-as-same

**Found by:** a model tester of experiment identity.

**How it showed.** A resume with `v2/model.py` trained on the model of `v1/`, whose `layers.py` differs.

**Cause.** Modules were sought at their old places.

**Fix.** They are sought beside the file that the spec now names, and its imports are found anew.

**Cost.** A resume surveys the folder once.

**Test.** `test_a_plug_in_in_another_folder_is_the_same_only_with_the_same_neighbours`, in tests/plugins/test_identity.py.
