# A cluster file's address was refused for not being text in quotes

- **Found by** a model tester, with an underscore, a port and an IPv6 address.
- **Cause.** The words for a type left its pattern out.
- **Fix.** A type's own description is used if it has one, and the address has one.
- **Test.** tests/service/test_new_keepers.py.
