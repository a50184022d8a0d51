# How can a lost machine cost one step, and its workers only a few?

Question for real machines: on 16 machines whose links are full, where does the time of one power loss go, at 2M and at 60M parameters, and how long does
a replay that is spread over all of them take? One computer has neither the memory nor the links for that.
