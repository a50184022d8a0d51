# old-client-momentum-dropped

- **Found by** a model tester of the operator's tools and the clients.
- **Showed:** From a client of 0.4.0, `momentum = 0` for an optimizer plug-in ran with the plug-in's default on an upgraded cluster,
  and no flaw was listed.
- **Cause:** That client sends 0.0 whether or not it was written, and the node took it for a default.
- **Fix:** A new submission of that kind is refused if the plug-in takes `momentum`. A job that already waits runs as it was submitted.
- **Test:** `test_a_submitted_momentum_of_zero_is_told_from_an_earlier_clients_default` in tests/spec/test_keys.py.
- **Replaced:** What such a client got wrong in a sweep or a linked folder still passed. [All earlier clients are now refused](old-clients-job-takes-oldest-file.md).
