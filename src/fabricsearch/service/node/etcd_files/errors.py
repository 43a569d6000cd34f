"""What reading etcd's files raises."""

import struct

from google.protobuf.message import DecodeError

GARBLED = ValueError, LookupError, struct.error, DecodeError
UNREADABLE = OSError, *GARBLED
