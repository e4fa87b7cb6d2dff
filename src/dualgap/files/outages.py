"""Tells an outage of an object store, which a retry can repair, from invalid input."""

import re

# pyarrow reports the kind of an error only as text. curl's codes 60 and 77 are untrusted
# certificates and unreadable authorities, which a retry does not repair.
_OUTAGE_PATTERN = re.compile(
    r"AWS Error (NETWORK_CONNECTION(?!.*curlCode: (60|77),)|SERVICE_UNAVAILABLE|INTERNAL_FAILURE"
    r"|SLOW_DOWN|THROTTLING|REQUEST_TIMEOUT|UNKNOWN \(HTTP status (429|50[0234])\))"
    r"|google::cloud::Status\((UNAVAILABLE|INTERNAL|DEADLINE_EXCEEDED|RESOURCE_EXHAUSTED):"
    r"|Azure Error: \[\w*\] (408|429|50[0234]|Fail to get a new connection(?!.*\. .*SSL.* cert)"
    r"|Error while (sending|reading|polling)|Timeout waiting|Connection (was )?closed)"
)


def is_outage(error: OSError) -> bool:
    return bool(_OUTAGE_PATTERN.search(str(error)))
