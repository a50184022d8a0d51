"""The certificates of a cluster's two authorities, in PEM.

The machines' authority is derived from the secret, so a certificate for a new address can be issued
wherever the secret is, and running machines accept it. Only turncoat and etcd trust it.

The browsers' authority is what people import. It is constrained to the cluster's addresses, and its key
is random and forgotten after signing one certificate, so nobody can sign a second.
"""

import ipaddress
from collections.abc import Collection
from datetime import UTC, datetime, timedelta
from typing import NamedTuple

from cryptography import x509
from cryptography.hazmat.primitives import hashes, serialization
from cryptography.hazmat.primitives.asymmetric import ec
from cryptography.x509.oid import ExtendedKeyUsageOID, NameOID

from turncoat.spec.seeds import derive

FOR_EVER = (datetime(2020, 1, 1), datetime(2120, 1, 1))  # a machine whose clock is wrong must still join
BROWSERS_VALID = timedelta(days=825)  # the most that Apple's systems accept
BACKDATED = timedelta(days=2)
RENEW_BEFORE = timedelta(days=90)
NO_NAME = x509.DNSName("invalid")
EVERY_IP = [x509.IPAddress(ipaddress.ip_network(network)) for network in ("0.0.0.0/0", "::/0")]
PEM = serialization.Encoding.PEM


class Issued(NamedTuple):
    authority: bytes
    certificate: bytes
    key: bytes  # the certificate's


class _Party(NamedTuple):
    name: x509.Name
    key: ec.EllipticCurvePrivateKey


def for_machines(secret: bytes, addresses: Collection[str]) -> Issued:
    def party(role: str) -> _Party:
        below_the_order = int.from_bytes(derive(secret, "tls", role)[:31]) + 1
        return _Party(_name(role), ec.derive_private_key(below_the_order, ec.SECP256R1()))

    names = _subject_names({"127.0.0.1", "localhost", *addresses})
    both_ends = [ExtendedKeyUsageOID.SERVER_AUTH, ExtendedKeyUsageOID.CLIENT_AUTH]
    return _issue(party("authority"), party("node"), names, both_ends, FOR_EVER, [])


def for_browsers(addresses: Collection[str]) -> Issued:
    start = datetime.now(UTC) - BACKDATED
    authority = _Party(
        _name(f"dashboard authority {x509.random_serial_number():040x}"[:28]),
        ec.generate_private_key(ec.SECP256R1()),
    )
    node = _Party(_name("dashboard"), ec.generate_private_key(ec.SECP256R1()))
    names, uses = _subject_names(addresses), [ExtendedKeyUsageOID.SERVER_AUTH]
    limits = [_constraints(names), x509.ExtendedKeyUsage(uses)]
    return _issue(authority, node, names, uses, (start, start + BROWSERS_VALID), limits)


def still_serves(certificate: bytes, addresses: Collection[str]) -> bool:
    """Whether a certificate is for exactly these addresses, and far from its end."""
    try:
        loaded = x509.load_pem_x509_certificate(certificate)
    except ValueError:
        return False
    names = loaded.extensions.get_extension_for_class(x509.SubjectAlternativeName).value
    lasts = loaded.not_valid_after_utc > datetime.now(UTC) + RENEW_BEFORE
    return lasts and list(names) == _subject_names(addresses)


def _constraints(names: list[x509.GeneralName]) -> x509.NameConstraints:
    """A kind of name of which none is permitted would be free (RFC 5280, 4.2.1.10), so it is shut."""
    ips = [x509.IPAddress(ipaddress.ip_network(n.value)) for n in names if isinstance(n, x509.IPAddress)]
    hosts = [name for name in names if isinstance(name, x509.DNSName)]
    return x509.NameConstraints([*(hosts or [NO_NAME]), *ips], None if ips else EVERY_IP)


def _issue(
    authority: _Party,
    node: _Party,
    names: list[x509.GeneralName],
    uses: list[x509.ObjectIdentifier],
    valid: tuple[datetime, datetime],
    limits: Collection[x509.ExtensionType],
) -> Issued:
    def sign(subject: _Party, *extensions: x509.ExtensionType) -> bytes:
        public = subject.key.public_key()
        builder = x509.CertificateBuilder(
            authority.name, subject.name, public, x509.random_serial_number(), *valid
        )
        issuer = x509.AuthorityKeyIdentifier.from_issuer_public_key(authority.key.public_key())
        for extension in (x509.SubjectKeyIdentifier.from_public_key(public), issuer, *extensions):
            critical = isinstance(extension, x509.BasicConstraints | x509.KeyUsage | x509.NameConstraints)
            builder = builder.add_extension(extension, critical)
        return builder.sign(authority.key, hashes.SHA256()).public_bytes(PEM)

    signing_only = x509.KeyUsage(True, False, False, False, False, True, True, False, False)
    return Issued(
        sign(authority, x509.BasicConstraints(ca=True, path_length=0), signing_only, *limits),
        sign(node, x509.SubjectAlternativeName(names), x509.ExtendedKeyUsage(uses)),
        node.key.private_bytes(PEM, serialization.PrivateFormat.PKCS8, serialization.NoEncryption()),
    )


def _name(role: str) -> x509.Name:
    return x509.Name([x509.NameAttribute(NameOID.ORGANIZATION_NAME, f"Turncoat {role}")])


def _subject_names(addresses: Collection[str]) -> list[x509.GeneralName]:
    def subject_name(address: str) -> x509.GeneralName:
        try:
            return x509.IPAddress(ipaddress.ip_address(address))
        except ValueError:
            return x509.DNSName(address)

    return [subject_name(address) for address in sorted(set(addresses))]
