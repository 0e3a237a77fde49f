"""A client for the API of a Keelrow node. The schema's messages are in keelrow.v1."""

from keelrow.client import Client
from keelrow.errors import CallFailed
from keelrow.request_ids import new_request_id

__all__ = ["CallFailed", "Client", "new_request_id"]
