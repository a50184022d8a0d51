"""As much of protobuf's encoding as etcd's files need."""

VARINT, BYTES = 0, 2  # wire types


class Message:
    """The fields of a message, by number. Raises `ValueError` if it is malformed."""

    def __init__(self, data: bytes) -> None:
        self.numbers: dict[int, list[int]] = {}
        self.parts: dict[int, list[bytes]] = {}
        at = 0
        while at < len(data):
            tag, at = _varint(data, at)
            value, at = _varint(data, at)
            if tag & 7 == VARINT:
                self.numbers.setdefault(tag >> 3, []).append(value)
            elif tag & 7 == BYTES and at + value <= len(data):
                self.parts.setdefault(tag >> 3, []).append(data[at : at + value])
                at += value
            else:
                raise ValueError("a field is malformed")

    def number(self, field: int) -> int:
        return self.numbers.get(field, [0])[-1]

    def data(self, field: int) -> bytes:
        return self.parts.get(field, [b""])[-1]


def encode_numbers(*numbers: int) -> bytes:
    encoded = bytearray()
    for number in numbers:
        groups = [number >> shift & 0x7F for shift in range(0, number.bit_length() or 1, 7)]
        encoded += bytes([*(group | 0x80 for group in groups[:-1]), groups[-1]])
    return bytes(encoded)


def _varint(data: bytes, at: int) -> tuple[int, int]:
    value = 0
    for count, byte in enumerate(data[at : at + 10]):
        value |= (byte & 0x7F) << (7 * count)
        if byte < 0x80:
            return value & ((1 << 64) - 1), at + count + 1
    raise ValueError("a number does not end")
