"""How an ErrorCode travels in a failed call: its message is "CODE: detail"."""

import grpc

from keelrow.v1.common_pb2 import ErrorCode

_UNREADABLE = (grpc.StatusCode.INVALID_ARGUMENT, grpc.StatusCode.RESOURCE_EXHAUSTED)


class CallFailed(Exception):
    """The node turned a call away, or could not be reached."""

    def __init__(self, failure: grpc.RpcError) -> None:
        self.detail: str = failure.details() or failure.code().name
        name, _, rest = self.detail.partition(": ")
        if name in ErrorCode.keys():  # noqa: SIM118, since it is no dictionary
            self.code, self.detail = ErrorCode.Value(name), rest
        else:
            # gRPC also calls a proxy's own 404 UNIMPLEMENTED, so the status alone says nothing.
            unreadable = failure.code() in _UNREADABLE or self.detail.startswith("Method not found")
            self.code = ErrorCode.INVALID if unreadable else ErrorCode.UNREACHABLE
        super().__init__(f"{ErrorCode.Name(self.code)}: {self.detail}")

    def __reduce__(self) -> tuple[object, ...]:
        """Lets it pass between processes, which gRPC's own error cannot."""
        return CallFailed.__new__, (type(self), *self.args), vars(self)

    @property
    def is_transient(self) -> bool:
        """Whether the same call may succeed later."""
        return self.code in (ErrorCode.OVERLOADED, ErrorCode.NOT_READY, ErrorCode.UNREACHABLE)
