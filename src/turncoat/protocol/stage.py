"""How far a seal has come, on a host or on the leader. It only rises, and may skip a stage."""

from enum import IntEnum, auto


class Stage(IntEnum):
    SEALED = auto()  # its inputs are fixed, and the hosts combine them
    BUILT = auto()  # the host has the next state, but no room for it until an earlier step is committed
    CANDIDATE = auto()  # the next step has begun on that state, while owners, peers and referees check it
    REPORTED = auto()  # the host has told the leader of its result and their answers, or all hosts have
    HASHING = auto()  # the leader awaits the hash of the checkpoint that the record is to name
    PROPOSED = auto()  # its record is made, and awaits the keepers and etcd
