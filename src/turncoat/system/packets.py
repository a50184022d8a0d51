"""Frames of any size on a packet socket. One that no packet has room for goes in a file."""

import os
import socket

from turncoat.system import linux

PACKET_BYTES = 1 << 17


def send_whole(sock: socket.socket, frame: bytes) -> None:
    if len(frame) <= PACKET_BYTES:
        sock.send(frame)
        return
    with os.fdopen(linux.memory_file("turncoat-frame"), "wb") as file:
        file.write(frame)
        file.flush()
        socket.send_fds(sock, [b"f"], [file.fileno()])


def receive_whole(sock: socket.socket) -> bytes:
    frame, descriptors, _, _ = socket.recv_fds(sock, PACKET_BYTES, 1)
    if not descriptors:
        return frame
    with os.fdopen(descriptors[0], "rb") as file:
        file.seek(0)
        return file.read()
