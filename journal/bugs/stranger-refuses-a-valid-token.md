# Another cluster's refusal was taken for one's own

- **Found by** CI, in `test_machines_come_and_go_under_a_job_that_keeps_its_bits`.
- **Showed:** `fetch` raised `NoToken` for the administrator's token, at the address of a removed machine.
- **Causes:**
  1. A stopped cluster came back on that machine's ports. `up` [claimed](removed-machines-ports-are-taken.md) the first port for hosts, which a search for new ports asks for and a restart does not. The port, 24400, is in the cluster that tests/releases stores of 0.8.0.
  2. While the job's results were being stored, every node answered 503, so the client tried every address in the cluster file. It believed the first 401. Another program's page ended a request in the same way.
  3. The tests meant to move stored clusters, but `.moving` moves only etcd's members while the other ports look free. So do those that another cluster has reserved, or restarts on.
- **Wrong guess:** a node with a stale table. The administrator's token is checked against the cluster's secret alone.
- **Fix:** `up` claims each machine's HTTP port, which both ask for. Answers name their cluster in the header `Turncoat-Cluster`. On loopback, a 401 or an unreadable answer without that name counts only if most addresses give one, as other keys do under HTTPS. The tests give stored clusters reserved ports.
- **Not taken:** most addresses alone, without a name. A wrong token would then wait out the client's patience whenever half of the machines are away.
- **Cost:** One more header. That wait remains for a wrong token with a list of loopback addresses, half of which are down. Nodes of 0.8.0 send no name, and are believed by majority.
- **Left:** A cluster that restarts can still take ports in the seconds before a new one listens on them.
- **Tests:** tests/service/test_strangers.py.
