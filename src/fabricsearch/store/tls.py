"""The files of one party to a TLS connection."""

import ssl

import msgspec


class Tls(msgspec.Struct, frozen=True):
    """Paths of the cluster's certificate authority, and of a node's certificate and key."""

    ca: str
    certificate: str
    key: str

    def client_context(self) -> ssl.SSLContext:
        """Trusts this cluster alone, and shows the node's certificate."""
        context = ssl.create_default_context(cafile=self.ca)
        context.load_cert_chain(self.certificate, self.key)
        return context

    def server_context(self, *, nodes_only: bool = False) -> ssl.SSLContext:
        """Serves with the node's certificate, and with `nodes_only` demands one in return."""
        context = ssl.create_default_context(ssl.Purpose.CLIENT_AUTH, cafile=self.ca)
        context.load_cert_chain(self.certificate, self.key)
        if nodes_only:
            context.verify_mode = ssl.CERT_REQUIRED
        return context
