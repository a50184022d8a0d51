import socket

from turncoat.system.packets import PacketReader


def test_waiting_packets_come_in_order_and_cut_to_the_limit():
    reader = PacketReader(4)
    ours, theirs = socket.socketpair(socket.AF_UNIX, socket.SOCK_SEQPACKET)
    with ours, theirs:
        assert reader.read(ours) == []
        for packet in (b"a", b"too long", b"four"):
            theirs.send(packet)
        assert reader.read(ours) == [b"a", b"too ", b"four"]

        theirs.send(b"gone")
        reader.discard(ours)
        theirs.send(b"last")
        theirs.close()
        assert reader.read(ours)[:2] == [b"last", b""]
