# mlflow-keeps-old-steps

- **Found by** a model tester.
- **Showed:** After an extension from 10 steps to 25, MLflow had the scores of step 25 beside the parameter `steps` = 10.
- **Likely cause:** MLflow's parameters cannot change, and tracking/trackers.py skips a setting whose key is stored, whatever its value.
- **Fix:** None has been tried.
- **Test:** `test_mlflow_has_the_steps_of_an_extended_run` in tests/lab/test_known_reader_issues.py, an expected failure.
