"""How a host is reached: on this machine, directly, or through an HTTP proxy."""

import ipaddress
import urllib.request
from urllib.parse import urlsplit

from fabricsearch.campaign.errors import InputError

THROUGH_PROXY = " (through the proxy in HTTPS_PROXY: to go directly, add the host to NO_PROXY)"


def proxy_for(url: str) -> str | None:
    """By HTTPS_PROXY and NO_PROXY. Only TLS is sent there, so a proxy never sees a token."""
    server, proxy = urlsplit(url), urllib.request.getproxies().get("https")
    if not proxy or server.scheme != "https" or is_loopback(server.hostname or ""):
        return None
    if urllib.request.proxy_bypass(server.netloc):
        return None
    proxy = proxy if "://" in proxy else f"http://{proxy}"
    if not proxy.startswith(("http://", "https://")):
        raise InputError("HTTPS_PROXY must name an HTTP proxy, such as http://proxy:3128.")
    return proxy


def is_loopback(host: str) -> bool:
    try:
        return ipaddress.ip_address(host).is_loopback
    except ValueError:
        return host == "localhost"
