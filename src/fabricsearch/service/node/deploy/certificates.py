"""A cluster's own certificate authority."""

import datetime
import ipaddress
from collections.abc import Iterable
from pathlib import Path

from cryptography import x509
from cryptography.hazmat.primitives import hashes, serialization
from cryptography.hazmat.primitives.asymmetric import ec
from cryptography.x509.oid import ExtendedKeyUsageOID, NameOID

from fabricsearch.campaign.errors import InputError
from fabricsearch.service.system.files import write_private
from fabricsearch.store.tls import Tls

VALID_FROM = datetime.datetime(1960, 1, 1, tzinfo=datetime.UTC)
VALID_UNTIL = datetime.datetime(9999, 12, 31, 23, 59, 59, tzinfo=datetime.UTC)
"""RFC 5280's date for no expiry. No clock may cut a node off, and keys are withdrawn by serial."""


def create_authority(folder: Path, cluster: str) -> None:
    """Write `ca.pem`, which everyone trusts, and `ca.key`, which never leaves `folder`."""
    key = ec.generate_private_key(ec.SECP256R1())
    name = _name(f"fabricsearch {cluster}")
    signs_only = x509.KeyUsage(False, False, False, False, False, True, True, False, False)
    certificate = (
        _draft(name, name, key)
        .add_extension(x509.BasicConstraints(ca=True, path_length=0), critical=True)
        .add_extension(signs_only, critical=True)
        .sign(key, hashes.SHA256())
    )
    _write(folder / "ca", certificate, key)


def issue(authority: Path, folder: Path, name: str, hosts: Iterable[str]) -> None:
    """Write `node.pem` and `node.key`. They serve `hosts`, and they open etcd."""
    issuer = x509.load_pem_x509_certificate((authority / "ca.pem").read_bytes())
    issuer_key = serialization.load_pem_private_key((authority / "ca.key").read_bytes(), None)
    assert isinstance(issuer_key, ec.EllipticCurvePrivateKey)
    key = ec.generate_private_key(ec.SECP256R1())
    uses = [ExtendedKeyUsageOID.SERVER_AUTH, ExtendedKeyUsageOID.CLIENT_AUTH]
    issuer_id = x509.AuthorityKeyIdentifier.from_issuer_public_key(issuer_key.public_key())
    certificate = (
        _draft(_name(name), issuer.subject, key)
        .add_extension(x509.SubjectAlternativeName(map(_host_name, hosts)), critical=False)
        .add_extension(x509.ExtendedKeyUsage(uses), critical=False)
        .add_extension(issuer_id, critical=False)
        .sign(issuer_key, hashes.SHA256())
    )
    _write(folder / "node", certificate, key)


def serving(folder: Path, host: str) -> Tls:
    """A server's files. Raises InputError unless its certificate is good for that host."""
    tls = Tls(*(str(folder.resolve() / name) for name in ("ca.pem", "node.pem", "node.key")))
    try:
        tls.server_context()
        certificate = x509.load_pem_x509_certificate(Path(tls.certificate).read_bytes())
        names = certificate.extensions.get_extension_for_class(x509.SubjectAlternativeName).value
    except (OSError, ValueError, x509.ExtensionNotFound) as error:
        raise InputError(f"{folder} needs ca.pem, node.pem and node.key: {error}") from error
    if _host_name(host) not in names and x509.DNSName(f"*.{host.partition('.')[2]}") not in names:
        held = ", ".join(str(name.value) for name in names)
        raise InputError(f"The certificate in {folder} is for {held}, and not for {host}.")
    return tls


def _draft(
    subject: x509.Name, issuer: x509.Name, key: ec.EllipticCurvePrivateKey
) -> x509.CertificateBuilder:
    return x509.CertificateBuilder(
        issuer_name=issuer,
        subject_name=subject,
        public_key=key.public_key(),
        serial_number=x509.random_serial_number(),
        not_valid_before=VALID_FROM,
        not_valid_after=VALID_UNTIL,
    ).add_extension(x509.SubjectKeyIdentifier.from_public_key(key.public_key()), critical=False)


def _name(text: str) -> x509.Name:
    return x509.Name([x509.NameAttribute(NameOID.COMMON_NAME, text)])


def _host_name(host: str) -> x509.GeneralName:
    try:
        return x509.IPAddress(ipaddress.ip_address(host))
    except ValueError:
        return x509.DNSName(host)


def _write(stem: Path, certificate: x509.Certificate, key: ec.EllipticCurvePrivateKey) -> None:
    pem = serialization.Encoding.PEM
    secret = key.private_bytes(pem, serialization.PrivateFormat.PKCS8, serialization.NoEncryption())
    write_private(stem.with_suffix(".key"), secret)
    write_private(stem.with_suffix(".pem"), certificate.public_bytes(pem))
