# `submit` waited five minutes for a node that fell silent during its check

- **Found by** a model tester, who paused the node.
- **Cause.** A check may take minutes, and neither a pause nor a power loss closes the connection. The client asked whether the node ran only before its request.
- **Fix.** Any wait of a minute or more asks the node every 5 s, and ends if it is silent for 15. TCP's keepalive finds a node that has lost power. That also holds between nodes.
- **Wrong guess.** At first only the wait for the answer was watched. A second model tester paused the node during the upload.
- **Not chosen.** More frequent `100 Continue` would need every node upgraded first, and some clients limit the interim answers that they skip.
- **Test.** tests/service/test_abandoned_checks.py. The keepalive has none.
