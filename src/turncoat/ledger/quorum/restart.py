"""Starting etcd again when it has no quorum. The first keeper that answers does this.

It halts every member and then surveys them again. The same tickets both times prove that all were
stopped at one moment, with the disks that they reported. It may die or pause anywhere in here.
"""

import secrets
from collections.abc import Sequence

from turncoat.ledger.cluster import Cluster
from turncoat.ledger.known_keepers import hear
from turncoat.ledger.network.calls import Keepers
from turncoat.ledger.network.messages import Halt, Start
from turncoat.ledger.quorum.member import member_name
from turncoat.ledger.quorum.plan import RestartPlan, awaited, plan_restart

START_S = 10.0


def restart_all(cluster: Cluster, keepers: Keepers, present: Sequence[int]) -> RestartPlan | None:
    """Return the plan that was carried out, or None if the `present` keepers did not hold still."""
    halted = keepers.reports(present, Halt())
    again = keepers.reports(present)
    for keeper in present:
        first, second = halted.get(keeper), again.get(keeper)
        if not (first and second and first.ticket and first.ticket == second.ticket):
            return None
    if hear(cluster, again.values()):
        return None
    plan = plan_restart(again, len(awaited(cluster.keeper_set, again)))
    peers = {member_name(k): cluster.current(k).peer_url for k in cluster.keepers} if plan.is_new else {}
    token = secrets.token_hex(8) if plan.is_new else ""
    for keeper in plan.start:
        commit = plan.commit if keeper == plan.start[0] else 0
        order = Start(again[keeper].ticket, peers, token, plan.is_alone, plan.term, plan.moves, commit)
        keepers.call(keeper, order, patience_s=START_S)
    return plan
