// Formats numbers for display. A duration has a no-break space before its unit.

export const MISSING_VALUE = "–";
const BYTE_UNITS = ["B", "kB", "MB", "GB", "TB", "PB"];
const TIMESTAMP_FORMAT = new Intl.DateTimeFormat(undefined, { dateStyle: "short", timeStyle: "medium" });

function roundDigits(value) {
  return Number(value.toPrecision(3));
}

export function formatGap(gap) {
  return gap == null ? MISSING_VALUE : roundDigits(gap).toExponential();
}

export function formatSeconds(seconds) {
  if (seconds === 0) return "0";
  if (seconds < 1) return `${roundDigits(seconds * 1000)}\u00a0ms`;
  if (seconds < 1000) return `${roundDigits(seconds)}\u00a0s`;
  if (seconds < 7200) return `${roundDigits(seconds / 60)}\u00a0min`;
  if (seconds < 172800) return `${roundDigits(seconds / 3600)}\u00a0h`;
  return `${roundDigits(seconds / 86400)}\u00a0d`;
}

export function formatAge(seconds) {
  return `${formatSeconds(Math.max(1, Math.round(seconds)))} ago`;
}

export function formatTimestamp(unixSeconds) {
  return TIMESTAMP_FORMAT.format(unixSeconds * 1000);
}

export function formatBytes(byteCount) {
  if (byteCount == null) return MISSING_VALUE;
  const unitIndex = Math.floor(Math.log10(Math.max(1, byteCount)) / 3);
  return `${roundDigits(byteCount / 1000 ** unitIndex)} ${BYTE_UNITS[unitIndex]}`;
}
