# spare-port-too-close

- **Found by** CI, once.
- **Showed:** `replace-keeper` in a test refused a port that lay 5 from another machine's, as it should.
- **Cause:** Four tests drew a free port without holding it to the 36 that machines on one address must lie apart.
- **Fix:** They draw one that is far enough. The product is unchanged.
- **Test:** `test_nodes_name_a_replaced_keepers_new_address_and_its_old_node_is_shut_out`.
