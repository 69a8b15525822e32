"""The rows of a scan."""

import json
from typing import TYPE_CHECKING, Any

from cbb import _native

if TYPE_CHECKING:
    import pandas
    import pyarrow


class ScanResult:
    """Every matching event, in no order, as a stream of Arrow record batches.

    `Client.scan_events` creates it. Any library that reads the Arrow PyCapsule interface, such as
    DuckDB, Polars or PyArrow, accepts it, and each further read scans the cluster again. A read
    raises the library's own error unless the stream ends with its coverage.
    """

    def __init__(self, scan: _native.Scan) -> None:
        self._scan = scan

    def __arrow_c_stream__(self, requested_schema: object = None) -> object:
        return self._scan.__arrow_c_stream__(requested_schema)

    @property
    def coverage(self) -> dict[str, Any]:
        """The coverage of the last read that reached the end, as `cbb scan` writes it."""
        coverage_json = self._scan.get_coverage_json()
        if coverage_json is None:
            raise _native.CbbError("the coverage follows the last row; read the whole scan first")
        coverage: dict[str, Any] = json.loads(coverage_json)
        return coverage

    @property
    def is_complete(self) -> bool:
        """Whether `cbb scan --require-complete` accepts that read."""
        return not self.coverage["incomplete"]

    def to_arrow(self) -> "pyarrow.Table":
        """Read all rows into memory. Needs the extra `cbb[arrow]`."""
        import pyarrow

        return pyarrow.RecordBatchReader.from_stream(self).read_all()

    def to_pandas(self) -> "pandas.DataFrame":
        """Read all rows into Arrow-backed columns. Needs the extra `cbb[pandas]`."""
        import pandas

        return self.to_arrow().to_pandas(types_mapper=pandas.ArrowDtype)
