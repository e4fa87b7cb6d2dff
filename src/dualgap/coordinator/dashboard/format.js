// Formats numbers for display.

export const MISSING_VALUE = "–";
const BYTE_UNITS = ["B", "kB", "MB", "GB", "TB", "PB"];

function roundDigits(value) {
  return Number(value.toPrecision(3));
}

export function formatGap(gap) {
  return gap == null ? MISSING_VALUE : roundDigits(gap).toExponential();
}

export function formatSeconds(seconds) {
  if (seconds === 0) return "0";
  if (seconds < 1) return `${roundDigits(seconds * 1000)} ms`;
  if (seconds < 1000) return `${roundDigits(seconds)} s`;
  if (seconds < 7200) return `${roundDigits(seconds / 60)} min`;
  if (seconds < 172800) return `${roundDigits(seconds / 3600)} h`;
  return `${roundDigits(seconds / 86400)} d`;
}

export function formatAge(seconds) {
  return `${formatSeconds(Math.max(1, Math.round(seconds)))} ago`;
}

export function formatTimestamp(unixSeconds) {
  return new Date(unixSeconds * 1000).toLocaleString();
}

export function formatBytes(byteCount) {
  if (byteCount == null) return MISSING_VALUE;
  const unitIndex = Math.floor(Math.log10(Math.max(1, byteCount)) / 3);
  return `${roundDigits(byteCount / 1000 ** unitIndex)} ${BYTE_UNITS[unitIndex]}`;
}
